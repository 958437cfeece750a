package io.quorumlog.protocol;

import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Timer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Implements {@link RequestContext#confirmConnection} for one connection. The probe is the start of
 * the next response, so a request can send it only once, and only when its response is the next.
 */
final class ConnectionProbe {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop loop;
  private final Connection transport;
  private final Supplier<@Nullable ClientRequest> oldestRequest;
  private final Map<ClientRequest, Wait> waitsByRequest = new LinkedHashMap<>();
  private @Nullable ClientRequest probedRequest;
  private long confirmedNanos = Long.MIN_VALUE;

  private record Wait(Timer timeout, List<Consumer<Boolean>> callbacks) {}

  ConnectionProbe(
      EventLoop loop, Connection transport, Supplier<@Nullable ClientRequest> oldestRequest) {
    this.loop = loop;
    this.transport = transport;
    this.oldestRequest = oldestRequest;
  }

  /** Returns when the last acknowledged probe was sent. */
  long getConfirmedNanos() {
    return confirmedNanos;
  }

  void addWait(ClientRequest request, Consumer<Boolean> callback) {
    waitsByRequest
        .computeIfAbsent(
            request,
            _ -> new Wait(loop.schedule(TIMEOUT_NANOS, () -> endWait(request)), new ArrayList<>(1)))
        .callbacks()
        .add(callback);
    sendProbeIfNeeded();
  }

  /** Must follow each change of the oldest request, or of the transport's writability. */
  @SuppressWarnings("ReferenceEquality") // A request has no value equality.
  void sendProbeIfNeeded() {
    ClientRequest request = oldestRequest.get();
    if (request != probedRequest && waitsByRequest.containsKey(request) && transport.isWritable()) {
      probedRequest = request;
      long sendNanos = loop.getNanos();
      transport.probePeer(
          () -> {
            confirmedNanos = Math.max(confirmedNanos, sendNanos);
            endWaits(/* includesUnconfirmed= */ false);
          });
    }
  }

  /** Uses a task of its own, because a connection may be closed from inside any state change. */
  void handleDisconnect() {
    loop.execute(() -> endWaits(/* includesUnconfirmed= */ true));
  }

  private void endWaits(boolean includesUnconfirmed) {
    for (ClientRequest request : List.copyOf(waitsByRequest.keySet())) {
      if (includesUnconfirmed || request.isConnectionConfirmed()) {
        endWait(request);
      }
    }
  }

  private void endWait(ClientRequest request) {
    Wait wait = Objects.requireNonNull(waitsByRequest.remove(request));
    wait.timeout().cancel();
    for (Consumer<Boolean> callback : wait.callbacks()) {
      callback.accept(request.isConnected() && request.isConnectionConfirmed());
    }
  }
}
