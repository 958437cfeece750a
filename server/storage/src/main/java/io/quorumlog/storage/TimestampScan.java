package io.quorumlog.storage;

import io.netty.buffer.ByteBuf;
import io.quorumlog.storage.ReadableLog.TimestampSearch;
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

  /** Returns a search for the first record at or after both arguments. */
  public static TimestampScan forTimestamp(long startOffset, long timestampMillis) {
    return new TimestampScan(startOffset, timestampMillis, false);
  }

  /**
   * Returns a search for the first record with the largest timestamp, which must be at least {@code
   * lowerBoundMillis}.
   */
  public static TimestampScan forMaximum(long startOffset, long lowerBoundMillis) {
    return new TimestampScan(startOffset, lowerBoundMillis, true);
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
