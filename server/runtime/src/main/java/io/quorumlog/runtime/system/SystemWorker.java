package io.quorumlog.runtime.system;

import io.quorumlog.runtime.Worker;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Runs tasks on a thread of its own and hands their results to {@code loop}. */
record SystemWorker(SystemEventLoop loop, Executor thread) implements Worker {
  @Override
  public <T> void submit(Task<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    thread.execute(
        () -> {
          if (loop.runtime.isStopped()) {
            return;
          }
          try {
            T result = task.run();
            loop.execute(() -> onSuccess.accept(result));
          } catch (IOException e) {
            loop.execute(() -> onFailure.accept(e));
          } catch (Throwable cause) {
            loop.runtime.halt(cause);
          }
        });
  }
}
