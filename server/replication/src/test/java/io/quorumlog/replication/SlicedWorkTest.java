package io.quorumlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.PartitionId;
import io.quorumlog.runtime.MemoryBudget;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Changes of many partitions are spread over tasks, frames and metadata entries of a bounded size.
 */
class SlicedWorkTest {
  private static final int SLICE_PARTITION_COUNT = 4;
  private static final int PARTITION_COUNT = 50 * SLICE_PARTITION_COUNT;

  private final TestCluster cluster =
      new TestCluster(
          5, 3, Map.of("replica.slice.partitions", Integer.toString(SLICE_PARTITION_COUNT)));
  private final List<PartitionId> partitions =
      cluster.createTopic(Collections.nCopies(PARTITION_COUNT, new int[] {1, 2, 3}));

  @Test
  void opensAndReconcilesAllReplicasInSlices() {
    cluster.simulator.waitUntil(
        "all replicas converge", () -> partitions.stream().allMatch(cluster::hasConverged));

    assertThat(cluster.getEventCount("opening_deferred")).isGreaterThanOrEqualTo(3 * 49);
    assertThat(cluster.getEventCount("session_deferred")).isPositive();
    assertThat(cluster.getBroker(1).session().getProposalRequestCount()).isZero();
  }

  @Test
  void chargesReplicasToMemoryBudget() {
    cluster.waitForLeader(partitions.getLast(), 1);

    assertThat(cluster.getBroker(1).runtime().getMemoryBudget())
        .isEqualTo(MemoryBudget.LARGE.subtractStoredState(PARTITION_COUNT, 0))
        .isNotEqualTo(MemoryBudget.LARGE);
  }

  @Test
  void admitsReturningFollowerInBoundedProposals() {
    cluster.crashAndFence(3);
    cluster.runMillis(500);
    int requestCount = cluster.getBroker(1).session().getProposalRequestCount();
    cluster.restartBroker(3);

    partitions.forEach(partitionId -> cluster.waitForIsr(partitionId, 1, 2, 3));
    assertThat(cluster.getBroker(1).session().getProposalRequestCount() - requestCount)
        .isGreaterThanOrEqualTo(PARTITION_COUNT / SLICE_PARTITION_COUNT);
  }

  @Test
  void reconcilesWrittenPartitionAheadOfIdleOnes() {
    cluster.crashAndFence(1);
    PartitionId last = partitions.getLast();
    cluster.waitForLeader(last, 2);
    cluster.appendValues(last, 10);

    PartitionId idle = partitions.get(PARTITION_COUNT - 2);
    assertThat(getFollowerEpoch(idle)).isLessThan(getFollowerEpoch(last));
  }

  private int getFollowerEpoch(PartitionId partitionId) {
    return cluster.getBroker(3).replicas().describeReplica(partitionId).caughtUpEpoch();
  }
}
