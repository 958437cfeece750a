package io.quorumlog.broker.produce;

import io.quorumlog.broker.produce.RecordScanner.SizeLimitException;
import io.quorumlog.broker.produce.Validation.Invalid;
import io.quorumlog.broker.produce.Validation.Valid;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.Decompression;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a produced batch is one that every consumer can read.
 *
 * <p>A batch occupies its buffer from index 0 to the limit. Each thread needs its own instance.
 */
final class BatchValidator {
  private static final byte MAGIC_V2 = 2;
  private static final int COMPRESSION_MASK = 0x07;
  private static final int LOG_APPEND_TIME_FLAG = 0x08;
  private static final int FIRST_ZSTD_PRODUCE_VERSION = 7;

  private final RecordScanner scanner = new RecordScanner();
  private final BufferSupplier decompressionBuffers = BufferSupplier.create();
  private final CRC32C checksum = new CRC32C();

  /** Returns the id of the batch's codec, which is 0 for none. */
  static int getCompressionId(ByteBuffer batch) {
    return batch.getShort(BatchHeader.ATTRIBUTES) & COMPRESSION_MASK;
  }

  static boolean isTransactional(ByteBuffer batch) {
    return (batch.getShort(BatchHeader.ATTRIBUTES) & BatchHeader.TRANSACTIONAL_FLAG) != 0;
  }

  /** Checks everything but the records, and returns null if that is valid. */
  @Nullable Invalid checkHeader(ByteBuffer batch, short produceVersion) {
    if (batch.limit() > BatchHeader.MAGIC && batch.get(BatchHeader.MAGIC) != MAGIC_V2) {
      return createInvalidRecord(
          "batch has magic=%d, but only format 2 is supported"
              .formatted(batch.get(BatchHeader.MAGIC)));
    }
    if (batch.limit() < BatchHeader.SIZE_BYTES) {
      return createInvalidRecord(
          "%d bytes of records are too few for a batch".formatted(batch.limit()));
    }
    int declaredBytes = BatchHeader.LEADER_EPOCH + batch.getInt(BatchHeader.LENGTH);
    if (declaredBytes != batch.limit()) {
      return createInvalidRecord(
          "expected exactly one batch, but the first has %d of %d bytes"
              .formatted(declaredBytes, batch.limit()));
    }
    if (batch.getInt(BatchHeader.CRC) != computeChecksum(batch)) {
      return new Invalid(Errors.CORRUPT_MESSAGE, "the batch does not match its CRC");
    }
    int attributes = batch.getShort(BatchHeader.ATTRIBUTES) & ~BatchHeader.TRANSACTIONAL_FLAG;
    if ((attributes & ~COMPRESSION_MASK) != 0) {
      return createInvalidRecord(
          "batch has attributes=0x%x, but control, log append time and delete horizon flags are not accepted"
              .formatted(batch.getShort(BatchHeader.ATTRIBUTES)));
    }
    if (attributes > CompressionType.ZSTD.id
        || (attributes == CompressionType.ZSTD.id && produceVersion < FIRST_ZSTD_PRODUCE_VERSION)) {
      return new Invalid(
          Errors.UNSUPPORTED_COMPRESSION_TYPE,
          "compression codec %d is not supported in Produce v%d"
              .formatted(attributes, produceVersion));
    }
    int recordCount = batch.getInt(BatchHeader.RECORD_COUNT);
    int lastOffsetDelta = batch.getInt(BatchHeader.LAST_OFFSET_DELTA);
    if (recordCount <= 0 || lastOffsetDelta != recordCount - 1) {
      return createInvalidRecord(
          "batch has recordCount=%d and lastOffsetDelta=%d"
              .formatted(recordCount, lastOffsetDelta));
    }
    long producerId = batch.getLong(BatchHeader.PRODUCER_ID);
    short producerEpoch = batch.getShort(BatchHeader.PRODUCER_EPOCH);
    int baseSequence = batch.getInt(BatchHeader.BASE_SEQUENCE);
    if ((producerId != -1 || isTransactional(batch))
        && (producerId < 0 || producerEpoch < 0 || baseSequence < 0)) {
      return createInvalidRecord(
          "batch has producerId=%d, producerEpoch=%d and baseSequence=%d"
              .formatted(producerId, producerEpoch, baseSequence));
    }
    return null;
  }

  /**
   * Checks the records of a batch with a valid header, and corrects the header's maximum timestamp,
   * which some clients leave unset.
   *
   * @return null if the records decompress to more than {@code maxDecompressedBytes}
   */
  @Nullable Validation checkRecords(ByteBuffer batch, long maxDecompressedBytes) {
    CompressionType codec = CompressionType.forId(getCompressionId(batch));
    try {
      if (codec == CompressionType.NONE) {
        scanner.scanBuffer(batch);
      } else {
        scanCompressedRecords(batch, codec, maxDecompressedBytes);
      }
    } catch (SizeLimitException e) {
      return null;
    } catch (IOException | RuntimeException e) {
      // The codec libraries report bad input with many exception types.
      return createInvalidRecord(
          "invalid records (compression=%s): %s".formatted(codec, e.getMessage()));
    } catch (LinkageError e) {
      return new Invalid(
          Errors.UNSUPPORTED_COMPRESSION_TYPE,
          "the broker cannot load the %s library: %s".formatted(codec, e));
    }
    Valid result = scanner.getResult();
    if (result.maxTimestampMillis() != batch.getLong(BatchHeader.MAX_TIMESTAMP)) {
      setMaxTimestamp(batch, result.maxTimestampMillis());
    }
    return result;
  }

  /** Returns how many record bytes the last {@link #checkRecords} read. */
  long getScannedBytes() {
    return scanner.getReadBytes();
  }

  /**
   * Makes {@code timestampMillis} the timestamp of every record, which takes only a change of the
   * header.
   */
  void setLogAppendTime(ByteBuffer batch, long timestampMillis) {
    batch.putShort(
        BatchHeader.ATTRIBUTES,
        (short) (batch.getShort(BatchHeader.ATTRIBUTES) | LOG_APPEND_TIME_FLAG));
    setMaxTimestamp(batch, timestampMillis);
  }

  private void scanCompressedRecords(ByteBuffer batch, CompressionType codec, long maxBytes)
      throws IOException, SizeLimitException {
    ByteBuffer compressed =
        batch.slice(BatchHeader.SIZE_BYTES, batch.limit() - BatchHeader.SIZE_BYTES);
    if (codec == CompressionType.SNAPPY
        && SnappyFraming.computeDecompressedBytes(compressed) > maxBytes) {
      throw new SizeLimitException();
    }
    try (InputStream records =
        Decompression.STRICT.openStream(codec, compressed, decompressionBuffers)) {
      scanner.scanStream(batch, records, maxBytes);
    }
  }

  private void setMaxTimestamp(ByteBuffer batch, long timestampMillis) {
    batch.putLong(BatchHeader.MAX_TIMESTAMP, timestampMillis);
    batch.putInt(BatchHeader.CRC, computeChecksum(batch));
  }

  private int computeChecksum(ByteBuffer batch) {
    checksum.reset();
    checksum.update(batch.position(BatchHeader.ATTRIBUTES));
    batch.position(0);
    return (int) checksum.getValue();
  }

  private static Invalid createInvalidRecord(String message) {
    return new Invalid(Errors.INVALID_RECORD, message);
  }
}
