package io.quorumlog.replication.catchup;

import java.util.concurrent.TimeUnit;

/** The rate at which this broker receives backlogs, as a moving average. */
final class ReceiveRate {
  private static final double TIME_CONSTANT_NANOS = (double) TimeUnit.SECONDS.toNanos(10);

  private double weightedBytes;
  private double weightedNanos;

  void addBytes(int sizeBytes) {
    weightedBytes += sizeBytes;
  }

  /** The average starts again after each interval without a backlog. */
  void finishInterval(long intervalNanos, boolean hasBacklog) {
    double weight = hasBacklog ? Math.exp(-intervalNanos / TIME_CONSTANT_NANOS) : 0;
    weightedBytes *= weight;
    weightedNanos = (weightedNanos + intervalNanos) * weight;
  }

  long getBytesPerSecond() {
    return weightedNanos == 0 ? 0 : Math.round(weightedBytes * 1e9 / weightedNanos);
  }
}
