package io.quorumlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.PartitionId;
import io.quorumlog.replication.tick.TickClock;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Latency and sync counts in simulated time, on five brokers that replicate in a ring. */
class TickTest {
  private static final int BROKER_COUNT = 5;
  private static final int INTERVAL_MILLIS = 20;
  private static final int TICKS_PER_SECOND = 1_000 / INTERVAL_MILLIS;

  /** Each broker has four peers, so its interval is twice the setting. */
  private final TestCluster cluster =
      new TestCluster(
          11, BROKER_COUNT, Map.of("replica.tick.max.ms", Integer.toString(INTERVAL_MILLIS / 2)));

  private final List<PartitionId> partitions =
      cluster.createTopic(
          IntStream.rangeClosed(1, BROKER_COUNT)
              .mapToObj(id -> new int[] {id, id % BROKER_COUNT + 1, (id + 1) % BROKER_COUNT + 1})
              .toList());
  private int syncCount;
  private int paddingBytes;

  @Test
  void busyBrokersCommitWithinAboutOneInterval() {
    runLoad(1, 2, 3, 4, 5);
    cluster.getBroker(1).store().addSyncListener(() -> syncCount++);

    LongSummaryStatistics latencyMillis = runLoad(1, 2, 3, 4, 5);

    assertThat(latencyMillis.getMax()).isLessThan(INTERVAL_MILLIS * 3 / 2);
    assertThat(syncCount).isLessThan(TICKS_PER_SECOND * 3 / 2);
  }

  @Test
  void leaderSharesItsSyncWithFramesThatArriveLate() {
    cluster.simulator.getNetwork().setDelay(Duration.ofMillis(4), Duration.ofMillis(5));
    runLoad(1, 2, 3, 4, 5);
    runLoad(1, 2, 3, 4, 5);
    IntStream.rangeClosed(1, BROKER_COUNT)
        .forEach(id -> cluster.getBroker(id).store().addSyncListener(() -> syncCount++));

    LongSummaryStatistics latencyMillis = runLoad(1, 2, 3, 4, 5);

    assertThat(syncCount).isLessThan(BROKER_COUNT * TICKS_PER_SECOND * 3 / 2);
    assertThat(latencyMillis.getMax()).isLessThan(2 * INTERVAL_MILLIS);
  }

  @Test
  void lightlyLoadedLeaderCannotRaiseTheSyncRateOfABusyFollowerMuch() {
    runLoad(1);
    cluster.getBroker(1).store().addSyncListener(() -> syncCount++);

    LongSummaryStatistics latencyMillis = runLoad(1);

    assertThat(latencyMillis.getMax()).isLessThan(INTERVAL_MILLIS * 3 / 2);
    assertThat(syncCount).isLessThan(TICKS_PER_SECOND * 2);
  }

  @Test
  void appendDoesNotWaitOnceTheLoadHasEnded() {
    runLoad(1, 2, 3, 4, 5);
    cluster.runMillis(500);

    assertThat(runLoad().getAverage()).isLessThan(INTERVAL_MILLIS / 5.0);
  }

  @Test
  void appendDoesNotWaitWhileCoresAreSpare() {
    IntStream.rangeClosed(1, BROKER_COUNT)
        .forEach(id -> cluster.getMachine(id).setCoreWait(Duration.ZERO));
    runLoad(1, 2, 3, 4, 5);
    assertThat(runLoad(1, 2, 3, 4, 5).getAverage()).isLessThan(INTERVAL_MILLIS / 5.0);
  }

  @Test
  void fullBatchDoesNotWaitForTick() {
    for (int step = 0; step < 8_000; step++) {
      startTimedAppend(1, new LongSummaryStatistics());
      cluster.simulator.runFor(Duration.ofNanos(125_000));
    }
    assertThat(cluster.getBroker(1).replicas().getTickIntervalNanos())
        .isEqualTo(INTERVAL_MILLIS * 1_000_000L);
    paddingBytes = Replicas.MIN_FULL_BATCH_BYTES;
    LongSummaryStatistics latencyMillis = new LongSummaryStatistics();
    for (int count = 0; count < 4; count++) {
      startTimedAppend(1, latencyMillis);
      cluster.runMillis(INTERVAL_MILLIS / 3);
    }
    assertThat(latencyMillis.getCount()).isEqualTo(4);
    assertThat(latencyMillis.getMax()).isLessThan(INTERVAL_MILLIS / 3);
  }

  @Test
  void newLeaderOnBusyMachineCommitsFiveRetriesWithinTwoIntervals() {
    IntStream.rangeClosed(1, BROKER_COUNT).forEach(id -> cluster.getMachine(id).markBusy());
    runLoad(1, 2, 3, 4, 5);
    long startNanos = cluster.simulator.getNanos();

    cluster.crashAndFence(1);
    cluster.appendValues(partitions.getFirst(), 1, 2, 3, 4, 5);

    assertThat(Duration.ofNanos(cluster.simulator.getNanos() - startNanos))
        .isLessThan(Duration.ofMillis(2 * INTERVAL_MILLIS));
  }

  @Test
  void keepsIntervalWhenPartitionOfOtherBrokersChangesLeader() {
    runLoad(1, 2, 3, 4, 5);

    cluster.crashAndFence(1);
    cluster.waitForLeader(partitions.getFirst(), 2);
    cluster.runMillis(5);

    assertThat(cluster.getBroker(3).replicas().getTickIntervalNanos()).isZero();
    assertThat(cluster.getBroker(4).replicas().getTickIntervalNanos()).isPositive();
  }

  @Test
  void cellsStartInDifferentPhases() {
    var loop = cluster.getBroker(1).loop();
    long[] cellCountsByQuarter = new long[4];

    for (int firstId = 1; firstId <= 400; firstId += 10) {
      var clock = new TickClock(loop, firstId);
      for (int peerId = firstId; peerId < firstId + 10; peerId++) {
        clock.advanceTo(new TickClock(loop, peerId).getNanos());
      }
      cellCountsByQuarter[Math.floorMod(clock.getNanos() / 4_000_000, 4)]++;
    }

    assertThat(LongStream.of(cellCountsByQuarter)).allMatch(cellCount -> cellCount >= 5);
  }

  /** For one second, appends 8,000 batches on each of {@code busyIds} and 250 on the others. */
  private LongSummaryStatistics runLoad(Integer... busyIds) {
    LongSummaryStatistics latencyMillis = new LongSummaryStatistics();
    int appendCount = 0;
    for (int step = 0; step < 8_000; step++) {
      for (int brokerId = 1; brokerId <= BROKER_COUNT; brokerId++) {
        if (step % 32 == brokerId || List.of(busyIds).contains(brokerId)) {
          startTimedAppend(brokerId, latencyMillis);
          appendCount++;
        }
      }
      cluster.simulator.runFor(Duration.ofNanos(125_000));
    }
    cluster.runMillis(2 * INTERVAL_MILLIS);
    assertThat(latencyMillis.getCount()).isEqualTo(appendCount);
    return latencyMillis;
  }

  private void startTimedAppend(int brokerId, LongSummaryStatistics latencyMillis) {
    TestBroker broker = cluster.getBroker(brokerId);
    long startNanos = broker.loop().getNanos();
    Replica.AppendCallback callback =
        (error, _, _) -> {
          assertThat(error).isEqualTo(Errors.NONE);
          latencyMillis.accept((broker.loop().getNanos() - startNanos) / 1_000_000);
        };
    Replica replica = broker.getReplica(partitions.get(brokerId - 1));
    broker
        .loop()
        .execute(
            () ->
                replica.appendBatch(TestBatches.createBatch(1, -1, -1, 1, paddingBytes), callback));
  }
}
