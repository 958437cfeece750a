package io.quorumlog.runtime.system;

import io.quorumlog.common.LogThrottle;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the longest task of one event loop. Durations are elapsed time, so they include garbage
 * collections and waits for a core.
 */
final class TaskMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(TaskMonitor.class);
  private static final long LONG_TASK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long WINDOW_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** Reading the CPU time is a system call. A task's share is overstated by at most this. */
  private static final long CPU_SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** The longest task since {@code startNanos}, and the longest of the window before. */
  private record Window(long startNanos, long longestNanos, long previousLongestNanos) {
    Window advanceTo(long nowNanos) {
      long elapsedNanos = nowNanos - startNanos;
      return elapsedNanos < WINDOW_NANOS
          ? this
          : new Window(
              nowNanos - elapsedNanos % WINDOW_NANOS,
              0,
              elapsedNanos < 2 * WINDOW_NANOS ? longestNanos : 0);
    }
  }

  private final String loopName;
  private final LogThrottle throttle = new LogThrottle();
  private volatile Window window = new Window(0, 0, 0);
  private final LongSupplier cpuClock;
  private long sampleNanos;
  private long sampledCpuNanos;
  private @Nullable String taskName;

  TaskMonitor(String loopName, LongSupplier cpuClock) {
    this.cpuClock = cpuClock;
    this.loopName = loopName;
  }

  void setTaskName(String name) {
    taskName = name;
  }

  /** Called on the loop after each task. An unnamed task is reported by the class that made it. */
  void recordTask(Runnable task, long startNanos, long endNanos) {
    long durationNanos = endNanos - startNanos;
    Window current = window.advanceTo(endNanos);
    if (durationNanos > current.longestNanos) {
      window = new Window(current.startNanos, durationNanos, current.previousLongestNanos);
    }
    if (durationNanos >= LONG_TASK_NANOS
        && (durationNanos > current.longestNanos || throttle.tryAcquire(endNanos))) {
      LOG.warn(
          "Task {} occupied event loop {} for {} ms, with at most {} ms of CPU time",
          taskName != null ? taskName : task.getClass().getNestHost().getSimpleName(),
          loopName,
          TimeUnit.NANOSECONDS.toMillis(durationNanos),
          TimeUnit.NANOSECONDS.toMillis(
              Math.min(durationNanos, cpuClock.getAsLong() - sampledCpuNanos)));
    }
    if (endNanos - sampleNanos >= CPU_SAMPLE_INTERVAL_NANOS) {
      sampleNanos = endNanos;
      sampledCpuNanos = cpuClock.getAsLong();
    }
    taskName = null;
  }

  /** Returns the longest duration of the last one to two minutes. May be called on any thread. */
  long getLongestNanos(long nowNanos) {
    Window current = window.advanceTo(nowNanos);
    return Math.max(current.longestNanos, current.previousLongestNanos);
  }
}
