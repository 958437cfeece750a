package io.quorumlog.runtime;

import io.quorumlog.common.StartupException;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file. Methods block and are thread-safe. */
public interface DiskFile extends Closeable {
  int MAX_READ_ATTEMPTS = 4;

  /** The delays between the attempts of {@link #readWithBackoff} are 0.1, 0.5 and 2.5 s. */
  long FIRST_RETRY_DELAY_MILLIS = 100;

  int RETRY_DELAY_FACTOR = 5;

  /**
   * Fills the remaining bytes of {@code target} from {@code position}.
   *
   * @throws EOFException if the file ends first
   */
  void read(long position, ByteBuffer target) throws IOException;

  /**
   * Like {@link #read}, but makes {@link #MAX_READ_ATTEMPTS} attempts with growing delays, and then
   * as many that each follow a {@link #checkDevice}.
   *
   * @throws DeviceFailureException if the bytes may be intact, so that the caller must keep them
   * @throws IOException of another class for a bad sector or the end of the file, which need the
   *     same repair as a bit flip
   */
  default void readWithBackoff(long position, ByteBuffer target, long firstDelayMillis)
      throws IOException {
    int startIndex = target.position();
    long delayMillis = firstDelayMillis;
    for (int attempt = 1; ; attempt++) {
      try {
        read(position, target.position(startIndex));
        return;
      } catch (IOException e) {
        if (e instanceof EOFException || attempt == 2 * MAX_READ_ATTEMPTS) {
          throw e;
        }
      }
      if (attempt < MAX_READ_ATTEMPTS) {
        delayRetry(delayMillis);
        delayMillis *= RETRY_DELAY_FACTOR;
      } else {
        checkDevice();
      }
    }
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

  /** Blocks for {@code delayMillis}. */
  void delayRetry(long delayMillis);

  /** Returns normally only if the device can read a page outside this file. */
  void checkDevice() throws DeviceFailureException;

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
