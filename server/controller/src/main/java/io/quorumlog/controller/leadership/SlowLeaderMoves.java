package io.quorumlog.controller.leadership;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntUnaryOperator;

/** Moves leaderships from slow brokers to other ISR members. The new leaders shrink the ISRs. */
public final class SlowLeaderMoves {
  private SlowLeaderMoves() {}

  /** {@code leaderCounts} maps a broker id to the number of partitions that it leads. */
  public static List<MetadataRecord> planBatch(
      ClusterImage image, Set<Integer> slowBrokerIds, IntUnaryOperator leaderCounts) {
    ChangeBatch batch = new ChangeBatch(image);
    LeaderSelector selector = new LeaderSelector(leaderCounts);
    for (int brokerId : slowBrokerIds) {
      if (leaderCounts.applyAsInt(brokerId) == 0) {
        continue;
      }
      for (PartitionId partitionId : image.listPartitionsOfBroker(brokerId)) {
        PartitionState state = Objects.requireNonNull(image.getPartition(partitionId));
        int candidateMask = state.isrMask();
        for (int replicaId : state.replicas()) {
          candidateMask &= slowBrokerIds.contains(replicaId) ? ~state.getReplicaBit(replicaId) : ~0;
        }
        if (state.leaderId() == brokerId && candidateMask != 0) {
          batch.addIsrChange(
              partitionId, state, selector.selectLeader(state, candidateMask), state.isrMask());
        }
      }
    }
    return batch.buildRecords();
  }
}
