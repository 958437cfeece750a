package io.quorumlog.node.warmup;

import io.quorumlog.runtime.LoopLoad;
import io.quorumlog.runtime.system.SystemRuntime;
import java.time.Duration;

/**
 * The CPU time of the machine and of this process, since their start or over a period.
 *
 * @param totalTime the time of all cores, in the unit of /proc/stat
 * @param busyTime the part of it in which they were not idle
 * @param processTime the part of {@code busyTime} that this process has used
 */
record MachineLoad(long totalTime, long busyTime, long processTime) {
  /** The unit of /proc/stat on all supported architectures. */
  private static final Duration TIME_UNIT = Duration.ofMillis(10);

  /** A warm-up starts with this many idle cores, within the bounds of utilization below. */
  private static final double IDLE_CORE_COUNT = 2.5;

  private static final double SMALL_MACHINE_UTILIZATION = 0.25;
  private static final double LARGE_MACHINE_UTILIZATION = 0.65;
  private static final double SATURATED_UTILIZATION = 0.85;

  static MachineLoad sampleLoad() {
    LoopLoad load = SystemRuntime.sampleMachineLoad();
    return new MachineLoad(
        load.machineTime(),
        load.machineTime() - load.machineIdleTime(),
        ProcessHandle.current()
            .info()
            .totalCpuDuration()
            .orElse(Duration.ZERO)
            .dividedBy(TIME_UNIT));
  }

  /** Returns the load from the sample {@code earlier} to this one. */
  MachineLoad subtract(MachineLoad earlier) {
    return new MachineLoad(
        totalTime - earlier.totalTime,
        busyTime - earlier.busyTime,
        processTime - earlier.processTime);
  }

  boolean admitsWarmup(int coreCount) {
    return busyTime <= getMaxUtilization(coreCount) * totalTime;
  }

  /**
   * Returns whether a running warm-up takes cores that other processes need. It can saturate a
   * small machine by itself, so their load alone must exceed what {@link #admitsWarmup} allows.
   */
  boolean cancelsWarmup(int coreCount) {
    return busyTime > SATURATED_UTILIZATION * totalTime
        && busyTime - processTime > getMaxUtilization(coreCount) * totalTime;
  }

  private static double getMaxUtilization(int coreCount) {
    return Math.clamp(
        1 - IDLE_CORE_COUNT / coreCount, SMALL_MACHINE_UTILIZATION, LARGE_MACHINE_UTILIZATION);
  }
}
