package io.quorumlog.replication.catchup;

import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.runtime.PauseAwareClock;

/**
 * The limit on the unacknowledged catch-up bytes to one peer. A small window keeps the follower's
 * syncs, which live traffic shares, short, so it follows the {@link CatchUpPace}. Its minimum doubles while the backlogs together are sent at
 * less than twice the rate at which they grow. One partition's rate is not used, because it shares
 * the window with all others.
 */
final class CatchUpWindow {
  private final ReplicationEnvironment environment;
  private final CatchUpPace pace;
  private final Runnable onSampleStart;
  private long sizeBytes;
  private long overtakenNanos = PauseAwareClock.NEVER;
  private long sampleStartNanos;
  private long sampledSentBytes;
  private double sampledGrowthBytes;

  /** {@code onSampleStart} runs when a backlog appears, and periodically while it is sent. */
  CatchUpWindow(ReplicationEnvironment environment, CatchUpPace pace, Runnable onSampleStart) {
    this.pace = pace;
    this.onSampleStart = onSampleStart;
    this.environment = environment;
  }

  long getSizeBytes() {
    return Math.max(sizeBytes, (long) (pace.getFactor() * getInitialBytes()));
  }

  private int getInitialBytes() {
    return Math.max(1, environment.config().windowBytes() / 16);
  }

  /** Called when a backlog appears while there is no other. */
  void handleCatchUpStart() {
    if (overtakenNanos == PauseAwareClock.NEVER
        || environment.clock().hasElapsed(overtakenNanos, environment.config().maxLagNanos())) {
      sizeBytes = getInitialBytes();
    }
    startSample();
  }

  /** Retention can delete a follower's next batch again and again before any rate is known. */
  void handleRetentionOvertake() {
    overtakenNanos = environment.clock().getNanos();
    doubleSize();
  }

  /** Records a chunk, and by how much its partition has grown since the previous one. */
  void recordChunk(int chunkBytes, double growthBytes) {
    sampledSentBytes += chunkBytes;
    sampledGrowthBytes += growthBytes;
    endSampleIfDue();
  }

  /** Doubles the window if a finished sample shows that the backlogs shrink too slowly. */
  void endSampleIfDue() {
    if (environment
        .clock()
        .hasElapsed(sampleStartNanos, environment.config().stallTimeoutNanos())) {
      if (sampledSentBytes < 2 * sampledGrowthBytes) {
        doubleSize();
      }
      startSample();
    }
  }

  private void startSample() {
    sampleStartNanos = environment.clock().getNanos();
    sampledSentBytes = 0;
    sampledGrowthBytes = 0;
    onSampleStart.run();
  }

  private void doubleSize() {
    environment.runtime().countEvent("replication.catch_up_window_doubled");
    // Appends are limited by the live window, so twice that always gains on them.
    sizeBytes = Math.min(2 * sizeBytes, 2L * environment.config().windowBytes());
  }
}
