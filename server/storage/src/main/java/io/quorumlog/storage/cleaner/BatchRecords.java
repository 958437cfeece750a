package io.quorumlog.storage.cleaner;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.file.DamagedDataException;
import java.io.BufferedInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.function.Predicate;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/** Reads and filters the records of one batch, with one decompressed record in memory at a time. */
final class BatchRecords {
  /** One record. {@code body} is its encoding without the length. */
  record Entry(
      long offset,
      long timestampMillis,
      @Nullable ByteBuffer key,
      boolean isTombstone,
      ByteBuffer body) {}

  /** Receives records in offset order. */
  interface Visitor {
    void visitRecord(Entry entry) throws IOException;
  }

  private static final int CODEC_MASK = 0x07;
  private static final int LOG_APPEND_TIME_FLAG = 0x08;

  private final ByteBuf batch;

  /** {@code batch} is a heap buffer that holds one batch, from index 0. */
  BatchRecords(ByteBuf batch) {
    this.batch = batch;
  }

  /** Throws {@link DamagedDataException} if the records do not decode. */
  void visitRecords(Visitor visitor) throws DamagedDataException {
    int recordCount = batch.getInt(BatchHeader.RECORD_COUNT);
    if (recordCount == 0) {
      return;
    }
    ByteBuffer payload =
        batch
            .nioBuffer(BatchHeader.SIZE_BYTES, batch.writerIndex() - BatchHeader.SIZE_BYTES)
            .slice();
    try {
      if (getCompressionType() == CompressionType.NONE) {
        for (int index = 0; index < recordCount; index++) {
          int sizeBytes = ByteUtils.readVarint(payload);
          visitor.visitRecord(decodeRecord(payload.slice(payload.position(), sizeBytes)));
          payload.position(payload.position() + sizeBytes);
        }
      } else {
        visitCompressedRecords(payload, recordCount, visitor);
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
   * epoch and producer fields stay, even if no record does.
   */
  ByteBuf filterRecords(Predicate<Entry> isRetained) throws IOException {
    BitSet retainedDeltas = new BitSet();
    long baseOffset = batch.getLong(BatchHeader.BASE_OFFSET);
    long[] maxTimestampMillis = {RecordBatch.NO_TIMESTAMP};
    visitRecords(
        entry -> {
          if (isRetained.test(entry)) {
            retainedDeltas.set((int) (entry.offset() - baseOffset));
            maxTimestampMillis[0] = Math.max(maxTimestampMillis[0], entry.timestampMillis());
          }
        });
    if (retainedDeltas.cardinality() == batch.getInt(BatchHeader.RECORD_COUNT)) {
      return batch;
    }
    ByteBuf output =
        Unpooled.buffer(BatchHeader.SIZE_BYTES).writeBytes(batch, 0, BatchHeader.SIZE_BYTES);
    short attributes = batch.getShort(BatchHeader.ATTRIBUTES);
    if (retainedDeltas.isEmpty()) {
      output.setShort(BatchHeader.ATTRIBUTES, attributes & ~CODEC_MASK);
    } else {
      output.writeBytes(
          encodeRecords(entry -> retainedDeltas.get((int) (entry.offset() - baseOffset))));
      if ((attributes & LOG_APPEND_TIME_FLAG) == 0) {
        output.setLong(BatchHeader.MAX_TIMESTAMP, maxTimestampMillis[0]);
      }
    }
    output.setInt(BatchHeader.RECORD_COUNT, retainedDeltas.cardinality());
    output.setInt(BatchHeader.LENGTH, output.writerIndex() - BatchHeader.LEADER_EPOCH);
    return output.setInt(BatchHeader.CRC, BatchHeader.computeChecksum(output, 0));
  }

  private void visitCompressedRecords(ByteBuffer payload, int recordCount, Visitor visitor)
      throws IOException {
    try (InputStream input =
        new BufferedInputStream(
            getCompression()
                .wrapForInput(payload, RecordBatch.MAGIC_VALUE_V2, BufferSupplier.NO_CACHING),
            1024)) {
      for (int index = 0; index < recordCount; index++) {
        visitor.visitRecord(
            decodeRecord(ByteBuffer.wrap(input.readNBytes(ByteUtils.readVarint(input)))));
      }
    }
  }

  private ByteBuffer encodeRecords(Predicate<Entry> isRetained) throws IOException {
    ByteBufferOutputStream bytes = new ByteBufferOutputStream(batch.writerIndex());
    try (var output =
        new DataOutputStream(getCompression().wrapForOutput(bytes, RecordBatch.MAGIC_VALUE_V2))) {
      visitRecords(
          entry -> {
            if (isRetained.test(entry)) {
              ByteUtils.writeVarint(entry.body().capacity(), output);
              output.write(
                  entry.body().array(), entry.body().arrayOffset(), entry.body().capacity());
            }
          });
    }
    return bytes.buffer().flip();
  }

  private Entry decodeRecord(ByteBuffer body) {
    body.position(1); // The attributes are unused.
    long timestampMillis = batch.getLong(BatchHeader.BASE_TIMESTAMP) + ByteUtils.readVarlong(body);
    long offset = batch.getLong(BatchHeader.BASE_OFFSET) + ByteUtils.readVarint(body);
    int keyBytes = ByteUtils.readVarint(body);
    ByteBuffer key = keyBytes < 0 ? null : body.slice(body.position(), keyBytes);
    body.position(body.position() + Math.max(0, keyBytes));
    return new Entry(offset, timestampMillis, key, ByteUtils.readVarint(body) < 0, body);
  }

  private Compression getCompression() {
    return Compression.of(getCompressionType()).build();
  }

  private CompressionType getCompressionType() {
    return CompressionType.forId(batch.getShort(BatchHeader.ATTRIBUTES) & CODEC_MASK);
  }
}
