package io.quorumlog.controller.liveness;

import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.PauseAwareClock;

/**
 * Detects, from the heartbeat loop, that the controller loop makes no progress. Raft has its own
 * loop, so such a controller would otherwise stay the leader and decide nothing.
 */
final class LoopWatchdog {
  /**
   * A thread that uses no CPU time is not merely busy, so its timeout is this many times shorter.
   */
  private static final int BLOCKED_TIMEOUT_DIVISOR = 6;

  private final EventLoop loop;
  private final EventLoop watchedLoop;
  private final PauseAwareClock clock;
  private final long timeoutNanos;
  private volatile boolean hasProgressed;
  private boolean probePending;
  private long timeoutStartNanos;
  private long lastCpuNanos;
  private long lastRunningNanos;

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

  /**
   * Probes the watched loop, and returns true once for each {@code timeoutNanos} in which it has
   * not answered, or sooner if its thread is blocked. A pause of the whole process does not count.
   */
  boolean detectStall() {
    if (!probePending) {
      probePending = true;
      timeoutStartNanos = clock.getNanos();
      watchedLoop.execute(() -> loop.execute(() -> probePending = false));
      return false;
    }
    if (hasProgressed) {
      hasProgressed = false;
      timeoutStartNanos = clock.getNanos();
    }
    long cpuNanos = watchedLoop.getCpuNanos();
    if (cpuNanos == 0 || cpuNanos != lastCpuNanos) {
      lastCpuNanos = cpuNanos;
      lastRunningNanos = clock.getNanos();
    }
    long blockedNanos = clock.getNanos() - Math.max(timeoutStartNanos, lastRunningNanos);
    if (clock.getNanos() - timeoutStartNanos < timeoutNanos
        && blockedNanos < timeoutNanos / BLOCKED_TIMEOUT_DIVISOR) {
      return false;
    }
    timeoutStartNanos = clock.getNanos();
    return true;
  }
}
