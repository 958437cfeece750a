package io.quorumlog.replication.tick;

import io.quorumlog.runtime.LoopLoad;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The longest tick interval that a shortage of CPU time justifies on this broker. A tick saves CPU
 * time by delaying writes, so a broker with spare capacity has none
 * (journal/tick-under-pressure.md).
 */
final class CpuPressure {
  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int NOMINAL_TO_MIN_INTERVAL_RATIO = 8;
  private static final double HIGH_UTILIZATION = 0.45;
  private static final double LOW_UTILIZATION = 0.28;

  /**
   * A write waits for about eight wake-ups here, as many at its clients, and for half an interval.
   */
  private static final int INTERVAL_TO_CORE_WAIT_RATIO = 32;

  /** Beyond half of the hardware threads, more work slows the other processes, clients included. */
  private static final double HIGH_MACHINE_UTILIZATION = 0.5;

  private static final double LOW_MACHINE_UTILIZATION = 0.35;

  private final long minNanos;
  private final Supplier<LoopLoad> loadSampler;
  private @Nullable LoopLoad sampleStart;
  private long intervalNanos;
  private boolean isMachineBusy;
  private long meanCoreWaitNanos;

  CpuPressure(long nominalNanos, Supplier<LoopLoad> loadSampler) {
    this.minNanos = Math.max(1, nominalNanos / NOMINAL_TO_MIN_INTERVAL_RATIO);
    this.loadSampler = loadSampler;
  }

  long getIntervalNanos() {
    return intervalNanos;
  }

  /**
   * Returns the interval, up to {@code maxNanos}, that costs no more than the waits for cores on a
   * busy machine do, or 0.
   */
  long getSaturatedNanos(long maxNanos) {
    long targetNanos = INTERVAL_TO_CORE_WAIT_RATIO * meanCoreWaitNanos;
    if (!isMachineBusy || targetNanos < minNanos) {
      return 0;
    }
    long saturatedNanos = maxNanos;
    while (saturatedNanos / 2 >= targetNanos) {
      saturatedNanos /= 2;
    }
    return saturatedNanos;
  }

  /** Returns 0 for no interval, 1 for the shortest, and one more for each doubling of it. */
  int getGrade() {
    return Long.SIZE - Long.numberOfLeadingZeros(Math.ceilDiv(intervalNanos, minNanos));
  }

  /** Returns the interval of a broker with {@code grade}. */
  long convertGradeToNanos(int grade) {
    return grade == 0 ? 0 : minNanos << (grade - 1);
  }

  /** Sets the interval to 0 for at least one sample, unless the machine is busy. */
  void reset() {
    if (!isMachineBusy) {
      sampleStart = null;
      intervalNanos = 0;
    }
  }

  /** Sets the interval to 0, and takes no samples until the next {@link #adaptInterval}. */
  void suspendSampling() {
    intervalNanos = 0;
    sampleStart = null;
    meanCoreWaitNanos = 0;
  }

  /** Halves the interval, keeps it, or raises it by powers of two up to {@code maxNanos}. */
  void adaptInterval(long nowNanos, long maxNanos) {
    intervalNanos = Math.min(intervalNanos, maxNanos);
    if (sampleStart == null) {
      sampleStart = loadSampler.get();
    } else if (nowNanos - sampleStart.elapsedNanos() >= SAMPLE_NANOS) {
      LoopLoad sampleEnd = loadSampler.get();
      intervalNanos = computeInterval(sampleEnd.subtract(sampleStart), maxNanos);
      sampleStart = sampleEnd;
    }
  }

  private long computeInterval(LoopLoad load, long maxNanos) {
    isMachineBusy =
        load.getMachineUtilization()
            > (isMachineBusy ? LOW_MACHINE_UTILIZATION : HIGH_MACHINE_UTILIZATION);
    meanCoreWaitNanos += (load.getMeanCoreWaitNanos() - meanCoreWaitNanos) / 4;
    long doubledNanos = Math.max(minNanos, 2 * intervalNanos);
    double targetNanos = INTERVAL_TO_CORE_WAIT_RATIO * (double) load.getMeanCoreWaitNanos();
    if (load.getUtilization() > HIGH_UTILIZATION
        || load.getMachineUtilization() > HIGH_MACHINE_UTILIZATION
        || targetNanos >= doubledNanos) {
      while (2 * doubledNanos <= Math.min(targetNanos, (double) maxNanos)) {
        doubledNanos *= 2;
      }
      return Math.min(doubledNanos, maxNanos);
    }
    if (!isMachineBusy
        && load.getUtilization() < LOW_UTILIZATION
        && targetNanos < 0.75 * intervalNanos) {
      return intervalNanos / 2 < minNanos ? 0 : intervalNanos / 2;
    }
    return intervalNanos;
  }
}
