package io.quorumlog.controllerclient;

import io.quorumlog.common.DelayHistory;

/**
 * Decides whether a broker's main event loop or WAL sync has stalled. The timeout grows with the
 * delays that have recently ended, so a disk that is always slow is not taken for one that hangs.
 */
final class StallDetector {
  private final long minTimeoutNanos;
  private final DelayHistory endedDelays = new DelayHistory();
  private long currentDelayNanos;

  StallDetector(long minTimeoutNanos) {
    this.minTimeoutNanos = minTimeoutNanos;
  }

  /**
   * Records one heartbeat interval.
   *
   * @param delayNanos for how long the main event loop or the oldest WAL sync has made no progress
   * @param pauseNanos by how much the heartbeat timer was late, which is a pause of the process
   */
  void recordInterval(long nowNanos, long delayNanos, long pauseNanos) {
    endedDelays.recordDelay(
        nowNanos, Math.max(pauseNanos, delayNanos < currentDelayNanos ? currentDelayNanos : 0));
    currentDelayNanos = delayNanos;
  }

  boolean isStalled(long nowNanos) {
    return currentDelayNanos
        >= endedDelays.getTimeoutNanos(
            nowNanos, minTimeoutNanos, DelayHistory.TIMEOUT_PER_DELAY * minTimeoutNanos);
  }

  /** Returns the longest recent delay, including the current one. */
  long getWorkDelayNanos(long nowNanos) {
    return Math.max(currentDelayNanos, endedDelays.getMaxDelayNanos(nowNanos));
  }
}
