package io.quorumlog.replication;

/**
 * The time by which peers are judged. It advances only when the monitor runs, and by a bounded
 * step, so a broker that was itself paused does not blame its peers for the gap.
 */
final class LivenessClock {
  /** A timestamp that is not set. */
  static final long NEVER = Long.MIN_VALUE;

  private final long maxStepNanos;
  private long lastLoopNanos;
  private long nanos;

  LivenessClock(long loopNanos, long monitorIntervalNanos) {
    this.lastLoopNanos = loopNanos;
    this.maxStepNanos = monitorIntervalNanos + monitorIntervalNanos / 2;
  }

  void advanceTo(long loopNanos) {
    nanos += Math.min(loopNanos - lastLoopNanos, maxStepNanos);
    lastLoopNanos = loopNanos;
  }

  long getNanos() {
    return nanos;
  }

  /** Returns whether {@code sinceNanos} is set and more than {@code durationNanos} ago. */
  boolean hasElapsed(long sinceNanos, long durationNanos) {
    return sinceNanos != NEVER && nanos - sinceNanos > durationNanos;
  }
}
