package io.quorumlog.controller.leadership;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;

/**
 * Chooses the least loaded candidate, counting the leaderships that it has handed out itself. A
 * broker that refuses producers ranks behind those that accept them. Serves one batch.
 */
final class LeaderSelector {
  /** Exceeds any real count, and stays below the one with which callers rank a suspected broker. */
  private static final int FULL_DISK_PENALTY = Integer.MAX_VALUE / 4;

  private final Set<Integer> fullBrokerIds;
  private final IntUnaryOperator leaderCounts;
  private final Map<Integer, Integer> addedCounts = new HashMap<>();

  /**
   * Starts from {@code leaderCounts}, which maps a broker id to the number of partitions that it
   * leads.
   */
  LeaderSelector(ClusterImage image, IntUnaryOperator leaderCounts) {
    this.fullBrokerIds = image.getFullBrokerIds();
    this.leaderCounts = leaderCounts;
  }

  /**
   * Returns a broker of {@code candidateMask}, or {@link PartitionState#NO_LEADER} if it is empty.
   */
  int selectLeader(PartitionState state, int candidateMask) {
    int leaderId = PartitionState.NO_LEADER;
    int lowestCount = Integer.MAX_VALUE;
    for (int brokerId : state.selectReplicas(candidateMask)) {
      int leaderCount =
          leaderCounts.applyAsInt(brokerId)
              + addedCounts.getOrDefault(brokerId, 0)
              + (fullBrokerIds.contains(brokerId) ? FULL_DISK_PENALTY : 0);
      if (leaderCount < lowestCount) {
        leaderId = brokerId;
        lowestCount = leaderCount;
      }
    }
    addedCounts.merge(leaderId, 1, Integer::sum);
    return leaderId;
  }
}
