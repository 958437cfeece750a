package io.quorumlog.replication;

import io.quorumlog.runtime.PauseAwareClock;

/**
 * The limit on the unacknowledged catch-up bytes to one peer. A small window keeps the follower's
 * syncs, which live traffic shares, short. It doubles only while the backlogs together are sent at
 * less than twice the rate at which they grow. One partition's rate is no evidence, because it
 * shares the window with all others.
 */
final class CatchUpWindow {
  private final ReplicationContext context;
  private long sizeBytes;
  private long overtakenNanos = PauseAwareClock.NEVER;
  private long sampleStartNanos;
  private long sampledSentBytes;
  private double sampledGrowthBytes;

  CatchUpWindow(ReplicationContext context) {
    this.context = context;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Called when a backlog appears while there is no other. */
  void handleCatchUpStart() {
    if (overtakenNanos == PauseAwareClock.NEVER
        || context.clock.hasElapsed(overtakenNanos, context.config.maxLagNanos())) {
      sizeBytes = Math.max(1, context.config.windowBytes() / 16);
    }
    startSample();
  }

  /** Retention can delete a follower's next batch again and again before any rate is known. */
  void handleRetentionOvertake() {
    overtakenNanos = context.clock.getNanos();
    doubleSize();
  }

  /** Records a chunk, and by how much its partition has grown since the previous one. */
  void recordChunk(int chunkBytes, double growthBytes) {
    sampledSentBytes += chunkBytes;
    sampledGrowthBytes += growthBytes;
    if (context.clock.hasElapsed(sampleStartNanos, context.config.stallTimeoutNanos())) {
      if (sampledSentBytes < 2 * sampledGrowthBytes) {
        doubleSize();
      }
      startSample();
    }
  }

  private void startSample() {
    sampleStartNanos = context.clock.getNanos();
    sampledSentBytes = 0;
    sampledGrowthBytes = 0;
  }

  private void doubleSize() {
    context.runtime.countEvent("replication.catch_up_window_doubled");
    // Appends are limited by the live window, so twice that always gains on them.
    sizeBytes = Math.min(2 * sizeBytes, 2L * context.config.windowBytes());
  }
}
