package io.quorumlog.storage.cleaner;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.RecordReader;
import io.quorumlog.storage.file.DamagedDataException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.BitSet;
import java.util.function.Predicate;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/** Reads and filters the records of one batch, in memory that does not depend on their sizes. */
final class BatchRecords {
  /** One record. Two records have equal values of {@code key} if their keys are equal. */
  record Entry(
      int recordIndex,
      long offset,
      long timestampMillis,
      @Nullable ByteBuffer key,
      boolean isTombstone) {}

  /** Receives records in offset order. */
  interface Visitor {
    void visitRecord(Entry entry) throws IOException;
  }

  /** Of a longer key, the remaining bytes are replaced by their hash. */
  private static final int MAX_KEY_PREFIX_BYTES = 4096;

  private final ByteBuf batch;

  /** {@code batch} is a heap buffer that holds one batch, from index 0. */
  BatchRecords(ByteBuf batch) {
    this.batch = batch;
  }

  /** Throws {@link DamagedDataException} if the records do not decode. */
  void visitRecords(Visitor visitor) throws DamagedDataException {
    try (var records = new RecordReader(batch)) {
      while (records.readNextRecord()) {
        ByteBuffer key = readKey(records);
        visitor.visitRecord(
            new Entry(
                records.getRecordIndex(),
                records.getOffset(),
                records.getTimestampMillis(),
                key,
                ByteUtils.readVarint(records.getFields()) < 0));
      }
    } catch (IOException
        | KafkaException
        | IllegalArgumentException
        | IndexOutOfBoundsException
        | BufferUnderflowException e) {
      throw new DamagedDataException(
          "cannot decode the batch with baseOffset=%d: %s"
              .formatted(batch.getLong(BatchHeader.BASE_OFFSET), e),
          e);
    }
  }

  /**
   * Returns the batch with only the records that {@code isRetained} accepts. Its offset range,
   * epoch and producer fields stay, even if no record does. Returns null if {@code encoder} does.
   */
  @Nullable ByteBuf filterRecords(Predicate<Entry> isRetained, RecordEncoder encoder)
      throws IOException {
    BitSet retainedIndexes = new BitSet();
    long[] maxTimestampMillis = {RecordBatch.NO_TIMESTAMP};
    visitRecords(
        entry -> {
          if (isRetained.test(entry)) {
            retainedIndexes.set(entry.recordIndex());
            maxTimestampMillis[0] = Math.max(maxTimestampMillis[0], entry.timestampMillis());
          }
        });
    if (retainedIndexes.cardinality() == batch.getInt(BatchHeader.RECORD_COUNT)) {
      return batch;
    }
    ByteBuf output;
    if (retainedIndexes.isEmpty()) {
      output =
          Unpooled.buffer(BatchHeader.SIZE_BYTES)
              .writeBytes(batch, 0, BatchHeader.SIZE_BYTES)
              .setShort(
                  BatchHeader.ATTRIBUTES,
                  batch.getShort(BatchHeader.ATTRIBUTES) & ~RecordReader.CODEC_MASK);
    } else {
      output = encoder.encodeRecords(batch, retainedIndexes);
      if (output == null) {
        return null;
      }
      output.setLong(BatchHeader.MAX_TIMESTAMP, maxTimestampMillis[0]);
    }
    output.setInt(BatchHeader.RECORD_COUNT, retainedIndexes.cardinality());
    output.setInt(BatchHeader.LENGTH, output.writerIndex() - BatchHeader.LEADER_EPOCH);
    return output.setInt(BatchHeader.CRC, BatchHeader.computeChecksum(output, 0));
  }

  private static @Nullable ByteBuffer readKey(RecordReader records) throws IOException {
    if (records.getKeyBytes() < 0) {
      return null;
    }
    InputStream fields = records.getFields();
    byte[] prefix = fields.readNBytes(Math.min(records.getKeyBytes(), MAX_KEY_PREFIX_BYTES));
    if (prefix.length == records.getKeyBytes()) {
      return ByteBuffer.wrap(prefix);
    }
    MessageDigest digest = KeyOffsetMap.createDigest();
    byte[] chunk = new byte[MAX_KEY_PREFIX_BYTES];
    for (int remainingBytes = records.getKeyBytes() - prefix.length; remainingBytes > 0; ) {
      int readBytes = fields.read(chunk, 0, Math.min(chunk.length, remainingBytes));
      digest.update(chunk, 0, readBytes);
      remainingBytes -= readBytes;
    }
    return ByteBuffer.allocate(prefix.length + digest.getDigestLength())
        .put(prefix)
        .put(digest.digest())
        .flip();
  }
}
