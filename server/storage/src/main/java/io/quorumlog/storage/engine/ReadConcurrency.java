package io.quorumlog.storage.engine;

import java.util.concurrent.TimeUnit;

/**
 * Limits the concurrent device reads of consumers, behind which a WAL sync waits. The limit falls
 * while syncs beside such reads take much longer than other syncs (journal/backlog-reads.md).
 */
final class ReadConcurrency {
  private static final int SYNCS_PER_DECISION = 16;

  /** A delay below this is lost in the rest of a write's latency. */
  private static final long TOLERATED_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** Without a sync for this long, there are no writes to protect. */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final int maxCount;
  private int limit;
  private long lastSyncEndNanos;
  private long lastReadNanos;

  /** The moving average of the syncs that overlapped no read, or 0 before the first. */
  private long undisturbedSyncNanos;

  private long disturbedSyncSumNanos;
  private int disturbedSyncCount;

  ReadConcurrency(int maxCount) {
    this.maxCount = maxCount;
    this.limit = maxCount;
  }

  int getLimit(long nowNanos) {
    return nowNanos - lastSyncEndNanos > IDLE_NANOS ? maxCount : limit;
  }

  /** Called when a consumer's read ends. */
  void recordRead(long nowNanos) {
    lastReadNanos = nowNanos;
  }

  void recordSync(long nowNanos, long durationNanos, boolean isReadRunning) {
    lastSyncEndNanos = nowNanos;
    if (!isReadRunning && lastReadNanos < nowNanos - durationNanos) {
      undisturbedSyncNanos +=
          (durationNanos - undisturbedSyncNanos)
              / (undisturbedSyncNanos == 0 ? 1 : SYNCS_PER_DECISION);
      return;
    }
    disturbedSyncSumNanos += durationNanos;
    if (++disturbedSyncCount == SYNCS_PER_DECISION) {
      long targetNanos = undisturbedSyncNanos * 3 / 2 + TOLERATED_DELAY_NANOS;
      limit =
          disturbedSyncSumNanos / SYNCS_PER_DECISION > targetNanos
              ? Math.max(1, limit / 2)
              : Math.min(maxCount, limit + 1);
      disturbedSyncSumNanos = 0;
      disturbedSyncCount = 0;
    }
  }
}
