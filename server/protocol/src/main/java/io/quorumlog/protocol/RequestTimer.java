package io.quorumlog.protocol;

import io.quorumlog.runtime.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * Charges the event loop's time to the session whose request it runs. Steps of different sessions
 * nest, and the innermost pays. It reads the clock only for sessions with a request quota.
 */
final class RequestTimer {
  private final EventLoop loop;
  private @Nullable ClientSession running;
  private long startNanos;

  RequestTimer(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the argument for the call that ends the step of {@code session}. */
  @Nullable ClientSession switchSession(@Nullable ClientSession session) {
    ClientSession previous = running;
    running = session != null && session.hasRequestQuota() ? session : null;
    if (previous != null || running != null) {
      long nowNanos = loop.getNanos();
      if (previous != null) {
        previous.chargeRequestTime(nowNanos - startNanos);
      }
      startNanos = nowNanos;
    }
    return previous;
  }

  /** Charges the running step for its time so far. */
  void chargeElapsedTime() {
    switchSession(running);
  }
}
