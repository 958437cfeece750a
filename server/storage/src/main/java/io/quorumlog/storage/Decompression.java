package io.quorumlog.storage;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.zip.GZIPInputStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.compress.Lz4BlockInputStream;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteBufferInputStream;
import org.apache.kafka.common.utils.internals.ChunkedBytesStream;
import org.xerial.snappy.SnappyInputStream;

/**
 * Decompresses the records of a batch with a bounded stack. The streams of {@link
 * Compression#wrapForInput}, which the Java consumer uses, recurse once for each empty gzip member
 * or Snappy stream, and take an empty LZ4 block for the end of the data.
 */
public enum Decompression {
  /** For produced batches: throws an {@link IOException} where the Java consumer could fail. */
  STRICT,
  /** For stored batches: skips any number of empty streams and blocks. */
  LENIENT;

  private static final int MAX_CONSECUTIVE_EMPTY_STREAMS = 100;
  private static final int GZIP_INPUT_BUFFER_BYTES = 8 << 10;

  /** Returns the decompressed {@code data}. Any failure to open it is a {@link KafkaException}. */
  public InputStream openStream(CompressionType codec, ByteBuffer data, BufferSupplier buffers) {
    Compression compression = Compression.of(codec).build();
    if (codec == CompressionType.NONE || codec == CompressionType.ZSTD) {
      return compression.wrapForInput(data, RecordBatch.MAGIC_VALUE_V2, buffers);
    }
    try {
      InputStream source =
          switch (codec) {
            case GZIP -> new GzipStream(data);
            case SNAPPY -> new SnappyStream(data);
            default -> new Lz4Stream(data, buffers);
          };
      // Without delegated skips, ChunkedBytesStream calls only read(byte[], int, int) of source.
      return new ChunkedBytesStream(source, buffers, compression.decompressionOutputSize(), false);
    } catch (Throwable e) {
      // Snappy decompresses a raw block in its constructor, and reports some failures as an Error.
      throw new KafkaException(e);
    }
  }

  private void checkEmptyStreamCount(int emptyStreamCount) throws IOException {
    if (this == STRICT && emptyStreamCount > MAX_CONSECUTIVE_EMPTY_STREAMS) {
      throw new IOException(
          "the data has more than %d consecutive empty streams"
              .formatted(MAX_CONSECUTIVE_EMPTY_STREAMS));
    }
  }

  /** Turns the superclass's tail call of {@code read} at each member boundary into a loop. */
  private final class GzipStream extends GZIPInputStream {
    private boolean isReading;

    GzipStream(ByteBuffer data) throws IOException {
      super(new ByteBufferInputStream(data), GZIP_INPUT_BUFFER_BYTES);
    }

    @Override
    public int read(byte[] target, int targetIndex, int maxBytes) throws IOException {
      if (isReading || maxBytes == 0) {
        return 0;
      }
      isReading = true;
      try {
        int readBytes;
        int emptyStreamCount = 0;
        while ((readBytes = super.read(target, targetIndex, maxBytes)) == 0) {
          checkEmptyStreamCount(emptyStreamCount++);
        }
        return readBytes;
      } finally {
        isReading = false;
      }
    }
  }

  /**
   * Turns the superclass's tail call of {@code hasNextChunk} at each header into a loop, which also
   * counts empty chunks.
   */
  private final class SnappyStream extends SnappyInputStream {
    private boolean isReading;
    private boolean isAfterHeader;

    SnappyStream(ByteBuffer data) throws IOException {
      super(new ByteBufferInputStream(data));
    }

    @Override
    protected boolean hasNextChunk() throws IOException {
      if (isReading) {
        isAfterHeader = true;
        return false;
      }
      isReading = true;
      try {
        for (int emptyStreamCount = 0; ; emptyStreamCount++) {
          isAfterHeader = false;
          boolean hasChunk = super.hasNextChunk();
          if (hasChunk ? available() > 0 : !isAfterHeader) {
            return hasChunk;
          }
          checkEmptyStreamCount(emptyStreamCount);
        }
      } finally {
        isReading = false;
      }
    }
  }

  /** Skips empty blocks, for each of which {@link Lz4BlockInputStream} reads 0 bytes. */
  private final class Lz4Stream extends FilterInputStream {
    Lz4Stream(ByteBuffer data, BufferSupplier buffers) throws IOException {
      super(new Lz4BlockInputStream(data, buffers, false));
    }

    @Override
    public int read(byte[] target, int targetIndex, int maxBytes) throws IOException {
      int readBytes = in.read(target, targetIndex, maxBytes);
      while (readBytes == 0 && maxBytes > 0) {
        readBytes = in.read(target, targetIndex, maxBytes);
        if (readBytes > 0 && Decompression.this == STRICT) {
          throw new IOException("an empty LZ4 block precedes a block with data");
        }
      }
      return readBytes;
    }
  }
}
