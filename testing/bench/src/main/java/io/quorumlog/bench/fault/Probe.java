package io.quorumlog.bench.fault;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Concurrent direct clients that are prepared before an event, and time the cluster's recovery from
 * it.
 */
abstract class Probe implements Closeable {
  static final Duration TIMEOUT = Duration.ofSeconds(90);

  /** Completes with the {@link System#nanoTime} of the recovery. */
  final CompletableFuture<Long> recoveryNanos = new CompletableFuture<>();

  private final CountDownLatch startLatch = new CountDownLatch(1);
  private final List<Thread> threads = new CopyOnWriteArrayList<>();

  interface Task {
    void runTask() throws IOException, InterruptedException;
  }

  final void startProbing() {
    startLatch.countDown();
  }

  /** Returns the milliseconds from {@code startNanos} until the recovery. */
  final double awaitRecovery(long startNanos) throws InterruptedException, TimeoutException {
    return awaitRecovery(startNanos, TIMEOUT);
  }

  final double awaitRecovery(long startNanos, Duration timeout)
      throws InterruptedException, TimeoutException {
    try {
      return Math.max(0, recoveryNanos.get(timeout.toSeconds(), TimeUnit.SECONDS) - startNanos)
          / 1e6;
    } catch (ExecutionException | TimeoutException e) {
      throw createTimeoutException(timeout);
    }
  }

  final TimeoutException createTimeoutException(Duration timeout) {
    return new TimeoutException("%s after %d s".formatted(describeFailure(), timeout.toSeconds()));
  }

  abstract String describeFailure();

  /**
   * Runs {@code task} on its own thread once the probe has started. Closing the probe interrupts
   * it.
   */
  final void addTask(Task task) {
    threads.add(
        Thread.startVirtualThread(
            () -> {
              try {
                startLatch.await();
                task.runTask();
              } catch (IOException | InterruptedException e) {
                // Another task may still succeed, and otherwise awaitRecovery reports the timeout.
              }
            }));
  }

  @Override
  public final void close() {
    recoveryNanos.cancel(false);
    threads.forEach(Thread::interrupt);
  }
}
