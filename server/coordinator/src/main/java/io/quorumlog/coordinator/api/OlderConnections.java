package io.quorumlog.coordinator.api;

import io.quorumlog.protocol.RequestContext;
import io.quorumlog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Handles a request that may come from a connection that its client has abandoned. Closing the
 * connection is safe, but fails a client that does not repeat the request. The request of such a
 * client takes effect only after {@link RequestContext#confirmConnection}.
 */
public record OlderConnections(EventLoop loop) {
  /**
   * A proxy that terminates TCP confirms a connection until it has the client's end. This wait for
   * that end exceeds TCP's least retransmission timeout, which is 200 ms on Linux.
   */
  private static final long CLOSE_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /**
   * Closes the connection of a request, or calls {@code repetition} once it is confirmed. A request
   * that was refused although its connection is confirmed has been overtaken meanwhile.
   *
   * @param isRetried whether its client would repeat it
   */
  void dropOrRepeatRequest(
      RequestContext context, boolean isRetried, String reason, Runnable repetition) {
    if (isRetried || context.isConnectionConfirmed()) {
      context.closeConnection(reason);
    } else {
      repeatIfConnected(context, repetition);
    }
  }

  /** Like {@link #dropOrRepeatRequest}, for a request that is not repeated. */
  void repeatIfConnected(RequestContext context, Runnable repetition) {
    confirmConnection(
        context,
        isConfirmed -> {
          if (isConfirmed) {
            context.runContained(repetition);
          }
        });
  }

  /** The connection is closed if {@code callback} gets false. */
  void confirmConnection(RequestContext context, Consumer<Boolean> callback) {
    loop.schedule(
        CLOSE_WAIT_NANOS,
        () ->
            context.confirmConnection(
                isConfirmed -> {
                  if (!isConfirmed && context.isConnected()) {
                    context.closeConnection(
                        "a request may have been overtaken, and its client answers no probe");
                  }
                  callback.accept(isConfirmed);
                }));
  }
}
