package io.quorumlog.runtime;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A thread that runs blocking or long tasks one at a time, in submission order. A task must not
 * touch state that the event loop mutates. The caller bounds the number of tasks that it has
 * outstanding.
 */
public interface Worker {
  /** Work that may block on the disk. */
  @FunctionalInterface
  interface Task<T> {
    T run() throws IOException;
  }

  /**
   * Runs {@code task}, then one of the callbacks on the owning loop. Callbacks keep submission
   * order.
   */
  <T> void submit(Task<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure);

  /** Submits a task that does no I/O. */
  default <T> void computeResult(Supplier<T> computation, Consumer<T> callback) {
    submit(
        computation::get,
        callback,
        failure -> {
          throw new UncheckedIOException(failure);
        });
  }
}
