package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.harness.load.GroupReader;
import io.quorumlog.harness.load.RecordStream;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.node.NodeRole;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Stock clients stream records through real processes that are killed and restarted. */
class FailoverTest {
  private static final String TOPIC = "orders";
  private static final String GROUP = "billing";
  private static final int PARTITION_COUNT = 12;

  private TemporaryCluster cluster;
  private Admin admin;
  private RecordStream stream;
  private GroupReader reader;

  @BeforeEach
  void startStream() throws Exception {
    cluster = TemporaryCluster.start(3, 3, Map.of());
    admin = Clients.createAdmin(cluster);
    admin
        .createTopics(
            List.of(
                new NewTopic(TOPIC, PARTITION_COUNT, (short) 3)
                    .configs(Map.of("retention.ms", "123456789"))))
        .all()
        .get();
    stream = new RecordStream(cluster.getBootstrapServers(), TOPIC, 1000);
    reader = new GroupReader(cluster.getBootstrapServers(), TOPIC, GROUP);
    waitForProgress();
  }

  @AfterEach
  void stopCluster() {
    admin.close(Duration.ZERO);
    cluster.close();
  }

  @Test
  void deliversEveryRecordOnceWhileEachBrokerIsKilledInTurn() throws Exception {
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      cluster.killNode(brokerId);
      waitForProgress();
      restartAndWaitForFullIsr();
    }
    verifyStream();
  }

  @Test
  void deliversEveryRecordOnceThroughRollingRestart() throws Exception {
    for (var node : cluster.getDirectory().readManifest().nodes()) {
      cluster.getProcesses().stopNodes(List.of(node));
      waitForProgress();
      restartAndWaitForFullIsr();
    }
    verifyStream();
  }

  @Test
  void keepsPartitionLeadersWhenActiveControllerIsKilled() throws Exception {
    List<Integer> epochsBefore = fetchLeaderEpochs();
    int controllerId = admin.describeMetadataQuorum().quorumInfo().get().leaderId();

    cluster.killNode(controllerId);
    Clients.createTopic(cluster, "after-failover", 1);
    waitForProgress();

    assertThat(admin.describeMetadataQuorum().quorumInfo().get().leaderId())
        .isNotEqualTo(controllerId);
    assertThat(fetchLeaderEpochs()).isEqualTo(epochsBefore);
    verifyStream();
  }

  @Test
  void servesNewProducersAndGroupsWithoutControllers() throws Exception {
    Clients.createTopic(cluster, "late", 3);
    RecordStream warmStream = new RecordStream(cluster.getBootstrapServers(), "late", 1000);
    Clients.waitUntil("all brokers know the topic", () -> warmStream.getAcknowledgedCount() > 100);
    long lateCount = warmStream.finishStream();

    cluster
        .getProcesses()
        .killNodes(cluster.getDirectory().readManifest().listNodes(NodeRole.CONTROLLER));
    waitForProgress();

    assertThat(
            new GroupReader(cluster.getBootstrapServers(), "late", "new-group")
                .finishReading(lateCount))
        .isEqualTo(lateCount);
    try (var producer = Clients.createProducer(cluster, Map.of())) {
      assertThat(producer.send(new ProducerRecord<>("late", "value")).get().offset()).isPositive();
    }
    verifyStream();
  }

  @Test
  void keepsRecordsTopicsAndOffsetsWhenEveryProcessIsKilled() throws Exception {
    TopicPartition partition = new TopicPartition(TOPIC, 3);
    admin
        .alterConsumerGroupOffsets("audit", Map.of(partition, new OffsetAndMetadata(17, "note")))
        .all()
        .get();

    cluster.getProcesses().killNodes(cluster.getDirectory().readManifest().nodes());
    restartAndWaitForFullIsr();

    long recordCount = verifyStream();
    assertThat(
            new GroupReader(cluster.getBootstrapServers(), TOPIC, "second-reader")
                .finishReading(recordCount))
        .isEqualTo(recordCount);
    assertThat(admin.listConsumerGroupOffsets("audit").partitionsToOffsetAndMetadata().get())
        .containsExactly(Map.entry(partition, new OffsetAndMetadata(17, "note")));
    ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, TOPIC);
    assertThat(
            admin
                .describeConfigs(List.of(topic))
                .all()
                .get()
                .get(topic)
                .get("retention.ms")
                .value())
        .isEqualTo("123456789");
  }

  private long verifyStream() throws Exception {
    long recordCount = stream.finishStream();
    assertThat(reader.finishReading(recordCount)).isEqualTo(recordCount);
    return recordCount;
  }

  private void waitForProgress() throws Exception {
    long expectedCount = stream.getAcknowledgedCount() + 500;
    Clients.waitUntil(
        expectedCount + " records are acknowledged",
        () -> stream.getAcknowledgedCount() >= expectedCount);
    stream.flush();
  }

  private void restartAndWaitForFullIsr() throws Exception {
    cluster.startStoppedNodes();
    Clients.waitUntil(
        "every ISR is full",
        () ->
            admin
                .describeTopics(List.of(TOPIC))
                .allTopicNames()
                .get()
                .get(TOPIC)
                .partitions()
                .stream()
                .allMatch(partition -> partition.isr().size() == 3));
    waitForProgress();
  }

  private List<Integer> fetchLeaderEpochs() throws Exception {
    Map<TopicPartition, OffsetSpec> request = new HashMap<>();
    IntStream.range(0, PARTITION_COUNT)
        .forEach(index -> request.put(new TopicPartition(TOPIC, index), OffsetSpec.latest()));
    var offsets = admin.listOffsets(request).all().get();
    return IntStream.range(0, PARTITION_COUNT)
        .mapToObj(
            index -> offsets.get(new TopicPartition(TOPIC, index)).leaderEpoch().orElseThrow())
        .toList();
  }
}
