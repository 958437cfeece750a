package io.quorumlog.broker.produce;

import java.util.concurrent.TimeUnit;

/**
 * The time that the event loop may spend on decompression. A few small batches cost less there than
 * a hand-off, but a stream of them would limit the broker to one core's rate.
 */
final class DecompressionBudget {
  /** The loop spends at most one part in this many. */
  private static final int TIME_DIVISOR = 10;

  /** Unused time counts for this long. */
  private static final long MAX_CREDIT_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The time at which all decompression so far is within the share. */
  private long paidOffNanos = Long.MIN_VALUE;

  boolean isAvailable(long nowNanos) {
    return nowNanos >= paidOffNanos;
  }

  void chargeTime(long startNanos, long endNanos) {
    paidOffNanos =
        Math.max(paidOffNanos, startNanos - MAX_CREDIT_AGE_NANOS)
            + TIME_DIVISOR * Math.min(endNanos - startNanos, MAX_CREDIT_AGE_NANOS);
  }
}
