package io.quorumlog.replication.catchup;

import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.runtime.PauseAwareClock;

/**
 * The limit on the catch-up bytes that are being read for one peer, or await its acknowledgement.
 * It grows until live writes are delayed, and shrinks while they are (journal/rebuild.md).
 *
 * <p>Its minimum doubles while the backlogs together are sent at less than twice the rate at which
 * they grow, so a catch-up always ends. One partition's rate is not used, because it shares the
 * window with all others.
 */
final class CatchUpWindow {
  private static final double GROWTH_PER_INTERVAL = 1.15;
  private static final double DECAY_PER_INTERVAL = 0.7;

  // These divide replica.window.bytes.
  private static final int MIN_SIZE_DIVISOR = 32;
  private static final int INITIAL_SIZE_DIVISOR = 8;
  private static final int MAX_PACED_SIZE_DIVISOR = 2;

  /** The size of a short backlog, as a multiple of replica.window.bytes. */
  private static final int SHORT_BACKLOG_WINDOW_COUNT = 16;

  private final ReplicationEnvironment environment;
  private final Runnable onSampleStart;
  private double pacedBytes;
  private long minBytes;
  private long overtakenNanos = PauseAwareClock.NEVER;
  private long sampleStartNanos;
  private long sampledSentBytes;
  private double sampledGrowthBytes;

  /** {@code onSampleStart} runs when a backlog appears, and periodically while it is sent. */
  CatchUpWindow(ReplicationEnvironment environment, Runnable onSampleStart) {
    this.onSampleStart = onSampleStart;
    this.environment = environment;
  }

  long getSizeBytes() {
    return Math.max(minBytes, (long) pacedBytes);
  }

  /**
   * Live batches wait behind each chunk on both event loops, so chunks grow only with the window.
   */
  int getChunkBytes() {
    int maxBytes = environment.config().chunkBytes();
    return Math.clamp(getSizeBytes() / 8, Math.max(1, maxBytes / 4), maxBytes);
  }

  /**
   * Called once per monitor interval while there is a backlog. The short backlog of a restarted
   * peer keeps the initial size. A rack's return delays writes whatever the window, and a smaller
   * one would only prolong that (journal/returning-rack-copy.md).
   */
  void adaptSize(boolean areWritesDelayed, boolean isPeerWarmingUp, long remainingBytes) {
    int windowBytes = environment.config().windowBytes();
    boolean isShortReturn =
        isPeerWarmingUp && remainingBytes <= (long) SHORT_BACKLOG_WINDOW_COUNT * windowBytes;
    pacedBytes =
        Math.clamp(
            pacedBytes * (areWritesDelayed ? DECAY_PER_INTERVAL : GROWTH_PER_INTERVAL),
            (double) windowBytes / (isShortReturn ? INITIAL_SIZE_DIVISOR : MIN_SIZE_DIVISOR),
            (double) windowBytes / MAX_PACED_SIZE_DIVISOR);
  }

  /** Called when a backlog appears while there is no other. */
  void handleCatchUpStart() {
    if (overtakenNanos == PauseAwareClock.NEVER
        || environment.clock().hasElapsed(overtakenNanos, environment.config().maxLagNanos())) {
      minBytes = Math.max(1, environment.config().windowBytes() / MIN_SIZE_DIVISOR);
    }
    pacedBytes = (double) environment.config().windowBytes() / INITIAL_SIZE_DIVISOR;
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
    minBytes = Math.min(2 * getSizeBytes(), 2L * environment.config().windowBytes());
  }
}
