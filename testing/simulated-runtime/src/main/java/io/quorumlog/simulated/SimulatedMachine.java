package io.quorumlog.simulated;

import io.quorumlog.common.Endpoint;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.runtime.Service;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A host with a clock, a disk and at most one process. The disk and the clock survive a restart.
 */
public final class SimulatedMachine {
  private static final int INTERNAL_PORT = 9192;

  /** The real watchdog reports 160 to 260 ms after the last heartbeat. */
  private static final Duration PAUSE_REPORT_DELAY = Duration.ofMillis(160);

  private final Simulator simulator;
  private final String host;
  private final int index;
  private final SplittableRandom random;
  private final SimulatedClock clock;
  private final SimulatedDisk disk;
  private final SimulatedSharedMemory sharedMemory = new SimulatedSharedMemory();
  final Map<String, Long> eventCounts = new HashMap<>();
  private final List<Runnable> checks = new ArrayList<>();
  private @Nullable SimulatedProcess process;
  private MemoryBudget memoryBudget = MemoryBudget.LARGE;
  private @Nullable Integer nodeId;
  private boolean powered = true;
  private double threadStallProbability;
  private long maxThreadStallNanos;
  private int stealPercent;
  private long stealStartNanos;
  private long earlierStealNanos;
  private boolean isBusy;
  private long sendDelayNanos;
  long copiedFrameBytes;
  private long coreWaitNanos = Duration.ofMillis(10).toNanos();

  SimulatedMachine(Simulator simulator, String host, int index, SplittableRandom random) {
    this.simulator = simulator;
    this.host = host;
    this.index = index;
    this.random = random;
    this.clock = new SimulatedClock(simulator.getQueue(), random, simulator::recordClockAdjustment);
    this.disk = new SimulatedDisk(host, random.split());
  }

  public String getHost() {
    return host;
  }

  /**
   * Returns an address of the internal port. Node-to-node connections are routed by host, so any
   * port will do.
   */
  public Endpoint getInternalEndpoint() {
    return new Endpoint(host, INTERNAL_PORT);
  }

  /** Makes the internal port refuse connections that are meant for another node. */
  public void setNodeId(int nodeId) {
    this.nodeId = nodeId;
  }

  boolean acceptsNodeId(int dialedNodeId) {
    return nodeId == null || nodeId == dialedNodeId;
  }

  public SimulatedClock getClock() {
    return clock;
  }

  public MemoryBudget getMemoryBudget() {
    return memoryBudget;
  }

  /** Takes effect for the components that are created afterwards. */
  public void setMemoryBudget(MemoryBudget memoryBudget) {
    this.memoryBudget = memoryBudget;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  public SimulatedSharedMemory getSharedMemory() {
    return sharedMemory;
  }

  /** Returns the size of all sent frames that a real connection would have buffered whole. */
  public long getCopiedFrameBytes() {
    return copiedFrameBytes;
  }

  /** Returns the capacity of the buffers that the process has allocated and not released. */
  public long getLiveBufferBytes() {
    return process == null ? 0 : process.allocator.getLiveBytes();
  }

  /** Returns how often the processes of this machine have counted {@code eventName}. */
  public long getEventCount(String eventName) {
    return eventCounts.getOrDefault(eventName, 0L);
  }

  /**
   * Runs {@code check} after every event in which this machine's code has run. Unlike that of
   * {@link Simulator#addInvariantCheck}, its cost does not grow with the cluster.
   */
  public void addCheck(Runnable check) {
    checks.add(check);
  }

  /** Powers the machine on and returns the runtime of a new, empty process. */
  public SimulatedProcess startProcess() {
    if (process != null) {
      throw new IllegalStateException("a process is already running on " + host);
    }
    powerOn();
    process = new SimulatedProcess(simulator, this, random.split());
    return process;
  }

  /**
   * Starts a process and runs {@code main} as its start-up. If {@code main} throws, the process
   * ends and the exception propagates.
   *
   * @throws ProcessKilledError if {@link SimulatedDisk#interruptOperation} kills the process during
   *     start-up
   */
  public <T> T start(Function<? super SimulatedProcess, T> main) {
    SimulatedProcess started = startProcess();
    simulator.setCurrentMachine(this);
    try {
      return main.apply(started);
    } catch (RuntimeException e) {
      crash();
      throw e;
    } finally {
      simulator.setCurrentMachine(null);
    }
  }

  /** Returns whether a process exists, paused or not. */
  public boolean isRunning() {
    return process != null;
  }

  public boolean isPaused() {
    return process != null && process.isPaused();
  }

  public boolean isPowered() {
    return powered;
  }

  /**
   * Kills the process, if any, like SIGKILL: the page cache survives, connections close and new
   * ones are refused.
   */
  public void crash() {
    SimulatedProcess killed = process;
    process = null;
    if (killed != null) {
      killed.terminate();
    }
  }

  /**
   * Cuts the power: unsynced disk state is partly lost, and peers receive nothing until the power
   * returns.
   */
  public void losePower() {
    losePower(disk.chooseSurvival());
  }

  /** Cuts the power, with a chosen outcome for the unsynced disk state. */
  public void losePower(UnsyncedSurvival survival) {
    powered = false;
    crash();
    disk.losePower(survival);
    sharedMemory.clear();
  }

  /** Restores the power without starting a process, so connections are refused. */
  public void powerOn() {
    if (!powered) {
      powered = true;
      simulator.getNetwork().retransmitHeldSegments();
    }
  }

  /** Stops all threads of the process, if any, like SIGSTOP. Its connections stay open. */
  public void pause() {
    if (process != null) {
      process.setPaused(true);
    }
  }

  /**
   * Like {@link #pause}, but a thread stays runnable, as in a garbage collection or a wait for a
   * core. The process's watchdog then resets its {@link Service#PAUSE_REPORT} connections.
   */
  public void pauseRunnable() {
    SimulatedProcess paused = Objects.requireNonNull(process);
    paused.setPaused(true);
    simulator.schedule(
        PAUSE_REPORT_DELAY,
        () -> {
          for (SimulatedConnection connection : List.copyOf(paused.connections)) {
            if (paused.isPaused() && connection.getService() == Service.PAUSE_REPORT) {
              connection.resetByWatchdog();
            }
          }
        });
  }

  public void resume() {
    if (process != null) {
      process.setPaused(false);
    }
  }

  /**
   * Deschedules a thread for up to {@code maxStall} after each unit of work, with {@code
   * probability}.
   */
  public void setThreadStalls(double probability, Duration maxStall) {
    threadStallProbability = probability;
    maxThreadStallNanos = maxStall.toNanos();
  }

  /** Adds {@code delay} to every segment that this machine sends from now on. */
  public void setSendDelay(Duration delay) {
    sendDelayNanos = delay.toNanos();
  }

  /**
   * Keeps the event loop {@code loopName} busy for {@code duration}, while the other threads run.
   */
  public void stallEventLoop(String loopName, Duration duration) {
    getEventLoop(loopName).stallFor(duration.toNanos());
  }

  /** Like {@link #stallEventLoop}, but the thread uses no CPU time, as in a deadlock. */
  public void blockEventLoop(String loopName, Duration duration) {
    getEventLoop(loopName).blockThread(duration.toNanos());
  }

  /** Stalls a loop whose thread is runnable, but gets no CPU time. */
  public void starveEventLoop(String loopName, Duration duration) {
    getEventLoop(loopName).starveThread(duration.toNanos());
  }

  private SimulatedEventLoop getEventLoop(String loopName) {
    return Objects.requireNonNull(
        Objects.requireNonNull(process).eventLoops.get(loopName), loopName);
  }

  @Override
  public String toString() {
    return host;
  }

  void runChecks() {
    for (int checkIndex = 0; checkIndex < checks.size(); checkIndex++) {
      checks.get(checkIndex).run();
    }
  }

  long getSendDelayNanos() {
    return sendDelayNanos;
  }

  int getIndex() {
    return index;
  }

  @Nullable SimulatedProcess getProcess() {
    return process;
  }

  /**
   * Returns the time that one unit of work or one wake-up takes. Its variation interleaves the
   * threads.
   */
  long drawThreadDelayNanos() {
    long delayNanos = 2_000L + random.nextInt(1 << 15);
    if (threadStallProbability > 0 && random.nextDouble() < threadStallProbability) {
      delayNanos += random.nextLong(maxThreadStallNanos + 1);
    }
    return delayNanos;
  }

  /** Sets the share of the machine's time that event loops report as stolen from now on. */
  public void setStealPercent(int percent) {
    earlierStealNanos = getStealNanos();
    stealStartNanos = simulator.getNanos();
    stealPercent = percent;
  }

  long getStealNanos() {
    return earlierStealNanos + (simulator.getNanos() - stealStartNanos) * stealPercent / 100;
  }

  /**
   * Sets the mean wait for a core that event loops report. The default is a saturated machine's.
   */
  public void setCoreWait(Duration wait) {
    coreWaitNanos = wait.toNanos();
  }

  /** Makes event loops report that the machine has never been idle. Call it before any load. */
  public void markBusy() {
    isBusy = true;
  }

  boolean isBusy() {
    return isBusy;
  }

  long getCoreWaitNanos() {
    return coreWaitNanos;
  }
}
