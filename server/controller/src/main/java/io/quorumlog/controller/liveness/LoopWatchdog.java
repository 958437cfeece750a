package io.quorumlog.controller.liveness;

import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.PauseAwareClock;

/**
 * Detects, from the heartbeat loop, that the controller loop makes no progress. Raft has its own
 * loop, so such a controller would otherwise stay the leader and decide nothing.
 */
final class LoopWatchdog {
  /**
   * A thread that neither uses nor awaits a core is not merely busy, so its timeout is this many
   * times shorter.
   */
  private static final int BLOCKED_TIMEOUT_DIVISOR = 6;

  /** An extended timeout applies for this many of its periods, in which every voter gets a turn. */
  private static final int EXTENSION_PERIOD_COUNT = 20;

  private final EventLoop loop;
  private final EventLoop watchedLoop;
  private final PauseAwareClock clock;
  private final long timeoutNanos;
  private volatile boolean hasProgressed;

  /** When the pending probe was sent, pauses included, or {@link Long#MAX_VALUE} without one. */
  private long probeStartNanos = Long.MAX_VALUE;

  private long timeoutStartNanos;
  private long lastCpuNanos;
  private long lastRunningNanos;

  /** The timeout of the pending probe, and whether it has expired. */
  private long probeTimeoutNanos;

  private boolean hasProbeTimedOut;
  private long extensionEndNanos;

  LoopWatchdog(EventLoop loop, EventLoop watchedLoop, PauseAwareClock clock, long timeoutNanos) {
    this.loop = loop;
    this.watchedLoop = watchedLoop;
    this.clock = clock;
    this.timeoutNanos = timeoutNanos;
  }

  /**
   * Called on the watched loop. A probe can wait behind seconds of work that a successor would face
   * too.
   */
  void recordProgress() {
    hasProgressed = true;
  }

  long getProbeStartNanos() {
    return probeStartNanos;
  }

  /**
   * Probes the watched loop, and returns true once for each {@code timeoutNanos} in which it has
   * not answered, or sooner if its thread is blocked. A pause of the whole process does not count.
   * {@link #handleProbeAnswer} can extend that timeout.
   */
  boolean detectStall() {
    if (probeStartNanos == Long.MAX_VALUE) {
      probeStartNanos = loop.getNanos();
      timeoutStartNanos = clock.getNanos();
      if (timeoutStartNanos > extensionEndNanos) {
        probeTimeoutNanos = timeoutNanos;
      }
      watchedLoop.execute(() -> loop.execute(this::handleProbeAnswer));
      return false;
    }
    if (hasProgressed) {
      hasProgressed = false;
      timeoutStartNanos = clock.getNanos();
    }
    long cpuNanos = watchedLoop.getCpuNanos();
    if (cpuNanos == 0 || cpuNanos != lastCpuNanos || watchedLoop.isRunnable()) {
      lastCpuNanos = cpuNanos;
      lastRunningNanos = clock.getNanos();
    }
    long blockedNanos = clock.getNanos() - Math.max(timeoutStartNanos, lastRunningNanos);
    boolean isTimedOut = clock.getNanos() - timeoutStartNanos >= probeTimeoutNanos;
    if (!isTimedOut && blockedNanos < timeoutNanos / BLOCKED_TIMEOUT_DIVISOR) {
      return false;
    }
    timeoutStartNanos = clock.getNanos();
    hasProbeTimedOut |= isTimedOut;
    return true;
  }

  /**
   * A computation that ends after the timeout was no hang. Each successor repeats it, so the
   * timeout doubles until one of them completes it in time.
   */
  private void handleProbeAnswer() {
    probeStartNanos = Long.MAX_VALUE;
    if (hasProbeTimedOut) {
      hasProbeTimedOut = false;
      probeTimeoutNanos *= 2;
      extensionEndNanos = clock.getNanos() + EXTENSION_PERIOD_COUNT * probeTimeoutNanos;
    }
  }
}
