package io.quorumlog.runtime;

/**
 * The counters that show whether an event loop is short of CPU time, since its start or over a
 * period.
 *
 * @param busyNanos the elapsed time in its callbacks, which includes preemptions
 * @param coreWaitNanos the time for which its thread was runnable and had no core
 * @param timeSliceCount how often its thread was given a core
 * @param machineTime the time of all the machine's cores, in the kernel's unit
 * @param machineIdleTime the part of it in which they were idle
 * @param machineStealTime the part of it in which they had work, and the hypervisor ran something
 *     else
 */
public record LoopLoad(
    long elapsedNanos,
    long busyNanos,
    long coreWaitNanos,
    long timeSliceCount,
    long machineTime,
    long machineIdleTime,
    long machineStealTime) {
  /** Returns the load from the sample {@code earlier} to this one. */
  public LoopLoad subtract(LoopLoad earlier) {
    return new LoopLoad(
        elapsedNanos - earlier.elapsedNanos,
        busyNanos - earlier.busyNanos,
        coreWaitNanos - earlier.coreWaitNanos,
        timeSliceCount - earlier.timeSliceCount,
        machineTime - earlier.machineTime,
        machineIdleTime - earlier.machineIdleTime,
        machineStealTime - earlier.machineStealTime);
  }

  public double getUtilization() {
    return (double) busyNanos / Math.max(1, elapsedNanos);
  }

  public long getMeanCoreWaitNanos() {
    return coreWaitNanos / Math.max(1, timeSliceCount);
  }

  public int getMachineStealPercent() {
    return Math.clamp(100 * machineStealTime / Math.max(1, machineTime), 0, 100);
  }

  public double getMachineUtilization() {
    return (double) (machineTime - machineIdleTime) / Math.max(1, machineTime);
  }
}
