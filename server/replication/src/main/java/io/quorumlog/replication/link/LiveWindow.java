package io.quorumlog.replication.link;

import java.util.concurrent.TimeUnit;

/**
 * The limit on a link's unacknowledged live bytes. A round trip includes up to two group commits of
 * the follower, so a fixed limit would cap their size, and with it the rate. The window therefore
 * grows to what the peer has just acknowledged in one period. All windows toward a broker together
 * then grow by only about what its disk takes in that time (journal/large-batches.md).
 */
final class LiveWindow {
  static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final int MAX_GROWTH_FACTOR = 4;

  private final long minBytes;
  private long periodNumber;
  private long periodBytes;
  private long previousPeriodBytes;

  LiveWindow(int configuredBytes) {
    this.minBytes = configuredBytes;
  }

  /** The result rises only through {@link #recordAck}. */
  long computeSizeBytes(long nowNanos) {
    advancePeriod(nowNanos);
    return Math.clamp(
        Math.max(periodBytes, previousPeriodBytes), minBytes, MAX_GROWTH_FACTOR * minBytes);
  }

  void recordAck(long nowNanos, int frameBytes) {
    advancePeriod(nowNanos);
    periodBytes += frameBytes;
  }

  private void advancePeriod(long nowNanos) {
    long number = Math.floorDiv(nowNanos, PERIOD_NANOS);
    if (number != periodNumber) {
      previousPeriodBytes = number == periodNumber + 1 ? periodBytes : 0;
      periodBytes = 0;
      periodNumber = number;
    }
  }
}
