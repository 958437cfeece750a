package io.quorumlog.coordinator.group;

import io.quorumlog.runtime.SliceScheduler;
import io.quorumlog.runtime.Worker;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The two ways in which the coordinator keeps long work out of a single task of its event loop. */
public record BackgroundWork(SliceScheduler slices, Worker worker) {

  /** Runs {@code computation}, which must read only immutable state, and reports on the loop. */
  public <T> void runOnWorker(Supplier<T> computation, Consumer<T> callback) {
    worker.submit(
        computation::get,
        callback,
        failure -> {
          throw new UncheckedIOException(failure);
        });
  }
}
