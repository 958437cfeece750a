package io.quorumlog.controller.leadership;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/**
 * Moves leaderships from slow or full brokers to other ISR members. The new leaders shrink the
 * ISRs.
 */
public final class SlowLeaderMoves {
  private SlowLeaderMoves() {}

  /**
   * Plans the moves.
   *
   * @param leaderCounts maps a broker id to the number of partitions that it leads
   * @param hasSpareCapacity selects the preferred new leaders. More leaderships on a saturated
   *     machine would delay writes for longer than the slow broker does.
   */
  public static List<MetadataRecord> planBatch(
      ClusterImage image,
      Set<Integer> slowBrokerIds,
      PeerLinks links,
      IntUnaryOperator leaderCounts,
      IntPredicate hasSpareCapacity) {
    return planMoves(
        image,
        slowBrokerIds,
        (state, brokerId) ->
            !slowBrokerIds.contains(brokerId) && links.reachesFollowers(state, brokerId),
        leaderCounts,
        hasSpareCapacity);
  }

  /**
   * Plans the moves off {@code sourceIds}, which are full. A slow leader is better than one that
   * refuses producers.
   *
   * @param isAlive selects the brokers that reach a controller. Another would not learn that it
   *     leads.
   */
  public static List<MetadataRecord> planFullDiskBatch(
      ClusterImage image,
      Set<Integer> sourceIds,
      IntPredicate isAlive,
      IntUnaryOperator leaderCounts) {
    return planMoves(
        image,
        sourceIds,
        (_, brokerId) -> isAlive.test(brokerId),
        leaderCounts,
        brokerId -> !image.getSlowBrokerIds().contains(brokerId));
  }

  private static List<MetadataRecord> planMoves(
      ClusterImage image,
      Set<Integer> sourceIds,
      BiPredicate<PartitionState, Integer> isCandidate,
      IntUnaryOperator leaderCounts,
      IntPredicate isPreferred) {
    ChangeBatch batch = new ChangeBatch(image);
    LeaderSelector selector = new LeaderSelector(image, leaderCounts);
    for (int brokerId : sourceIds) {
      if (leaderCounts.applyAsInt(brokerId) == 0) {
        continue;
      }
      for (PartitionId partitionId : image.listPartitionsOfBroker(brokerId)) {
        PartitionState state = Objects.requireNonNull(image.getPartition(partitionId));
        int candidateMask =
            selectIsrMembers(
                state,
                replicaId ->
                    isCandidate.test(state, replicaId)
                        && !image.getFullBrokerIds().contains(replicaId));
        if (state.leaderId() == brokerId && candidateMask != 0) {
          int preferredMask = candidateMask & selectIsrMembers(state, isPreferred);
          int leaderId =
              selector.selectLeader(state, preferredMask == 0 ? candidateMask : preferredMask);
          batch.addIsrChange(partitionId, state, leaderId, state.isrMask());
        }
      }
    }
    return batch.buildRecords();
  }

  private static int selectIsrMembers(PartitionState state, IntPredicate condition) {
    int replicaMask = 0;
    for (int replicaId : state.replicas()) {
      replicaMask |= condition.test(replicaId) ? state.getReplicaBit(replicaId) : 0;
    }
    return replicaMask & state.isrMask();
  }
}
