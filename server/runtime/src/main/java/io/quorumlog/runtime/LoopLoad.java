package io.quorumlog.runtime;

/**
 * The counters that show whether an event loop is short of CPU time, since its start or over a
 * period.
 *
 * @param busyNanos the elapsed time in its callbacks, which includes preemptions
 * @param coreWaitNanos the time for which its thread was runnable and had no core
 * @param timeSliceCount how often its thread was given a core
 */
public record LoopLoad(long elapsedNanos, long busyNanos, long coreWaitNanos, long timeSliceCount) {
  /** Returns the load from the sample {@code earlier} to this one. */
  public LoopLoad subtract(LoopLoad earlier) {
    return new LoopLoad(
        elapsedNanos - earlier.elapsedNanos,
        busyNanos - earlier.busyNanos,
        coreWaitNanos - earlier.coreWaitNanos,
        timeSliceCount - earlier.timeSliceCount);
  }

  public double getUtilization() {
    return (double) busyNanos / Math.max(1, elapsedNanos);
  }

  public long getMeanCoreWaitNanos() {
    return coreWaitNanos / Math.max(1, timeSliceCount);
  }
}
