package io.quorumlog.controllerclient;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Uuids;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.message.ControllerRequest;
import io.quorumlog.controllerclient.message.ControllerResponse;
import io.quorumlog.controllerclient.message.RelayRequest;
import io.quorumlog.raft.Observer;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Service;
import io.quorumlog.runtime.Timer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Delivers requests to the active controller at least once. Pending requests are sent again as soon
 * as another controller is active, and through a standby while the active one does not answer.
 * Confined to the main loop; the callers bound the pending requests.
 */
final class ControllerChannel implements ConnectionHandler {
  /** The delay before a request to the active controller, or a connection to it, is repeated. */
  static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final int MAX_TIMEOUT_DOUBLING_COUNT = 3;

  /** A request waits for the controller's loop to read it, for its turn and for its commit. */
  private static final int BACKLOG_TIMEOUT_FACTOR = 4;

  private record PendingRequest(
      ControllerRequest request, Consumer<ControllerResponse.Envelope> callback) {}

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final long responseTimeoutNanos;
  private final Map<Long, PendingRequest> pendingRequests = new LinkedHashMap<>();
  private final Observer observer;
  private final StandbyConnections standbys;
  private final UUID channelId;
  private long nextRequestId;
  private long connectionNumber;
  private @Nullable ControllerRoute route;

  /** The controller at the other end of {@link #connection}. */
  private ControllerRoute.@Nullable Hop hop;

  private @Nullable Connection connection;
  private @Nullable Timer responseTimer;

  /** Consecutive timeouts. Each doubles the next, so a slow request is not repeated without end. */
  private int timeoutCount;

  /** When {@link #responseTimer} was started, and the longest reported backlog since then. */
  private long waitStartNanos;

  private long maxBacklogNanos;

  ControllerChannel(NodeRuntime runtime, EventLoop loop, Settings settings, Observer observer) {
    this.observer = observer;
    this.runtime = runtime;
    this.loop = loop;
    this.standbys = new StandbyConnections(loop.getNetwork(), this);
    this.channelId = Uuids.createRandomUuid(loop.getRandom());
    this.responseTimeoutNanos = settings.get(SessionSettings.RESPONSE_TIMEOUT).toNanos();
  }

  /** Implements {@link ControllerSession#getNextHopId}. */
  int getNextHopId(int controllerId) {
    return route != null && hop != null && route.leaderId() == controllerId
        ? hop.controllerId()
        : controllerId;
  }

  /**
   * Repeats {@code request} until it is answered. {@code callback} never receives {@link
   * ControllerResponse.Unavailable}.
   */
  void sendRequest(ControllerRequest request, Consumer<ControllerResponse.Envelope> callback) {
    long requestId = nextRequestId++;
    pendingRequests.put(requestId, new PendingRequest(request, callback));
    transmitRequest(requestId);
  }

  /**
   * Repeats {@code request} for at most {@code timeoutNanos}. After {@code onTimeout} runs, an
   * attempt that was already sent may still take effect.
   */
  void sendRequest(
      ControllerRequest request,
      long timeoutNanos,
      Runnable onTimeout,
      Consumer<ControllerResponse.Envelope> callback) {
    long requestId = nextRequestId;
    Timer timer =
        loop.schedule(
            timeoutNanos,
            () -> {
              pendingRequests.remove(requestId);
              onTimeout.run();
            });
    sendRequest(
        request,
        envelope -> {
          timer.cancel();
          callback.accept(envelope);
        });
  }

  int getPendingRequestCount() {
    return pendingRequests.size();
  }

  /** Called periodically, with all controllers that answer heartbeats. */
  void setControllers(@Nullable ControllerRoute newRoute, List<ControllerRoute.Hop> connectedHops) {
    boolean keepsConnection = keepsConnection(newRoute);
    route = newRoute;
    if (keepsConnection) {
      standbys.setControllers(connectedHops, hop);
    } else {
      timeoutCount = 0;
      closeConnection();
      openConnection();
    }
  }

  /** Extends the timeout, because repeated requests would only delay a busy controller further. */
  void recordBacklog(long backlogNanos) {
    maxBacklogNanos = Math.max(maxBacklogNanos, backlogNanos);
  }

  @Override
  public void handleFrame(ByteBuf frame) {
    ControllerResponse.Envelope envelope = ControllerResponse.Envelope.CODEC.decodeFully(frame);
    timeoutCount = 0;
    cancelResponseTimer();
    if (envelope.response() instanceof ControllerResponse.Unavailable) {
      Connection refusingConnection = connection;
      loop.schedule(
          RETRY_DELAY_NANOS,
          () -> {
            if (Objects.equals(connection, refusingConnection)) {
              transmitRequest(envelope.requestId());
            }
          });
      return;
    }
    if (hop != null) {
      // The caller waits for this offset next, and the observer's source may be the failed
      // predecessor.
      observer.handleCommitHint(hop.controllerId(), envelope.commitOffset());
    }
    PendingRequest pending = pendingRequests.remove(envelope.requestId());
    startResponseTimer();
    if (pending != null) {
      pending.callback().accept(envelope);
    }
  }

  @Override
  public void handleClose(CloseReason reason) {
    closeConnection();
    loop.schedule(RETRY_DELAY_NANOS, this::openConnection);
  }

  private boolean keepsConnection(@Nullable ControllerRoute newRoute) {
    if (route == null || newRoute == null) {
      return Objects.equals(route, newRoute);
    }
    return route.hasSameLeader(newRoute) && (hop == null || newRoute.hops().contains(hop));
  }

  private void openConnection() {
    if (connection != null || route == null) {
      return;
    }
    // Each new connection tries the next relay.
    hop = route.hops().get((int) (++connectionNumber % route.hops().size()));
    if (hop.controllerId() == route.leaderId()) {
      connection = standbys.takeConnection(hop);
    } else {
      runtime.countEvent("session.relay_opened");
      connection =
          loop.getNetwork().connect(hop.controllerId(), hop.endpoint(), Service.RELAY, this);
      connection.sendMessage(
          RelayRequest.CODEC, new RelayRequest(route.leaderId(), Service.CONTROLLER));
    }
    pendingRequests.keySet().forEach(this::transmitRequest);
  }

  private void closeConnection() {
    cancelResponseTimer();
    if (connection != null) {
      connection.close();
      connection = null;
      hop = null;
    }
  }

  private void transmitRequest(long requestId) {
    PendingRequest pending = pendingRequests.get(requestId);
    if (pending != null && connection != null && route != null) {
      var origin = new ControllerRequest.Origin(route.leaderEpoch(), channelId, connectionNumber);
      connection.sendMessage(
          ControllerRequest.Envelope.CODEC,
          new ControllerRequest.Envelope(requestId, origin, pending.request()));
      startResponseTimer();
    }
  }

  private void startResponseTimer() {
    if (responseTimer == null && !pendingRequests.isEmpty()) {
      waitStartNanos = loop.getNanos();
      maxBacklogNanos = 0;
      checkResponseTimeout();
    }
  }

  private void checkResponseTimeout() {
    long timeoutNanos =
        (responseTimeoutNanos << Math.min(timeoutCount, MAX_TIMEOUT_DOUBLING_COUNT))
            + BACKLOG_TIMEOUT_FACTOR * maxBacklogNanos;
    long remainingNanos = waitStartNanos + timeoutNanos - loop.getNanos();
    if (remainingNanos > 0) {
      responseTimer = loop.schedule(remainingNanos, this::checkResponseTimeout);
    } else {
      handleResponseTimeout();
    }
  }

  private void cancelResponseTimer() {
    if (responseTimer != null) {
      responseTimer.cancel();
      responseTimer = null;
    }
  }

  private void handleResponseTimeout() {
    runtime.countEvent("session.response_timed_out");
    timeoutCount++;
    closeConnection();
    openConnection();
  }
}
