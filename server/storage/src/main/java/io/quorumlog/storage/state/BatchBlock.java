package io.quorumlog.storage.state;

import io.netty.buffer.ByteBuf;
import io.quorumlog.storage.BatchHeader;

/**
 * Consecutive committed batches of one leader epoch, whose effect on the producer state is stored
 * in a state snapshot or with their {@link CommittedRun}. They share one WAL entry and one entry of
 * the {@link TailIndex}, so that copying a log costs the same whatever the size of its batches
 * (journal/rebuild.md).
 *
 * @param value what replay needs beside the first batch's header, as two unsigned 32-bit halves: by
 *     how much the end offset and the largest timestamp exceed those of that batch
 */
public record BatchBlock(int batchCount, int sizeBytes, long value) {
  private static final long MAX_DELTA = 0xffff_ffffL;

  /**
   * Returns the longest block from {@code firstIndex} on that ends at or below {@code maxOffset}
   * and has at most {@code maxBytes}. It has at least one batch.
   */
  public static BatchBlock findBlock(
      ByteBuf batches, int firstIndex, long maxOffset, int maxBytes) {
    int leaderEpoch = batches.getInt(firstIndex + BatchHeader.LEADER_EPOCH);
    long firstEndOffset = BatchHeader.getEndOffset(batches, firstIndex);
    long firstTimestampMillis = BatchHeader.getIndexedTimestamp(batches, firstIndex);
    int sizeBytes = BatchHeader.getBatchSizeBytes(batches, firstIndex);
    int batchCount = 1;
    long offsetDelta = 0;
    long timestampDelta = 0;
    while (firstIndex + sizeBytes < batches.writerIndex()) {
      int index = firstIndex + sizeBytes;
      int batchBytes = BatchHeader.getBatchSizeBytes(batches, index);
      long endOffset = BatchHeader.getEndOffset(batches, index);
      // The difference is unsigned, because clients choose any timestamps.
      long batchTimestampDelta =
          Math.max(firstTimestampMillis, BatchHeader.getIndexedTimestamp(batches, index))
              - firstTimestampMillis;
      if (batchBytes > maxBytes - sizeBytes
          || endOffset > maxOffset
          || endOffset - firstEndOffset > MAX_DELTA
          || Long.compareUnsigned(batchTimestampDelta, MAX_DELTA) > 0
          || batches.getInt(index + BatchHeader.LEADER_EPOCH) != leaderEpoch) {
        break;
      }
      offsetDelta = endOffset - firstEndOffset;
      timestampDelta = Math.max(timestampDelta, batchTimestampDelta);
      sizeBytes += batchBytes;
      batchCount++;
    }
    return new BatchBlock(batchCount, sizeBytes, (offsetDelta << Integer.SIZE) | timestampDelta);
  }

  static long getEndOffset(ByteBuf batches, int firstIndex, long value) {
    return BatchHeader.getEndOffset(batches, firstIndex) + (value >>> Integer.SIZE);
  }

  static long getMaxTimestamp(ByteBuf batches, int firstIndex, long value) {
    return BatchHeader.getIndexedTimestamp(batches, firstIndex) + (value & MAX_DELTA);
  }
}
