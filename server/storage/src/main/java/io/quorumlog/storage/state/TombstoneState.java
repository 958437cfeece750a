package io.quorumlog.storage.state;

import io.quorumlog.storage.CompactionPolicy;

/**
 * What this replica's compactions have done with tombstones.
 *
 * @param removedOffset the offset after the last removed tombstone
 * @param pendingOffset the tombstones below it were compacted by {@code pendingMillis}; 0 if none
 *     remain
 * @param pendingMillis a time at which readers no longer saw the records that those tombstones
 *     deleted, or {@link #UNDATED} until a checkpoint has published that compaction
 */
public record TombstoneState(long removedOffset, long pendingOffset, long pendingMillis) {
  static final TombstoneState NONE = new TombstoneState(0, 0, 0);
  public static final long UNDATED = Long.MAX_VALUE;

  public boolean isUndated() {
    return pendingOffset > 0 && pendingMillis == UNDATED;
  }

  /** Returns whether the tombstones have no time, or one from a clock that was ahead. */
  public boolean needsDating(long maxNowMillis) {
    return pendingOffset > 0 && pendingMillis > maxNowMillis;
  }

  /** Returns the offset below which {@code policy} removes tombstones. */
  public long findExpiredOffset(CompactionPolicy policy) {
    return pendingMillis <= policy.tombstoneCutoffMillis() ? pendingOffset : 0;
  }
}
