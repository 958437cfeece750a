package io.quorumlog.storage.state;

import io.quorumlog.storage.TimestampScan;

/** Creates the searches by timestamp over a log's local batches. */
public final class TimestampScans {
  private TimestampScans() {}

  /** Returns a search for the first record of {@code log} at or after {@code timestampMillis}. */
  public static TimestampScan forTimestamp(LogState log, long timestampMillis) {
    return TimestampScan.forTimestamp(log.startOffset, timestampMillis);
  }

  /** Returns a search for the first record at or after {@code fromOffset} that has a timestamp. */
  public static TimestampScan forDatedRecord(LogState log, long fromOffset) {
    return TimestampScan.forTimestamp(Math.max(log.startOffset, fromOffset), 0);
  }

  /**
   * Returns a search for the first record with the largest timestamp. The indexes give a lower
   * bound only, because the maximum of a range that contains the start offset may lie below that
   * offset.
   */
  public static TimestampScan forMaximum(LogState log) {
    long lowerBoundMillis = 0;
    for (Extent extent : log.extents) {
      if (isRetained(log, extent.startOffset())) {
        lowerBoundMillis = Math.max(lowerBoundMillis, extent.maxTimestampMillis());
      }
    }
    int committedCount = log.tail.findBatch(log.highWatermark);
    for (int index = 0; index < committedCount; index++) {
      if (isRetained(log, log.tail.getPreviousEndOffset(index))) {
        lowerBoundMillis = Math.max(lowerBoundMillis, log.tail.getMaxTimestamp(index));
      }
    }
    return TimestampScan.forMaximum(log.startOffset, lowerBoundMillis);
  }

  /** A range that begins at the start offset may hold a batch that begins below it. */
  private static boolean isRetained(LogState log, long rangeStartOffset) {
    return log.startOffset == 0 || rangeStartOffset > log.startOffset;
  }
}
