package io.quorumlog.bench.fault;

import io.quorumlog.common.Endpoint;
import io.quorumlog.launcher.BrokerConnection;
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
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;

/**
 * Concurrent direct clients that are prepared before an event, and time the cluster's recovery from
 * it.
 */
abstract class Probe implements Closeable {
  static final Duration TIMEOUT = Duration.ofSeconds(90);

  private static final long MIN_ATTEMPT_INTERVAL_NANOS = 4_000_000;

  /** A retry waits for this fraction of the time so far, which bounds its error and its load. */
  private static final int ELAPSED_TIME_PER_INTERVAL = 40;

  /** Completes with the {@link System#nanoTime} of the recovery. */
  final CompletableFuture<Long> recoveryNanos = new CompletableFuture<>();

  private final CountDownLatch startLatch = new CountDownLatch(1);
  private final List<Thread> threads = new CopyOnWriteArrayList<>();
  private final List<CountDownLatch> connectLatches = new CopyOnWriteArrayList<>();
  private volatile long probingStartNanos;
  private volatile boolean isClosed;

  interface Task {
    void runTask() throws IOException, InterruptedException;
  }

  interface ConnectedTask {
    void runTask(BrokerConnection connection) throws IOException, InterruptedException;
  }

  /** Sends the cheapest request, and waits for its response. */
  static void pingBroker(BrokerConnection connection) throws IOException {
    connection.sendRequest(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class);
  }

  /** Waits until the tasks have connected, but for no longer than a fault's preparation takes. */
  final void awaitConnections() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + FaultSchedule.PREPARATION_TIME.toNanos();
    for (CountDownLatch latch : connectLatches) {
      var _ = latch.await(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  /** Later calls have no effect. */
  final void startProbing() {
    if (startLatch.getCount() > 0) {
      probingStartNanos = System.nanoTime();
      startLatch.countDown();
    }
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
      throw new TimeoutException("%s after %d s".formatted(describeFailure(), timeout.toSeconds()));
    }
  }

  abstract String describeFailure();

  /**
   * Runs {@code task} on its own thread once the probe has started. Closing the probe interrupts
   * it.
   */
  final void addTask(Task task) {
    startThread(
        () -> {
          startLatch.await();
          task.runTask();
        });
  }

  /** Like {@link #addTask}, with a connection that is opened before the probe starts. */
  final void addConnectedTask(Endpoint endpoint, ConnectedTask task) {
    CountDownLatch connectLatch = new CountDownLatch(1);
    connectLatches.add(connectLatch);
    startThread(
        () -> {
          try (BrokerConnection connection = new BrokerConnection(endpoint, TIMEOUT)) {
            if (startLatch.getCount() > 0) {
              pingBroker(connection);
            }
            connectLatch.countDown();
            startLatch.await();
            task.runTask(connection);
          }
        });
  }

  final void sleepUntilNextAttempt() throws InterruptedException {
    long elapsedNanos = System.nanoTime() - probingStartNanos;
    Thread.sleep(
        Duration.ofNanos(
            Math.max(MIN_ATTEMPT_INTERVAL_NANOS, elapsedNanos / ELAPSED_TIME_PER_INTERVAL)));
  }

  /** Runs {@code task} at once. Closing the probe interrupts it. */
  final void startThread(Task task) {
    Thread thread =
        Thread.startVirtualThread(
            () -> {
              try {
                task.runTask();
              } catch (IOException | InterruptedException e) {
                // Another task may still succeed, and otherwise awaitRecovery reports the timeout.
              }
            });
    threads.add(thread);
    if (isClosed) {
      thread.interrupt();
    }
  }

  @Override
  public final void close() {
    isClosed = true;
    recoveryNanos.cancel(false);
    threads.forEach(Thread::interrupt);
  }
}
