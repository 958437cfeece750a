package io.quorumlog.harness.load;

import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;

/**
 * One producer's send times. It never adapts to the cluster: a late record keeps its scheduled
 * time. Not thread-safe.
 */
public final class ArrivalSchedule {
  private final DoubleSupplier recordsPerSecond;

  /** Supplies the intervals between records, as multiples of their mean. */
  private final DoubleSupplier relativeIntervals;

  private boolean isStarted;
  private long nextNanos;

  private ArrivalSchedule(DoubleSupplier recordsPerSecond, DoubleSupplier relativeIntervals) {
    this.recordsPerSecond = recordsPerSecond;
    this.relativeIntervals = relativeIntervals;
  }

  public static ArrivalSchedule createPoisson(
      DoubleSupplier recordsPerSecond, SplittableRandom random) {
    return new ArrivalSchedule(recordsPerSecond, random::nextExponential);
  }

  public static ArrivalSchedule createUniform(double recordsPerSecond) {
    return new ArrivalSchedule(() -> recordsPerSecond, () -> 1);
  }

  /** Returns a schedule whose next record is always due, so that the producer's buffer paces it. */
  public static ArrivalSchedule createUnlimited() {
    return createUniform(Double.POSITIVE_INFINITY);
  }

  public boolean isRecordDue(long nowNanos) {
    if (recordsPerSecond.getAsDouble() == 0) {
      isStarted = false;
    } else if (!isStarted) {
      isStarted = true;
      nextNanos = nowNanos;
      takeScheduledNanos();
    }
    return isStarted && nowNanos - nextNanos >= 0;
  }

  /** Returns the time of the record that is due, and schedules the next. */
  public long takeScheduledNanos() {
    long scheduledNanos = nextNanos;
    double rate = recordsPerSecond.getAsDouble();
    if (rate > 0) {
      nextNanos += (long) (relativeIntervals.getAsDouble() * 1e9 / rate);
    }
    return scheduledNanos;
  }

  /** Returns the time until the next record, which is unbounded while the rate is 0. */
  public long getDelayNanos(long nowNanos) {
    return isStarted ? nextNanos - nowNanos : Long.MAX_VALUE;
  }
}
