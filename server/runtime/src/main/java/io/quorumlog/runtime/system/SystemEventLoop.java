package io.quorumlog.runtime.system;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Network;
import io.quorumlog.runtime.Timer;
import io.quorumlog.runtime.Worker;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/**
 * A thread whose iteration handles the available input, then the expired timers, then the queued
 * tasks, and finally flushes each connection that was written to. Input precedes timers so that a
 * process that was paused sees the waiting heartbeats before its timeouts.
 */
final class SystemEventLoop implements EventLoop {
  private static final long MAX_DELAY_NANOS = 1L << 60;
  private static final long BUFFER_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The wait arguments of {@link ManualIoEventLoop#run(long)} that are not durations. */
  private static final long WAIT_FOREVER = 0;

  private static final long DO_NOT_WAIT = -1;

  final SystemRuntime runtime;

  /** The read buffers that network threads have passed to this loop, which has not taken them. */
  final AtomicInteger queuedReadCount = new AtomicInteger();

  private final Thread thread;
  private final ManualIoEventLoop nettyLoop;
  private final RandomGenerator random;
  private final Network network;
  private final TimerQueue timers = new TimerQueue();
  private final ArrayDeque<Runnable> pendingFlushes = new ArrayDeque<>();
  private final AtomicBoolean started = new AtomicBoolean();

  private final ByteBufAllocator allocator =
      new RecyclingAllocator(sweep -> execute(() -> schedule(BUFFER_RETENTION_NANOS, sweep)));

  private final Object taskLock = new Object();
  private ArrayDeque<Runnable> queuedTasks = new ArrayDeque<>();
  private ArrayDeque<Runnable> runningTasks = new ArrayDeque<>();
  private volatile boolean hasQueuedTasks;
  private SocketPlacement socketPlacement = currentLoop -> currentLoop;

  SystemEventLoop(SystemRuntime runtime, Transport transport, String name, RandomGenerator random) {
    this.runtime = runtime;
    this.random = random;
    this.network = new SystemNetwork(this, transport);
    this.thread = new FastThreadLocalThread(this::runLoop, name);
    thread.setDaemon(true);
    this.nettyLoop =
        new ManualIoEventLoop(thread, transport.createIoHandlerFactory()) {
          // Netty asks again after it has armed its wake-up, so no task from another thread is
          // missed.
          @Override
          protected boolean canBlock() {
            return !hasQueuedTasks && pendingFlushes.isEmpty();
          }
        };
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

  void setSocketPlacement(SocketPlacement placement) {
    socketPlacement = placement;
  }

  SocketPlacement getSocketPlacement() {
    return socketPlacement;
  }

  io.netty.channel.EventLoop getNettyLoop() {
    return nettyLoop;
  }

  ByteBufAllocator getAllocator() {
    return allocator;
  }

  /** Runs {@code flush} at the end of this iteration. */
  void scheduleFlush(Runnable flush) {
    pendingFlushes.add(flush);
  }

  /** Runs {@code callback} unless the node has halted, and halts the node if it throws. */
  void runFailStop(Runnable callback) {
    if (!runtime.isHalted()) {
      try {
        callback.run();
      } catch (Throwable cause) {
        runtime.halt(cause);
      }
    }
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
      thread.join(timeout.toMillis());
    }
  }

  private void runLoop() {
    try {
      while (!runtime.isStopped()) {
        nettyLoop.run(computeWaitNanos());
        runExpiredTimers();
        runQueuedTasks();
        for (int count = pendingFlushes.size(); count > 0; count--) {
          runFailStop(pendingFlushes.remove());
        }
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

  private long computeWaitNanos() {
    long deadlineNanos = timers.getNextDeadlineNanos();
    if (deadlineNanos == Long.MAX_VALUE) {
      return WAIT_FOREVER;
    }
    long remainingNanos = deadlineNanos - getNanos();
    return remainingNanos > 0 ? remainingNanos : DO_NOT_WAIT;
  }

  private void runExpiredTimers() {
    long nowNanos = getNanos();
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
