package io.quorumlog.verify.load;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Runs each client on a daemon thread of its own. */
public final class ClientThreads {
  /**
   * One step of a client. An {@link IOException} is an expected effect of a fault, and any other
   * exception ends the client.
   */
  @FunctionalInterface
  public interface Step {
    void run() throws IOException, InterruptedException;
  }

  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final List<Future<?>> clients = new ArrayList<>();
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
  private volatile boolean stopping;

  <T> Future<T> startTask(Callable<T> task) {
    return threads.submit(task);
  }

  /** Repeats {@code step} until {@link #stopClients}, then closes {@code resource}. */
  public void startClient(AutoCloseable resource, Duration interval, Step step) {
    clients.add(
        startTask(
            () -> {
              try (resource) {
                while (!stopping) {
                  try {
                    step.run();
                    Thread.sleep(interval);
                  } catch (IOException e) {
                    Thread.sleep(RETRY_DELAY);
                  }
                }
              }
              return true;
            }));
  }

  public boolean hasFailedClient() {
    return clients.stream().anyMatch(client -> client.state() == Future.State.FAILED);
  }

  /** Waits for the steps in progress, and throws the exception of a client that has failed. */
  public void stopClients() throws InterruptedException, ExecutionException {
    stopping = true;
    for (Future<?> client : clients) {
      client.get();
    }
  }
}
