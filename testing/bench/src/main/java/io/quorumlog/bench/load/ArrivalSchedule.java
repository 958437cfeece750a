package io.quorumlog.bench.load;

import java.util.SplittableRandom;
import java.util.function.DoubleSupplier;

/**
 * One producer's Poisson process. It never adapts to the cluster: a late record keeps its scheduled
 * time. Not thread-safe.
 */
public final class ArrivalSchedule {
  private final DoubleSupplier recordsPerSecond;
  private final SplittableRandom random;
  private boolean isStarted;
  private long nextNanos;

  ArrivalSchedule(DoubleSupplier recordsPerSecond, SplittableRandom random) {
    this.recordsPerSecond = recordsPerSecond;
    this.random = random;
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
      nextNanos += (long) (random.nextExponential() * 1e9 / rate);
    }
    return scheduledNanos;
  }

  /** Returns the time until the next record, which is unbounded while the rate is 0. */
  long getDelayNanos(long nowNanos) {
    return isStarted ? nextNanos - nowNanos : Long.MAX_VALUE;
  }
}
