package io.quorumlog.storage;

import io.quorumlog.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads large ranges of segments past the page cache, where filling the cache would cost more than
 * the read. It belongs to one worker.
 */
final class UncachedReader {
  private static final int ALIGNMENT_BYTES = Disk.UNCACHED_ALIGNMENT_BYTES;
  private static final int BUFFER_BYTES = 1024 * 1024 + 2 * ALIGNMENT_BYTES;

  private final OpenFiles files;
  private @Nullable ByteBuffer buffer;

  /** {@code files} must open uncached files. */
  UncachedReader(OpenFiles files) {
    this.files = files;
  }

  /** Returns a direct buffer that suits {@link Disk#openUncachedFile}. */
  static ByteBuffer allocateAlignedBuffer(int sizeBytes) {
    return ByteBuffer.allocateDirect(sizeBytes + ALIGNMENT_BYTES)
        .alignedSlice(ALIGNMENT_BYTES)
        .slice(0, sizeBytes);
  }

  /**
   * Fills {@code target} from {@code fileOffset} of a file whose size is a multiple of the
   * alignment.
   */
  void readRange(String name, long fileOffset, ByteBuffer target) throws IOException {
    if (buffer == null) {
      buffer = allocateAlignedBuffer(BUFFER_BYTES);
    }
    for (long offset = fileOffset; target.hasRemaining(); ) {
      int skippedBytes = (int) (offset % ALIGNMENT_BYTES);
      int length = Math.min(target.remaining(), BUFFER_BYTES - skippedBytes);
      files.read(
          name,
          offset - skippedBytes,
          buffer.slice(0, Math.ceilDiv(skippedBytes + length, ALIGNMENT_BYTES) * ALIGNMENT_BYTES));
      target.put(buffer.slice(skippedBytes, length));
      offset += length;
    }
  }
}
