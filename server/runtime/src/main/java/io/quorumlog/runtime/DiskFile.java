package io.quorumlog.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file. Methods block and are thread-safe. */
public interface DiskFile extends Closeable {
  /**
   * A read error that persists indicates a bad sector, which needs the same repair as a bit flip.
   */
  int MAX_READ_ATTEMPTS = 4;

  /**
   * Fills the remaining bytes of {@code target} from {@code position}.
   *
   * @throws java.io.EOFException if the file ends first
   */
  void read(long position, ByteBuffer target) throws IOException;

  /** Like {@link #read}, but fails only after {@link #MAX_READ_ATTEMPTS} errors. */
  default void readWithRetries(long position, ByteBuffer target) throws IOException {
    int startIndex = target.position();
    for (int attempt = 1; ; attempt++) {
      try {
        read(position, target.position(startIndex));
        return;
      } catch (IOException e) {
        if (attempt == MAX_READ_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  /** Returns the first {@code sizeBytes} of the file, or the pages before its first bad sector. */
  default ByteBuffer readIntactPrefix(int sizeBytes) {
    ByteBuffer bytes = ByteBuffer.allocate(sizeBytes);
    int intactBytes = 0;
    for (int maxReadBytes : new int[] {sizeBytes, Disk.UNCACHED_ALIGNMENT_BYTES}) {
      try {
        while (intactBytes < sizeBytes) {
          int length = Math.min(maxReadBytes, sizeBytes - intactBytes);
          readWithRetries(intactBytes, bytes.slice(intactBytes, length));
          intactBytes += length;
        }
      } catch (IOException _) {
        // The smaller reads find the bad sector, and the result ends before it.
      }
    }
    return bytes.limit(intactBytes);
  }

  /**
   * Writes all remaining bytes of {@code source}. Power loss may keep any subset of unsynced
   * 512-byte sectors.
   */
  void write(long position, ByteBuffer source) throws IOException;

  /**
   * Makes the contents and size durable. After a failure, unsynced writes may be lost even if a
   * retry succeeds.
   */
  void sync() throws IOException;

  void truncate(long sizeBytes) throws IOException;

  long getSizeBytes() throws IOException;
}
