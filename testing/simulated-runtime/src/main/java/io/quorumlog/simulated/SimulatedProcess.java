package io.quorumlog.simulated;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Service;
import io.quorumlog.runtime.SharedMemory;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;

/**
 * One run of a process on a {@link SimulatedMachine}. Once it has ended, none of its callbacks runs
 * again.
 */
public final class SimulatedProcess implements NodeRuntime {
  /** A listening socket or a served {@link Service}. */
  record Binding(
      SimulatedEventLoop loop,
      int maxFrameBytes,
      Function<Connection, ConnectionHandler> acceptor) {}

  final Simulator simulator;
  final SimulatedMachine machine;
  final Map<Service, Binding> services = new EnumMap<>(Service.class);
  final Map<Integer, Binding> clientPorts = new HashMap<>();
  final Map<String, SimulatedEventLoop> eventLoops = new HashMap<>();
  final Set<SimulatedConnection> connections = new LinkedHashSet<>();
  final SimulatedAllocator allocator = new SimulatedAllocator();
  private final SplittableRandom random;
  private final List<Runnable> suspendedActions = new ArrayList<>();
  private boolean alive = true;
  private int featureLevel = FeatureLevels.MIN_SUPPORTED;
  private boolean paused;
  private int replicaCount;
  private long metadataBytes;

  SimulatedProcess(Simulator simulator, SimulatedMachine machine, SplittableRandom random) {
    this.simulator = simulator;
    this.machine = machine;
    this.random = random;
  }

  @Override
  public SimulatedEventLoop createEventLoop(String name) {
    SimulatedEventLoop loop = new SimulatedEventLoop(this, random.split());
    eventLoops.put(name, loop);
    return loop;
  }

  @Override
  public MemoryBudget getMemoryBudget() {
    return machine.getMemoryBudget().subtractStoredState(replicaCount, metadataBytes);
  }

  @Override
  public long getMaxHeapBytes() {
    return machine.getMemoryBudget().heapBytes();
  }

  @Override
  public void setMetadataBytes(long metadataBytes) {
    this.metadataBytes = metadataBytes;
  }

  @Override
  public void setReplicaCount(int replicaCount) {
    this.replicaCount = replicaCount;
  }

  @Override
  public Disk getDisk() {
    return machine.getDisk().openRoot(this::isAlive);
  }

  @Override
  public SharedMemory getSharedMemory() {
    return machine.getSharedMemory();
  }

  @Override
  public int getFeatureLevel() {
    return featureLevel;
  }

  @Override
  public void setFeatureLevel(int clusterLevel) {
    featureLevel = Math.max(clusterLevel, FeatureLevels.MIN_SUPPORTED);
  }

  @Override
  public void countEvent(String eventName) {
    machine.eventCounts.merge(eventName, 1L, Long::sum);
    simulator.countEvent(eventName);
  }

  @Override
  public void halt(Throwable cause) {
    if (alive) {
      simulator.recordHalt(machine, cause);
      machine.crash();
    }
  }

  public boolean isAlive() {
    return alive;
  }

  boolean isPaused() {
    return paused;
  }

  void setPaused(boolean paused) {
    this.paused = paused;
    if (!paused) {
      suspendedActions.forEach(action -> scheduleOnThread(machine.drawThreadDelayNanos(), action));
      suspendedActions.clear();
    }
  }

  void terminate() {
    alive = false;
    List.copyOf(connections).forEach(SimulatedConnection::abort);
  }

  void scheduleOnThread(long delayNanos, Runnable action) {
    simulator.getQueue().schedule(delayNanos, () -> runOnThread(action));
  }

  /**
   * Runs {@code action} as a thread of this process would: not while paused, never after the end,
   * and fail-stop.
   */
  void runOnThread(Runnable action) {
    if (!alive) {
      return;
    }
    if (paused) {
      suspendedActions.add(action);
      return;
    }
    simulator.setCurrentMachine(machine);
    try {
      action.run();
    } catch (RuntimeException | ProcessKilledError e) {
      halt(e); // Has no effect if the process has already been killed.
    } finally {
      simulator.setCurrentMachine(null);
    }
  }
}
