package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.TopicDeletions;
import io.quorumlog.runtime.Disk;
import io.quorumlog.simulation.ClusterBuilder;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.ProducerBatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Broker 1 starts with the only log of a topic that the metadata lacks. */
class UnassignedLogTest {
  private Scenario scenario = new Scenario(createBuilder());

  @ParameterizedTest
  @CsvSource({"6,false", "6,true", "7,false", "7,true"})
  void savesLogOfForgottenTopicAcrossRestart(int level, boolean hasEarlierMetadata)
      throws IOException {
    scenario = new Scenario(createBuilder().setting("simulated.feature.level.max", level));
    PartitionId partitionId =
        assertKeepsForgottenLog(hasEarlierMetadata, this::createTopicWithRecord);

    scenario.runForMillis(20_000);
    assertThat(new RecoveryScenario(scenario).readDivergedValues(1)).containsExactly("only");
    assertThat(listLogs()).doesNotContain(partitionId);
  }

  @ParameterizedTest
  @CsvSource({
    "6,0",
    "6," + TopicDeletions.MAX_DELETION_COUNT,
    "7,0",
    "7," + TopicDeletions.MAX_DELETION_COUNT
  })
  void deletesLogOfTopicThatWasDeletedWhileBrokerWasDown(int level, int laterDeletionCount) {
    scenario = new Scenario(createBuilder().setting("simulated.feature.level.max", level));
    PartitionId partitionId = createTopicWithRecord();
    scenario.runForMillis(1000);
    scenario.crashAndFence(1);
    deleteTopic("later");
    for (String name : Scenario.createValues("other", laterDeletionCount)) {
      var topic =
          new CreatableTopic().setName(name).setNumPartitions(1).setReplicationFactor((short) 1);
      scenario.<String>callClient(callback -> createAdmin().createTopic(topic, callback));
      deleteTopic(name);
    }

    assertDeletesLogAtStart(partitionId);
  }

  @Test
  void deletesLogOfListedDeletionWithoutLocalMetadata() throws IOException {
    PartitionId partitionId = createTopicWithRecord();
    scenario.crashAndFence(1);
    deleteTopic("later");
    replaceMetadata(scenario.getDisk(1).openRoot(), Map.of());

    assertDeletesLogAtStart(partitionId);
  }

  @Test
  void keepsLogOfForgottenTopicWhoseRecordsAreAllRemote() throws IOException {
    var tier = new TierScenario(createBuilder());
    scenario = tier.scenario;

    assertKeepsForgottenLog(
        /* hasEarlierMetadata= */ false,
        () -> {
          PartitionId partitionId = createTopicWithRecord();
          tier.recovery.configureTopic("later", "segment.ms", "300");
          tier.recovery.configureTopic("later", "local.retention.ms", "0");
          tier.recovery.configureTopic("later", "remote.storage.enable", "true");
          scenario.waitForEvent("tier.records_evicted");
          scenario.runForMillis(1000);
          return partitionId;
        });
  }

  /** Rolls the metadata back to before {@code topicCreator}, and returns its partition. */
  private PartitionId assertKeepsForgottenLog(
      boolean hasEarlierMetadata, Supplier<PartitionId> topicCreator) throws IOException {
    scenario.cluster.createPartition("unrelated", List.of(2));
    scenario.cluster.stopCheckingHistory();
    scenario.runForMillis(1000);
    Map<Integer, Map<String, byte[]>> filesByNodeId = new LinkedHashMap<>();
    for (var node : scenario.cluster.getNodes()) {
      var disk = node.getMachine().getDisk();
      Map<String, byte[]> files = new LinkedHashMap<>();
      disk.listPaths().stream()
          .filter(path -> path.startsWith("metadata/"))
          .forEach(path -> files.put(path.replace("metadata/", ""), disk.readDurableBytes(path)));
      filesByNodeId.put(node.getId(), node.getId() != 1 || hasEarlierMetadata ? files : Map.of());
    }
    PartitionId partitionId = topicCreator.get();
    scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
    scenario.runForMillis(60_000);
    scenario.cluster.resetImage();
    for (var node : scenario.cluster.getNodes()) {
      replaceMetadata(
          node.getMachine().getDisk().openRoot(),
          Objects.requireNonNull(filesByNodeId.get(node.getId())));
    }

    scenario.cluster.getNodes().stream()
        .filter(node -> node.getId() != 1)
        .forEach(scenario::startNode);
    scenario.runForMillis(10_000);
    deleteTopic("unrelated");
    scenario.startBrokers(1);
    scenario.runForMillis(10_000);
    scenario.crashAndFence(1);
    scenario.startBrokers(1);
    scenario.runForMillis(10_000);
    assertThat(scenario.cluster.getImage().getTopic("later")).isNull();
    assertThat(listLogs()).contains(partitionId);
    return partitionId;
  }

  private static ClusterBuilder createBuilder() {
    return Scenario.createBuilder().setting("replica.unassigned.save.delay.ms", 20_000);
  }

  private void assertDeletesLogAtStart(PartitionId partitionId) {
    scenario.startBrokers(1);
    scenario.runForMillis(5000);
    assertThat(listLogs()).doesNotContain(partitionId);
    assertThat(scenario.getEventCount("replication.unassigned_log_kept")).isZero();
  }

  private PartitionId createTopicWithRecord() {
    TopicPartition partition = scenario.cluster.createPartition("later", List.of(1));
    scenario.runForMillis(50);
    var batch = new ProducerBatch(partition, List.of("only"), 0, Acks.ALL, null);
    assertThat(scenario.startProduce(1, batch, false).waitForResult().getResult()).isZero();
    return new PartitionId(
        Objects.requireNonNull(scenario.cluster.getImage().getTopic("later")).getId(), 0);
  }

  private void deleteTopic(String name) {
    var outcome =
        scenario.<String>callClient(callback -> createAdmin().deleteTopic(name, callback));
    assertThat(outcome.isSuccess()).isTrue();
  }

  private AdminRequests createAdmin() {
    return new AdminRequests(scenario.client, 4);
  }

  private List<PartitionId> listLogs() {
    return Objects.requireNonNull(scenario.cluster.getBroker(1).findBrokerNode())
        .getLogStore()
        .listPartitions();
  }

  private static void replaceMetadata(Disk root, Map<String, byte[]> files) throws IOException {
    Disk directory = root.openDirectory("metadata");
    for (String name : directory.listFiles()) {
      directory.deleteFile(name);
    }
    for (var entry : files.entrySet()) {
      try (var file = directory.openFile(entry.getKey())) {
        file.write(0, ByteBuffer.wrap(entry.getValue()));
        file.sync();
      }
    }
    directory.syncDirectory();
  }
}
