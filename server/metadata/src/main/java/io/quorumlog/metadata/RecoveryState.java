package io.quorumlog.metadata;

import io.quorumlog.common.PartitionId;
import org.jspecify.annotations.Nullable;

/**
 * What the recovery of a partition needs beyond its {@link PartitionState}. The image stores it
 * only for the few partitions where it is not empty.
 *
 * @param uncleanLeaderEpoch the last leader epoch that was, or may have been, started by a leader
 *     that lacked acknowledged records, or {@link #NO_EPOCH}. A replica that has not caught up in
 *     this epoch or a later one may hold the last copy of those records.
 * @param commitBound null unless the partition has committed nothing since a leader reported it.
 *     The image drops it with any change that may bring the ISR to its minimum. An outdated one
 *     also needs an election or a proposal of the leader.
 */
public record RecoveryState(
    PartitionId partitionId, int uncleanLeaderEpoch, @Nullable CommitBound commitBound) {
  public static final int NO_EPOCH = -1;

  /**
   * In the log of the leader of {@code leaderEpoch}, every committed record is below the offset.
   */
  public record CommitBound(int leaderEpoch, long endOffset) {
    private static final int UNKNOWN_EPOCH = Integer.MAX_VALUE;

    /**
     * Returns whether the controllers may have lost later changes of the partition. The records
     * below {@code endOffset} are then committed, but any replica may have further ones.
     */
    public boolean mayBeOutdated() {
      return leaderEpoch == UNKNOWN_EPOCH;
    }
  }

  /** Returns this state with a bound that {@link CommitBound#mayBeOutdated}. */
  public RecoveryState withOutdatedBound() {
    return withCommitBound(
        new CommitBound(
            CommitBound.UNKNOWN_EPOCH, commitBound == null ? 0 : commitBound.endOffset()));
  }

  public RecoveryState withCommitBound(@Nullable CommitBound bound) {
    return new RecoveryState(partitionId, uncleanLeaderEpoch, bound);
  }

  public boolean hasOutdatedBound() {
    return commitBound != null && commitBound.mayBeOutdated();
  }

  /** Returns the replicas for which an election without a proof waits. */
  public int getCandidateMask(PartitionState state) {
    return hasOutdatedBound()
        ? state.computeMask(state.replicas())
        : state.elrMask() | state.unverifiedMask();
  }

  boolean isEmpty() {
    return uncleanLeaderEpoch == NO_EPOCH && commitBound == null;
  }
}
