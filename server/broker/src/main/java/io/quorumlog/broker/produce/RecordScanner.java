package io.quorumlog.broker.produce;

import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.storage.BatchHeader;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the structure of a batch's records without materializing them. A decompressing stream is
 * read through a fixed window, so memory does not depend on the input.
 */
final class RecordScanner {
  /** Thrown when the records are larger than the caller's limit. */
  static final class SizeLimitException extends Exception {
    SizeLimitException() {
      super(null, null, false, false);
    }
  }

  private static final int WINDOW_BYTES = 16 << 10;
  private static final long NO_TIMESTAMP = -1;

  private final ByteBuffer streamWindow = ByteBuffer.allocate(WINDOW_BYTES);
  private ByteBuffer window = streamWindow;
  private @Nullable InputStream stream;
  private long maxBytes;
  private int index;
  private int limit;

  /** The number of record bytes before index 0 of the window. */
  private long windowStart;

  private long minTimestampMillis;
  private long maxTimestampMillis;
  private boolean nullKeyFound;

  /** Scans the uncompressed records of {@code batch}. */
  void scanBuffer(ByteBuffer batch) throws IOException, SizeLimitException {
    window = batch;
    index = BatchHeader.SIZE_BYTES;
    limit = batch.limit();
    windowStart = -index;
    scanRecords(batch);
  }

  /**
   * Scans the decompressed records of {@code batch}, reading at most one window beyond {@code
   * maxBytes}.
   */
  void scanStream(ByteBuffer batch, InputStream records, long maxBytes)
      throws IOException, SizeLimitException {
    this.maxBytes = maxBytes;
    stream = records;
    index = 0;
    limit = 0;
    windowStart = 0;
    scanRecords(batch);
  }

  /** Returns how many bytes the last scan read. */
  long getReadBytes() {
    return windowStart + limit;
  }

  /** Describes the records of the last scan, which must have succeeded. */
  Validation.Valid getResult() {
    return new Validation.Valid(nullKeyFound, minTimestampMillis, maxTimestampMillis);
  }

  private void scanRecords(ByteBuffer batch) throws IOException, SizeLimitException {
    int recordCount = batch.getInt(BatchHeader.RECORD_COUNT);
    long baseTimestampMillis = batch.getLong(BatchHeader.BASE_TIMESTAMP);
    minTimestampMillis = Long.MAX_VALUE;
    maxTimestampMillis = Long.MIN_VALUE;
    nullKeyFound = false;
    try {
      for (int recordIndex = 0; recordIndex < recordCount; recordIndex++) {
        scanRecord(recordIndex, baseTimestampMillis);
      }
      if (index < limit || refillWindow()) {
        throw new MalformedMessageException(
            "bytes remain after recordCount=%d records".formatted(recordCount));
      }
    } finally {
      window = streamWindow;
      stream = null;
    }
  }

  private void scanRecord(int recordIndex, long baseTimestampMillis)
      throws IOException, SizeLimitException {
    int declaredBytes = readVarint();
    long recordStart = windowStart + index;
    readByte(); // attributes, unused
    long timestampMillis = baseTimestampMillis + readSignedVarlong(Long.SIZE);
    maxTimestampMillis = Math.max(maxTimestampMillis, timestampMillis);
    if (timestampMillis != NO_TIMESTAMP) {
      minTimestampMillis = Math.min(minTimestampMillis, timestampMillis);
    }
    int offsetDelta = readVarint();
    if (offsetDelta != recordIndex) {
      throw new MalformedMessageException(
          "record %d has offsetDelta=%d".formatted(recordIndex, offsetDelta));
    }
    nullKeyFound |= !skipField();
    skipField();
    int headerCount = readVarint();
    if (headerCount < 0) {
      throw new MalformedMessageException(
          "record %d has headerCount=%d".formatted(recordIndex, headerCount));
    }
    for (int headerIndex = 0; headerIndex < headerCount; headerIndex++) {
      if (!skipField()) {
        throw new MalformedMessageException(
            "record %d has a header with a null key".formatted(recordIndex));
      }
      skipField();
    }
    long actualBytes = windowStart + index - recordStart;
    if (actualBytes != declaredBytes) {
      throw new MalformedMessageException(
          "record %d declares %d bytes but has %d"
              .formatted(recordIndex, declaredBytes, actualBytes));
    }
  }

  /** Skips a length-prefixed field, and returns false if it is null. */
  private boolean skipField() throws IOException, SizeLimitException {
    int remainingBytes = readVarint();
    if (remainingBytes < -1) {
      throw new MalformedMessageException("a record field has length=%d".formatted(remainingBytes));
    }
    if (remainingBytes == -1) {
      return false;
    }
    while (remainingBytes > limit - index) {
      remainingBytes -= limit - index;
      requireNextWindow();
    }
    index += remainingBytes;
    return true;
  }

  private int readVarint() throws IOException, SizeLimitException {
    long value = readSignedVarlong(Integer.SIZE);
    if (value != (int) value) {
      throw new MalformedMessageException("varint %d exceeds 32 bits".formatted(value));
    }
    return (int) value;
  }

  private long readSignedVarlong(int bitCount) throws IOException, SizeLimitException {
    long zigZag = 0;
    for (int shift = 0; shift < bitCount; shift += 7) {
      byte next = readByte();
      zigZag |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return (zigZag >>> 1) ^ -(zigZag & 1);
      }
    }
    throw new MalformedMessageException(
        "a record has a varint that exceeds %d bits".formatted(bitCount));
  }

  private byte readByte() throws IOException, SizeLimitException {
    if (index == limit) {
      requireNextWindow();
    }
    return window.get(index++);
  }

  private void requireNextWindow() throws IOException, SizeLimitException {
    if (!refillWindow()) {
      throw new MalformedMessageException("the batch ends inside a record");
    }
  }

  private boolean refillWindow() throws IOException, SizeLimitException {
    if (stream == null) {
      return false;
    }
    windowStart += limit;
    index = 0;
    limit = 0;
    limit = stream.readNBytes(streamWindow.array(), 0, WINDOW_BYTES);
    if (getReadBytes() > maxBytes) {
      throw new SizeLimitException();
    }
    return limit > 0;
  }
}
