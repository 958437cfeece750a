package io.quorumlog.storage;

/**
 * When and how far a log is compacted.
 *
 * @param maxNowMillis an upper bound of the current time, from which newly compacted tombstones age
 * @param recordCutoffMillis records with a later timestamp are not compacted yet
 * @param overdueCutoffMillis an uncompacted record without a later timestamp makes a compaction due
 * @param tombstoneCutoffMillis tombstones that were first compacted by this time are removed
 * @param minDirtyRatio the share of uncompacted bytes at which a compaction is due
 * @param maxOffset a batch end. Later records are not removed, and supersede no others
 * @param tailCutoffMillis the newest records stay uncompacted while they have a later timestamp,
 *     fit into {@code maxTailBytes}, and no record is overdue
 * @param agreedOffset every replica serves only compacted records below it, so the tombstones there
 *     may start to age
 * @param skipsUnreadableRanges whether a damaged log is compacted after its unreadable ranges,
 *     because no other replica can repair them
 */
public record CompactionPolicy(
    long maxNowMillis,
    long recordCutoffMillis,
    long overdueCutoffMillis,
    long tombstoneCutoffMillis,
    double minDirtyRatio,
    long maxOffset,
    long tailCutoffMillis,
    long maxTailBytes,
    long agreedOffset,
    boolean skipsUnreadableRanges) {
  /** Never due. */
  public static final CompactionPolicy DISABLED =
      new CompactionPolicy(0, Long.MIN_VALUE, Long.MIN_VALUE, Long.MIN_VALUE, 1, 0, 0, 0, 0, false);

  /** A log merges its extents, so it cannot keep many more than this within the minimum lag. */
  private static final int MAX_EXTENTS_PER_MIN_LAG = 64;

  /** Creates a policy for all committed records. */
  public CompactionPolicy(
      long maxNowMillis,
      long recordCutoffMillis,
      long overdueCutoffMillis,
      long tombstoneCutoffMillis,
      double minDirtyRatio) {
    this(
        maxNowMillis,
        recordCutoffMillis,
        overdueCutoffMillis,
        tombstoneCutoffMillis,
        minDirtyRatio,
        Long.MAX_VALUE,
        Long.MAX_VALUE,
        0,
        Long.MAX_VALUE,
        true);
  }

  /**
   * Returns the age at which a batch needs a checkpoint for the sake of the minimum lag, and the
   * interval at which to check for that. An extent is compacted only once its last record has the
   * minimum lag, and its first must not be overdue before.
   */
  public long getCheckpointDelayMillis() {
    return recordCutoffMillis == Long.MAX_VALUE || overdueCutoffMillis < 0
        ? Long.MAX_VALUE
        : Math.max(
            (recordCutoffMillis - overdueCutoffMillis) / 2,
            (maxNowMillis - recordCutoffMillis) / MAX_EXTENTS_PER_MIN_LAG);
  }

  /** Returns this policy with {@code minDirtyRatio} and {@code maxTailBytes} at most the limits. */
  public CompactionPolicy limitDiskUse(double dirtyRatioLimit, long tailLimitBytes) {
    return new CompactionPolicy(
        maxNowMillis,
        recordCutoffMillis,
        overdueCutoffMillis,
        tombstoneCutoffMillis,
        Math.min(minDirtyRatio, dirtyRatioLimit),
        maxOffset,
        tailCutoffMillis,
        Math.min(maxTailBytes, tailLimitBytes),
        agreedOffset,
        skipsUnreadableRanges);
  }

  /** Returns this policy for the records below {@code endOffset}, however few are uncompacted. */
  public CompactionPolicy requireCompactionBelow(long endOffset) {
    return new CompactionPolicy(
        maxNowMillis,
        recordCutoffMillis,
        overdueCutoffMillis,
        tombstoneCutoffMillis,
        0,
        Math.min(maxOffset, endOffset),
        tailCutoffMillis,
        0,
        agreedOffset,
        skipsUnreadableRanges);
  }
}
