package io.quorumlog.runtime.system;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Moves the socket I/O of an event loop to other threads while that loop is nearly saturated. A
 * hand-off between threads costs more than a small request, so a loop with spare capacity does its
 * own I/O. Confined to that loop.
 */
final class NetworkThreads implements SocketPlacement {
  private static final double OFFLOAD_UTILIZATION = 0.75;

  /** Socket I/O is up to two thirds of a loop's work, so taking it back does not saturate it. */
  private static final double RETURN_UTILIZATION = 0.2;

  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int READS_PER_SAMPLE = 512;

  private final SystemEventLoop owner;
  private final int maxThreadCount;
  private final int bulkThreadCount;
  private final List<SystemEventLoop> loops = new ArrayList<>();

  /** The number of threads to use, which is 0 unless the owner is saturated. */
  private int threadCount;

  private int nextIndex;
  private int readCount;
  private long sampleStartNanos;

  /** The owner's CPU time at {@link #sampleStartNanos}, or -1 if it was not measured. */
  private long sampleStartCpuNanos = -1;

  NetworkThreads(SystemEventLoop owner, int maxThreadCount) {
    this.owner = owner;
    this.maxThreadCount = maxThreadCount;
    int coreCount = Runtime.getRuntime().availableProcessors();
    this.bulkThreadCount =
        maxThreadCount == 0 ? 0 : Math.clamp(maxThreadCount, coreCount / 4, coreCount / 2);
  }

  @Override
  public SystemEventLoop selectLoop(SystemEventLoop currentLoop) {
    if (++readCount == READS_PER_SAMPLE) {
      readCount = 0;
      sampleUtilization();
    }
    return selectAmong(threadCount, currentLoop);
  }

  @Override
  public SystemEventLoop selectBulkLoop(SystemEventLoop currentLoop) {
    return selectAmong(bulkThreadCount, currentLoop);
  }

  private SystemEventLoop selectAmong(int loopCount, SystemEventLoop currentLoop) {
    if (loopCount == 0) {
      return owner;
    }
    if (!currentLoop.equals(owner)) {
      return currentLoop;
    }
    nextIndex %= loopCount;
    if (nextIndex == loops.size()) {
      loops.add(owner.runtime.createSystemLoop("network"));
    }
    return loops.get(nextIndex++);
  }

  private void sampleUtilization() {
    long elapsedNanos = owner.getNanos() - sampleStartNanos;
    if (elapsedNanos < SAMPLE_INTERVAL_NANOS) {
      return;
    }
    // With so few reads there is no I/O to offload, and the management classes stay unloaded.
    long cpuNanos =
        elapsedNanos > 2 * SAMPLE_INTERVAL_NANOS
            ? -1
            : ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    double utilization =
        sampleStartCpuNanos < 0 ? 0 : (double) (cpuNanos - sampleStartCpuNanos) / elapsedNanos;
    if (utilization > OFFLOAD_UTILIZATION) {
      threadCount = Math.min(maxThreadCount, Runtime.getRuntime().availableProcessors() / 2);
    } else if (utilization < RETURN_UTILIZATION) {
      threadCount = 0;
    }
    sampleStartNanos += elapsedNanos;
    sampleStartCpuNanos = cpuNanos;
  }
}
