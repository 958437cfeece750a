package io.quorumlog.controller.leadership;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;

/** Moves leaderships from slow brokers to other ISR members. The new leaders shrink the ISRs. */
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
      IntUnaryOperator leaderCounts,
      IntPredicate hasSpareCapacity) {
    ChangeBatch batch = new ChangeBatch(image);
    LeaderSelector selector = new LeaderSelector(leaderCounts);
    for (int brokerId : slowBrokerIds) {
      if (leaderCounts.applyAsInt(brokerId) == 0) {
        continue;
      }
      for (PartitionId partitionId : image.listPartitionsOfBroker(brokerId)) {
        PartitionState state = Objects.requireNonNull(image.getPartition(partitionId));
        int candidateMask =
            selectIsrMembers(state, replicaId -> !slowBrokerIds.contains(replicaId));
        if (state.leaderId() == brokerId && candidateMask != 0) {
          int preferredMask = candidateMask & selectIsrMembers(state, hasSpareCapacity);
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
