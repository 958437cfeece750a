package io.quorumlog.replication.catchup;

import java.util.concurrent.TimeUnit;

/**
 * How many times faster than its minimum this broker sends backlogs. The factor grows while the
 * acknowledgements of live batches are about as prompt as without a backlog, and shrinks when they
 * are not (journal/backlog-and-rebuild.md).
 */
final class CatchUpPace {
  private static final double MAX_FACTOR = 32;
  private static final double GROWTH_PER_SAMPLE = 1.1;
  private static final double DECAY_PER_SAMPLE = 0.7;

  /** A sample is slow above this multiple of the baseline, plus {@link #LATENCY_SLACK_NANOS}. */
  private static final double MAX_LATENCY_RATIO = 1.5;

  private static final long LATENCY_SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** The baseline is a moving average over about this many samples. */
  private static final int BASELINE_SAMPLE_COUNT = 32;

  private double factor = 1;
  private double baselineNanos;

  double getFactor() {
    return factor;
  }

  /**
   * @param peakLatencyNanos the slowest live acknowledgement since the previous sample, or 0
   */
  void addSample(long peakLatencyNanos, boolean hasBacklog) {
    double limitNanos = MAX_LATENCY_RATIO * baselineNanos + LATENCY_SLACK_NANOS;
    // A copy can take hours, so the baseline also follows the load while the copy is at its minimum.
    if (peakLatencyNanos > 0 && factor == 1) {
      baselineNanos +=
          (Math.min(peakLatencyNanos, 2 * limitNanos) - baselineNanos) / BASELINE_SAMPLE_COUNT;
    }
    double change = peakLatencyNanos > limitNanos ? DECAY_PER_SAMPLE : GROWTH_PER_SAMPLE;
    factor = hasBacklog ? Math.clamp(factor * change, 1, MAX_FACTOR) : 1;
  }
}
