package io.quorumlog.replication;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.LogSlice;
import java.util.ArrayList;
import java.util.List;

/**
 * Builds and reads one-value batches. Replication never looks inside records, so the payload is
 * raw.
 */
final class TestBatches {
  /** A batch as it is stored. */
  record Stored(long baseOffset, long endOffset, int leaderEpoch, long value) {}

  private TestBatches() {}

  static ByteBuf createBatch(long value) {
    return createBatch(value, -1, -1, 1, 0);
  }

  static ByteBuf createBatch(
      long value, long producerId, int baseSequence, int recordCount, int paddingBytes) {
    int sizeBytes = BatchHeader.SIZE_BYTES + Long.BYTES + paddingBytes;
    ByteBuf batch = Unpooled.buffer(sizeBytes).writeZero(sizeBytes);
    batch.setInt(BatchHeader.LENGTH, sizeBytes - BatchHeader.LEADER_EPOCH);
    batch.setByte(BatchHeader.MAGIC, 2);
    batch.setInt(BatchHeader.LAST_OFFSET_DELTA, recordCount - 1);
    batch.setLong(BatchHeader.PRODUCER_ID, producerId);
    batch.setInt(BatchHeader.BASE_SEQUENCE, baseSequence);
    batch.setInt(BatchHeader.RECORD_COUNT, recordCount);
    batch.setLong(BatchHeader.SIZE_BYTES, value);
    return batch.setInt(BatchHeader.CRC, BatchHeader.computeChecksum(batch, 0));
  }

  static List<Stored> decodeSlice(LogSlice slice) {
    ByteBuf bytes = Unpooled.buffer();
    slice.writeTo(bytes);
    List<Stored> batches = new ArrayList<>();
    for (int index = 0;
        index < bytes.writerIndex();
        index += BatchHeader.getBatchSizeBytes(bytes, index)) {
      batches.add(
          new Stored(
              bytes.getLong(index),
              BatchHeader.getEndOffset(bytes, index),
              bytes.getInt(index + BatchHeader.LEADER_EPOCH),
              bytes.getLong(index + BatchHeader.SIZE_BYTES)));
    }
    return batches;
  }
}
