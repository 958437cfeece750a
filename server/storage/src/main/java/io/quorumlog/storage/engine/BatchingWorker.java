package io.quorumlog.storage.engine;

import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Worker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Passes the tasks of one event loop iteration to a worker together. A read of a few small batches
 * takes less CPU time than the two thread wake-ups that a task of its own needs.
 */
final class BatchingWorker implements Worker {
  /** Bounds the wait of a batch's first result, and the callbacks in one task of the loop. */
  private static final int MAX_BATCH_TASK_COUNT = 64;

  private final EventLoop loop;
  private final Worker worker;

  /** Each one runs on the worker, and returns the callback for its outcome. */
  private List<Supplier<Runnable>> queuedTasks = new ArrayList<>();

  BatchingWorker(EventLoop loop, Worker worker) {
    this.loop = loop;
    this.worker = worker;
  }

  @Override
  public <T> void submit(Task<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    if (queuedTasks.isEmpty()) {
      loop.execute(this::submitBatch);
    }
    queuedTasks.add(
        () -> {
          try {
            T result = task.run();
            return () -> onSuccess.accept(result);
          } catch (IOException e) {
            return () -> onFailure.accept(e);
          }
        });
    if (queuedTasks.size() == MAX_BATCH_TASK_COUNT) {
      submitBatch();
    }
  }

  private void submitBatch() {
    if (queuedTasks.isEmpty()) {
      return;
    }
    List<Supplier<Runnable>> tasks = queuedTasks;
    queuedTasks = new ArrayList<>();
    worker.computeResult(
        () -> tasks.stream().map(Supplier::get).toList(),
        callbacks -> callbacks.forEach(Runnable::run));
  }
}
