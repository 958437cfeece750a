package io.quorumlog.runtime;

/**
 * Monotonic time that stops while its event loop does not run. A paused node receives nothing from
 * its peers, and measuring their silence on this clock keeps that pause from counting against them.
 *
 * <p>The owner calls {@link #recordTick} from a periodic timer. When a tick is overdue by more than
 * {@code maxLatenessNanos}, the clock stops until that tick runs. Confined to the loop.
 */
public final class PauseAwareClock {
  /** A timestamp that is not set. The clock itself is always positive. */
  public static final long NEVER = Long.MIN_VALUE;

  private final EventLoop loop;
  private final long maxLatenessNanos;
  private long lastTickLoopNanos;
  private long lastTickNanos = 1;
  private long maxStepNanos;

  /** Expects the first tick within {@code maxLatenessNanos}. */
  public PauseAwareClock(EventLoop loop, long maxLatenessNanos) {
    this.loop = loop;
    this.maxLatenessNanos = maxLatenessNanos;
    this.lastTickLoopNanos = loop.getNanos();
    this.maxStepNanos = 2 * maxLatenessNanos;
  }

  public long getNanos() {
    return lastTickNanos + Math.min(loop.getNanos() - lastTickLoopNanos, maxStepNanos);
  }

  /** Records that the loop runs, and that its next tick is due within {@code periodNanos}. */
  public void recordTick(long periodNanos) {
    lastTickNanos = getNanos();
    lastTickLoopNanos = loop.getNanos();
    maxStepNanos = periodNanos + maxLatenessNanos;
  }

  /** Returns whether {@code sinceNanos} is set and more than {@code durationNanos} ago. */
  public boolean hasElapsed(long sinceNanos, long durationNanos) {
    return sinceNanos != NEVER && getNanos() - sinceNanos > durationNanos;
  }
}
