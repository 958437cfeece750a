package io.quorumlog.runtime;

import io.quorumlog.common.Timing;
import java.util.function.Consumer;

/** Repeats a worker's task while the disk is full. Any other failure halts the node. */
public record DiskFullRetry(NodeRuntime runtime, EventLoop loop, Worker worker) {
  /** {@code task} must be idempotent, and later tasks of the worker may overtake it. */
  public <T> void submitTask(Worker.Task<T> task, Consumer<T> onSuccess) {
    worker.submit(
        task,
        onSuccess,
        error -> {
          if (error instanceof DiskFullException) {
            runtime.countEvent("runtime.write_awaits_disk_space");
            loop.schedule(Timing.POLL_INTERVAL_NANOS, () -> submitTask(task, onSuccess));
          } else {
            runtime.halt(error);
          }
        });
  }
}
