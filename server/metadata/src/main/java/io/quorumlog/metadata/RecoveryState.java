package io.quorumlog.metadata;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.Since;
import org.jspecify.annotations.Nullable;

/**
 * What the recovery of a partition needs beyond its {@link PartitionState}. The image stores it
 * only for the few partitions where it is not empty.
 *
 * @param uncleanLeaderEpoch the last leader epoch that was, or may have been, started by a leader
 *     that lacked acknowledged records, or {@link #NO_EPOCH}. A replica that has not caught up in
 *     this epoch or a later one may hold the last copy of those records.
 * @param commitBound null unless the partition has committed nothing since a leader reported it.
 *     The image drops it with any change that may bring the ISR to its minimum.
 * @param restoredLeaderEpoch in an offsets partition, the first leader epoch after the last
 *     possible restore of all nodes, or unclean election, from its feature level on. So it is later
 *     than everything that was written below that level.
 */
public record RecoveryState(
    PartitionId partitionId,
    int uncleanLeaderEpoch,
    @Nullable CommitBound commitBound,
    @Since(FeatureLevels.TRANSACTION_RECOVERY) @Nullable Integer restoredLeaderEpoch) {
  public static final int NO_EPOCH = -1;

  /**
   * In the log of the leader of {@code leaderEpoch}, every committed record is below the offset.
   */
  public record CommitBound(int leaderEpoch, long endOffset) {}

  /**
   * Drops a bound with the highest leader epoch, which proves nothing. Levels up to 5 can hold one.
   */
  public RecoveryState {
    if (commitBound != null && commitBound.leaderEpoch() == Integer.MAX_VALUE) {
      commitBound = null;
    }
  }

  public RecoveryState(
      PartitionId partitionId, int uncleanLeaderEpoch, @Nullable CommitBound commitBound) {
    this(partitionId, uncleanLeaderEpoch, commitBound, null);
  }

  public RecoveryState withCommitBound(@Nullable CommitBound bound) {
    return new RecoveryState(partitionId, uncleanLeaderEpoch, bound, restoredLeaderEpoch);
  }

  public RecoveryState withRestoredLeaderEpoch(int leaderEpoch) {
    return new RecoveryState(partitionId, uncleanLeaderEpoch, commitBound, leaderEpoch);
  }

  /** Returns the last leader epoch that may have begun without acknowledged records, if any. */
  public int getLossEpoch() {
    return restoredLeaderEpoch == null
        ? uncleanLeaderEpoch
        : Math.max(uncleanLeaderEpoch, restoredLeaderEpoch);
  }

  boolean isEmpty() {
    return uncleanLeaderEpoch == NO_EPOCH && commitBound == null && restoredLeaderEpoch == null;
  }
}
