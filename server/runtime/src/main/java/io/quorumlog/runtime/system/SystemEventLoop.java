package io.quorumlog.runtime.system;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.LoopLoad;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.runtime.Network;
import io.quorumlog.runtime.Timer;
import io.quorumlog.runtime.Worker;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * A thread whose iteration handles the available input, then the expired timers, then the queued
 * tasks, and finally flushes each connection that was written to. Input precedes timers so that a
 * process that was paused sees the waiting heartbeats before its timeouts.
 *
 * <p>Nodes go before clients: their input is always handled at once and their output is flushed
 * first, while the input of clients and their large responses each get a limited time in each
 * iteration.
 */
final class SystemEventLoop implements EventLoop {
  private static final long MAX_DELAY_NANOS = 1L << 60;
  private static final long BUFFER_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * The loops that share the budget for free buffers: a broker's main loop and its network loops.
   */
  private static final int MAX_BUSY_LOOP_COUNT = 4;

  /**
   * The time per iteration after which further client input, or large output, waits for the next
   * one.
   */
  static final long CLIENT_INPUT_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** Bounds the time per iteration for shared frames. */
  private static final int MAX_SHARED_CHUNKS_PER_ITERATION = 8;

  /** The wait arguments of {@link ManualIoEventLoop#run(long)} that are not durations. */
  private static final long WAIT_FOREVER = 0;

  private static final long DO_NOT_WAIT = -1;

  /** Each lookup searches all platform beans, and the first one loads many classes. */
  private static final class ThreadBeanHolder {
    static final ThreadMXBean BEAN = ManagementFactory.getThreadMXBean();
  }

  final SystemRuntime runtime;

  /** The read buffers that network threads have passed to this loop, which has not taken them. */
  final AtomicInteger queuedReadCount = new AtomicInteger();

  /** What remains of the limit that the {@link AssemblyBudget}s of this loop share. */
  final AtomicLong availableAssemblyBytes;

  private final Thread thread;
  private final KernelThreadState threadState = new KernelThreadState();
  private final ManualIoEventLoop nettyLoop;
  private final PacedIoHandler ioHandler;
  private final RandomGenerator random;
  private final Network network;
  private final TimerQueue timers = new TimerQueue();
  private final PostponedDeliveries postponedDeliveries = new PostponedDeliveries();
  private final ArrayDeque<Runnable> nodeFlushes = new ArrayDeque<>();
  private final ArrayDeque<Runnable> clientFlushes = new ArrayDeque<>();
  private final ArrayDeque<Runnable> largeClientWrites = new ArrayDeque<>();
  private final ArrayDeque<Runnable> sharedChunkWrites = new ArrayDeque<>();
  private final AtomicBoolean started = new AtomicBoolean();

  private final ByteBufAllocator allocator;
  private final TaskMonitor taskMonitor;

  private final Object taskLock = new Object();
  private ArrayDeque<Runnable> queuedTasks = new ArrayDeque<>();
  private ArrayDeque<Runnable> runningTasks = new ArrayDeque<>();
  private volatile boolean hasQueuedTasks;
  private long clientInputNanos;
  private long busyNanos;
  private SocketPlacement socketPlacement = currentLoop -> currentLoop;

  SystemEventLoop(SystemRuntime runtime, Transport transport, String name, RandomGenerator random) {
    this.runtime = runtime;
    this.random = random;
    this.availableAssemblyBytes =
        new AtomicLong(
            runtime.getMemoryBudget().directBytes() / AssemblyBudget.DIRECT_MEMORY_DIVISOR);
    this.taskMonitor = new TaskMonitor(name, this::getCpuNanos);
    this.allocator =
        new RecyclingAllocator(
            runtime.getMemoryBudget().getLimitBytes(MemoryBudget.Pool.FREE_BUFFERS)
                / MAX_BUSY_LOOP_COUNT,
            sweep -> execute(() -> schedule(BUFFER_RETENTION_NANOS, sweep)));
    this.network = new SystemNetwork(this, transport);
    this.thread = new FastThreadLocalThread(this::runLoop, name);
    thread.setDaemon(true);
    var createdHandler = new AtomicReference<PacedIoHandler>();
    IoHandlerFactory transportFactory = transport.createIoHandlerFactory();
    IoHandlerFactory handlerFactory =
        executor ->
            createdHandler.updateAndGet(
                _ -> new PacedIoHandler(() -> transportFactory.newHandler(executor)));
    this.nettyLoop =
        new ManualIoEventLoop(thread, handlerFactory) {
          // Netty asks again after it has armed its wake-up, so no task from another thread is
          // missed.
          @Override
          protected boolean canBlock() {
            return !hasQueuedTasks
                && nodeFlushes.isEmpty()
                && clientFlushes.isEmpty()
                && postponedDeliveries.isEmpty()
                && largeClientWrites.isEmpty()
                && sharedChunkWrites.isEmpty();
          }
        };
    this.ioHandler = Objects.requireNonNull(createdHandler.get());
  }

  @Override
  public void execute(Runnable task) {
    synchronized (taskLock) {
      queuedTasks.add(task);
      hasQueuedTasks = true;
    }
    nettyLoop.wakeup();
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    return timers.add(getNanos() + Math.clamp(delayNanos, 0, MAX_DELAY_NANOS), task);
  }

  @Override
  public long getNanos() {
    return runtime.getNanos();
  }

  @Override
  public long getWallClockMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public long getCpuNanos() {
    return Math.max(0, ThreadBeanHolder.BEAN.getThreadCpuTime(thread.threadId()));
  }

  @Override
  public boolean isRunnable() {
    return threadState.isRunnable();
  }

  @Override
  public LoopLoad sampleLoad() {
    return threadState.readLoad(getNanos(), busyNanos);
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public RandomGenerator getSecureRandom() {
    return runtime.getSecureRandom();
  }

  @Override
  public Network getNetwork() {
    return network;
  }

  @Override
  public Worker createWorker(String name) {
    return new SystemWorker(this, runtime.createWorkerThread(name));
  }

  @Override
  public void allowNetworkThreads(int maxThreadCount) {
    setSocketPlacement(new NetworkThreads(this, maxThreadCount));
  }

  @Override
  public void setInputSchedule(LongSupplier schedule) {
    ioHandler.setSchedule(schedule);
  }

  @Override
  public void setTaskName(String name) {
    taskMonitor.setTaskName(name);
  }

  String getName() {
    return thread.getName();
  }

  long getLongestTaskNanos() {
    return taskMonitor.getLongestNanos(getNanos());
  }

  /**
   * Runs {@code write} after the flushes. A frame that has started goes first, so that frames end
   * one after another and few clients hold a partial one.
   */
  void scheduleSharedChunk(Runnable write, boolean hasStarted) {
    if (hasStarted) {
      sharedChunkWrites.addFirst(write);
    } else {
      sharedChunkWrites.addLast(write);
    }
  }

  void setSocketPlacement(SocketPlacement placement) {
    socketPlacement = placement;
  }

  SocketPlacement getSocketPlacement() {
    return socketPlacement;
  }

  io.netty.channel.EventLoop getNettyLoop() {
    return nettyLoop;
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return allocator;
  }

  /** Runs {@code write} after the flushes of this iteration, or of a later one that has time. */
  void scheduleLargeWrite(Runnable write) {
    largeClientWrites.add(write);
  }

  /** Runs {@code flush} at the end of this iteration. */
  void scheduleFlush(Runnable flush, boolean isClient) {
    (isClient ? clientFlushes : nodeFlushes).add(flush);
  }

  PacedIoHandler getIoHandler() {
    return ioHandler;
  }

  /**
   * Runs a client's {@code delivery} now, or returns false if this iteration has no time for it.
   */
  boolean tryDeliverClientInput(Runnable delivery, PostponedDeliveries.DeliveryCost cost) {
    if (clientInputNanos >= CLIENT_INPUT_NANOS || !postponedDeliveries.isEmpty()) {
      return false;
    }
    long durationNanos = runFailStop(delivery);
    cost.recordDelivery(durationNanos);
    clientInputNanos += durationNanos;
    return true;
  }

  void postponeDelivery(Runnable delivery, PostponedDeliveries.DeliveryCost cost) {
    postponedDeliveries.addDelivery(delivery, cost);
  }

  /**
   * Runs {@code callback} unless the node has halted, and halts the node if it throws.
   *
   * @return how long it took
   */
  long runFailStop(Runnable callback) {
    if (runtime.isHalted()) {
      return 0;
    }
    long startNanos = getNanos();
    long startBusyNanos = busyNanos;
    try {
      callback.run();
    } catch (Throwable cause) {
      runtime.halt(cause);
    }
    long endNanos = getNanos();
    // Replaces what nested callbacks have added.
    busyNanos = startBusyNanos + endNanos - startNanos;
    taskMonitor.recordTask(callback, startNanos, endNanos);
    return endNanos - startNanos;
  }

  void start() {
    if (started.compareAndSet(false, true)) {
      thread.start();
    }
  }

  /**
   * Makes the thread notice that the runtime has stopped. Only that thread can release the loop's
   * descriptors.
   */
  void wakeForStop() {
    execute(() -> {});
    start();
  }

  void awaitTermination(Duration timeout) throws InterruptedException {
    if (!thread.equals(Thread.currentThread())) {
      TimeUnit.NANOSECONDS.timedJoin(thread, timeout.toNanos());
    }
  }

  private void runLoop() {
    threadState.attachToCurrentThread();
    try {
      while (!runtime.isStopped()) {
        runIteration();
      }
    } catch (Throwable cause) {
      runtime.halt(cause);
    }
    var termination = nettyLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    while (!termination.isDone()) {
      nettyLoop.runNow();
    }
    runtime.handleLoopExit();
  }

  private void runIteration() {
    clientInputNanos = 0;
    nettyLoop.run(computeWaitNanos());
    long nowNanos = getNanos();
    if (ioHandler.pollIfDue(nowNanos)) {
      nowNanos = getNanos();
    }
    runExpiredTimers(nowNanos);
    runQueuedTasks();
    runFlushes(nodeFlushes);
    postponedDeliveries.switchQueues();
    while (clientInputNanos < CLIENT_INPUT_NANOS && !postponedDeliveries.isEmpty()) {
      clientInputNanos += runFailStop(postponedDeliveries.removeDelivery());
    }
    runFlushes(clientFlushes);
    for (long writeNanos = 0; writeNanos < CLIENT_INPUT_NANOS && !largeClientWrites.isEmpty(); ) {
      writeNanos += runFailStop(largeClientWrites.remove());
    }
    for (int count = 0;
        count < MAX_SHARED_CHUNKS_PER_ITERATION && !sharedChunkWrites.isEmpty();
        count++) {
      runFailStop(sharedChunkWrites.removeFirst());
    }
  }

  private void runFlushes(ArrayDeque<Runnable> flushes) {
    for (int count = flushes.size(); count > 0; count--) {
      runFailStop(flushes.remove());
    }
  }

  private long computeWaitNanos() {
    long deadlineNanos = Math.min(timers.getNextDeadlineNanos(), ioHandler.getNextPollNanos());
    if (deadlineNanos == Long.MAX_VALUE) {
      return WAIT_FOREVER;
    }
    long remainingNanos = deadlineNanos - getNanos();
    return remainingNanos > 0 ? remainingNanos : DO_NOT_WAIT;
  }

  private void runExpiredTimers(long nowNanos) {
    for (Runnable task = timers.pollExpired(nowNanos);
        task != null;
        task = timers.pollExpired(nowNanos)) {
      runFailStop(task);
    }
  }

  /**
   * Leaves tasks that are added meanwhile to the next iteration, so that they cannot starve input
   * and timers.
   */
  private void runQueuedTasks() {
    if (!hasQueuedTasks) {
      return;
    }
    synchronized (taskLock) {
      ArrayDeque<Runnable> empty = runningTasks;
      runningTasks = queuedTasks;
      queuedTasks = empty;
      hasQueuedTasks = false;
    }
    while (!runningTasks.isEmpty()) {
      runFailStop(runningTasks.remove());
    }
  }
}
