package io.quorumlog.storage.state;

/** Derives from a log's in-memory index how far retention may raise its start offset. */
public final class RetentionLimits {
  private RetentionLimits() {}

  /**
   * Returns the largest extent or batch boundary that has at least {@code retentionBytes} of
   * committed batches after it, or the start offset.
   */
  public static long findSizeLimit(LogState log, long retentionBytes) {
    long offset = log.highWatermark;
    long retainedBytes = 0;
    int firstIndex = log.tail.findBatch(log.getCheckpointedOffset());
    for (int index = log.tail.findBatch(log.highWatermark) - 1;
        index >= firstIndex && retainedBytes < retentionBytes;
        index--) {
      retainedBytes += log.tail.getSizeBytes(index);
      offset = log.tail.getPreviousEndOffset(index);
    }
    for (int index = log.extents.size() - 1;
        index >= 0 && retainedBytes < retentionBytes;
        index--) {
      retainedBytes += log.extents.get(index).sizeBytes();
      offset = log.extents.get(index).startOffset();
    }
    return Math.max(offset, log.startOffset);
  }
}
