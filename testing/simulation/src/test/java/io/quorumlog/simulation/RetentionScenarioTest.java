package io.quorumlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.PartitionId;
import io.quorumlog.simulation.check.KeyedValue;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.storage.ReadableLog;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RetentionScenarioTest {
  private SimulatedCluster cluster =
      SimulatedCluster.builder()
          .seed(7)
          .setting("log.retention.check.interval.ms", 500)
          .setting("log.checkpoint.interval.ms", 500)
          .setting("log.disk.min.free.bytes", 1_000_000)
          .build();
  private int recordCount;

  @Test
  void expiresRecordsByTimeOnAllReplicas() {
    TopicPartition partition = createPartition("retention.ms", "10000");
    produceRecords(partition, 5);
    runForSeconds(6);
    produceRecords(partition, 3);
    runForSeconds(6);

    assertThat(listStartOffsets(partition)).containsOnly(5L);
  }

  @Test
  void keepsAtLeastRetentionBytes() {
    TopicPartition partition = createPartition("retention.bytes", "50000");
    for (int index = 0; index < 10; index++) {
      produceRecords(partition, 5);
      runForSeconds(1);
    }

    assertThat(listStartOffsets(partition)).allMatch(offset -> offset >= 35 && offset <= 40);
  }

  @Test
  void deletesNothingWhenLeaderClockJumpsForward() {
    TopicPartition partition = createPartition("retention.ms", "3600000");
    produceRecords(partition, 5);
    cluster.getBroker(1).getMachine().getClock().jumpWallClock(Duration.ofDays(365));
    runForSeconds(5);
    cluster.getBroker(1).getMachine().crash();
    cluster.getBroker(1).start();
    runForSeconds(10);

    assertThat(cluster.getLeaderId(partition)).isEqualTo(1);
    assertThat(listStartOffsets(partition)).containsOnly(0L);
  }

  @Test
  void keepsRecordsThatLeaderDatedWhileItsClockWasBehind() {
    TopicPartition partition = createPartition("message.timestamp.type", "LogAppendTime");
    restartWithClockOffset(1, Duration.ofDays(-8));
    assertThat(cluster.getLeaderId(partition)).isEqualTo(1);
    produceRecords(partition, 5);

    cluster.getBroker(1).getMachine().getClock().jumpWallClock(Duration.ofDays(8));
    runForSeconds(5);

    assertThat(listStartOffsets(partition)).containsOnly(0L);
  }

  @ParameterizedTest
  @ValueSource(ints = {-8, 8})
  void deletesNothingEarlyWhenBrokerWithoutPeersStartsWithWrongClock(int offsetDays) {
    cluster =
        SimulatedCluster.builder()
            .seed(7)
            .brokerCount(1)
            .setting("offsets.topic.replication.factor", 1)
            .setting("log.retention.check.interval.ms", 500)
            .build();
    CreatableTopic topic =
        new CreatableTopic().setName("events").setNumPartitions(1).setReplicationFactor((short) 1);
    topic
        .configs()
        .add(
            new CreatableTopicConfig().setName("message.timestamp.type").setValue("LogAppendTime"));
    TopicPartition partition = cluster.createTopic(topic).getFirst();
    produceRecords(partition, offsetDays > 0 ? 5 : 0);

    restartWithClockOffset(1, Duration.ofDays(offsetDays));
    produceRecords(partition, 5);
    restartWithClockOffset(1, Duration.ofDays(-offsetDays));

    assertThat(listStartOffsets(partition)).containsOnly(0L);
  }

  @Test
  void refusesFutureTimestampOnlyIfThePeersClocksAgree() {
    TopicPartition partition = createPartition("retention.ms", "3600000");

    restartWithClockOffset(1, Duration.ofDays(-1));
    assertThat(cluster.produceRecord(1, partition, "accepted", Acks.ALL).error())
        .isEqualTo(Errors.NONE);

    restartWithClockOffset(2, Duration.ofDays(-1));
    restartWithClockOffset(3, Duration.ofDays(-1));
    assertThat(cluster.produceRecord(1, partition, "confirmed by controllers", Acks.ALL).error())
        .isEqualTo(Errors.NONE);

    cluster
        .getControllers()
        .forEach(node -> node.getMachine().getClock().jumpWallClock(Duration.ofDays(-1)));
    runForSeconds(10);
    assertThat(cluster.produceRecord(1, partition, "refused", Acks.ALL).error())
        .isEqualTo(Errors.INVALID_TIMESTAMP);
  }

  @Test
  void keepsTombstoneThatWasFirstCompactedWhileClockWasBehind() {
    TopicPartition partition = createPartition("cleanup.policy", "compact");
    String tombstone = new KeyedValue("key", true, "id").format();
    var clock = cluster.getBroker(1).getMachine().getClock();
    clock.jumpWallClock(Duration.ofDays(-365));
    cluster.getBroker(1).getMachine().crash();
    cluster.getBroker(1).start();
    runForSeconds(10);
    String last = new KeyedValue("last", false, "last-id").format();
    for (String value : List.of(tombstone, last)) {
      assertThat(cluster.produceRecord(1, partition, value, Acks.ALL).error())
          .isEqualTo(Errors.NONE);
    }
    runForSeconds(5);

    clock.jumpWallClock(Duration.ofDays(365));
    runForSeconds(5);
    assertThat(cluster.readCommittedValues(partition)).containsExactly(tombstone, last);

    cluster
        .getNodes()
        .forEach(node -> node.getMachine().getClock().jumpWallClock(Duration.ofDays(1)));
    runForSeconds(5);
    assertThat(listLogs(partition)).allMatch(log -> log.getTombstoneHorizon() == 1);
  }

  @Test
  void refusesWritesOnNearlyFullDisksUntilRecordsExpire() {
    TopicPartition partition = createPartition("retention.ms", "30000");
    cluster
        .getBrokers()
        .forEach(broker -> broker.getMachine().getDisk().setCapacityBytes(3_000_000));

    Errors error = Errors.NONE;
    while (error == Errors.NONE) {
      error = produceRecord(partition);
    }
    assertThat(error).isEqualTo(Errors.KAFKA_STORAGE_ERROR);
    assertThat(cluster.readCommittedValues(partition)).hasSize(recordCount - 1);

    runForSeconds(45);
    produceRecords(partition, 5);
  }

  @Test
  void removesFollowerWithFullDiskFromIsrUntilRecordsExpire() {
    TopicPartition partition = createPartition("retention.ms", "30000");
    cluster.getBroker(3).getMachine().getDisk().setCapacityBytes(2_000_000);

    produceRecords(partition, 500);
    assertThat(cluster.getState(partition).isInSync(3)).isFalse();

    cluster.waitUntilConverged();
    assertThat(cluster.getState(partition).isInSync(3)).isTrue();
  }

  private TopicPartition createPartition(String key, String value) {
    CreatableTopic topic =
        new CreatableTopic()
            .setName("events")
            .setNumPartitions(-1)
            .setReplicationFactor((short) -1);
    topic.assignments().add(new CreatableReplicaAssignment().setBrokerIds(List.of(1, 2, 3)));
    topic.configs().add(new CreatableTopicConfig().setName(key).setValue(value));
    topic.configs().add(new CreatableTopicConfig().setName("segment.ms").setValue("1"));
    return cluster.createTopic(topic).getFirst();
  }

  private void produceRecords(TopicPartition partition, int count) {
    for (int index = 0; index < count; index++) {
      assertThat(produceRecord(partition)).isEqualTo(Errors.NONE);
    }
  }

  private Errors produceRecord(TopicPartition partition) {
    return cluster
        .produceRecord(
            cluster.getLeaderId(partition), partition, recordCount++ + "x".repeat(5_000), Acks.ALL)
        .error();
  }

  private void restartWithClockOffset(int brokerId, Duration offset) {
    cluster.getBroker(brokerId).getMachine().getClock().jumpWallClock(offset);
    cluster.getBroker(brokerId).getMachine().crash();
    cluster.getBroker(brokerId).start();
    runForSeconds(10);
  }

  private void runForSeconds(int seconds) {
    cluster.getSimulator().runFor(Duration.ofSeconds(seconds));
  }

  private List<Long> listStartOffsets(TopicPartition partition) {
    return listLogs(partition).stream().map(ReadableLog::getStartOffset).toList();
  }

  private List<ReadableLog> listLogs(TopicPartition partition) {
    PartitionId partitionId =
        new PartitionId(
            cluster.getImage().getTopic(partition.topic()).getId(), partition.partition());
    return cluster.getBrokers().stream()
        .map(
            broker ->
                ((BrokerNode) broker.getNode()).getReplicas().getReplica(partitionId).getLog())
        .toList();
  }
}
