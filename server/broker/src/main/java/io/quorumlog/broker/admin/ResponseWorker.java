package io.quorumlog.broker.admin;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.protocol.ByteBufWriter;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Worker;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiMessage;

/** Runs the slow part of requests off the event loop. On overflow, it closes the connection. */
final class ResponseWorker {
  private static final int MAX_PENDING_TASK_COUNT = 256;

  /**
   * A topic's configuration has about 30 entries, so this many take a few milliseconds to encode.
   */
  private static final int MAX_INLINE_TOPIC_COUNT = 100;

  private final NodeRuntime runtime;
  private final Worker worker;
  private int pendingTaskCount;

  ResponseWorker(NodeRuntime runtime, EventLoop loop) {
    this.runtime = runtime;
    this.worker = loop.createWorker("admin-response");
  }

  /**
   * Sends a response that describes the configuration of {@code topicCount} topics.
   *
   * @param responseBuilder may run on the worker, so it must read only immutable state
   */
  void sendConfigResponse(
      RequestContext context, int topicCount, Supplier<ApiMessage> responseBuilder) {
    if (topicCount <= MAX_INLINE_TOPIC_COUNT) {
      context.sendResponse(responseBuilder.get());
    } else {
      sendResponse(context, responseBuilder::get);
    }
  }

  /** Builds and encodes a response on the worker, and sends it. */
  void sendResponse(RequestContext context, Worker.Task<ApiMessage> responseBuilder) {
    short version = context.getApiVersion();
    submitTask(
        context,
        () -> {
          ByteBuf body = Unpooled.buffer();
          ByteBufWriter.writeMessage(body, responseBuilder.run(), version);
          return body;
        },
        body -> context.sendEncodedResponse(output -> output.writeBytes(body)));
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
