package io.quorumlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.CatchUpProgress;
import io.quorumlog.common.PartitionId;
import io.quorumlog.simulated.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Followers that are behind, behind the log start, or damaged. */
class CatchUpTest {
  private final long seed = Long.getLong("scenario.seed", 4);

  private TestCluster cluster = createCluster(1 << 20);
  private PartitionId partition = cluster.createPartition(1, 2, 3);

  @Test
  void rejoinsAllPartitionsUnderLoadWithoutStallingAppends() {
    List<PartitionId> partitions =
        cluster.createTopic(
            IntStream.range(0, 1_500)
                .mapToObj(index -> new int[] {1 + index % 2, 2 - index % 2, 3})
                .toList());
    cluster.crashAndFence(3);
    cluster.runMillis(10);
    runLoad(partitions, 2_000);
    cluster.restartBroker(3);

    assertThat(runLoad(partitions, 1_000)).isLessThan(Duration.ofMillis(30));
    assertThat(partitions).allMatch(partitionId -> cluster.getIsr(partitionId).size() == 3);
    assertThat(cluster.getEventCount("catch_up_disk_read")).isPositive();
    assertThat(cluster.getEventCount("shrink_proposed")).isZero();
  }

  @Test
  void admitsRestartedSlowestFollowerToAllBusyPartitionsInOneEntry() {
    assertRestartedFollowerJoinsInOneEntry(_ -> false);
  }

  /** One of these stalls begins just before high watermarks start to wait for the follower. */
  @ParameterizedTest
  @ValueSource(ints = {350, 400})
  void admitsRestartedFollowerInOneEntryDespiteLongSync(int startMillis) {
    assertRestartedFollowerJoinsInOneEntry(
        elapsedMillis -> elapsedMillis >= startMillis && elapsedMillis < startMillis + 180);
  }

  private void assertRestartedFollowerJoinsInOneEntry(IntPredicate isDiskStalledAtMillis) {
    List<PartitionId> partitions =
        cluster.createTopic(Collections.nCopies(100, new int[] {1, 2, 3}));
    cluster.crashAndFence(3);
    cluster.getMachine(3).getDisk().setSyncLatency(Duration.ofMillis(15), Duration.ofMillis(15));
    cluster.restartBroker(3);
    Set<Long> memberships = new HashSet<>();
    for (int step = 0; step < 1_500; step++) {
      cluster.getMachine(3).getDisk().setStalled(isDiskStalledAtMillis.test(step));
      cluster.startAppend(1, partitions.get(step % 5), step);
      cluster.runMillis(1);
      memberships.add(partitions.stream().filter(id -> cluster.getIsr(id).contains(3)).count());
    }

    assertThat(memberships).containsExactlyInAnyOrder(0L, 100L);
  }

  @Test
  void copiesPartitionWithFewestInSyncReplicasFirst() {
    TestCluster large =
        new TestCluster(
            seed, 4, Map.of("replica.chunk.bytes", "400", "replica.window.bytes", "16384"));
    PartitionId wide = large.createPartition(1, 2, 3, 4);
    PartitionId narrow = large.createPartition(1, 2, 4);
    large.crashAndFence(4);
    int batchCount = 500;
    for (int value = 0; value < batchCount; value++) {
      large.startAppend(1, wide, value);
      large.startAppend(1, narrow, value).waitForResult();
    }

    large.restartBroker(4);
    large.simulator.waitUntil(
        "the replicas are open", () -> large.getBroker(4).replicas().getReplica(narrow) != null);
    large.simulator.waitUntil(
        "the narrow partition is copied",
        () -> large.getBroker(4).getLog(narrow).getEndOffset() == batchCount);

    assertThat(large.getBroker(4).getLog(wide).getEndOffset()).isLessThan(batchCount / 2);
    large.waitForIsr(wide, 1, 2, 3, 4);
  }

  @Test
  void reportsRemainingBytesAndTimeOfCopy() {
    TestCluster slow = createSlowCopy();
    slow.runMillis(1500);

    CatchUpProgress progress = slow.getBroker(3).replicas().getCatchUpProgress();
    long startNanos = slow.simulator.getNanos();
    slow.simulator.waitUntil(
        "the copy ends",
        () -> slow.getBroker(3).replicas().getCatchUpProgress().remainingBytes() == 0);

    double seconds = (slow.simulator.getNanos() - startNanos) / 1e9;
    assertThat(seconds).isGreaterThan(2);
    assertThat((double) progress.remainingBytes() / progress.bytesPerSecond())
        .isBetween(0.6 * seconds, 1.6 * seconds);
  }

  @Test
  void slowsCopyWhileLiveWritesAreDelayed() {
    TestCluster slow = createSlowCopy();
    PartitionId live = slow.createPartition(1, 2);
    long[] copiedBytes = new long[3];
    for (int phase = 0; phase < copiedBytes.length; phase++) {
      Duration syncLatency = phase == 1 ? Duration.ofMillis(30) : Duration.ofNanos(300_000);
      slow.getMachine(2).getDisk().setSyncLatency(syncLatency, syncLatency);
      for (int step = 0; step < 50 + 50 * (1 - phase % 2); step++) {
        if (step == 30 + 50 * (1 - phase % 2)) {
          copiedBytes[phase] = -slow.getBroker(3).store().getAppendedPosition();
        }
        slow.startAppend(1, live, step);
        slow.runMillis(10);
      }
      copiedBytes[phase] += slow.getBroker(3).store().getAppendedPosition();
    }

    assertThat(copiedBytes[1])
        .isPositive()
        .isLessThan(copiedBytes[0] / 3)
        .isLessThan(copiedBytes[2] / 2);
  }

  /** The minimum window of 1 KiB copies about half as much. */
  @Test
  void keepsInitialWindowForShortBacklogOfRestartedFollower() {
    TestCluster slow = createSlowCopy(500);
    PartitionId live = slow.createPartition(1, 2);
    // The baseline of the live latency.
    slow.startAppend(1, live, 0).waitForResult();
    slow.runMillis(50);

    long delayedBytes = measureCopiedBytes(slow, live, Duration.ofMillis(30), 300);

    assertThat(slow.getEventCount("catch_up_slowed")).isGreaterThan(5);
    assertThat(delayedBytes).isGreaterThan(90_000);
  }

  /** The window needs 20 monitor intervals of 50 ms to grow from its minimum to its maximum. */
  @Test
  void restoresCopyRateAfterLiveWritesWereDelayed() {
    TestCluster slow = createSlowCopy();
    PartitionId live = slow.createPartition(1, 2);
    Duration fastSync = Duration.ofNanos(300_000);

    long initialBytes = measureCopiedBytes(slow, live, fastSync, 600);
    long delayedBytes = measureCopiedBytes(slow, live, Duration.ofMillis(30), 500);
    long restoredBytes = measureCopiedBytes(slow, live, fastSync, 1100);

    assertThat(delayedBytes).isPositive().isLessThan(restoredBytes / 4);
    assertThat(restoredBytes).isGreaterThan(initialBytes * 9 / 10);
  }

  /**
   * Appends to {@code live} while broker 2 has {@code syncLatency}, and returns the bytes that
   * broker 3 stores in the 500 ms after {@code settlingMillis}.
   */
  private static long measureCopiedBytes(
      TestCluster slow, PartitionId live, Duration syncLatency, int settlingMillis) {
    slow.getMachine(2).getDisk().setSyncLatency(syncLatency, syncLatency);
    long startPosition = 0;
    for (int elapsedMillis = 0; elapsedMillis < settlingMillis + 500; elapsedMillis += 10) {
      if (elapsedMillis == settlingMillis) {
        startPosition = slow.getBroker(3).store().getAppendedPosition();
      }
      slow.startAppend(1, live, elapsedMillis);
      slow.runMillis(10);
    }
    return slow.getBroker(3).store().getAppendedPosition() - startPosition;
  }

  /** Starts a copy of 3 MB to broker 3, whose window and syncs allow about 600 kB/s. */
  private TestCluster createSlowCopy() {
    return createSlowCopy(3000);
  }

  /** One WAL file holds the copy. Otherwise rotations limit its rate more than the window does. */
  private TestCluster createSlowCopy(int batchCount) {
    TestCluster slow =
        new TestCluster(
            seed,
            3,
            Map.of(
                "replica.chunk.bytes",
                "1000",
                "replica.window.bytes",
                "32768",
                "log.wal.file.bytes",
                "16777216"));
    PartitionId partitionId = slow.createPartition(1, 2, 3);
    slow.crashAndFence(3);
    for (int value = 0; value < batchCount; value++) {
      slow.startAppend(1, partitionId, TestBatches.createBatch(value, -1, -1, 1, 900))
          .waitForResult();
    }
    slow.getMachine(3).getDisk().setSyncLatency(Duration.ofMillis(12), Duration.ofMillis(12));
    slow.restartBroker(3);
    return slow;
  }

  @Test
  void admitsSlowestFollowerOfBusyPartition() {
    cluster.controller.fenceBroker(3);
    cluster.controller.activateBroker(3);
    cluster.getMachine(3).getDisk().setSyncLatency(Duration.ofMillis(15), Duration.ofMillis(15));

    runLoad(List.of(partition), 500);
    assertThat(cluster.controller.getState(partition).isrMask()).isEqualTo(0b111);
  }

  @Test
  void admitsRestartedFollowerThatStaysSlowAfterTheMaximumLagTime() {
    cluster.crashAndFence(3);
    cluster.restartBroker(3);
    cluster.getMachine(3).getDisk().setSyncLatency(Duration.ofMillis(80), Duration.ofMillis(80));
    for (int elapsedMillis = 0; elapsedMillis < 14_000; elapsedMillis += 50) {
      cluster.startAppend(1, partition, elapsedMillis);
      cluster.runMillis(50);
      assertThat(elapsedMillis > 9_000 || !cluster.getIsr(partition).contains(3)).isTrue();
    }

    assertThat(cluster.getIsr(partition)).containsExactly(1, 2, 3);
  }

  @Test
  void catchesUpWhenMoreThanOneChunkIsAppendedPerRoundTrip() {
    TestCluster smallChunks = new TestCluster(seed, 3, Map.of("replica.chunk.bytes", "100"));
    PartitionId partitionId = smallChunks.createPartition(1, 2, 3);
    smallChunks.crashAndFence(3);
    for (int value = 0; value < 5_000; value++) {
      if (value == 1_000) {
        smallChunks.restartBroker(3);
      }
      smallChunks.startAppend(1, partitionId, value);
      smallChunks.simulator.runFor(Duration.ofNanos(200_000));
    }
    assertThat(smallChunks.getIsr(partitionId)).containsExactly(1, 2, 3);
  }

  @Test
  void keepsWindowSmallWhileOnlyOneOfManyBacklogsIsOutpaced() {
    TestCluster smallWindow =
        new TestCluster(
            seed, 3, Map.of("replica.chunk.bytes", "100", "replica.window.bytes", "16384"));
    List<PartitionId> partitions =
        smallWindow.createTopic(Collections.nCopies(100, new int[] {1, 2, 3}));
    smallWindow.crashAndFence(3);
    for (int value = 0; value < 3_000; value++) {
      smallWindow.startAppend(1, partitions.get(value % partitions.size()), value);
      smallWindow.runMillis(1);
    }
    smallWindow.getMachine(3).getDisk().setSyncLatency(Duration.ofMillis(5), Duration.ofMillis(5));

    smallWindow.restartBroker(3);
    for (int value = 0; value < 1_000; value++) {
      smallWindow.startAppend(1, partitions.getFirst(), value);
      smallWindow.runMillis(10);
    }

    assertThat(partitions).allMatch(partitionId -> smallWindow.getIsr(partitionId).size() == 3);
    assertThat(smallWindow.getEventCount("catch_up_window_doubled")).isZero();
  }

  @Test
  void catchesUpAlthoughDeletionsOvertakeTheFollower() {
    TestCluster smallWindow =
        new TestCluster(
            seed, 3, Map.of("replica.chunk.bytes", "100", "replica.window.bytes", "8192"));
    PartitionId partitionId = smallWindow.createPartition(1, 2, 3);
    smallWindow.crashAndFence(3);
    smallWindow
        .getMachine(3)
        .getDisk()
        .setSyncLatency(Duration.ofMillis(15), Duration.ofMillis(15));
    for (int value = 0; value < 5_000; value++) {
      if (value == 500) {
        smallWindow.restartBroker(3);
      }
      smallWindow.startAppend(1, partitionId, value);
      if (value % 100 == 99) {
        long startOffset = value - 60L;
        smallWindow.<Errors>callReplica(
            1,
            partitionId,
            (replica, pending) -> replica.deleteRecordsBefore(startOffset, pending::complete));
      }
      smallWindow.runMillis(1);
    }
    assertThat(smallWindow.getIsr(partitionId)).containsExactly(1, 2, 3);
  }

  @Test
  void sharesSyncsUnderLoad() {
    List<PartitionId> partitions =
        cluster.createTopic(
            IntStream.range(0, 300)
                .mapToObj(
                    index -> new int[] {1 + index % 3, 1 + (index + 1) % 3, 1 + (index + 2) % 3})
                .toList());
    runLoad(partitions, 300);
    long syncCount = cluster.getMachine(1).getDisk().getSyncCount();

    assertThat(runLoad(partitions, 1_000)).isLessThan(Duration.ofMillis(15));
    assertThat(cluster.getMachine(1).getDisk().getSyncCount() - syncCount).isLessThan(500);
  }

  @Test
  void resetsFollowerBehindStartOffsetInsideBatch() {
    cluster.appendValues(partition, 10);
    cluster.crashAndFence(3);
    cluster.appendValues(partition, 11);
    cluster.startAppend(1, partition, TestBatches.createBatch(12, -1, -1, 5, 0)).waitForResult();
    assertThat(deleteRecordsBefore(8)).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
    assertThat(deleteRecordsBefore(4)).isEqualTo(Errors.NONE);
    assertThat(cluster.getBroker(2).getLog(partition).getStartOffset()).isEqualTo(4);

    cluster.restartBroker(3);
    cluster.assertReplicasHold(partition, 12);
    assertThat(cluster.getBroker(3).getLog(partition).getStartOffset()).isEqualTo(4);
  }

  @Test
  void repairsDamagedLeaderAfterHandover() {
    long[] values = appendToSegments();
    damageSegments(1);

    cluster.simulator.waitUntil(
        "the leadership moves", () -> cluster.controller.getState(partition).leaderId() != 1);
    cluster.assertReplicasHold(partition, values);
    assertThat(cluster.getBroker(1).replicas().describeReplica(partition).damaged()).isFalse();
  }

  @Test
  void keepsDamagedFollowersLogWhileLeadersCopyIsDamagedToo() {
    long[] values = appendToSegments();
    cluster.crashAndFence(3);
    flipBitsInSegments(1);
    damageSegments(2);
    cluster.runMillis(3_000);

    assertThat(cluster.getIsr(partition)).containsExactly(1);
    assertThat(cluster.getBroker(2).getLog(partition).getEndOffset()).isEqualTo(values.length);
    assertThat(cluster.getEventCount("log_reset")).isZero();
  }

  @Test
  void resignsWhenElectedDuringRebuild() {
    // The follower copies its whole log only if it needs many patches, of one chunk each.
    cluster = createCluster(20_000);
    partition = cluster.createPartition(1, 2, 3);
    appendToSegments();
    cluster.crashAndFence(3);
    SimulatedDisk disk = cluster.getMachine(2).getDisk();
    disk.listPaths().stream()
        .filter(path -> path.contains("segment"))
        .forEach(path -> disk.truncateFile(path, 100));
    damageSegments(2);
    cluster.simulator.waitUntil(
        "the rebuild starts", () -> cluster.getEventCount("log_reset") == 1);
    cluster.crashAndFence(1);
    assertThat(cluster.controller.getState(partition).leaderId()).isEqualTo(2);

    cluster.simulator.addInvariantCheck(
        () -> assertThat(cluster.getBroker(2).isLeader(partition)).isFalse());
    cluster.waitForIsr(partition);
    assertThat(cluster.getBroker(2).replicas().describeReplica(partition).damaged()).isTrue();
  }

  @Test
  void keepsCommittedRecordsThatLeaderLacks() {
    cluster.appendValues(partition, 10, 11);
    cluster.runMillis(100);
    cluster.crashAndFence(1);
    cluster.getMachine(1).getDisk().wipe();
    cluster.cutLinks(1, 2, 3);
    cluster.restartBroker(1);
    cluster.controller.changePartition(partition, 1, 1);
    cluster.simulator.getNetwork().heal();
    cluster.runMillis(3_000);

    assertThat(cluster.getIsr(partition)).containsExactly(1);
    assertThat(cluster.readBatches(2, partition)).hasSize(2);
    assertThat(cluster.getEventCount("leader_refused")).isPositive();
  }

  private Errors deleteRecordsBefore(long offset) {
    return cluster
        .<Errors>callReplica(
            1,
            partition,
            (replica, pending) -> replica.deleteRecordsBefore(offset, pending::complete))
        .waitForResult();
  }

  private TestCluster createCluster(int chunkBytes) {
    return new TestCluster(
        seed,
        3,
        Map.of(
            "log.cache.bytes",
            "1048576",
            "log.cache.retention.ms",
            "0",
            "log.checkpoint.bytes",
            "262144",
            "log.checkpoint.interval.ms",
            "1000",
            "replica.chunk.bytes",
            Integer.toString(chunkBytes)));
  }

  /** Appends more than the cache holds, and waits for a checkpoint. */
  private long[] appendToSegments() {
    long[] values = new long[200];
    for (int index = 0; index < values.length; index++) {
      values[index] = index;
      cluster
          .startAppend(1, partition, TestBatches.createBatch(index, -1, -1, 1, 10_000))
          .waitForResult();
    }
    cluster.runMillis(3_000);
    return values;
  }

  /** Damages the log, and reads it so that the broker notices. */
  private void damageSegments(int brokerId) {
    flipBitsInSegments(brokerId);
    assertThat(cluster.readBatches(brokerId, partition)).hasSizeLessThan(200);
  }

  private void flipBitsInSegments(int brokerId) {
    SimulatedDisk disk = cluster.getMachine(brokerId).getDisk();
    disk.listPaths().stream()
        .filter(path -> path.contains("segment"))
        .forEach(path -> disk.flipBit(path, disk.getSizeBytes(path) / 2));
  }

  /** Appends 10 batches per millisecond, requires success, and returns the longest latency. */
  private Duration runLoad(List<PartitionId> partitions, int durationMillis) {
    List<Long> latenciesNanos = new ArrayList<>();
    int appendCount = durationMillis * 10;
    for (int index = 0; index < appendCount; index++) {
      PartitionId partitionId = partitions.get(index % partitions.size());
      TestBroker leader = cluster.getBroker(cluster.controller.getState(partitionId).leaderId());
      long startNanos = cluster.simulator.getNanos();
      leader
          .loop()
          .execute(
              () ->
                  leader
                      .getReplica(partitionId)
                      .appendBatch(
                          TestBatches.createBatch(0),
                          (error, _, _) -> {
                            assertThat(error).isEqualTo(Errors.NONE);
                            latenciesNanos.add(cluster.simulator.getNanos() - startNanos);
                          }));
      cluster.simulator.runFor(Duration.ofNanos(100_000));
    }
    cluster.simulator.waitUntil("all appends complete", () -> latenciesNanos.size() == appendCount);
    return Duration.ofNanos(Collections.max(latenciesNanos));
  }
}
