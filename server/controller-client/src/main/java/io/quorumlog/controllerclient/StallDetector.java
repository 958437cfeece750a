package io.quorumlog.controllerclient;

import io.quorumlog.common.AdaptiveTimeout;
import io.quorumlog.common.DelayHistory;

/**
 * Decides whether a broker's main event loop or WAL sync has stalled. The timeout grows with the
 * delays that have recently ended, so a disk that is always slow is not taken for one that hangs. A
 * loop that only waits for a core gets the longest timeout.
 */
final class StallDetector {
  private final long minTimeoutNanos;
  private final AdaptiveTimeout endedDelays = new AdaptiveTimeout();
  private long currentDelayNanos;

  /** The value of {@link #currentDelayNanos} when the late loop was last seen runnable, or 0. */
  private long runnableDelayNanos;

  /** See {@link #recordIdleStall}. */
  private long idleStallNanos;

  private final AdaptiveTimeout endedIdleStalls = new AdaptiveTimeout();

  StallDetector(long minTimeoutNanos) {
    this.minTimeoutNanos = minTimeoutNanos;
  }

  /**
   * Records one heartbeat interval.
   *
   * @param delayNanos for how long the main event loop or the oldest WAL sync has made no progress
   * @param pauseNanos by how much the heartbeat timer was late, which is a pause of the process
   * @param isLoopStarved whether the main event loop is late although its thread is runnable
   */
  void recordInterval(long nowNanos, long delayNanos, long pauseNanos, boolean isLoopStarved) {
    if (isLoopStarved) {
      runnableDelayNanos = delayNanos;
    } else if (delayNanos < currentDelayNanos) {
      runnableDelayNanos = 0;
    }
    endedDelays.recordPause(
        nowNanos, Math.max(pauseNanos, delayNanos < currentDelayNanos ? currentDelayNanos : 0));
    currentDelayNanos = delayNanos;
  }

  /**
   * Records for how long a metadata write has been running while no WAL sync has completed. That
   * delays no client, and can need several syncs. So it is a delay only from the minimum timeout,
   * and its own timeout starts at the maximum and grows with the earlier writes.
   */
  void recordIdleStall(long nowNanos, long stallNanos) {
    if (stallNanos < idleStallNanos) {
      endedIdleStalls.recordPause(nowNanos, idleStallNanos);
    }
    idleStallNanos = stallNanos;
  }

  boolean isStalled(long nowNanos) {
    long maxTimeoutNanos = DelayHistory.TIMEOUT_PER_DELAY * minTimeoutNanos;
    long timeoutNanos = endedDelays.getTimeoutNanos(nowNanos, minTimeoutNanos, maxTimeoutNanos);
    return currentDelayNanos >= Math.min(runnableDelayNanos + timeoutNanos, maxTimeoutNanos)
        || idleStallNanos
            >= endedIdleStalls.getTimeoutNanos(nowNanos, maxTimeoutNanos, Long.MAX_VALUE);
  }

  /** Returns the longest recent delay, including the current one. */
  long getWorkDelayNanos(long nowNanos) {
    long idleDelayNanos = idleStallNanos < minTimeoutNanos ? 0 : idleStallNanos;
    return Math.max(
        Math.max(currentDelayNanos, idleDelayNanos), endedDelays.getMaxDelayNanos(nowNanos));
  }
}
