package io.quorumlog.controllerclient;

/**
 * Detects from the lateness of a periodic timer that the process is suspended for most of the time,
 * as by CPU throttling, swapping or continuous garbage collection. No single pause of such a
 * process reaches the session timeout, but it cannot keep up with its partitions.
 *
 * <p>The deficit is the time by which the timer was late, less the time for which it was on
 * schedule. It grows only while the process is suspended for more than half of the time.
 */
final class StarvationDetector {
  /** The most that one pause adds, so that neither one nor two long pauses are starvation. */
  private static final int MAX_INTERVALS_PER_PAUSE = 4;

  /** Starvation begins at this deficit, and ends at a deficit of 0. */
  private static final int THRESHOLD_INTERVAL_COUNT = 10;

  /** Bounds the time from the last pause until starvation ends. */
  private static final int MAX_INTERVAL_COUNT = 40;

  private final long intervalNanos;
  private long lastTickNanos;
  private long deficitNanos;
  private boolean starved;

  StarvationDetector(long intervalNanos, long nowNanos) {
    this.intervalNanos = intervalNanos;
    this.lastTickNanos = nowNanos;
  }

  boolean isStarved() {
    return starved;
  }

  /** Discards the lateness so far. */
  void clearDeficit() {
    deficitNanos = 0;
    starved = false;
  }

  /** Records that the timer has fired. */
  void recordTick(long nowNanos) {
    long gapNanos = nowNanos - lastTickNanos;
    lastTickNanos = nowNanos;
    long scheduledNanos = Math.min(gapNanos, intervalNanos);
    long lateNanos = gapNanos - scheduledNanos;
    long changeNanos =
        Math.min(lateNanos - scheduledNanos, MAX_INTERVALS_PER_PAUSE * intervalNanos);
    deficitNanos = Math.clamp(deficitNanos + changeNanos, 0, MAX_INTERVAL_COUNT * intervalNanos);
    starved = deficitNanos > (starved ? 0 : THRESHOLD_INTERVAL_COUNT * intervalNanos);
  }
}
