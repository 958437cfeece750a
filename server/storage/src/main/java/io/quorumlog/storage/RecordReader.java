package io.quorumlog.storage;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;

/**
 * Iterates over the records of one batch as a stream, so its memory depends neither on a record's
 * size nor on its header count. Records that do not decode cause an {@link IOException} or, from a
 * codec, a {@link RuntimeException} of any type.
 */
public final class RecordReader implements Closeable {
  public static final int CODEC_MASK = 0x07;
  private static final int LOG_APPEND_TIME_FLAG = 0x08;
  private static final int COPY_BUFFER_BYTES = 4096;

  private final ByteBuf batch;
  private final InputStream records;
  private final FieldStream fields = new FieldStream();
  private byte[] copyBuffer = new byte[0];
  private int recordIndex = -1;
  private int attributes;
  private long timestampDelta;
  private int offsetDelta;
  private int keyBytes;

  /** {@code batch} holds one batch, from index 0 to its writer index. */
  public RecordReader(ByteBuf batch) {
    this.batch = batch;
    ByteBuf payload =
        batch.slice(BatchHeader.SIZE_BYTES, batch.writerIndex() - BatchHeader.SIZE_BYTES);
    Compression compression = getCompression(batch);
    records =
        compression.type() == CompressionType.NONE || batch.getInt(BatchHeader.RECORD_COUNT) == 0
            ? new ByteBufInputStream(payload)
            : Decompression.LENIENT.openStream(
                compression.type(), payload.nioBuffer().slice(), BufferSupplier.NO_CACHING);
  }

  public static Compression getCompression(ByteBuf batch) {
    return Compression.of(
            CompressionType.forId(batch.getShort(BatchHeader.ATTRIBUTES) & CODEC_MASK))
        .build();
  }

  /** Skips the rest of the current record, and returns false if it was the last. */
  public boolean readNextRecord() throws IOException {
    records.skipNBytes(fields.remainingBytes);
    fields.remainingBytes = 0;
    if (++recordIndex >= batch.getInt(BatchHeader.RECORD_COUNT)) {
      return false;
    }
    fields.remainingBytes = ByteUtils.readVarint(records);
    attributes = fields.read();
    timestampDelta = ByteUtils.readVarlong(fields);
    offsetDelta = ByteUtils.readVarint(fields);
    keyBytes = ByteUtils.readVarint(fields);
    return true;
  }

  /** Returns the number of records that precede the current one in the batch. */
  public int getRecordIndex() {
    return recordIndex;
  }

  public long getOffset() {
    return batch.getLong(BatchHeader.BASE_OFFSET) + offsetDelta;
  }

  public long getTimestampMillis() {
    return (batch.getShort(BatchHeader.ATTRIBUTES) & LOG_APPEND_TIME_FLAG) != 0
        ? batch.getLong(BatchHeader.MAX_TIMESTAMP)
        : batch.getLong(BatchHeader.BASE_TIMESTAMP) + timestampDelta;
  }

  /** Returns the key's length, which is negative for a null key. */
  public int getKeyBytes() {
    return keyBytes;
  }

  /**
   * Returns the unread part of the current record, which starts with the key's bytes. Reading past
   * the record throws {@link EOFException}, and {@link InputStream#available} is exact.
   */
  public InputStream getFields() {
    return fields;
  }

  /** Writes the current record to {@code output}. None of {@link #getFields} may have been read. */
  public void copyRecord(DataOutputStream output) throws IOException {
    ByteUtils.writeVarint(
        Byte.BYTES
            + ByteUtils.sizeOfVarlong(timestampDelta)
            + ByteUtils.sizeOfVarint(offsetDelta)
            + ByteUtils.sizeOfVarint(keyBytes)
            + fields.remainingBytes,
        output);
    output.write(attributes);
    ByteUtils.writeVarlong(timestampDelta, output);
    ByteUtils.writeVarint(offsetDelta, output);
    ByteUtils.writeVarint(keyBytes, output);
    if (copyBuffer.length == 0) {
      copyBuffer = new byte[COPY_BUFFER_BYTES];
    }
    while (fields.remainingBytes > 0) {
      output.write(copyBuffer, 0, fields.read(copyBuffer));
    }
  }

  @Override
  public void close() throws IOException {
    records.close();
  }

  private final class FieldStream extends InputStream {
    int remainingBytes;

    @Override
    public int read() throws IOException {
      int value = checkNotAtEnd(remainingBytes > 0 ? records.read() : -1);
      remainingBytes--;
      return value;
    }

    @Override
    public int read(byte[] target, int targetIndex, int maxBytes) throws IOException {
      if (maxBytes == 0) {
        return 0;
      }
      int readBytes =
          checkNotAtEnd(
              remainingBytes > 0
                  ? records.read(target, targetIndex, Math.min(maxBytes, remainingBytes))
                  : -1);
      remainingBytes -= readBytes;
      return readBytes;
    }

    @Override
    public int available() {
      return remainingBytes;
    }

    private int checkNotAtEnd(int readResult) throws EOFException {
      if (readResult < 0) {
        throw new EOFException("record %d ends inside a field".formatted(recordIndex));
      }
      return readResult;
    }
  }
}
