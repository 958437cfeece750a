package io.quorumlog.systemtests.format;

import static io.quorumlog.systemtests.Clients.waitUntil;
import static io.quorumlog.systemtests.format.FormatSample.ORDERS;
import static io.quorumlog.systemtests.format.FormatSample.RECOVERED;
import static io.quorumlog.systemtests.format.FormatSample.TRANSFERS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.quorumlog.launcher.ClusterConfigurator;
import io.quorumlog.launcher.PropertiesFiles;
import io.quorumlog.launcher.Signal;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.node.config.PropertiesReader;
import io.quorumlog.systemtests.Clients;
import io.quorumlog.systemtests.Commands;
import io.quorumlog.systemtests.SeaweedServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Writes a sample for {@link StoredFormatTest}. Its name keeps it out of the test suite, and
 * bin/create-format-sample runs it.
 */
class FormatSampleGenerator {
  private static final Map<String, String> KEEP_FOREVER = Map.of("retention.ms", "-1");

  private TemporaryCluster cluster;
  private Admin admin;
  private long producerId;

  @Test
  void writeArchive(@TempDir Path storeDirectory) throws Exception {
    var store = SeaweedServer.start(storeDirectory);
    cluster =
        TemporaryCluster.start(1, FormatSample.BROKER_COUNT, FormatSample.createSettings(store));
    admin = Clients.createAdmin(cluster);
    try (var _ = store;
        var _ = cluster;
        var _ = admin) {
      restartWithoutSecondBroker(/* checkpointsOften= */ true);
      cluster.startStoppedNodes();
      changeVoters();
      writeDivergedRecord();
      writeSecurityAndConfigs();
      writeOrders();
      writeTieredTopic();
      spillProducers();
      writeCompactedTopic();
      joinAndCommit("classic", 2);
      joinAndCommit("consumer", 2);
      createTopic("moving", List.of(1), KEEP_FOREVER);
      produceRecord("moving", "key", "moved");
      createTopic(FormatSample.IMAGES_TOPIC, List.of(1, 2), KEEP_FOREVER);
      produceImage(0);
      writeTopicToCopy();
      writeCompletedTransactions();
      writeUncommittedRecord();

      // What follows is only in the WAL, and after the last checkpoint of the offsets log.
      restartWithoutSecondBroker(/* checkpointsOften= */ false);
      // As the leader, broker 2 would truncate the uncommitted record.
      waitUntil("broker 1 leads", () -> Clients.fetchLeaderId(admin, "pending") == 1);
      cluster.startStoppedNodes();
      produceOrder(3);
      produceImage(1);
      produceRemoteRecord(2);
      copyTopicInBlocks();
      commitAndDeleteOffsets();
      writeOpenTransaction();
      startReassignmentToStoppedBroker();

      killAllNodes();
      store.downloadObjects(cluster.getDirectory().path().resolve(FormatSample.BUCKET_DIRECTORY));
      DataArchives.writeArchive(cluster.getDirectory(), Path.of("target/format-sample.zip"));
    }
  }

  /** Only broker 1 takes snapshots, so that the other nodes keep every metadata record. */
  private void restartWithoutSecondBroker(boolean checkpointsOften) throws Exception {
    killAllNodes();
    String interval = checkpointsOften ? "100" : "3600000";
    new ClusterConfigurator(cluster.getDirectory())
        .reconfigureCluster(
            Map.of(
                "log.checkpoint.bytes",
                // The smaller size gives these few extents a manifest.
                checkpointsOften ? "65536" : "1048576",
                "log.checkpoint.interval.ms",
                interval,
                "log.retention.check.interval.ms",
                interval,
                "offsets.checkpoint.interval.bytes",
                interval));
    Path configFile = cluster.getDirectory().getConfigFile(1);
    Map<String, String> values = PropertiesReader.readValues(configFile);
    values.put("metadata.log.max.entries.between.snapshots", "1");
    PropertiesFiles.writeValues(configFile, values);
    startNode(9001);
    startNode(1);
  }

  private void startNode(int nodeId) throws Exception {
    Commands.runQuorumlog("cluster", "start-node", "--dir", cluster.getDirectory().path(), nodeId)
        .getSuccessfulOutput();
  }

  private void changeVoters() throws Exception {
    Path directory = cluster.getDirectory().path();
    Commands.runQuorumlog("cluster", "add-node", "--dir", directory, "--role", "controller")
        .getSuccessfulOutput();
    Commands.runQuorumlog("cluster", "remove-node", "--dir", directory, 9002).getSuccessfulOutput();
  }

  /** Broker 1 is elected without a record that only broker 2 holds. */
  private void writeDivergedRecord() throws Exception {
    String topic = RECOVERED.topic();
    createTopic(topic, List.of(1, 2), Map.of("retention.ms", "-1", "min.insync.replicas", "1"));
    produceRecord(topic, "key", "shared");
    cluster.killNode(1);
    produceRecord(topic, "key", "diverged");
    cluster.killNode(2);
    startNode(1);
    waitUntil("broker 2 is fenced", () -> Clients.fetchLeaderId(admin, topic) == -1);
    admin.unregisterBroker(2).all().get();
    Commands.runQuorumlog("confirm-stopped", "--bootstrap-server", cluster.getBootstrapServers(), 2)
        .getSuccessfulOutput();
    waitUntil(
        "broker 1 leads",
        () -> {
          admin.electLeaders(ElectionType.UNCLEAN, Set.of(RECOVERED)).partitions().get();
          return Clients.fetchLeaderId(admin, topic) == 1;
        });
    produceRecord(topic, "key", "elected");
    cluster.startStoppedNodes();
    waitUntil("broker 2 has saved the record", () -> findFile(2, "diverged", "").isPresent());
  }

  /** Adds producer state until both brokers spill it, which includes the producer of the orders. */
  private void spillProducers() throws Exception {
    int partitionCount = 100;
    admin.createTopics(List.of(new NewTopic("spill", partitionCount, (short) 2))).all().get();
    while (findFile(1, "records", "producers-").isEmpty()
        || findFile(2, "records", "producers-").isEmpty()) {
      try (var producer = Clients.createProducer(cluster, Map.of())) {
        for (int partitionIndex = 0; partitionIndex < partitionCount; partitionIndex++) {
          var _ = producer.send(new ProducerRecord<>("spill", partitionIndex, null, ""));
        }
      }
    }
    admin.deleteTopics(List.of("spill")).all().get();
  }

  private void writeSecurityAndConfigs() throws Exception {
    var credential =
        new UserScramCredentialUpsertion(
            FormatSample.USER_NAME,
            new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096),
            FormatSample.PASSWORD);
    admin.alterUserScramCredentials(List.of(credential)).all().get();
    admin.createAcls(List.of(FormatSample.READ_ACL)).all().get();
    var quota = new ClientQuotaAlteration.Op("producer_byte_rate", 1e6);
    admin
        .alterClientQuotas(
            List.of(new ClientQuotaAlteration(FormatSample.QUOTA_ENTITY, List.of(quota))))
        .all()
        .get();
    setConfig(FormatSample.FIRST_BROKER, "replica.reassignment.rate", "1234567");
    createTopic("deleted", List.of(1, 2), Map.of());
    setConfig(new ConfigResource(ConfigResource.Type.TOPIC, "deleted"), "retention.ms", "-1");
    admin.deleteTopics(List.of("deleted")).all().get();
  }

  private void writeOrders() throws Exception {
    createTopic(ORDERS.topic(), List.of(1, 2), KEEP_FOREVER);
    try (var connection = FormatSample.connectToFirstBroker(cluster)) {
      var request = new InitProducerIdRequestData().setTransactionalId(null);
      producerId =
          connection.sendRequest(request, 0, InitProducerIdResponseData.class).producerId();
    }
    for (int sequence = 0; sequence < 3; sequence++) {
      produceOrder(sequence);
    }
    admin.deleteRecords(Map.of(ORDERS, RecordsToDelete.beforeOffset(1))).all().get();
  }

  /** The deletion leaves a marker in the store. */
  private void writeTieredTopic() throws Exception {
    createTopic(
        FormatSample.TIERED.topic(),
        List.of(1, 2),
        Map.of(
            "retention.ms", "-1",
            "remote.storage.enable", "true",
            "local.retention.ms", "0",
            "segment.ms", "1"));
    produceRemoteRecord(0);
    produceRemoteRecord(1);
    admin.deleteRecords(Map.of(FormatSample.TIERED, RecordsToDelete.beforeOffset(1))).all().get();
  }

  private void produceRemoteRecord(long offset) throws Exception {
    produceRecord(FormatSample.TIERED.topic(), "key", "remote-" + offset);
    var request = Map.of(FormatSample.TIERED, OffsetSpec.earliestLocal());
    waitUntil(
        "the record is only remote",
        () ->
            admin.listOffsets(request).partitionResult(FormatSample.TIERED).get().offset()
                > offset);
  }

  private void writeTopicToCopy() throws Exception {
    createTopic(FormatSample.COPIED.topic(), List.of(1), KEEP_FOREVER);
    try (var producer = Clients.createProducer(cluster, Map.of())) {
      for (String value : FormatSample.COPIED_VALUES) {
        producer.send(new ProducerRecord<>(FormatSample.COPIED.topic(), value)).get();
      }
    }
  }

  /** Leaves the only replica in the WAL of broker 2. */
  private void copyTopicInBlocks() throws Exception {
    admin
        .alterPartitionReassignments(
            Map.of(FormatSample.COPIED, Optional.of(new NewPartitionReassignment(List.of(2)))))
        .all()
        .get();
    waitUntil(
        "the copy is complete",
        () -> admin.listPartitionReassignments().reassignments().get().isEmpty());
  }

  private void writeCompactedTopic() throws Exception {
    createTopic(
        "prices",
        List.of(1, 2),
        Map.of(
            "cleanup.policy",
            "compact",
            "segment.ms",
            "1",
            "delete.retention.ms",
            "0",
            "min.cleanable.dirty.ratio",
            "0"));
    produceRecord("prices", "tea", "tea-1");
    produceRecord("prices", "rice", "rice-1");
    produceRecord("prices", "rice", null);
    produceRecord("prices", "tea", "tea-2");
    waitUntil(
        "prices is compacted",
        () -> Clients.readValues(cluster, "prices").equals(List.of("tea-2")));
  }

  /** A static member stays in its group when it closes. */
  private void joinAndCommit(String protocol, long offset) throws Exception {
    try (var consumer =
        Clients.createConsumer(
            cluster,
            Map.of(
                "group.id",
                protocol,
                "group.protocol",
                protocol,
                "group.instance.id",
                "reader",
                "enable.auto.commit",
                false))) {
      consumer.subscribe(List.of(ORDERS.topic()));
      waitUntil(
          "the member has an assignment",
          () -> {
            consumer.poll(Duration.ofMillis(100));
            return !consumer.assignment().isEmpty();
          });
      // Enough commits for a checkpoint of the offsets log.
      for (int count = 0; count < 30; count++) {
        consumer.commitSync(Map.of(ORDERS, new OffsetAndMetadata(offset, protocol)));
      }
    }
  }

  private void writeCompletedTransactions() throws Exception {
    createTopic(TRANSFERS.topic(), List.of(1, 2), KEEP_FOREVER);
    try (var producer =
        Clients.createProducer(cluster, Map.of("transactional.id", TRANSFERS.topic()))) {
      producer.initTransactions();
      beginTransfer(producer, "committed", 1);
      producer.commitTransaction();
      beginTransfer(producer, "aborted", 2);
      producer.abortTransaction();
    }
  }

  private void writeOpenTransaction() throws Exception {
    var producer = Clients.createProducer(cluster, Map.of("transactional.id", TRANSFERS.topic()));
    producer.initTransactions();
    beginTransfer(producer, "open", 3);
    producer.close(Duration.ZERO);
  }

  @SuppressWarnings("removal") // The group has no member whose metadata could be used.
  private static void beginTransfer(Producer<String, String> producer, String value, long offset)
      throws Exception {
    producer.beginTransaction();
    producer.send(new ProducerRecord<>(TRANSFERS.topic(), value)).get();
    producer.sendOffsetsToTransaction(
        Map.of(ORDERS, new OffsetAndMetadata(offset)),
        new ConsumerGroupMetadata(TRANSFERS.topic()));
  }

  /** The group keeps only its offset for {@link FormatSample#ORDERS}. */
  private void commitAndDeleteOffsets() throws Exception {
    var offsets = Map.of(ORDERS, new OffsetAndMetadata(3), RECOVERED, new OffsetAndMetadata(1));
    admin.alterConsumerGroupOffsets("manual", offsets).all().get();
    admin.deleteConsumerGroupOffsets("manual", Set.of(RECOVERED)).all().get();
  }

  /**
   * Without its follower and the controller, the leader cannot commit, so it writes a tail file.
   */
  private void writeUncommittedRecord() throws Exception {
    createTopic("pending", List.of(1, 2), KEEP_FOREVER);
    var producer = Clients.createProducer(cluster, Map.of());
    producer.send(new ProducerRecord<>("pending", "committed")).get();
    cluster.killNode(9001);
    cluster.getProcesses().signalNodes(List.of(cluster.getNode(2)), Signal.STOP);
    var _ = producer.send(new ProducerRecord<>("pending", "uncommitted"));
    waitUntil("a tail file holds the record", () -> hasTailFileWith("uncommitted"));
    // The checkpoint that lists the tail file follows it.
    Thread.sleep(Duration.ofSeconds(2));
    producer.close(Duration.ZERO);
  }

  private boolean hasTailFileWith(String text) throws Exception {
    Optional<Path> tailFile = findFile(1, "records", "tail-");
    return tailFile.isPresent() && Files.readString(tailFile.get(), ISO_8859_1).contains(text);
  }

  private Optional<Path> findFile(int brokerId, String directoryName, String prefix)
      throws Exception {
    Path directory = cluster.getDirectory().getDataDirectory(brokerId).resolve(directoryName);
    if (!Files.isDirectory(directory)) {
      return Optional.empty();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.getFileName().toString().startsWith(prefix)).findAny();
    }
  }

  private void startReassignmentToStoppedBroker() throws Exception {
    cluster.killNode(2);
    var reassignment = Optional.of(new NewPartitionReassignment(List.of(2)));
    admin
        .alterPartitionReassignments(Map.of(new TopicPartition("moving", 0), reassignment))
        .all()
        .get();
    waitUntil(
        "broker 1 has a snapshot with the reassignment",
        () ->
            Commands.runQuorumlog("dump", "snapshot", cluster.getDirectory().getDataDirectory(1))
                .output()
                .contains("targetReplicas"));
  }

  private void createTopic(String name, List<Integer> replicaIds, Map<String, String> configs)
      throws Exception {
    admin
        .createTopics(List.of(new NewTopic(name, Map.of(0, replicaIds)).configs(configs)))
        .all()
        .get();
  }

  private void setConfig(ConfigResource resource, String key, String value) throws Exception {
    var operation = new AlterConfigOp(new ConfigEntry(key, value), AlterConfigOp.OpType.SET);
    admin.incrementalAlterConfigs(Map.of(resource, List.of(operation))).all().get();
  }

  private void produceOrder(int sequence) throws Exception {
    waitUntil(
        "the order is acknowledged",
        () -> FormatSample.produceOrder(cluster, producerId, sequence) == sequence);
  }

  private void produceRecord(String topic, String key, @Nullable String value) throws Exception {
    try (var producer = Clients.createProducer(cluster, Map.of("compression.type", "gzip"))) {
      producer.send(new ProducerRecord<>(topic, key, value)).get();
    }
  }

  private void produceImage(int index) throws Exception {
    try (var producer = Clients.createProducer(cluster, Map.of())) {
      producer
          .send(new ProducerRecord<>(FormatSample.IMAGES_TOPIC, FormatSample.IMAGES.get(index)))
          .get();
    }
  }

  private void killAllNodes() throws InterruptedException {
    cluster.getProcesses().killNodes(cluster.getDirectory().readManifest().nodes());
  }
}
