package io.quorumlog.protocol;

import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;

/**
 * Runs the slow part of requests off the event loop, one at a time. A connection is not read while
 * its task waits, so the queue is bounded by the number of connections.
 */
public final class ResponseWorker {

  /** A topic's configuration has about 30 entries. */
  private static final int ENTRIES_PER_CONFIG = 30;

  /** This many entries take about a millisecond to build and encode. */
  private static final int MAX_INLINE_ENTRY_COUNT = 3000;

  /** A response below this fraction of the limit never fails because of concurrent ones. */
  private static final int SMALL_RESPONSE_DIVISOR = 16;

  private final Worker worker;

  /** Each entry submits its task, and returns false instead if its client has disconnected. */
  private final ArrayDeque<BooleanSupplier> waitingTasks = new ArrayDeque<>();

  private boolean running;

  public ResponseWorker(EventLoop loop, String name) {
    this.worker = loop.createWorker(name);
  }

  /**
   * Sends a response that describes the configuration of {@code topicCount} topics.
   *
   * @param responseBuilder may run on the worker, so it must read only immutable state
   */
  public void sendConfigResponse(
      RequestContext context, int topicCount, Supplier<ListResponse<?>> responseBuilder) {
    sendSizedList(context, (long) ENTRIES_PER_CONFIG * topicCount, responseBuilder);
  }

  /**
   * Sends a response that has about {@code entryCount} partitions, groups or other entries.
   *
   * @param responseBuilder may run on the worker, so it must read only immutable state
   */
  public void sendSizedResponse(
      RequestContext context, long entryCount, Supplier<ApiMessage> responseBuilder) {
    sendSizedList(context, entryCount, () -> ListResponse.of(responseBuilder.get()));
  }

  /** Like {@link #sendSizedResponse}, for a response that can be far larger than its request. */
  public void sendSizedList(
      RequestContext context, long entryCount, Supplier<ListResponse<?>> responseBuilder) {
    if (entryCount <= MAX_INLINE_ENTRY_COUNT) {
      context.sendResponse(responseBuilder.get().buildMessage());
    } else {
      sendList(context, responseBuilder::get);
    }
  }

  /** Runs {@code task}, which reads only immutable state, at once or on the worker. */
  public <T> void runSizedTask(
      RequestContext context, long entryCount, Supplier<T> task, Consumer<T> onSuccess) {
    if (entryCount <= MAX_INLINE_ENTRY_COUNT) {
      onSuccess.accept(task.get());
    } else {
      submitTask(context, task::get, onSuccess);
    }
  }

  /** Builds and encodes a response on the worker, and sends it. */
  public void sendResponse(RequestContext context, Worker.Task<ApiMessage> responseBuilder) {
    sendList(context, () -> ListResponse.of(responseBuilder.run()));
  }

  /** Like {@link #sendResponse}, for a response that can be far larger than its request. */
  public void sendList(RequestContext context, Worker.Task<ListResponse<?>> responseBuilder) {
    // The connection is also charged for the chunk that its socket is sending.
    int maxBytes = context.getMaxResponseBytes() / 64 * 63;
    AtomicLong totalEncodingBytes = context.getEncodingBytes();
    AtomicLong chargedBytes = new AtomicLong();
    var encoder =
        new ListResponseEncoder(
            context.getApiVersion(),
            maxBytes,
            context::countError,
            sizeBytes -> {
              long ownBytes = chargedBytes.addAndGet(sizeBytes);
              if (totalEncodingBytes.addAndGet(sizeBytes) > maxBytes
                  && ownBytes > maxBytes / SMALL_RESPONSE_DIVISOR) {
                throw new WorkLimitException(
                    "concurrent responses exceed the %d bytes that connections.max.memory.bytes and the heap allow"
                        .formatted(maxBytes));
              }
            });
    Runnable chargeReleaser = () -> totalEncodingBytes.addAndGet(-chargedBytes.getAndSet(0));
    submitTask(
        context,
        () -> encodeWithinLimit(responseBuilder.run(), encoder, chargeReleaser),
        parts ->
            context.sendSharedResponse(parts, parts.stream().mapToLong(part -> part.length).sum()));
  }

  private static List<byte[]> encodeWithinLimit(
      ListResponse<?> response, ListResponseEncoder encoder, Runnable chargeReleaser)
      throws IOException {
    List<byte[]> parts;
    try {
      parts = encoder.encodeResponse(response);
    } finally {
      chargeReleaser.run();
    }
    if (parts != null) {
      return parts;
    }
    String reason =
        "The response exceeds the %d bytes that connections.max.memory.bytes and the heap allow: ask for less."
            .formatted(encoder.maxBytes());
    var fallbackBuilder = response.fallbackBuilder();
    if (fallbackBuilder == null) {
      throw new IOException(reason);
    }
    return encodeWithinLimit(
        fallbackBuilder.apply(new ApiError(Errors.POLICY_VIOLATION, reason)),
        encoder,
        chargeReleaser);
  }

  /** Calls {@code onSuccess} on the loop, unless it closes the connection of {@code context}. */
  public <T> void submitTask(RequestContext context, Worker.Task<T> task, Consumer<T> onSuccess) {
    context.suspendReading();
    waitingTasks.add(
        () -> {
          if (!context.isConnected()) {
            return false;
          }
          worker.submit(
              () -> runContained(task),
              result -> {
                context.runContained(() -> onSuccess.accept(result));
                startNextTask();
              },
              failure -> {
                context.closeConnection("the request failed: " + failure.getMessage());
                startNextTask();
              });
          return true;
        });
    if (!running) {
      startNextTask();
    }
  }

  /** Makes a failure cost one connection and not the node, as it does on the event loop. */
  private static <T> T runContained(Worker.Task<T> task) throws IOException {
    try {
      return task.run();
    } catch (InvariantViolationException e) {
      throw e;
    } catch (RuntimeException | StackOverflowError e) {
      throw new IOException(e);
    }
  }

  private void startNextTask() {
    running = false;
    while (!running && !waitingTasks.isEmpty()) {
      running = waitingTasks.remove().getAsBoolean();
    }
  }
}
