package io.quorumlog.runtime;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * One thread and the timers, connections and workers that call back on it. Only {@link #execute},
 * {@link #getNanos}, {@link #getCpuNanos}, {@link #isRunnable} and {@link #getWallClockMillis} may
 * be called from other threads, except during start-up, before the loop has been given any work.
 */
public interface EventLoop extends Executor {
  /**
   * Runs {@code task} on this loop, in submission order. A task submitted from a network callback
   * runs after the input that is already available has been handled, which makes it the way to
   * batch work.
   */
  @Override
  void execute(Runnable task);

  /** Runs {@code task} in a later iteration, once the frames that this one sends have left. */
  default void executeAfterFlush(Runnable task) {
    execute(() -> execute(task));
  }

  /** Runs {@code task} after at least {@code delayNanos}. */
  Timer schedule(long delayNanos, Runnable task);

  /**
   * Runs {@code task} at the next multiple of {@code periodNanos} on this node's clock, so that
   * periodic tasks share their wake-ups.
   */
  default Timer scheduleAligned(long periodNanos, Runnable task) {
    return schedule(periodNanos - Math.floorMod(getNanos(), periodNanos), task);
  }

  /**
   * Returns monotonic time. Values are positive and comparable between the loops of one process.
   */
  long getNanos();

  /** Returns the time since the Unix epoch, which can jump in either direction. */
  long getWallClockMillis();

  /** Returns the CPU time that this loop's thread has used, or 0 if it is not measured. */
  default long getCpuNanos() {
    return 0;
  }

  /** Returns whether this loop's thread is known to be running or waiting for a core. */
  default boolean isRunnable() {
    return false;
  }

  /** Returns this loop's load since its start. It costs a few system calls. */
  LoopLoad sampleLoad();

  RandomGenerator getRandom();

  /** Returns the source of values that a client must not be able to predict. */
  default RandomGenerator getSecureRandom() {
    return getRandom();
  }

  Network getNetwork();

  /**
   * Returns the thread-safe source of buffers that connections can send without a copy. Each one
   * must be released.
   */
  default ByteBufAllocator getAllocator() {
    return new UnpooledByteBufAllocator(/* preferDirect= */ false, /* disableLeakDetector= */ true);
  }

  /**
   * Lets up to {@code maxThreadCount} other threads read and write this loop's sockets while it is
   * nearly saturated. Callbacks stay on this loop, but input may then follow an expired timer.
   */
  default void allowNetworkThreads(int maxThreadCount) {}

  /**
   * {@code schedule} returns when to read the paced connections next, or 0 to end their pacing.
   * Their input is delivered before any timer that has expired by that time runs.
   *
   * @see Connection#setInputPaced
   */
  default void setInputSchedule(LongSupplier schedule) {}

  /** Names the running task in the warning that follows if it takes long. */
  default void setTaskName(String name) {}

  /** Starts a thread for blocking work whose results are delivered on this loop. */
  Worker createWorker(String name);
}
