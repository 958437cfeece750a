package io.quorumlog.common;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Counts durations in fixed buckets, for monitoring. Thread-safe, and records without allocating.
 */
public final class DurationHistogram {
  private static final long[] UPPER_BOUND_MICROS = {
    250, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 1_000_000, 5_000_000
  };

  /** The finite buckets and an unbounded one. */
  public static final int BUCKET_COUNT = UPPER_BOUND_MICROS.length + 1;

  private final AtomicLongArray counts = new AtomicLongArray(BUCKET_COUNT);
  private final AtomicLong totalNanos = new AtomicLong();

  public static double getUpperBoundSeconds(int bucketIndex) {
    return bucketIndex < UPPER_BOUND_MICROS.length
        ? UPPER_BOUND_MICROS[bucketIndex] / 1e6
        : Double.POSITIVE_INFINITY;
  }

  public void recordNanos(long nanos) {
    int bucketIndex = 0;
    while (bucketIndex < UPPER_BOUND_MICROS.length
        && nanos > UPPER_BOUND_MICROS[bucketIndex] * 1000) {
      bucketIndex++;
    }
    counts.incrementAndGet(bucketIndex);
    totalNanos.addAndGet(nanos);
  }

  /** Returns the number of durations in this bucket alone. */
  public long getCount(int bucketIndex) {
    return counts.get(bucketIndex);
  }

  public double getTotalSeconds() {
    return totalNanos.get() / 1e9;
  }
}
