package io.quorumlog.common;

import java.util.concurrent.TimeUnit;

/**
 * The timeout for one node, derived from its delays (journal/starved-machines.md). All calls must
 * use the same clock.
 *
 * <p>It is {@link DelayHistory#TIMEOUT_PER_DELAY} times the longest delay of the last seconds. A
 * machine that is short of CPU time pauses rarely and for very different lengths of time, so a
 * pause counts twice as much and for longer, but only up to {@link #STARVED_TIMEOUT_FACTOR} times
 * the minimum timeout.
 */
public final class AdaptiveTimeout {
  /** A pause is remembered for at least this long, and at most twice as long. */
  public static final long PAUSE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(30);

  public static final int STARVED_TIMEOUT_FACTOR = 3;

  private static final int TIMEOUT_PER_PAUSE = 2 * DelayHistory.TIMEOUT_PER_DELAY;

  private final DelayHistory delays = new DelayHistory();
  private final DelayHistory pauses = new DelayHistory(PAUSE_WINDOW_NANOS);

  /** Records a delay that load explains, and that ends with it. */
  public void recordDelay(long nowNanos, long delayNanos) {
    delays.recordDelay(nowNanos, delayNanos);
  }

  /** Records that periodic work was {@code pauseNanos} late. That is also a delay. */
  public void recordPause(long nowNanos, long pauseNanos) {
    delays.recordDelay(nowNanos, pauseNanos);
    pauses.recordDelay(nowNanos, pauseNanos);
  }

  /** Returns the longest delay of the last seconds, or 0. */
  public long getMaxDelayNanos(long nowNanos) {
    return delays.getMaxDelayNanos(nowNanos);
  }

  public long getTimeoutNanos(long nowNanos, long minTimeoutNanos, long maxTimeoutNanos) {
    long pauseTimeoutNanos =
        Math.min(
            TIMEOUT_PER_PAUSE * pauses.getMaxDelayNanos(nowNanos),
            STARVED_TIMEOUT_FACTOR * minTimeoutNanos);
    return Math.clamp(
        Math.max(DelayHistory.TIMEOUT_PER_DELAY * getMaxDelayNanos(nowNanos), pauseTimeoutNanos),
        minTimeoutNanos,
        maxTimeoutNanos);
  }
}
