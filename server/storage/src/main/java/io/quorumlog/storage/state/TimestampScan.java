package io.quorumlog.storage.state;

import io.netty.buffer.ByteBuf;
import io.quorumlog.storage.ReadableLog.TimestampSearch;
import io.quorumlog.storage.RecordReader;
import java.io.IOException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/** A search by timestamp over batches that are presented in offset order. */
public final class TimestampScan {
  private final long startOffset;
  private final boolean seeksMaximum;
  private long minTimestampMillis;
  private boolean isFinished;
  private TimestampSearch result = new TimestampSearch.NotFound();

  private TimestampScan(long startOffset, long minTimestampMillis, boolean seeksMaximum) {
    this.startOffset = startOffset;
    this.minTimestampMillis = minTimestampMillis;
    this.seeksMaximum = seeksMaximum;
  }

  /** Returns a search for the first record of {@code log} at or after {@code timestampMillis}. */
  public static TimestampScan forTimestamp(LogState log, long timestampMillis) {
    return new TimestampScan(log.startOffset, timestampMillis, false);
  }

  /** Returns a search for the first record at or after {@code fromOffset} that has a timestamp. */
  public static TimestampScan forDatedRecord(LogState log, long fromOffset) {
    return new TimestampScan(Math.max(log.startOffset, fromOffset), 0, false);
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
    return new TimestampScan(log.startOffset, lowerBoundMillis, true);
  }

  /**
   * Returns whether a range whose largest timestamp is {@code maxTimestampMillis} can change the
   * result.
   */
  public boolean canMatch(long maxTimestampMillis) {
    return !isFinished && maxTimestampMillis >= minTimestampMillis;
  }

  public long getStartOffset() {
    return startOffset;
  }

  public TimestampSearch getResult() {
    return result;
  }

  /** Skips the batches below {@code fromOffset}, which a compaction may have replaced. */
  public void scanBatches(ByteBuf batches, long fromOffset) {
    int batchIndex = batches.readerIndex();
    for (RecordBatch batch : MemoryRecords.readableRecords(batches.nioBuffer()).batches()) {
      if (batch.lastOffset() >= Math.max(startOffset, fromOffset)
          && canMatch(batch.maxTimestamp())) {
        scanRecords(batch, batches.slice(batchIndex, batch.sizeInBytes()));
      }
      batchIndex += batch.sizeInBytes();
    }
  }

  /** A range that begins at the start offset may hold a batch that begins below it. */
  private static boolean isRetained(LogState log, long rangeStartOffset) {
    return log.startOffset == 0 || rangeStartOffset > log.startOffset;
  }

  private void scanRecords(RecordBatch batch, ByteBuf batchBytes) {
    try (var records = new RecordReader(batchBytes)) {
      while (canMatch(batch.maxTimestamp()) && records.readNextRecord()) {
        considerRecord(
            records.getOffset(), records.getTimestampMillis(), batch.partitionLeaderEpoch());
      }
    } catch (IOException | RuntimeException e) {
      // A producer sent records that do not decode. The batch header is the best available answer.
      considerRecord(
          Math.max(startOffset, batch.baseOffset()),
          batch.maxTimestamp(),
          batch.partitionLeaderEpoch());
    }
  }

  private void considerRecord(long offset, long timestampMillis, int leaderEpoch) {
    if (offset >= startOffset && canMatch(timestampMillis)) {
      result = new TimestampSearch.Found(offset, timestampMillis, leaderEpoch);
      isFinished = !seeksMaximum || timestampMillis == Long.MAX_VALUE;
      minTimestampMillis = timestampMillis + 1;
    }
  }
}
