package io.quorumlog.broker.admin;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.protocol.ByteBufWriter;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Worker;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * Runs the slow part of requests off the event loop, one at a time. A connection is not read while
 * its task waits, so the queue is bounded by the number of connections.
 */
final class ResponseWorker {

  /**
   * A topic's configuration has about 30 entries, so this many take a few milliseconds to encode.
   */
  private static final int MAX_INLINE_TOPIC_COUNT = 100;

  private final Worker worker;

  /** Each entry submits its task, and returns false instead if its client has disconnected. */
  private final ArrayDeque<BooleanSupplier> waitingTasks = new ArrayDeque<>();

  private boolean running;

  ResponseWorker(EventLoop loop) {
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
          return ByteBufUtil.getBytes(body);
        },
        body -> context.sendSharedResponse(List.of(body), body.length));
  }

  /** Calls {@code onSuccess} on the loop, unless it closes the connection of {@code context}. */
  <T> void submitTask(RequestContext context, Worker.Task<T> task, Consumer<T> onSuccess) {
    context.suspendReading();
    waitingTasks.add(
        () -> {
          if (!context.isConnected()) {
            return false;
          }
          worker.submit(
              task,
              result -> {
                onSuccess.accept(result);
                startNextTask();
              },
              failure -> {
                context.closeConnection("cannot build the response: " + failure);
                startNextTask();
              });
          return true;
        });
    if (!running) {
      startNextTask();
    }
  }

  private void startNextTask() {
    running = false;
    while (!running && !waitingTasks.isEmpty()) {
      running = waitingTasks.remove().getAsBoolean();
    }
  }
}
