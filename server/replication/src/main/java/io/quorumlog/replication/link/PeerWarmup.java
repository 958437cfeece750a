package io.quorumlog.replication.link;

import io.quorumlog.replication.ReplicationConfig;

/**
 * Decides when a restarted peer may join ISRs. Its code is not compiled yet and it is copying
 * backlogs, and as a member it would delay every write. Outside the ISR it gets the same frames, so
 * it can show first that it acknowledges them promptly.
 */
final class PeerWarmup {
  private final ReplicationConfig config;
  private final long startNanos;
  private long lastBacklogNanos;
  private long windowStartNanos;

  /** The sum of the window's latencies, each less the latency that is acceptable. */
  private long excessLatencyNanos;

  PeerWarmup(ReplicationConfig config, long nowNanos) {
    this.config = config;
    this.startNanos = nowNanos;
    this.lastBacklogNanos = nowNanos;
    this.windowStartNanos = nowNanos;
  }

  /**
   * {@code sharedLatencyNanos} is that of the other peers, which does not count against this one.
   */
  void recordLatency(long latencyNanos, long sharedLatencyNanos) {
    excessLatencyNanos += latencyNanos - sharedLatencyNanos - config.getMonitorIntervalNanos();
  }

  /**
   * Returns whether the backlog is copied, and the mean latency over a stall timeout has been
   * within one monitor interval of the other peers'. The peer's copy matters more in the end, so it
   * also joins the maximum lag time after its backlog, or after three of those in all.
   */
  boolean checkCompletion(long nowNanos, boolean hasBacklog) {
    if (hasBacklog) {
      lastBacklogNanos = nowNanos;
    }
    if (nowNanos - windowStartNanos < config.stallTimeoutNanos()) {
      return false;
    }
    boolean isPrompt = excessLatencyNanos <= 0 && !hasBacklog;
    windowStartNanos = nowNanos;
    excessLatencyNanos = 0;
    return isPrompt
        || nowNanos - lastBacklogNanos >= config.maxLagNanos()
        || nowNanos - startNanos >= 3 * config.maxLagNanos();
  }
}
