package io.quorumlog.replication.link;

import io.quorumlog.replication.ReplicationConfig;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a restarted peer may join ISRs. Its code is not compiled yet and it is copying
 * backlogs, and as a member it would delay every write. Outside the ISR it gets the same frames, so
 * it can show first that it acknowledges them promptly.
 */
final class PeerWarmup {
  enum Stage {
    /** Nothing waits for the peer. */
    OBSERVING,
    /**
     * High watermarks wait for the peer, so that it reaches those of busy partitions too, and one
     * proposal then covers all partitions.
     */
    JOINING,
    COMPLETE
  }

  /** With fewer latencies than this, the observation lasts a stall timeout. */
  private static final int MIN_SAMPLE_COUNT = 8;

  private final ReplicationConfig config;
  private final long startNanos;
  private Stage stage = Stage.OBSERVING;
  private long joiningStartNanos;
  private long lastBacklogNanos;
  private long lastSampleNanos;

  /** The latencies that were recorded since the backlog ended. */
  private int sampleCount;

  /**
   * The sum of the latencies, each less the latency that is acceptable. It decays over about one
   * stall timeout.
   */
  private double excessLatencyNanos;

  PeerWarmup(ReplicationConfig config, long nowNanos) {
    this.config = config;
    this.startNanos = nowNanos;
    this.lastBacklogNanos = nowNanos;
    this.lastSampleNanos = nowNanos;
  }

  Stage getStage() {
    return stage;
  }

  /**
   * {@code sharedLatencyNanos} is that of the other peers, which does not count against this one.
   */
  void recordLatency(long nowNanos, long latencyNanos, long sharedLatencyNanos) {
    lastSampleNanos = nowNanos;
    sampleCount++;
    excessLatencyNanos += latencyNanos - sharedLatencyNanos - config.getMonitorIntervalNanos();
  }

  /** Called once per monitor interval. Returns whether the stage has changed. */
  boolean advanceStage(long nowNanos, @Nullable PeerLink link, long sharedLatencyNanos) {
    if (stage == Stage.JOINING) {
      long joiningNanos = nowNanos - joiningStartNanos;
      // High watermarks may have passed the frames that were sent before this stage.
      boolean awaitsEarlierFrame =
          link != null
              && link.getPushStream().hasFrameOlderThan(joiningNanos)
              && joiningNanos < config.stallTimeoutNanos();
      // The time that the peer's acknowledgements were allowed to take.
      if (joiningNanos > sharedLatencyNanos + config.getMonitorIntervalNanos()
          && !awaitsEarlierFrame) {
        stage = Stage.COMPLETE;
      }
      return stage == Stage.COMPLETE;
    }
    if (link != null && link.getBacklogBytes() > 0) {
      // Partitions that are catching up have no live frames, so the samples so far are too good.
      lastBacklogNanos = nowNanos;
      sampleCount = 0;
      excessLatencyNanos = 0;
    }
    excessLatencyNanos *=
        1 - (double) config.getMonitorIntervalNanos() / config.stallTimeoutNanos();
    if (!isReady(nowNanos)) {
      return false;
    }
    stage = Stage.JOINING;
    joiningStartNanos = nowNanos;
    return true;
  }

  /**
   * Returns whether the backlog is copied, and the recent mean latency is within one monitor
   * interval of the other peers'. The peer's copy matters more in the end, so it is also ready the
   * maximum lag time after its backlog, or after three of those in all.
   */
  private boolean isReady(long nowNanos) {
    boolean isPrompt =
        excessLatencyNanos <= 0 || nowNanos - lastSampleNanos >= config.stallTimeoutNanos();
    boolean isObserved =
        sampleCount >= MIN_SAMPLE_COUNT
            || nowNanos - lastBacklogNanos >= config.stallTimeoutNanos();
    return (isPrompt && isObserved && nowNanos - startNanos >= config.stallTimeoutNanos())
        || nowNanos - lastBacklogNanos >= config.maxLagNanos()
        || nowNanos - startNanos >= 3 * config.maxLagNanos();
  }
}
