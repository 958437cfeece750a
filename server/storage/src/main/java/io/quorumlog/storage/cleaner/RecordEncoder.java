package io.quorumlog.storage.cleaner;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.RecordReader;
import io.quorumlog.storage.ZstdFraming;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.compress.Lz4BlockOutputStream;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the records that compaction retains of a batch, with its codec and within a size limit.
 * The producer may have used a longer window than the default one, without which the records do not
 * compress at all.
 */
record RecordEncoder(CleanerContext context) {
  private static final int OUTPUT_HEAP_DIVISOR = 8;

  /** The default parameters may always produce this size, or twice that of the batch. */
  private static final int ACCEPTED_OUTPUT_BYTES = 1 << 20;

  // The Zstandard windows that a broker accepts from producers.
  private static final int WINDOW_HEAP_DIVISOR = 32;
  private static final int MAX_WINDOW_BYTES = 128 << 20;

  /** Stands for 4 MiB in the LZ4 frame format. */
  private static final int LARGEST_LZ4_BLOCK_SIZE_ID = 7;

  /**
   * Returns the unchanged header, followed by the records at {@code retainedIndexes}. Returns null
   * if that is larger than both {@code batch} and the limit.
   */
  @Nullable ByteBuf encodeRecords(ByteBuf batch, BitSet retainedIndexes) throws IOException {
    // A replica with a smaller heap can copy the result, so a large heap permits no more expansion.
    long acceptedBytes = Math.max(ACCEPTED_OUTPUT_BYTES, 2L * batch.writerIndex());
    long maxBytes = computeMaxBytes(batch);
    ByteBuf output = copyRecords(batch, retainedIndexes, false, Math.min(acceptedBytes, maxBytes));
    if (output == null) {
      output = copyRecords(batch, retainedIndexes, true, maxBytes);
    }
    return output != null ? output : encodeWithOwnWindow(batch, retainedIndexes);
  }

  private @Nullable ByteBuf copyRecords(
      ByteBuf batch, BitSet retainedIndexes, boolean minimizesSize, long maxBytes)
      throws IOException {
    ByteBufferOutputStream bytes = startOutput(batch);
    Compression compression = RecordReader.getCompression(batch);
    try (var output =
        new LimitedCompressor(
            minimizesSize
                ? openStrongestCompressor(batch, bytes)
                : compression.wrapForOutput(bytes, RecordBatch.MAGIC_VALUE_V2),
            bytes,
            maxBytes)) {
      writeRecords(batch, retainedIndexes, output, () -> bytes.position() > maxBytes);
    }
    return finishOutput(bytes, maxBytes);
  }

  /**
   * Encodes a batch whose Zstandard window only a broker with more memory accepts. The records pass
   * through a file, so that the decoder has released its window before the encoder fills another.
   */
  private @Nullable ByteBuf encodeWithOwnWindow(ByteBuf batch, BitSet retainedIndexes)
      throws IOException {
    if (RecordReader.getCompression(batch).type() != CompressionType.ZSTD) {
      return null;
    }
    int windowBytes = computeOwnWindowBytes(batch);
    if (windowBytes <= getAcceptedWindowBytes()) {
      return null;
    }
    try (var file = new ScratchFile(context)) {
      writeRecords(batch, retainedIndexes, file, file::isTruncated);
      if (file.isTruncated()) {
        return null;
      }
      long maxBytes = computeMaxBytes(batch);
      ByteBufferOutputStream bytes = startOutput(batch);
      try (var output =
          new LimitedCompressor(openZstdCompressor(bytes, windowBytes), bytes, maxBytes)) {
        file.copyTo(output);
      }
      return finishOutput(bytes, maxBytes);
    }
  }

  private static void writeRecords(
      ByteBuf batch, BitSet retainedIndexes, OutputStream output, BooleanSupplier isFull)
      throws IOException {
    var recordOutput = new DataOutputStream(output);
    try (var records = new RecordReader(batch)) {
      while (!isFull.getAsBoolean() && records.readNextRecord()) {
        if (retainedIndexes.get(records.getRecordIndex())) {
          records.copyRecord(recordOutput);
        }
      }
    }
  }

  private static ByteBufferOutputStream startOutput(ByteBuf batch) {
    ByteBufferOutputStream bytes = new ByteBufferOutputStream(batch.writerIndex());
    bytes.write(batch.nioBuffer(0, BatchHeader.SIZE_BYTES));
    return bytes;
  }

  private static @Nullable ByteBuf finishOutput(ByteBufferOutputStream bytes, long maxBytes) {
    return bytes.position() > maxBytes ? null : Unpooled.wrappedBuffer(bytes.buffer().flip());
  }

  private long computeMaxBytes(ByteBuf batch) {
    return Math.max(batch.writerIndex(), getHeapBytes() / OUTPUT_HEAP_DIVISOR);
  }

  /** Returns the Zstandard window of {@code batch}, rounded up to at least the standard one. */
  private static int computeOwnWindowBytes(ByteBuf batch) {
    ByteBuffer frames =
        batch.nioBuffer(BatchHeader.SIZE_BYTES, batch.writerIndex() - BatchHeader.SIZE_BYTES);
    int windowBytes = ZstdFraming.STANDARD_WINDOW_BYTES;
    while (windowBytes < MAX_WINDOW_BYTES && !ZstdFraming.fitsWindow(frames, windowBytes)) {
      windowBytes *= 2;
    }
    return windowBytes;
  }

  private int getAcceptedWindowBytes() {
    return Integer.highestOneBit(
        Math.clamp(
            getHeapBytes() / WINDOW_HEAP_DIVISOR,
            ZstdFraming.STANDARD_WINDOW_BYTES,
            MAX_WINDOW_BYTES));
  }

  private long getHeapBytes() {
    return context.runtime().getMemoryBudget().heapBytes();
  }

  private static OutputStream openZstdCompressor(ByteBufferOutputStream bytes, int windowBytes)
      throws IOException {
    return new BufferedOutputStream(
        new ZstdOutputStreamNoFinalizer(bytes).setLong(Integer.numberOfTrailingZeros(windowBytes)));
  }

  private OutputStream openStrongestCompressor(ByteBuf batch, ByteBufferOutputStream bytes)
      throws IOException {
    Compression compression = RecordReader.getCompression(batch);
    CompressionType codec = compression.type();
    return switch (codec) {
      case NONE, SNAPPY -> compression.wrapForOutput(bytes, RecordBatch.MAGIC_VALUE_V2);
      case GZIP ->
          Compression.gzip()
              .level(codec.maxLevel())
              .build()
              .wrapForOutput(bytes, RecordBatch.MAGIC_VALUE_V2);
      case LZ4 ->
          new Lz4BlockOutputStream(
              bytes, LARGEST_LZ4_BLOCK_SIZE_ID, codec.maxLevel(), false, false);
      case ZSTD ->
          openZstdCompressor(
              bytes, Math.min(computeOwnWindowBytes(batch), getAcceptedWindowBytes()));
    };
  }

  /** Discards its input once the output exceeds {@code maxBytes}, which one record can cause. */
  private static final class LimitedCompressor extends OutputStream {
    private final OutputStream compressor;
    private final ByteBufferOutputStream output;
    private final long maxBytes;

    LimitedCompressor(OutputStream compressor, ByteBufferOutputStream output, long maxBytes) {
      this.compressor = compressor;
      this.output = output;
      this.maxBytes = maxBytes;
    }

    @Override
    public void write(int value) throws IOException {
      if (output.position() <= maxBytes) {
        compressor.write(value);
      }
    }

    @Override
    public void write(byte[] source, int offset, int length) throws IOException {
      if (output.position() <= maxBytes) {
        compressor.write(source, offset, length);
      }
    }

    @Override
    public void close() throws IOException {
      compressor.close();
    }
  }
}
