package io.quorumlog.controllerclient;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Endpoint;
import io.quorumlog.controllerclient.message.ControllerStatus;
import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.raft.Voter;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Service;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A broker's heartbeat connection to one controller. Confined to the heartbeat loop. */
final class HeartbeatLink implements ConnectionHandler {
  private final EventLoop loop;
  private final int controllerId;
  private final Endpoint endpoint;
  private final long responseTimeoutNanos;
  private final Consumer<HeartbeatLink> statusListener;
  private @Nullable Connection connection;
  private @Nullable ControllerStatus status;
  private long lastResponseNanos;
  private long closeNanos;

  /** When the oldest unanswered heartbeat was sent, or 0. */
  private long unansweredSinceNanos;

  HeartbeatLink(
      EventLoop loop,
      int controllerId,
      Endpoint endpoint,
      long responseTimeoutNanos,
      Consumer<HeartbeatLink> statusListener) {
    this.loop = loop;
    this.controllerId = controllerId;
    this.endpoint = endpoint;
    this.responseTimeoutNanos = responseTimeoutNanos;
    this.statusListener = statusListener;
  }

  /**
   * Sends an encoded {@link Heartbeat}, on a new connection if the last one closed or timed out.
   */
  void sendHeartbeat(byte[] encodedHeartbeat) {
    long nowNanos = loop.getNanos();
    if (connection != null
        && unansweredSinceNanos != 0
        && nowNanos - unansweredSinceNanos > responseTimeoutNanos) {
      // After a network cut, TCP's retransmission backoff would delay heartbeats far longer.
      connection.close();
      clearConnection();
    }
    if (connection == null) {
      connection = loop.getNetwork().connect(endpoint, Service.HEARTBEAT, this);
    }
    if (unansweredSinceNanos == 0) {
      unansweredSinceNanos = nowNanos;
    }
    connection.sendFrame(output -> output.writeBytes(encodedHeartbeat));
  }

  /**
   * Ends this link if {@code controllers} lacks its controller or its address, and returns whether
   * it did.
   */
  boolean closeUnlessListed(Map<Integer, Endpoint> controllers) {
    boolean isObsolete = !endpoint.equals(controllers.get(controllerId));
    if (isObsolete && connection != null) {
      connection.close();
    }
    return isObsolete;
  }

  boolean hasClosedSince(long sinceNanos) {
    return connection == null && closeNanos > sinceNanos;
  }

  int getControllerId() {
    return controllerId;
  }

  Endpoint getEndpoint() {
    return endpoint;
  }

  /** Returns the latest status on the current connection. */
  @Nullable ControllerStatus getStatus() {
    return status;
  }

  /** Returns the controller if its latest status says that it is active. */
  @Nullable ActiveController getActiveClaim() {
    return status != null && status.leaderId() == controllerId
        ? new ActiveController(controllerId, status.leaderEpoch(), endpoint)
        : null;
  }

  boolean hasReportedLeaderSince(long sinceNanos) {
    return status != null
        && status.leaderId() != Voter.NO_LEADER
        && lastResponseNanos >= sinceNanos;
  }

  @Override
  public void handleFrame(ByteBuf frame) {
    ControllerStatus previousStatus = status;
    status = ControllerStatus.CODEC.decodeFully(frame);
    lastResponseNanos = loop.getNanos();
    unansweredSinceNanos = 0;
    if (previousStatus == null
        || status.leaderEpoch() != previousStatus.leaderEpoch()
        || status.leaderId() != previousStatus.leaderId()) {
      statusListener.accept(this);
    }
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
      statusListener.accept(this);
    }
  }
}
