package io.quorumlog.monitoring.http;

import io.quorumlog.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Reads state that belongs to an event loop from an HTTP thread. */
public final class LoopReader {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_QUEUED_READ_COUNT = 16;

  private final EventLoop loop;

  /** Bounds the tasks that a stalled loop accumulates. */
  private final Semaphore queuePermits = new Semaphore(MAX_QUEUED_READ_COUNT);

  public LoopReader(EventLoop loop) {
    this.loop = loop;
  }

  /** Runs {@code reader} on the loop and waits for its result, which must be immutable. */
  public <T> T readValue(Supplier<T> reader)
      throws ExecutionException, InterruptedException, TimeoutException {
    return waitForValue(callback -> callback.accept(reader.get()));
  }

  /** Runs {@code request} on the loop and waits for the value that it passes to its callback. */
  public <T> T waitForValue(Consumer<Consumer<T>> request)
      throws ExecutionException, InterruptedException, TimeoutException {
    if (!queuePermits.tryAcquire()) {
      throw new TimeoutException();
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(
        () -> {
          queuePermits.release();
          try {
            request.accept(result::complete);
          } catch (RuntimeException e) {
            // An exception that escaped would halt the node.
            result.completeExceptionally(e);
          }
        });
    return result.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }
}
