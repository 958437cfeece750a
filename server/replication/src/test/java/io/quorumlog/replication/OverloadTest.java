package io.quorumlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.PartitionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Followers that are slow because of load, and have not failed. */
class OverloadTest {
  /** Each follower's loop is busy with one large batch for longer than the stall timeout. */
  @Test
  void keepsMinimumIsrWhileBothFollowersHaveLongTasks() {
    var cluster = new TestCluster(1, 3, Map.of());
    PartitionId partition = cluster.createPartition(1, 2, 3);
    for (int value = 0; value < 5; value++) {
      cluster.getMachine(2).pause();
      cluster.getMachine(3).pause();
      var append = cluster.startAppend(1, partition, value);
      cluster.runMillis(300L * (value + 1));
      assertThat(cluster.getIsr(partition)).hasSizeGreaterThanOrEqualTo(2);
      cluster.getMachine(2).resume();
      cluster.getMachine(3).resume();
      assertThat(append.waitForResult().error()).isEqualTo(Errors.NONE);
    }
  }

  /** The backlog has left the leader's memory, so ISR members read it by catch-up. */
  @Test
  void keepsIsrMembersThatCatchUpFromDisk() {
    var cluster =
        new TestCluster(
            1,
            3,
            Map.of(
                "log.cache.bytes", "65536",
                "replica.window.bytes", "2048",
                "replica.chunk.bytes", "1024"));
    PartitionId partition = cluster.createPartition(1, 2, 3);
    setSyncLatency(cluster, Duration.ofMillis(5), 2, 3);
    List<TestCluster.Pending<TestCluster.AppendResult>> appends = new ArrayList<>();
    for (int value = 0; value < 4_000; value++) {
      appends.add(cluster.startAppend(1, partition, value));
      cluster.simulator.runFor(Duration.ofNanos(50_000));
    }

    assertThat(appends).allMatch(append -> append.waitForResult().error() == Errors.NONE);
    assertThat(cluster.getEventCount("catch_up_disk_read")).isPositive();
    assertThat(cluster.getEventCount("shrink_proposed")).isZero();
  }

  /** The queue to broker 3 grows for 4 s, as under twice the sustainable rate. */
  @Test
  void keepsFollowerThatLagsWhileItMakesProgress() {
    var cluster = new TestCluster(1, 3, Map.of());
    PartitionId partition = cluster.createPartition(1, 2, 3);
    for (int elapsedMillis = 0; elapsedMillis < 8_000; elapsedMillis += 20) {
      cluster
          .simulator
          .getNetwork()
          .delayConnections(
              cluster.getMachine(1), cluster.getMachine(3), Duration.ofMillis(elapsedMillis / 4));
      cluster.startAppend(1, partition, elapsedMillis);
      cluster.runMillis(20);
    }

    assertThat(cluster.getEventCount("shrink_proposed")).isZero();
  }

  /** The syncs of broker 3 become longer than the stall timeout, as its queue grows. */
  @Test
  void adaptsTimeoutToFollowerWhoseSyncsGrowLonger() {
    // The replacement of a WAL file takes several syncs in a row.
    var cluster = new TestCluster(1, 3, Map.of("log.wal.file.bytes", "4194304"));
    PartitionId partition = cluster.createPartition(1, 2, 3);
    for (int syncMillis = 20; syncMillis <= 900; syncMillis += syncMillis / 5) {
      setSyncLatency(cluster, Duration.ofMillis(syncMillis), 3);
      cluster.appendValues(partition, syncMillis);
    }

    assertThat(cluster.getEventCount("shrink_proposed")).isZero();
  }

  private static void setSyncLatency(TestCluster cluster, Duration latency, int... brokerIds) {
    for (int brokerId : brokerIds) {
      cluster.getMachine(brokerId).getDisk().setSyncLatency(latency, latency);
    }
  }
}
