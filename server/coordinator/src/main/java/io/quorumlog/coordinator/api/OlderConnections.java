package io.quorumlog.coordinator.api;

import io.quorumlog.protocol.RequestContext;
import io.quorumlog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Handles a request that may come from a connection that its client has abandoned. Closing the
 * connection is safe, but fails a client that does not repeat the request. The request of such a
 * client is dropped only if the client closes the connection, as one does that has timed out.
 */
public record OlderConnections(EventLoop loop) {
  /** Exceeds TCP's least retransmission timeout, which is 200 ms on Linux. */
  static final long CLOSE_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /**
   * Drops a request, or calls {@code repetition} with a time at which its connection was still
   * open. {@code isRetried} tells whether its client would repeat it.
   */
  void dropOrRepeatRequest(
      RequestContext context, boolean isRetried, String reason, LongConsumer repetition) {
    if (isRetried) {
      context.closeConnection(reason);
    } else {
      repeatIfConnected(context, repetition);
    }
  }

  /** Like {@link #dropOrRepeatRequest}, for a request that is not repeated. */
  void repeatIfConnected(RequestContext context, LongConsumer repetition) {
    loop.schedule(
        CLOSE_WAIT_NANOS,
        () -> {
          if (context.isConnected()) {
            context.runContained(() -> repetition.accept(loop.getNanos()));
          }
        });
  }
}
