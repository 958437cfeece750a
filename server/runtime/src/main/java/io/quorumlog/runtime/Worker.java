package io.quorumlog.runtime;

import java.io.IOException;
import java.util.function.Consumer;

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
}
