package io.quorumlog.bench.fleet;

import io.quorumlog.common.Endpoint;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.LoopLoad;
import io.quorumlog.runtime.Network;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Service;
import io.quorumlog.runtime.SharedMemory;
import io.quorumlog.runtime.Timer;
import io.quorumlog.runtime.Worker;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** One simulated broker's share of a {@link FleetProcess}. */
record BrokerRuntime(NodeRuntime process, EventLoop heartbeatLoop, SimulatedMachine machine)
    implements NodeRuntime {

  /** Returns the shared heartbeat loop, which is the only one that a session creates. */
  @Override
  public EventLoop createEventLoop(String name) {
    return new OutboundLoop(heartbeatLoop);
  }

  @Override
  public Disk getDisk() {
    return machine.disk;
  }

  @Override
  public SharedMemory getSharedMemory() {
    return machine;
  }

  @Override
  public int getFeatureLevel() {
    return process.getFeatureLevel();
  }

  @Override
  public void setFeatureLevel(int clusterLevel) {
    process.setFeatureLevel(Math.max(clusterLevel, process.getFeatureLevel()));
  }

  /** A simulated broker must not limit the topics that the controller admits. */
  @Override
  public long getMaxHeapBytes() {
    return 1L << 40;
  }

  @Override
  public void countEvent(String eventName) {
    process.countEvent(eventName);
  }

  @Override
  public void halt(Throwable cause) {
    process.halt(cause);
  }

  /** Serves nothing, because the brokers of a process cannot share its port. */
  private record OutboundLoop(EventLoop loop) implements EventLoop, Network {
    @Override
    public void execute(Runnable task) {
      loop.execute(task);
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
      return loop.schedule(delayNanos, task);
    }

    @Override
    public long getNanos() {
      return loop.getNanos();
    }

    @Override
    public long getWallClockMillis() {
      return loop.getWallClockMillis();
    }

    @Override
    public LoopLoad sampleLoad() {
      return loop.sampleLoad();
    }

    @Override
    public RandomGenerator getRandom() {
      return loop.getRandom();
    }

    @Override
    public Network getNetwork() {
      return this;
    }

    @Override
    public Worker createWorker(String name) {
      return loop.createWorker(name);
    }

    @Override
    public Listener listenForClients(
        Endpoint endpoint, int maxFrameBytes, Function<Connection, ConnectionHandler> acceptor) {
      return () -> {};
    }

    @Override
    public Listener serve(Service service, Function<Connection, ConnectionHandler> acceptor) {
      return () -> {};
    }

    @Override
    public Connection connect(
        int nodeId, Endpoint endpoint, Service service, ConnectionHandler handler) {
      return loop.getNetwork().connect(nodeId, endpoint, service, handler);
    }
  }
}
