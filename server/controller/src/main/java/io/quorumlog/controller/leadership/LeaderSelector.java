package io.quorumlog.controller.leadership;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionGroup;
import io.quorumlog.metadata.PartitionState;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;

/**
 * Chooses the least loaded candidate, counting the leaderships that it has handed out itself. A
 * broker that refuses producers ranks behind those that accept them. Serves one batch.
 */
final class LeaderSelector {
  /** Exceeds any real count, and stays below the one with which callers rank a suspected broker. */
  private static final int FULL_DISK_PENALTY = Integer.MAX_VALUE / 4;

  private final Set<Integer> fullBrokerIds;
  private final IntUnaryOperator leaderCounts;
  private final Int2IntOpenHashMap addedCounts = new Int2IntOpenHashMap();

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
    int[] candidateIds = state.selectReplicas(candidateMask);
    long[] indexMasks = distributeLeaderships(candidateIds, 1);
    for (int index = 0; index < candidateIds.length; index++) {
      if (indexMasks[index] != 0) {
        return candidateIds[index];
      }
    }
    return PartitionState.NO_LEADER;
  }

  /**
   * Divides {@code group} among the brokers of {@code candidateMask}, and passes each part with its
   * leader, which is {@link PartitionState#NO_LEADER} if that mask is empty.
   */
  void distributeGroup(
      PartitionGroup group, int candidateMask, ObjIntConsumer<PartitionGroup> consumer) {
    if (candidateMask == 0) {
      consumer.accept(group, PartitionState.NO_LEADER);
      return;
    }
    int[] candidateIds = group.state().selectReplicas(candidateMask);
    long[] indexMasks = distributeLeaderships(candidateIds, group.indexMask());
    for (int index = 0; index < candidateIds.length; index++) {
      if (indexMasks[index] != 0) {
        consumer.accept(group.selectPartitions(indexMasks[index]), candidateIds[index]);
      }
    }
  }

  /**
   * Chooses a leader for each bit of {@code indexMask}, and returns the bits of each of {@code
   * candidateIds}.
   */
  long[] distributeLeaderships(int[] candidateIds, long indexMask) {
    int[] counts = new int[candidateIds.length];
    for (int index = 0; index < counts.length; index++) {
      int brokerId = candidateIds[index];
      counts[index] =
          leaderCounts.applyAsInt(brokerId)
              + addedCounts.get(brokerId)
              + (fullBrokerIds.contains(brokerId) ? FULL_DISK_PENALTY : 0);
    }
    long[] indexMasks = new long[candidateIds.length];
    for (long mask = indexMask; mask != 0 && counts.length > 0; mask &= mask - 1) {
      int lowestIndex = 0;
      for (int index = 1; index < counts.length; index++) {
        lowestIndex = counts[index] < counts[lowestIndex] ? index : lowestIndex;
      }
      counts[lowestIndex]++;
      indexMasks[lowestIndex] |= Long.lowestOneBit(mask);
    }
    for (int index = 0; index < counts.length; index++) {
      addedCounts.addTo(candidateIds[index], Long.bitCount(indexMasks[index]));
    }
    return indexMasks;
  }
}
