package io.quorumlog.runtime;

import java.io.IOException;
import java.util.function.Predicate;

/** A file or a directory, which tells a local fault from a failure of its whole device. */
public interface DeviceHandle {
  int MAX_READ_ATTEMPTS = 4;

  /** The delays between the attempts of {@link #runWithBackoff} are 0.1, 0.5 and 2.5 s. */
  long FIRST_RETRY_DELAY_MILLIS = 100;

  int RETRY_DELAY_FACTOR = 5;

  /** Blocks for {@code delayMillis}. */
  void delayRetry(long delayMillis);

  /** Returns normally only if the device can read a page of another file. */
  void checkDevice() throws DeviceFailureException;

  /**
   * Makes {@link #MAX_READ_ATTEMPTS} attempts of {@code operation} with growing delays, and then as
   * many that each follow a {@link #checkDevice}. Throws the last error, or the first one that
   * {@code isRetriable} rejects.
   */
  default void runWithBackoff(
      Disk.BlockingIo operation, Predicate<IOException> isRetriable, long firstDelayMillis)
      throws IOException {
    long delayMillis = firstDelayMillis;
    for (int attempt = 1; ; attempt++) {
      try {
        operation.run();
        return;
      } catch (IOException e) {
        if (!isRetriable.test(e) || attempt == 2 * MAX_READ_ATTEMPTS) {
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
}
