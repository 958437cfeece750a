package io.quorumlog.broker.admin;

import io.quorumlog.protocol.RequestContext;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Worker;
import java.util.function.Consumer;

/** Runs the slow part of requests off the event loop. On overflow, it closes the connection. */
final class ResponseWorker {
  private static final int MAX_PENDING_TASK_COUNT = 256;

  private final NodeRuntime runtime;
  private final Worker worker;
  private int pendingTaskCount;

  ResponseWorker(NodeRuntime runtime, EventLoop loop) {
    this.runtime = runtime;
    this.worker = loop.createWorker("admin-response");
  }

  /** Calls {@code onSuccess} on the loop, unless it closes the connection of {@code context}. */
  <T> void submitTask(RequestContext context, Worker.Task<T> task, Consumer<T> onSuccess) {
    if (pendingTaskCount == MAX_PENDING_TASK_COUNT) {
      runtime.countEvent("admin.response_queue_overflow");
      context.closeConnection("%d large responses are already queued".formatted(pendingTaskCount));
      return;
    }
    pendingTaskCount++;
    worker.submit(
        task,
        result -> {
          pendingTaskCount--;
          onSuccess.accept(result);
        },
        failure -> {
          pendingTaskCount--;
          context.closeConnection("cannot build the response: " + failure);
        });
  }
}
