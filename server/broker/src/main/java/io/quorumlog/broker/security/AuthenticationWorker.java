package io.quorumlog.broker.security;

import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Worker;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A worker for the checks of unauthenticated clients. It starts at its first task. */
final class AuthenticationWorker {
  /** About a second of password hashing. */
  private static final int MAX_PENDING_COUNT = 256;

  private final EventLoop loop;
  private final String name;
  private @Nullable Worker worker;
  private int pendingCount;

  AuthenticationWorker(EventLoop loop, String name) {
    this.loop = loop;
    this.name = name;
  }

  /** Like {@link Worker#submit}. Returns false, and does nothing, if too many tasks are waiting. */
  <T> boolean trySubmit(
      Worker.Task<T> task, Consumer<T> onSuccess, Consumer<IOException> onFailure) {
    if (pendingCount == MAX_PENDING_COUNT) {
      return false;
    }
    pendingCount++;
    if (worker == null) {
      worker = loop.createWorker(name);
    }
    worker.submit(
        task,
        result -> {
          pendingCount--;
          onSuccess.accept(result);
        },
        failure -> {
          pendingCount--;
          onFailure.accept(failure);
        });
    return true;
  }
}
