package io.quorumlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.broker.BrokerNode;
import io.quorumlog.common.PartitionId;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.storage.StorageSettings;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactionScenarioTest {
  private SimulatedCluster cluster =
      SimulatedCluster.builder()
          .seed(7)
          .setting("log.retention.check.interval.ms", 500)
          .setting("log.checkpoint.interval.ms", 500)
          .setting("replica.chunk.bytes", 100)
          .build();
  private TopicPartition partition;

  @Test
  void rebuildsWipedFollowerFromCompactedLeader() {
    createPartition("compact", 1, 0);
    for (int round = 0; round < 3; round++) {
      produceRecord("a", "a" + round);
      produceRecord("b", "b" + round);
      restartBroker(cluster.getLeaderId(partition));
    }
    produceRecord("a", null);
    produceRecord("c", "c0");
    waitForCompaction();

    cluster.getBroker(3).getMachine().losePower();
    cluster.getBroker(3).getMachine().getDisk().wipe();
    restartBroker(3);

    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      assertThat(readRecords(brokerId)).containsExactly("5:b=b2", "7:c=c0");
      for (int leaderEpoch = 0; leaderEpoch <= getLog(1).getLastEpoch(); leaderEpoch++) {
        assertThat(getLog(brokerId).findEpochEnd(leaderEpoch))
            .isEqualTo(getLog(1).findEpochEnd(leaderEpoch));
      }
    }
  }

  @Test
  void keepsTombstoneWhileFollowerIsOutOfSync() {
    createPartition("compact", 1, 0);
    produceRecord("a", "old");
    cluster.getBroker(3).getMachine().crash();
    produceRecord("a", null);
    produceRecord("b", "new");
    waitForCompaction();
    assertThat(readRecords(1)).containsExactly("1:a=null", "2:b=new");

    restartBroker(3);
    waitForCompaction();

    assertThat(readRecords(3)).containsExactly("2:b=new");
    assertThat(cluster.getSimulator().getEventCount("replication.missed_tombstones")).isZero();
  }

  /** The wiped follower compacts its whole copy, while the others stay below the dirty ratio. */
  @Test
  void agesTombstoneOnlyOnceNoReplicaServesItsValue() {
    int retentionSeconds = 20;
    createPartition(
        Map.of(
            "cleanup.policy",
            "compact",
            "segment.ms",
            1,
            "delete.retention.ms",
            1000 * retentionSeconds));
    for (int index = 0; index < 10; index++) {
      produceRecord("key" + index, "value");
    }
    waitForCompaction();
    produceRecord("key0", null);
    produceRecord("last", "value");
    cluster.getBroker(3).getMachine().losePower();
    cluster.getBroker(3).getMachine().getDisk().wipe();
    restartBroker(3);

    int lastValueSecond = -retentionSeconds;
    for (int second = 0; second < 3 * retentionSeconds; second++) {
      List<List<String>> logs = List.of(readRecords(1), readRecords(2), readRecords(3));
      if (logs.stream().anyMatch(records -> records.contains("0:key0=value"))) {
        lastValueSecond = second;
      }
      if (second < lastValueSecond + retentionSeconds) {
        assertThat(logs).allMatch(records -> records.contains("10:key0=null"));
      }
      cluster.getSimulator().runFor(Duration.ofSeconds(1));
    }

    assertThat(List.of(1, 2, 3)).allMatch(id -> getLog(id).getTombstoneHorizon() == 11);
  }

  @Test
  void doesNotResurrectKeyFromRestoredDisk() {
    createPartition("compact", 1, 0);
    produceRecord("a", "old");
    SimulatedDisk disk = cluster.getBroker(3).getMachine().getDisk();
    SimulatedDisk.Snapshot snapshot = disk.takeSnapshot();
    produceRecord("a", null);
    produceRecord("b", "new");
    waitForCompaction();
    assertThat(readRecords(1)).containsExactly("2:b=new");

    cluster.getBroker(3).getMachine().losePower();
    disk.restoreSnapshot(snapshot);
    restartBroker(3);

    assertThat(readRecords(3)).containsExactly("2:b=new");
    assertThat(cluster.getSimulator().getEventCount("replication.missed_tombstones")).isOne();
  }

  /** A damaged log is not compacted, so its tombstone horizon never reaches its peer's. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void repairsRangeFromReplicaThatHasRemovedMoreTombstones(int lowHorizonId) {
    damageReplicasWithDifferentHorizons(lowHorizonId, "value-b", "value-c");

    assertRecoveryOfAllRecords();
    assertThat(cluster.getSimulator().getEventCount("replication.range_repair_completed"))
        .isPositive();
  }

  @Test
  void fillsEmptyReplicaFromDamagedReplicasWithDifferentHorizons() {
    damageReplicasWithDifferentHorizons(2, "value-b", "value-c");
    cluster.getBroker(3).getMachine().getDisk().wipe();

    assertRecoveryOfAllRecords();
  }

  @Test
  void repairsRangeFromDamagedReplicaThatHasRemovedFewerTombstones() {
    damageReplicasWithDifferentHorizons(2, "value-b", "value-first");
    cluster.getBroker(3).getMachine().getDisk().wipe();

    assertRecoveryOfAllRecords();
  }

  /** The tombstone at offset 4 is removed on broker 1, and unreadable on broker 2. */
  @Test
  void servesNoDeletedRecordIfItsOnlyTombstoneIsUnreadable() {
    stopReplicasWithDifferentHorizons(2);
    corruptValue(1, "value-first");
    corruptBytesBefore(2, "value-d", /* distanceBytes= */ 80);
    cluster.getBroker(3).getMachine().getDisk().wipe();

    List.of(1, 2, 3).forEach(brokerId -> cluster.getBroker(brokerId).start());
    cluster.getSimulator().runFor(Duration.ofSeconds(30));

    assertThat(cluster.getSimulator().getEventCount("replication.range_unavailable")).isPositive();
    assertThat(cluster.getSimulator().getEventCount("storage.range_patched")).isZero();
  }

  /** Stops all brokers. Only {@code lowHorizonId} still has the tombstone. */
  private void damageReplicasWithDifferentHorizons(
      int lowHorizonId, String valueWithLowHorizon, String valueWithHighHorizon) {
    stopReplicasWithDifferentHorizons(lowHorizonId);
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      corruptValue(brokerId, brokerId == lowHorizonId ? valueWithLowHorizon : valueWithHighHorizon);
    }
  }

  private void stopReplicasWithDifferentHorizons(int lowHorizonId) {
    cluster =
        SimulatedCluster.builder()
            .seed(7)
            .setting("log.retention.check.interval.ms", 500)
            .setting("log.checkpoint.interval.ms", 500)
            .setting("log.scrub.interval.ms", 3000)
            .setting("log.cache.retention.ms", 0)
            .setting("log.index.interval.bytes", 64)
            .setting("replica.chunk.bytes", 100)
            .setting("offsets.topic.replication.factor", 3)
            .build();
    createPartition("compact", 1, 5000);
    produceRecord("a", "deleted");
    produceRecord("first", "value-first");
    produceRecord("b", "value-b");
    produceRecord("c", "value-c");
    produceRecord("a", null);
    produceRecord("d", "value-d");
    cluster.getSimulator().runFor(Duration.ofSeconds(2));
    SimulatedDisk.Snapshot snapshot =
        cluster.getBroker(lowHorizonId).getMachine().getDisk().takeSnapshot();
    waitForCompaction();
    assertThat(getLog(1).getTombstoneHorizon()).isEqualTo(5);

    List.of(1, 2, 3).forEach(brokerId -> cluster.getBroker(brokerId).getMachine().losePower());
    cluster.getBroker(lowHorizonId).getMachine().getDisk().restoreSnapshot(snapshot);
  }

  private void assertRecoveryOfAllRecords() {
    List.of(1, 2, 3).forEach(brokerId -> cluster.getBroker(brokerId).start());
    cluster.getSimulator().runFor(Duration.ofSeconds(60));
    assertThat(List.of(1, 2, 3))
        .as("brokers in the ISR")
        .allMatch(cluster.getImage().getTopic(partition.topic()).getPartition(0)::isInSync);
    cluster.waitUntilConverged();
    assertRecordsOnAllReplicas("1:first=value-first", "2:b=value-b", "3:c=value-c", "5:d=value-d");
  }

  private void corruptValue(int brokerId, String value) {
    corruptBytesBefore(brokerId, value, 0);
  }

  private void corruptBytesBefore(int brokerId, String value, int distanceBytes) {
    SimulatedDisk disk = cluster.getBroker(brokerId).getMachine().getDisk();
    for (String path : disk.listPaths()) {
      if (path.contains("records/segment-")) {
        int position =
            new String(disk.readDurableBytes(path), StandardCharsets.ISO_8859_1).indexOf(value);
        if (position >= 0) {
          disk.flipBit(path, position - distanceBytes);
        }
      }
    }
  }

  @Test
  void compactsAndExpiresWithBothPolicies() {
    createPartition("compact,delete", 60_000, 0);
    produceRecord("a", "a0");
    produceRecord("b", "b0");
    produceRecord("a", "a1");
    cluster.getSimulator().runFor(Duration.ofSeconds(30));
    produceRecord("c", "c0");
    produceRecord("c", "c1");
    waitForCompaction();
    assertRecordsOnAllReplicas("1:b=b0", "2:a=a1", "4:c=c1");

    cluster.getSimulator().runFor(Duration.ofSeconds(20));
    assertRecordsOnAllReplicas("4:c=c1");

    cluster.getBroker(3).getMachine().losePower();
    cluster.getBroker(3).getMachine().getDisk().wipe();
    restartBroker(3);
    assertRecordsOnAllReplicas("4:c=c1");

    cluster.getSimulator().runFor(Duration.ofSeconds(30));
    produceRecord("a", "a2");
    waitForCompaction();
    assertRecordsOnAllReplicas("5:a=a2");
  }

  @Test
  void compactsOnlyRecordsOlderThanMinCompactionLag() {
    createPartition("compact", 1, 60_000);
    produceRecord("a", "a0");
    produceRecord("a", "a1");
    produceRecord("b", "b0");
    cluster.getSimulator().runFor(Duration.ofSeconds(40));
    produceRecord("a", "a2");
    produceRecord("b", null);
    produceRecord("c", "c0");
    waitForCompaction();
    assertRecordsOnAllReplicas("0:a=a0", "1:a=a1", "2:b=b0", "3:a=a2", "4:b=null", "5:c=c0");

    waitForCompaction();
    assertRecordsOnAllReplicas("1:a=a1", "2:b=b0", "3:a=a2", "4:b=null", "5:c=c0");

    cluster.getSimulator().runFor(Duration.ofSeconds(45));
    assertRecordsOnAllReplicas("3:a=a2", "5:c=c0");
  }

  @Test
  void compactsBelowTheDirtyRatioAfterMaxCompactionLag() {
    createPartition(
        Map.of(
            "cleanup.policy",
            "compact",
            "segment.ms",
            1,
            "max.compaction.lag.ms",
            60_000,
            "min.cleanable.dirty.ratio",
            1));
    produceRecord("a", "a0");
    waitForCompaction();
    produceRecord("a", "a1");
    waitForCompaction();
    assertRecordsOnAllReplicas("0:a=a0", "1:a=a1");

    cluster.getSimulator().runFor(Duration.ofSeconds(60));
    assertRecordsOnAllReplicas("1:a=a1");
  }

  @Test
  void compactsWithinSecondsOfShortMaxCompactionLagAtDefaultIntervals() {
    cluster = SimulatedCluster.builder().seed(7).setting("log.checkpoint.bytes", 32 << 20).build();
    createPartition(Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", 100));

    for (int round = 0; round < 3; round++) {
      produceRecord("a", "old");
      produceRecord("a", "new");
      cluster.getSimulator().runFor(Duration.ofSeconds(6));

      assertRecordsOnAllReplicas((2 * round + 1) + ":a=new");
    }
  }

  @Test
  void compactsWithinSecondsOfLongMaxCompactionLagAtDefaultIntervals() {
    cluster = SimulatedCluster.builder().seed(7).setting("log.checkpoint.bytes", 32 << 20).build();
    createPartition(Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", 28_000));

    for (int round = 0; round < 4; round++) {
      produceRecord("a", "old");
      produceRecord("a", "new");
      cluster.getSimulator().runFor(Duration.ofSeconds(28 + 6));

      assertRecordsOnAllReplicas((2 * round + 1) + ":a=new");
    }
  }

  @Test
  void minCompactionLagDoesNotExtendMaxCompactionLag() {
    cluster =
        SimulatedCluster.builder()
            .seed(7)
            .setting("log.checkpoint.bytes", 32 << 20)
            .setting("log.checkpoint.interval.ms", 600_000)
            .setting(StorageSettings.MAX_EXTENTS.key(), 64)
            .build();
    createPartition(
        Map.of(
            "cleanup.policy",
            "compact",
            "min.compaction.lag.ms",
            30_000,
            "max.compaction.lag.ms",
            40_000));

    for (int second = 0; second < 60; second++) {
      produceRecord("a", "value");
      cluster.getSimulator().runFor(Duration.ofSeconds(1));
    }

    assertThat(readRecords(1)).hasSizeBetween(29, 46);
  }

  @Test
  void raisesStartOffsetOnlyToTheEndOfExpiredRecords() {
    createPartition("compact,delete", 90_000, 0);
    produceRecord("a", "a0");
    cluster.getSimulator().runFor(Duration.ofSeconds(45));
    for (int index = 0; index < 5; index++) {
      produceRecord("b", "b" + index);
    }
    waitForCompaction();
    assertRecordsOnAllReplicas("0:a=a0", "5:b=b4");

    cluster.getSimulator().runFor(Duration.ofSeconds(35));
    assertRecordsOnAllReplicas("5:b=b4");
    assertThat(getLog(1).getStartOffset()).isOne();

    restartBroker(1);
    assertThat(getLog(1).getStartOffset()).isOne();
  }

  @Test
  void leavesNewestRecordsUncompactedWithDefaultSettings() {
    createPartition(Map.of("cleanup.policy", "compact"));
    produceRecord("a", "a0");
    produceRecord("a", "a1");
    waitForCompaction();

    assertRecordsOnAllReplicas("0:a=a0", "1:a=a1");
  }

  @Test
  void compactsRecordsThatAreOlderThanSegmentMillis() {
    createPartition(Map.of("cleanup.policy", "compact", "segment.ms", 20_000));
    produceRecord("a", "a0");
    produceRecord("a", "a1");
    waitForCompaction();
    produceRecord("a", "a2");
    assertRecordsOnAllReplicas("0:a=a0", "1:a=a1", "2:a=a2");

    waitForCompaction();
    assertRecordsOnAllReplicas("1:a=a1", "2:a=a2");
  }

  @Test
  void compactsRecordsBeforeTheLastSegmentBytes() {
    createPartition(
        Map.of("cleanup.policy", "compact", "segment.bytes", 3500, "min.cleanable.dirty.ratio", 0));
    for (int index = 0; index < 10; index++) {
      produceRecord("a", "x".repeat(1000));
      cluster.getSimulator().runFor(Duration.ofSeconds(1));
    }
    waitForCompaction();

    assertThat(readRecords(1))
        .extracting(text -> text.charAt(0))
        .containsExactly('6', '7', '8', '9');
  }

  @Test
  void compactsNewestRecordsWhenDiskSpaceIsShort() {
    cluster =
        SimulatedCluster.builder()
            .seed(7)
            .setting("log.checkpoint.interval.ms", 500)
            .setting("log.disk.min.free.bytes", 1_000_000)
            .build();
    cluster
        .getBrokers()
        .forEach(broker -> broker.getMachine().getDisk().setCapacityBytes(4_000_000));
    createPartition(Map.of("cleanup.policy", "compact"));

    // Twice the capacity, and every write must succeed.
    for (int index = 0; index < 400; index++) {
      produceRecord("a", "x".repeat(20_000));
      cluster.getSimulator().runFor(Duration.ofMillis(200));
    }

    assertThat(readRecords(1)).hasSizeLessThan(100);
  }

  private void assertRecordsOnAllReplicas(String... expectedRecords) {
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      assertThat(readRecords(brokerId))
          .as("brokerId=%d", brokerId)
          .containsExactly(expectedRecords);
    }
  }

  private void createPartition(String cleanupPolicy, long retentionMillis, long minLagMillis) {
    createPartition(
        Map.of(
            "cleanup.policy",
            cleanupPolicy,
            "min.compaction.lag.ms",
            minLagMillis,
            "retention.ms",
            retentionMillis,
            "segment.ms",
            1,
            "delete.retention.ms",
            2000,
            "min.cleanable.dirty.ratio",
            0));
  }

  private void createPartition(Map<String, Object> configs) {
    CreatableTopic topic =
        new CreatableTopic().setName("table").setNumPartitions(-1).setReplicationFactor((short) -1);
    topic.assignments().add(new CreatableReplicaAssignment().setBrokerIds(List.of(1, 2, 3)));
    for (var config : new TreeMap<>(configs).entrySet()) {
      topic
          .configs()
          .add(
              new CreatableTopicConfig()
                  .setName(config.getKey())
                  .setValue(config.getValue().toString()));
    }
    partition = cluster.createTopic(topic).getFirst();
  }

  private void restartBroker(int brokerId) {
    cluster.getBroker(brokerId).getMachine().crash();
    cluster.getSimulator().runFor(Duration.ofSeconds(1));
    cluster.getBroker(brokerId).start();
    cluster.getSimulator().runFor(Duration.ofSeconds(5));
    cluster.waitUntilConverged();
  }

  private void waitForCompaction() {
    cluster.getSimulator().runFor(Duration.ofSeconds(15));
  }

  private void produceRecord(String key, @Nullable String value) {
    SimpleRecord record =
        new SimpleRecord(
            cluster.getBroker(1).getMachine().getClock().getWallClockMillis(),
            key.getBytes(StandardCharsets.UTF_8),
            value == null ? null : value.getBytes(StandardCharsets.UTF_8));
    ProduceRequestData request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(3_000);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(partition.topic())
                .setPartitionData(
                    List.of(
                        new ProduceRequestData.PartitionProduceData()
                            .setRecords(MemoryRecords.withRecords(Compression.NONE, record)))));
    List<Outcome<ProduceResponseData>> outcomes = new ArrayList<>();
    // A new client has no connection that a restart has closed.
    cluster
        .createClient(Duration.ofSeconds(3))
        .sendRequest(
            cluster.getLeaderId(partition), request, 9, ProduceResponseData.class, outcomes::add);
    cluster.waitUntil("the record is answered", () -> !outcomes.isEmpty());
    assertThat(
            outcomes
                .getFirst()
                .getResult()
                .responses()
                .iterator()
                .next()
                .partitionResponses()
                .getFirst()
                .errorCode())
        .isZero();
  }

  private List<String> readRecords(int brokerId) {
    ReadableLog log = getLog(brokerId);
    ByteBuf batches = Unpooled.buffer();
    for (long offset = log.getStartOffset(); offset < log.getEndOffset(); ) {
      List<LogSlice> slices = new ArrayList<>();
      log.readFromDisk(offset, log.getEndOffset(), 1 << 20, slices::add);
      cluster.waitUntil("the read has ended", () -> !slices.isEmpty());
      slices.getFirst().writeTo(batches);
      offset = slices.getFirst().getEndOffset();
    }
    List<String> records = new ArrayList<>();
    MemoryRecords.readableRecords(batches.nioBuffer())
        .records()
        .forEach(
            record ->
                records.add(
                    "%d:%s=%s"
                        .formatted(
                            record.offset(),
                            StandardCharsets.UTF_8.decode(record.key()),
                            record.hasValue()
                                ? StandardCharsets.UTF_8.decode(record.value())
                                : null)));
    return records;
  }

  private ReadableLog getLog(int brokerId) {
    PartitionId partitionId =
        new PartitionId(
            cluster.getImage().getTopic(partition.topic()).getId(), partition.partition());
    return ((BrokerNode) cluster.getBroker(brokerId).getNode())
        .getReplicas()
        .getReplica(partitionId)
        .getLog();
  }
}
