package io.quorumlog.simulated;

import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * One machine's monotonic clock and wall clock. The monotonic clocks of different machines have
 * unrelated origins.
 */
public final class SimulatedClock {
  /** 2026-01-01T00:00:00Z. */
  public static final long START_WALL_CLOCK_MILLIS = 1_767_225_600_000L;

  /** Bounds how late a timer expires that was set while the clock was slow. */
  private static final long MAX_TIMER_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  private final EventQueue queue;
  private final long originNanos;
  private long anchorTrueNanos;
  private long anchorElapsedNanos;
  private double rate = 1;
  private long wallClockOffsetMillis;
  private final Runnable adjustmentListener;

  SimulatedClock(EventQueue queue, RandomGenerator random, Runnable adjustmentListener) {
    this.adjustmentListener = adjustmentListener;
    this.queue = queue;
    this.originNanos = random.nextLong(1, Duration.ofDays(1).toNanos());
  }

  public long getNanos() {
    return originNanos + getElapsedNanos();
  }

  public long getWallClockMillis() {
    return START_WALL_CLOCK_MILLIS + wallClockOffsetMillis + getElapsedNanos() / 1_000_000;
  }

  /** Moves the wall clock by {@code offset}, which may be negative. */
  public void jumpWallClock(Duration offset) {
    wallClockOffsetMillis += offset.toMillis();
    adjustmentListener.run();
  }

  /** Makes both clocks advance {@code rate} times as fast as true time. */
  public void setRate(double rate) {
    anchorElapsedNanos = getElapsedNanos();
    anchorTrueNanos = queue.getNanos();
    this.rate = rate;
    adjustmentListener.run();
  }

  /**
   * Returns the true time until this clock reaches {@code deadlineNanos} at its current rate, or
   * less if it is slow: it may resume its normal rate, so the caller must check again.
   */
  long getTrueNanosUntil(long deadlineNanos) {
    long remainingNanos = deadlineNanos - getNanos();
    return Math.min(
        (long) Math.ceil(remainingNanos / rate), Math.max(remainingNanos, MAX_TIMER_DELAY_NANOS));
  }

  private long getElapsedNanos() {
    return anchorElapsedNanos + (long) ((queue.getNanos() - anchorTrueNanos) * rate);
  }
}
