package io.quorumlog.replication.partition;

import io.quorumlog.storage.ReadableLog;

/**
 * How far a {@link RangeRepair} has replaced a log from its start. A source that has removed more
 * tombstones must also supply all batches before an unreadable range, because the local ones may
 * hold records that those tombstones deleted.
 */
final class PrefixCopy {
  private static final long NO_HORIZON = Long.MAX_VALUE;

  private final ReadableLog log;

  /** The batches below it came from sources with at least {@link #horizon}. */
  private long endOffset;

  private long horizon;

  /** The lowest horizon for which a source was refused since the last {@link #prepareCopy}. */
  private long refusedHorizon = NO_HORIZON;

  PrefixCopy(ReadableLog log) {
    this.log = log;
  }

  long getEndOffset() {
    return Math.max(endOffset, log.getStartOffset());
  }

  /** Returns the tombstone horizon that the batches below {@code offset} are known to have. */
  long getHorizonBefore(long offset) {
    return offset <= getEndOffset() ? horizon : 0;
  }

  void recordPatch(long fromOffset, long patchEndOffset, long sourceHorizon) {
    if (fromOffset <= getEndOffset()) {
      endOffset = sourceHorizon >= horizon ? patchEndOffset : fromOffset;
    }
  }

  void recordRefusal(long unreadableOffset, long sourceHorizon) {
    if (sourceHorizon > Math.max(log.getTombstoneHorizon(), unreadableOffset)) {
      refusedHorizon = Math.min(refusedHorizon, sourceHorizon);
    }
  }

  /**
   * Returns whether copying from {@link #getEndOffset} on can make a refused source usable. A copy
   * for the same horizon continues where it has stopped.
   */
  boolean prepareCopy(long unreadableOffset) {
    if (refusedHorizon == NO_HORIZON) {
      return false;
    }
    if (refusedHorizon > horizon) {
      endOffset = 0;
    }
    horizon = refusedHorizon;
    refusedHorizon = NO_HORIZON;
    return getEndOffset() < unreadableOffset;
  }
}
