package io.quorumlog.replication.catchup;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether backlogs delay this broker's live writes. It compares the slowest acknowledgement
 * of each monitor interval with its average while no backlog was copied (journal/rebuild.md).
 */
final class LiveLatency {
  /** A sample is delayed above this multiple of the baseline, plus {@link #SLACK_NANOS}. */
  private static final double MAX_RATIO = 1.5;

  private static final long SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** The baseline is a moving average over about this many samples. */
  private static final int BASELINE_SAMPLE_COUNT = 32;

  /**
   * After this many delayed samples in a row, each {@link CatchUpWindow} has its minimum. The live
   * load has then changed, as it does during a copy of hours, and the baseline follows it.
   */
  private static final int MAX_DELAYED_SAMPLE_COUNT = 12;

  private double baselineNanos;
  private int delayedSampleCount;

  boolean isDelayed() {
    return delayedSampleCount > 0;
  }

  /**
   * @param peakNanos the slowest live acknowledgement since the previous sample, or 0 without any
   * @param isCopying whether this broker sends or receives a backlog
   */
  void addSample(long peakNanos, boolean isCopying) {
    if (baselineNanos == 0) {
      baselineNanos = (double) peakNanos;
    }
    double limitNanos = MAX_RATIO * baselineNanos + SLACK_NANOS;
    delayedSampleCount = peakNanos > limitNanos ? delayedSampleCount + 1 : 0;
    if (peakNanos > 0 && (!isCopying || delayedSampleCount > MAX_DELAYED_SAMPLE_COUNT)) {
      // One pause must not raise the limit for seconds.
      baselineNanos +=
          (Math.min((double) peakNanos, 2 * limitNanos) - baselineNanos) / BASELINE_SAMPLE_COUNT;
    }
  }
}
