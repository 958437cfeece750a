package io.quorumlog.runtime;

import io.quorumlog.common.StartupException;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file. Methods block and are thread-safe. */
public interface DiskFile extends Closeable, DeviceHandle {
  /**
   * Fills the remaining bytes of {@code target} from {@code position}.
   *
   * @throws EOFException if the file ends first
   */
  void read(long position, ByteBuffer target) throws IOException;

  /**
   * Calls {@link #read} through {@link #runWithBackoff}.
   *
   * @throws DeviceFailureException if the bytes may be intact, so that the caller must keep them
   * @throws IOException of another class for a bad sector or the end of the file, which need the
   *     same repair as a bit flip
   */
  default void readWithBackoff(long position, ByteBuffer target, long firstDelayMillis)
      throws IOException {
    int startIndex = target.position();
    runWithBackoff(
        () -> read(position, target.position(startIndex)),
        error -> !(error instanceof EOFException),
        firstDelayMillis);
  }

  /**
   * Calls {@link #readWithBackoff} during start-up.
   *
   * @throws StartupException if the device fails, which must not be repaired as if it were damage
   */
  default void readWithRetries(long position, ByteBuffer target) throws IOException {
    try {
      readWithBackoff(position, target, FIRST_RETRY_DELAY_MILLIS);
    } catch (DeviceFailureException e) {
      throw new StartupException(String.valueOf(e.getMessage()), e);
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
