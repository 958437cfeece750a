package io.quorumlog.runtime.system;

import io.quorumlog.runtime.LoopLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Moves the socket I/O of an event loop to other threads while that loop is nearly saturated. A
 * hand-off between threads costs more than a small request, so a loop with spare capacity does its
 * own I/O. Confined to that loop.
 */
final class NetworkThreads implements SocketPlacement {
  private static final double OFFLOAD_UTILIZATION = 0.7;

  /** Socket I/O is up to two thirds of a loop's work, so taking it back does not saturate it. */
  private static final double RETURN_UTILIZATION = 0.2;

  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int READS_PER_SAMPLE = 128;

  private final SystemEventLoop owner;
  private final int maxThreadCount;
  private final int bulkThreadCount;
  private final List<SystemEventLoop> loops = new ArrayList<>();
  private final List<SystemEventLoop> linkLoops = new ArrayList<>();

  /** The number of threads to use, which is 0 unless the owner is saturated. */
  private int threadCount;

  private int nextIndex;
  private int nextLinkIndex;
  private int readCount;
  private LoopLoad sampleStart = new LoopLoad(0, 0, 0, 0, 0, 0, 0);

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

  @Override
  public SystemEventLoop selectLinkLoop(SystemEventLoop currentLoop) {
    if (bulkThreadCount == 0) {
      return owner;
    }
    if (linkLoops.contains(currentLoop)) {
      return currentLoop;
    }
    nextLinkIndex %= bulkThreadCount;
    if (nextLinkIndex == linkLoops.size()) {
      linkLoops.add(owner.runtime.createSystemLoop("link"));
    }
    return linkLoops.get(nextLinkIndex++);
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
    if (owner.getNanos() - sampleStart.elapsedNanos() < SAMPLE_INTERVAL_NANOS) {
      return;
    }
    LoopLoad sampleEnd = owner.sampleLoad();
    LoopLoad load = sampleEnd.subtract(sampleStart);
    sampleStart = sampleEnd;
    // Further threads cannot help a loop that is busy because it waits for a core.
    if (load.busyNanos() - load.coreWaitNanos() > OFFLOAD_UTILIZATION * load.elapsedNanos()) {
      threadCount = Math.min(maxThreadCount, Runtime.getRuntime().availableProcessors() / 2);
    } else if (load.getUtilization() < RETURN_UTILIZATION) {
      threadCount = 0;
    }
  }
}
