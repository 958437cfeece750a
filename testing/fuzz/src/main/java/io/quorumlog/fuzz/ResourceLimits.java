package io.quorumlog.fuzz;

import com.sun.management.ThreadMXBean;
import io.quorumlog.simulated.Simulator;
import java.lang.management.ClassLoadingMXBean;
import java.lang.management.ManagementFactory;

/**
 * Fails a simulation in which one event allocates too much, or events follow each other without
 * end.
 */
final class ResourceLimits {
  /** Inputs have at most a few hundred KiB. The rest covers fixed-size buffers. */
  private static final long MAX_EVENT_ALLOCATION_BYTES = 48 << 20;

  private static final long MAX_EVENT_COUNT = 2_000_000;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private static final ClassLoadingMXBean CLASSES = ManagementFactory.getClassLoadingMXBean();

  private final Simulator simulator;
  private long loadedClassCount = CLASSES.getTotalLoadedClassCount();
  private long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes();

  private ResourceLimits(Simulator simulator) {
    this.simulator = simulator;
  }

  static Simulator applyTo(Simulator simulator) {
    simulator.addInvariantCheck(new ResourceLimits(simulator)::checkLastEvent);
    return simulator;
  }

  private void checkLastEvent() {
    long eventBytes = THREADS.getCurrentThreadAllocatedBytes() - allocatedBytes;
    allocatedBytes += eventBytes;
    // Instrumenting a class allocates far more than any event.
    long previousClassCount = loadedClassCount;
    if (eventBytes > MAX_EVENT_ALLOCATION_BYTES) {
      loadedClassCount = CLASSES.getTotalLoadedClassCount();
    }
    if ((eventBytes > MAX_EVENT_ALLOCATION_BYTES && loadedClassCount == previousClassCount)
        || simulator.getStepCount() > MAX_EVENT_COUNT) {
      throw new AssertionError(
          "event number %d allocated %d bytes".formatted(simulator.getStepCount(), eventBytes));
    }
  }
}
