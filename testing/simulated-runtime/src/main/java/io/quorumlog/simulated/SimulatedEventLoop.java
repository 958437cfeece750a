package io.quorumlog.simulated;

import io.netty.buffer.ByteBufAllocator;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.LoopLoad;
import io.quorumlog.runtime.Network;
import io.quorumlog.runtime.Service;
import io.quorumlog.runtime.Timer;
import io.quorumlog.runtime.Worker;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An event loop whose iterations are simulator events. An iteration handles the available input,
 * then the expired timers, then the queued tasks, and leaves the loop busy for a random time,
 * during which new work accumulates.
 */
public final class SimulatedEventLoop implements EventLoop, Network {
  final SimulatedProcess process;
  private final EventQueue queue;
  private final SimulatedClock clock;
  private final RandomGenerator random;
  private final ArrayDeque<Runnable> readyInput = new ArrayDeque<>();
  private final ArrayDeque<Runnable> expiredTimers = new ArrayDeque<>();
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final Runnable iteration = this::runIteration;

  /** Whether an iteration is scheduled, suspended or running. */
  private boolean awake;

  private long busyUntilNanos;
  private long blockedUntilNanos;
  private long starvedUntilNanos;

  SimulatedEventLoop(SimulatedProcess process, RandomGenerator random) {
    this.process = process;
    this.queue = process.simulator.getQueue();
    this.clock = process.machine.getClock();
    this.random = random;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    wakeLater();
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    long deadlineNanos = getNanos() + Math.clamp(delayNanos, 0, EventQueue.MAX_DELAY_NANOS);
    SimulatedTimer timer = new SimulatedTimer(deadlineNanos, task);
    queue.schedule(clock.getTrueNanosUntil(deadlineNanos), timer::expire);
    return timer;
  }

  @Override
  public long getNanos() {
    return clock.getNanos();
  }

  @Override
  public long getWallClockMillis() {
    return clock.getWallClockMillis();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public Network getNetwork() {
    return this;
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return process.allocator;
  }

  @Override
  public Worker createWorker(String name) {
    return new SimulatedWorker(this);
  }

  /** TLS itself is not simulated. */
  @Override
  public Listener listenForTlsClients(
      String listenerName,
      Endpoint endpoint,
      int maxFrameBytes,
      Function<Connection, ConnectionHandler> acceptor) {
    return listenForClients(endpoint, maxFrameBytes, acceptor);
  }

  @Override
  public Listener listenForClients(
      Endpoint endpoint, int maxFrameBytes, Function<Connection, ConnectionHandler> acceptor) {
    return bind(
        process.clientPorts,
        endpoint.port(),
        new SimulatedProcess.Binding(this, maxFrameBytes, acceptor));
  }

  @Override
  public Listener serve(Service service, Function<Connection, ConnectionHandler> acceptor) {
    return bind(
        process.services,
        service,
        new SimulatedProcess.Binding(this, MAX_NODE_FRAME_BYTES, acceptor));
  }

  @Override
  public Connection connect(
      int nodeId, Endpoint endpoint, Service service, ConnectionHandler handler) {
    return SimulatedConnection.connect(this, nodeId, endpoint, service, handler);
  }

  /** Connects to a port opened by {@link #listenForClients}, as a Kafka client does. */
  public Connection connectAsClient(Endpoint endpoint, ConnectionHandler handler) {
    return SimulatedConnection.connect(this, /* nodeId= */ -1, endpoint, null, handler);
  }

  /** Queues a network callback. Must be followed by {@link #wakeNow} or {@link #wakeLater}. */
  void addInput(Runnable callback) {
    readyInput.add(callback);
  }

  /** Delays the next iteration until {@code durationNanos} from now. */
  void stallFor(long durationNanos) {
    busyUntilNanos = queue.getNanos() + durationNanos;
  }

  void blockThread(long durationNanos) {
    stallFor(durationNanos);
    blockedUntilNanos = busyUntilNanos;
  }

  void starveThread(long durationNanos) {
    blockThread(durationNanos);
    starvedUntilNanos = blockedUntilNanos;
  }

  @Override
  public boolean isRunnable() {
    return queue.getNanos() < starvedUntilNanos;
  }

  /** CPU time is not simulated, except that it is a positive constant in a blocked thread. */
  @Override
  public long getCpuNanos() {
    return queue.getNanos() < blockedUntilNanos ? blockedUntilNanos : 0;
  }

  /**
   * Reports the machine's nominal wait for a core and steal time, which delay nothing by
   * themselves.
   */
  @Override
  public LoopLoad sampleLoad() {
    long timeSliceCount = getNanos() / 1_000_000;
    return new LoopLoad(
        getNanos(),
        0,
        timeSliceCount * process.machine.getCoreWaitNanos(),
        timeSliceCount,
        queue.getNanos(),
        process.machine.isBusy() ? 0 : queue.getNanos(),
        process.machine.getStealNanos());
  }

  /** Schedules an iteration. Safe to call from the code of any process. */
  void wakeLater() {
    if (!awake) {
      awake = true;
      process.scheduleOnThread(
          Math.max(busyUntilNanos - queue.getNanos(), process.machine.drawThreadDelayNanos()),
          iteration);
    }
  }

  /**
   * Runs an iteration at once if the loop is idle, which saves an event. No process's code may be
   * on the stack.
   */
  void wakeNow() {
    if (awake || busyUntilNanos > queue.getNanos()) {
      wakeLater();
    } else {
      awake = true;
      process.runOnThread(iteration);
    }
  }

  private <K> Listener bind(
      Map<K, SimulatedProcess.Binding> bindings, K key, SimulatedProcess.Binding binding) {
    if (bindings.putIfAbsent(key, binding) != null) {
      throw new StartupException("%s is already bound on %s".formatted(key, process.machine));
    }
    return () -> bindings.remove(key, binding);
  }

  private void runIteration() {
    if (busyUntilNanos > queue.getNanos()) {
      // A stall began after this iteration was scheduled.
      process.scheduleOnThread(busyUntilNanos - queue.getNanos(), iteration);
      return;
    }
    runQueued(readyInput);
    runQueued(expiredTimers);
    runQueued(tasks);
    busyUntilNanos = queue.getNanos() + process.machine.drawThreadDelayNanos();
    awake = false;
    if (!readyInput.isEmpty() || !tasks.isEmpty()) {
      wakeLater();
    }
  }

  /** Leaves callbacks that are added meanwhile to the next iteration, so that time advances. */
  private void runQueued(ArrayDeque<Runnable> callbacks) {
    for (int count = callbacks.size(); count > 0 && process.isAlive(); count--) {
      callbacks.remove().run();
    }
  }

  private final class SimulatedTimer implements Timer, Runnable {
    private final long deadlineNanos;
    private @Nullable Runnable task;

    SimulatedTimer(long deadlineNanos, Runnable task) {
      this.deadlineNanos = deadlineNanos;
      this.task = task;
    }

    @Override
    public void cancel() {
      task = null;
    }

    @Override
    public void run() {
      if (task != null) {
        task.run();
      }
    }

    void expire() {
      if (task == null || !process.isAlive()) {
        return;
      }
      if (getNanos() < deadlineNanos) {
        // The clock is slow, or has been since the timer was set.
        queue.schedule(clock.getTrueNanosUntil(deadlineNanos), this::expire);
      } else {
        expiredTimers.add(this);
        wakeNow();
      }
    }
  }
}
