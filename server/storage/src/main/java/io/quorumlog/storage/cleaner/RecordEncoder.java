package io.quorumlog.storage.cleaner;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.RecordReader;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.BitSet;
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
record RecordEncoder(MemoryBudget budget) {
  private static final int OUTPUT_HEAP_DIVISOR = 8;

  // The Zstandard windows that a broker accepts from producers.
  private static final int WINDOW_HEAP_DIVISOR = 32;
  private static final int MIN_WINDOW_BYTES = 8 << 20;
  private static final int MAX_WINDOW_BYTES = 128 << 20;

  /** Stands for 4 MiB in the LZ4 frame format. */
  private static final int LARGEST_LZ4_BLOCK_SIZE_ID = 7;

  /**
   * Returns the unchanged header, followed by the records at {@code retainedIndexes}. Returns null
   * if that is larger than both {@code batch} and the limit.
   */
  @Nullable ByteBuf encodeRecords(ByteBuf batch, BitSet retainedIndexes) throws IOException {
    ByteBuf output = copyRecords(batch, retainedIndexes, false);
    return output != null ? output : copyRecords(batch, retainedIndexes, true);
  }

  private @Nullable ByteBuf copyRecords(
      ByteBuf batch, BitSet retainedIndexes, boolean minimizesSize) throws IOException {
    long maxBytes = Math.max(batch.writerIndex(), budget.heapBytes() / OUTPUT_HEAP_DIVISOR);
    ByteBufferOutputStream bytes = new ByteBufferOutputStream(batch.writerIndex());
    bytes.write(batch.nioBuffer(0, BatchHeader.SIZE_BYTES));
    Compression compression = RecordReader.getCompression(batch);
    try (var records = new RecordReader(batch);
        var output =
            new DataOutputStream(
                new LimitedCompressor(
                    minimizesSize
                        ? openStrongestCompressor(compression, bytes)
                        : compression.wrapForOutput(bytes, RecordBatch.MAGIC_VALUE_V2),
                    bytes,
                    maxBytes))) {
      while (bytes.position() <= maxBytes && records.readNextRecord()) {
        if (retainedIndexes.get(records.getRecordIndex())) {
          records.copyRecord(output);
        }
      }
    }
    return bytes.position() > maxBytes ? null : Unpooled.wrappedBuffer(bytes.buffer().flip());
  }

  private OutputStream openStrongestCompressor(
      Compression compression, ByteBufferOutputStream bytes) throws IOException {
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
      case ZSTD -> {
        int windowBytes =
            Math.clamp(
                budget.heapBytes() / WINDOW_HEAP_DIVISOR, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        yield new BufferedOutputStream(
            new ZstdOutputStreamNoFinalizer(bytes)
                .setLong(Integer.numberOfTrailingZeros(Integer.highestOneBit(windowBytes))));
      }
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
