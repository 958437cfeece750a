package io.quorumlog.common;

import java.util.concurrent.TimeUnit;

/**
 * The longest recent delay of one node, from which an observer derives its timeout for that node. A
 * delay is remembered for at least one window, by default {@link #WINDOW_NANOS}, and at most two.
 * All calls must use the same clock.
 */
public final class DelayHistory {
  public static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** On an overloaded machine the next delay can be several times the longest one so far. */
  public static final int TIMEOUT_PER_DELAY = 4;

  private final long windowNanos;
  private long windowIndex;
  private long currentMaxNanos;
  private long previousMaxNanos;

  public DelayHistory() {
    this(WINDOW_NANOS);
  }

  DelayHistory(long windowNanos) {
    this.windowNanos = windowNanos;
  }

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

  private void advanceWindow(long nowNanos) {
    long index = nowNanos / windowNanos;
    if (index > windowIndex) {
      previousMaxNanos = index == windowIndex + 1 ? currentMaxNanos : 0;
      currentMaxNanos = 0;
      windowIndex = index;
    }
  }
}
