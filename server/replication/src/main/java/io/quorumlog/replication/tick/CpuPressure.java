package io.quorumlog.replication.tick;

import io.quorumlog.runtime.LoopLoad;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The longest tick interval that a shortage of CPU time justifies, here or at the peers. A tick
 * saves CPU time by delaying writes, so a broker with spare capacity has none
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

  private final long nominalNanos;
  private final Supplier<LoopLoad> loadSampler;
  private @Nullable LoopLoad sampleStart;
  private long intervalNanos;
  private boolean isMachineBusy;

  CpuPressure(long nominalNanos, Supplier<LoopLoad> loadSampler) {
    this.nominalNanos = nominalNanos;
    this.loadSampler = loadSampler;
  }

  long getIntervalNanos() {
    return intervalNanos;
  }

  /** Sets the interval to 0 for at least one sample, unless the machine is busy. */
  void reset() {
    if (!isMachineBusy) {
      sampleStart = null;
      intervalNanos = 0;
    }
  }

  /** Halves the interval, keeps it, or raises it by powers of two up to {@code maxNanos}. */
  void adaptInterval(long nowNanos, long maxNanos, double meanAckLatencyNanos) {
    intervalNanos = Math.min(intervalNanos, maxNanos);
    if (maxNanos == 0) {
      sampleStart = null;
    } else if (sampleStart == null) {
      sampleStart = loadSampler.get();
    } else if (nowNanos - sampleStart.elapsedNanos() >= SAMPLE_NANOS) {
      LoopLoad sampleEnd = loadSampler.get();
      intervalNanos =
          computeInterval(sampleEnd.subtract(sampleStart), maxNanos, meanAckLatencyNanos);
      sampleStart = sampleEnd;
    }
  }

  private long computeInterval(LoopLoad load, long maxNanos, double meanAckLatencyNanos) {
    isMachineBusy =
        load.getMachineUtilization()
            > (isMachineBusy ? LOW_MACHINE_UTILIZATION : HIGH_MACHINE_UTILIZATION);
    if (isMachineBusy) {
      return maxNanos;
    }
    long minNanos = Math.max(1, nominalNanos / NOMINAL_TO_MIN_INTERVAL_RATIO);
    long doubledNanos = Math.max(minNanos, 2 * intervalNanos);
    double targetNanos = INTERVAL_TO_CORE_WAIT_RATIO * (double) load.getMeanCoreWaitNanos();
    if (meanAckLatencyNanos >= nominalNanos / 2.0) {
      targetNanos = Math.max(targetNanos, 2 * meanAckLatencyNanos);
    }
    if (load.getUtilization() > HIGH_UTILIZATION || targetNanos >= doubledNanos) {
      while (2 * doubledNanos <= Math.min(targetNanos, (double) maxNanos)) {
        doubledNanos *= 2;
      }
      return Math.min(doubledNanos, maxNanos);
    }
    if (load.getUtilization() < LOW_UTILIZATION && targetNanos < 0.75 * intervalNanos) {
      return intervalNanos / 2 < minNanos ? 0 : intervalNanos / 2;
    }
    return intervalNanos;
  }
}
