package io.quorumlog.common;

import java.util.concurrent.TimeUnit;

/**
 * The longest recent delay of one node, from which an observer derives its timeout for that node. A
 * delay is remembered for at least {@link #WINDOW_NANOS} and at most twice as long. All calls must
 * use the same clock.
 */
public final class DelayHistory {
  public static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** On an overloaded machine the next delay can be several times the longest one so far. */
  public static final int TIMEOUT_PER_DELAY = 4;

  private long windowIndex;
  private long currentMaxNanos;
  private long previousMaxNanos;

  /** Records that a message or an operation was {@code delayNanos} late. */
  public void recordDelay(long nowNanos, long delayNanos) {
    advanceWindow(nowNanos);
    currentMaxNanos = Math.max(currentMaxNanos, delayNanos);
  }

  /** Returns the longest recent delay, or 0. */
  public long getMaxDelayNanos(long nowNanos) {
    advanceWindow(nowNanos);
    return Math.max(currentMaxNanos, previousMaxNanos);
  }

  /** Returns {@link #TIMEOUT_PER_DELAY} times the longest recent delay, within the given bounds. */
  public long getTimeoutNanos(long nowNanos, long minTimeoutNanos, long maxTimeoutNanos) {
    return Math.clamp(
        TIMEOUT_PER_DELAY * getMaxDelayNanos(nowNanos), minTimeoutNanos, maxTimeoutNanos);
  }

  private void advanceWindow(long nowNanos) {
    long index = nowNanos / WINDOW_NANOS;
    if (index > windowIndex) {
      previousMaxNanos = index == windowIndex + 1 ? currentMaxNanos : 0;
      currentMaxNanos = 0;
      windowIndex = index;
    }
  }
}
