package io.quorumlog.controllerclient;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Endpoint;
import io.quorumlog.controllerclient.message.ControllerStatus;
import io.quorumlog.controllerclient.message.LivenessMessage;
import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Service;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A broker's heartbeat connection to one controller. Confined to the heartbeat loop. */
final class HeartbeatLink implements ConnectionHandler {
  private final EventLoop loop;
  private final ControllerRoute.Hop hop;
  private final long responseTimeoutNanos;
  private final Supplier<List<Integer>> voterIds;
  private final BiConsumer<HeartbeatLink, @Nullable ControllerStatus> statusListener;
  private @Nullable Connection connection;
  private @Nullable ControllerStatus status;
  private long lastResponseNanos;
  private long closeNanos;
  private long dueNanos;
  private long roundTripNanos;
  private long minRoundTripNanos = Long.MAX_VALUE;

  /** When the oldest unanswered heartbeat was sent, or 0. */
  private long unansweredSinceNanos;

  /** {@code statusListener} receives each status, and null when the connection is lost. */
  HeartbeatLink(
      EventLoop loop,
      ControllerRoute.Hop hop,
      long responseTimeoutNanos,
      Supplier<List<Integer>> voterIds,
      BiConsumer<HeartbeatLink, @Nullable ControllerStatus> statusListener) {
    this.loop = loop;
    this.hop = hop;
    this.lastResponseNanos = loop.getNanos();
    this.responseTimeoutNanos = responseTimeoutNanos;
    this.voterIds = voterIds;
    this.statusListener = statusListener;
  }

  /** Sends {@code heartbeat}, on a new connection if the last one closed or timed out. */
  void sendHeartbeat(Heartbeat heartbeat) {
    long nowNanos = loop.getNanos();
    if (connection != null && connection.isQueuedAtPeer()) {
      unansweredSinceNanos = nowNanos;
      return;
    }
    if (connection != null
        && unansweredSinceNanos != 0
        && nowNanos - unansweredSinceNanos > responseTimeoutNanos) {
      // After a network cut, TCP's retransmission backoff would delay heartbeats far longer.
      connection.close();
      clearConnection();
    }
    if (connection == null) {
      connection =
          loop.getNetwork().connect(hop.controllerId(), hop.endpoint(), Service.HEARTBEAT, this);
    }
    if (unansweredSinceNanos == 0) {
      unansweredSinceNanos = nowNanos;
    }
    dueNanos = nowNanos + heartbeat.timing().intervalNanos();
    connection.sendMessage(LivenessMessage.CODEC, heartbeat);
  }

  void sendEcho(long nonce) {
    if (connection != null) {
      connection.sendMessage(LivenessMessage.CODEC, new LivenessMessage.Echo(nonce));
    }
  }

  /** Returns whether the controller expects the next heartbeat before {@code deadlineNanos}. */
  boolean isDueBefore(long deadlineNanos) {
    return dueNanos < deadlineNanos;
  }

  /**
   * Ends this link if {@code controllers} lacks its controller or its address, and returns whether
   * it did.
   */
  boolean closeUnlessListed(Map<Integer, Endpoint> controllers) {
    boolean isObsolete = !hop.endpoint().equals(controllers.get(hop.controllerId()));
    if (isObsolete && connection != null) {
      connection.close();
    }
    return isObsolete;
  }

  /** Returns whether the controller has answered on a connection of at least {@code level}. */
  boolean hasReachedFeatureLevel(int level) {
    return status != null && connection != null && connection.getFeatureLevel() >= level;
  }

  boolean hasClosedSince(long sinceNanos) {
    return connection == null && closeNanos > sinceNanos;
  }

  ControllerRoute.Hop getHop() {
    return hop;
  }

  /** Returns the latest status on the current connection. */
  @Nullable ControllerStatus getStatus() {
    return status;
  }

  /** Returns the shortest round trip time on any connection, or {@link Long#MAX_VALUE}. */
  long getMinRoundTripNanos() {
    return minRoundTripNanos;
  }

  /** Returns the round trip time of the latest answered heartbeat, or 0. */
  long getRoundTripNanos() {
    return roundTripNanos;
  }

  /**
   * Returns what the wall clock in {@code status} showed when the monotonic clock here showed 0.
   */
  long getClockOriginMillis(ControllerStatus status) {
    return status.wallClockMillis() - TimeUnit.NANOSECONDS.toMillis(lastResponseNanos);
  }

  boolean reportsLeader(int leaderId, int leaderEpoch) {
    return status != null && status.leaderId() == leaderId && status.leaderEpoch() == leaderEpoch;
  }

  long getLastResponseNanos() {
    return lastResponseNanos;
  }

  /** The creation of this link counts as an answer. */
  boolean hasAnsweredSince(long sinceNanos) {
    return lastResponseNanos >= sinceNanos;
  }

  @Override
  public void handleFrame(ByteBuf frame) {
    boolean isFirstStatus = status == null;
    status = ControllerStatus.CODEC.decodeFully(frame);
    if (status.isSoleVoter() && !voterIds.get().equals(List.of(hop.controllerId()))) {
      // It may lead on an old image, and would then acknowledge changes that the quorum lacks.
      status = status.withoutLeader();
    }
    lastResponseNanos = loop.getNanos();
    unansweredSinceNanos = 0;
    if (status.heartbeatSendNanos() != 0) {
      // The first answer has also waited for the connection's handshake.
      roundTripNanos = isFirstStatus ? 0 : lastResponseNanos - status.heartbeatSendNanos();
      minRoundTripNanos =
          Math.min(minRoundTripNanos, lastResponseNanos - status.heartbeatSendNanos());
    }
    statusListener.accept(this, status);
  }

  @Override
  public void handleClose(CloseReason reason) {
    closeNanos = loop.getNanos();
    clearConnection();
  }

  private void clearConnection() {
    connection = null;
    unansweredSinceNanos = 0;
    if (status != null) {
      status = null;
      statusListener.accept(this, null);
    }
  }
}
