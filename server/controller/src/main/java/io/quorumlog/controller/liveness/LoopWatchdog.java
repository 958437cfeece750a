package io.quorumlog.controller.liveness;

import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.PauseAwareClock;

/**
 * Detects, from the heartbeat loop, that the controller loop makes no progress. Raft has its own
 * loop, so such a controller would otherwise stay the leader and decide nothing.
 */
final class LoopWatchdog {
  private final EventLoop loop;
  private final EventLoop watchedLoop;
  private final PauseAwareClock clock;
  private final long timeoutNanos;
  private volatile boolean hasProgressed;
  private boolean probePending;
  private long timeoutStartNanos;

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
   * not answered. A pause of the whole process does not count.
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
    if (clock.getNanos() - timeoutStartNanos < timeoutNanos) {
      return false;
    }
    timeoutStartNanos = clock.getNanos();
    return true;
  }
}
