package io.quorumlog.replication.partition;

import io.netty.buffer.ByteBuf;
import io.quorumlog.replication.link.AppendEntry;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.ReadableLog;
import java.nio.ByteBuffer;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The checks that a batch passes before it enters a log. */
final class Batches {
  private static final byte MAGIC_V2 = 2;
  private static final PartitionLog.SequenceCheck ACCEPTED =
      new PartitionLog.SequenceCheck.Accepted();

  private Batches() {}

  /** Checks a client's batch against its producer's state, if the producer is idempotent. */
  static PartitionLog.SequenceCheck checkSequence(
      PartitionLog log, ByteBuf batch, Set<Long> differentBatchOffsets) {
    int batchIndex = batch.readerIndex();
    long producerId = batch.getLong(batchIndex + BatchHeader.PRODUCER_ID);
    if (producerId < 0) {
      return ACCEPTED;
    }
    return log.checkSequence(
        producerId,
        batch.getShort(batchIndex + BatchHeader.PRODUCER_EPOCH),
        batch.getInt(batchIndex + BatchHeader.BASE_SEQUENCE),
        BatchHeader.getLastSequence(batch, batchIndex),
        differentBatchOffsets);
  }

  /**
   * Returns the leading {@code batches} that have a record at every offset from {@code offset} on.
   */
  static ByteBuf selectGaplessBatches(ByteBuf batches, long offset) {
    long nextOffset = offset;
    int index = 0;
    while (batches.writerIndex() - index >= BatchHeader.SIZE_BYTES) {
      int sizeBytes = BatchHeader.getBatchSizeBytes(batches, index);
      long baseOffset = batches.getLong(index + BatchHeader.BASE_OFFSET);
      long endOffset = BatchHeader.getEndOffset(batches, index);
      if (sizeBytes < BatchHeader.SIZE_BYTES
          || sizeBytes > batches.writerIndex() - index
          || baseOffset > nextOffset
          || batches.getInt(index + BatchHeader.RECORD_COUNT) != endOffset - baseOffset) {
        break;
      }
      nextOffset = endOffset;
      index += sizeBytes;
    }
    return batches.slice(0, index);
  }

  /**
   * Returns why the batches of {@code entry} cannot continue {@code log} in {@code leaderEpoch}, or
   * null if they can. Offsets may have gaps only below the high watermark, where logs are
   * compacted.
   */
  static @Nullable String findDefect(AppendEntry entry, ReadableLog log, int leaderEpoch) {
    ByteBuf batches = entry.batches;
    long nextOffset = log.getEndOffset();
    if (entry.fromOffset != nextOffset) {
      return "fromOffset=%d differs from endOffset=%d".formatted(entry.fromOffset, nextOffset);
    }
    // Records can be deleted up to the middle of a batch, which then begins before an empty log.
    long lowestBaseOffset = log.getStartOffset() == nextOffset ? 0 : nextOffset;
    int lastEpoch = Math.max(0, log.getLastEpoch());
    if (!batches.isReadable()) {
      return null;
    }
    int batchIndex = batches.readerIndex();
    ByteBuffer view = batches.nioBuffer();
    int viewShift = view.position() - batchIndex;
    while (batchIndex < batches.writerIndex()) {
      int remainingBytes = batches.writerIndex() - batchIndex;
      int sizeBytes =
          remainingBytes < BatchHeader.SIZE_BYTES
              ? 0
              : BatchHeader.getBatchSizeBytes(batches, batchIndex);
      if (sizeBytes < BatchHeader.SIZE_BYTES || sizeBytes > remainingBytes) {
        return "batch after offset %d has sizeBytes=%d with remainingBytes=%d"
            .formatted(nextOffset, sizeBytes, remainingBytes);
      }
      if (batches.getByte(batchIndex + BatchHeader.MAGIC) != MAGIC_V2
          || batches.getInt(batchIndex + BatchHeader.CRC)
              != BatchHeader.computeChecksum(view, batchIndex + viewShift, sizeBytes)) {
        return "batch after offset %d has a wrong magic byte or checksum".formatted(nextOffset);
      }
      long baseOffset = batches.getLong(batchIndex + BatchHeader.BASE_OFFSET);
      long endOffset = BatchHeader.getEndOffset(batches, batchIndex);
      if (baseOffset < lowestBaseOffset
          || baseOffset > Math.max(nextOffset, entry.highWatermark)
          || endOffset <= Math.max(baseOffset, nextOffset)) {
        return "batch with baseOffset=%d, endOffset=%d does not follow offset %d"
            .formatted(baseOffset, endOffset, nextOffset);
      }
      int batchEpoch = batches.getInt(batchIndex + BatchHeader.LEADER_EPOCH);
      if (batchEpoch < lastEpoch || batchEpoch > leaderEpoch) {
        return "batch at offset %d has leaderEpoch=%d, expected %d to %d"
            .formatted(baseOffset, batchEpoch, lastEpoch, leaderEpoch);
      }
      nextOffset = endOffset;
      lowestBaseOffset = endOffset;
      lastEpoch = batchEpoch;
      batchIndex += sizeBytes;
    }
    return null;
  }
}
