package io.quorumlog.storage;

/**
 * What this replica's compactions have done with tombstones.
 *
 * @param removedOffset the offset after the last removed tombstone
 * @param pendingOffset the tombstones below it were compacted by {@code pendingMillis}; 0 if none
 *     remain
 */
record TombstoneState(long removedOffset, long pendingOffset, long pendingMillis) {
  static final TombstoneState NONE = new TombstoneState(0, 0, 0);

  /** Returns the offset below which {@code policy} removes tombstones. */
  long findExpiredOffset(CompactionPolicy policy) {
    return pendingMillis <= policy.tombstoneCutoffMillis() ? pendingOffset : 0;
  }
}
