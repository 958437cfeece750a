package io.quorumlog.broker.produce;

import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.ZstdFraming;
import java.nio.ByteBuffer;
import org.apache.kafka.common.record.internal.CompressionType;

/**
 * The memory that one thread's codec may take. The validators, the cleaner and the log reader can
 * all decode at once, and the latter two read whatever was accepted.
 */
record CodecMemory(int maxBufferBytes) {
  private static final int HEAP_DIVISOR = 32;

  /** There is one cleaner, so it may take several threads' shares. */
  private static final int CLEANER_BUFFER_COUNT = 4;

  /** The MiB of Zstandard's streaming compressor, from level 1 (ZSTD_estimateCStreamSize). */
  private static final int[] ZSTD_COMPRESSOR_MEBIBYTES = {
    1, 1, 3, 4, 5, 5, 8, 8, 16, 28, 28, 52, 52, 52, 68, 68, 68, 68, 89, 193, 385, 777
  };

  private static final int DEFAULT_ZSTD_LEVEL = 3;

  static CodecMemory fromBudget(MemoryBudget budget) {
    return new CodecMemory(Math.clamp(budget.heapBytes() / HEAP_DIVISOR, 2 << 20, 1 << 30));
  }

  /** Returns the decompressed size up to which every reader can process {@code batch}. */
  long computeMaxDecompressedBytes(ByteBuffer batch, boolean isCompacted) {
    if (!decodesAsStream(batch)) {
      return maxBufferBytes;
    }
    // Compaction encodes a batch again, in memory. Except with gzip, the producer may have used a
    // longer window, without which the records do not compress at all.
    int codecId = BatchValidator.getCompressionId(batch);
    return isCompacted && codecId != CompressionType.NONE.id && codecId != CompressionType.GZIP.id
        ? (long) CLEANER_BUFFER_COUNT * maxBufferBytes
        : Long.MAX_VALUE;
  }

  /** Returns whether the codec needs a bounded buffer, whatever the decompressed size. */
  private boolean decodesAsStream(ByteBuffer batch) {
    ByteBuffer data = batch.slice(BatchHeader.SIZE_BYTES, batch.limit() - BatchHeader.SIZE_BYTES);
    return switch (CompressionType.forId(BatchValidator.getCompressionId(batch))) {
      case NONE, GZIP, LZ4 -> true;
      case SNAPPY -> SnappyFraming.fitsBlockSize(data, maxBufferBytes);
      case ZSTD ->
          ZstdFraming.fitsWindow(data, Math.max(maxBufferBytes, ZstdFraming.STANDARD_WINDOW_BYTES));
    };
  }

  /** Returns {@code level}, or the highest lower one whose compressor fits. */
  int limitZstdLevel(int level) {
    int limitedLevel = Math.min(level, ZSTD_COMPRESSOR_MEBIBYTES.length);
    while (limitedLevel > DEFAULT_ZSTD_LEVEL
        && ZSTD_COMPRESSOR_MEBIBYTES[limitedLevel - 1] > maxBufferBytes >> 20) {
      limitedLevel--;
    }
    return limitedLevel;
  }
}
