package io.quorumlog.raft.cluster;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.Network;
import io.quorumlog.runtime.Service;
import org.jspecify.annotations.Nullable;

/**
 * An outbound connection to one voter that is reopened when it closes or falls silent. Everything
 * received between {@link Listener#handleConnect} and {@link Listener#handleDisconnect} comes from
 * one process, in order.
 */
public final class VoterLink<M> {
  /** A dying process can accept and reset a connection before its port starts to refuse them. */
  private static final int MAX_IMMEDIATE_RECONNECTS = 3;

  /** Receives the events of links. */
  public interface Listener<M> {
    /** Returns the message that opens a connection and is repeated, and that the voter answers. */
    M createKeepalive();

    /** Called before the first message of a connection. */
    default void handleConnect(int voterId) {}

    void handleMessage(int voterId, M message);

    default void handleWritable(int voterId) {}

    /** Returns the least time from a disconnect until the next attempt to connect. */
    default long getReconnectDelayNanos() {
      return 0;
    }

    /** Returns whether keep-alives to this voter only have to prevent the link's timeout. */
    default boolean isLinkIdle(int voterId) {
      return false;
    }

    /**
     * Called before the link dials {@code endpoint} again after an attempt without an answer. The
     * listener may close the link instead.
     */
    default void handleConnectFailure(int voterId, Endpoint endpoint) {}

    /** Called when a connection or an attempt to connect ends. */
    void handleDisconnect(int voterId);
  }

  /** What the links of one node have in common. */
  public record Protocol<M>(
      Service service,
      WireCodec<M> codec,
      long keepaliveIntervalNanos,
      long timeoutNanos,
      long reconnectBackoffNanos) {}

  private final Network network;
  private final ActiveClock clock;
  private final Protocol<M> protocol;
  private final int voterId;
  private final Endpoint endpoint;
  private final Listener<M> listener;
  private @Nullable Connection connection;
  private boolean isConnected;
  private boolean isClosedByVoter;
  private boolean isClosed;
  private boolean wasLastAttemptUnanswered;
  private int failureCount;

  /** The time of the last input, attempt to connect or disconnect. */
  private long lastEventNanos;

  private long lastKeepaliveNanos;

  public VoterLink(
      Network network,
      ActiveClock clock,
      Protocol<M> protocol,
      int voterId,
      Endpoint endpoint,
      Listener<M> listener) {
    this.network = network;
    this.clock = clock;
    this.protocol = protocol;
    this.voterId = voterId;
    this.endpoint = endpoint;
    this.listener = listener;
  }

  /** Returns whether the voter has answered on the current connection. */
  public boolean isConnected() {
    return isConnected;
  }

  /**
   * Returns whether the voter's host has closed or refused the last connection that ended, and the
   * voter has not answered since.
   */
  public boolean isClosedByVoter() {
    return isClosedByVoter;
  }

  public boolean isWritable() {
    return connection != null && connection.isWritable();
  }

  /** Sends {@code message}, or drops it if there is no connection. */
  public void sendMessage(M message) {
    if (connection != null) {
      connection.sendMessage(protocol.codec(), message);
    }
  }

  public void sendKeepalive() {
    lastKeepaliveNanos = clock.getNanos();
    sendMessage(listener.createKeepalive());
  }

  /** Connects without waiting for the backoff, unless a connection exists. */
  public void openConnection() {
    if (connection == null && !isClosed && wasLastAttemptUnanswered) {
      wasLastAttemptUnanswered = false;
      listener.handleConnectFailure(voterId, endpoint);
    }
    if (connection == null && !isClosed) {

      lastEventNanos = clock.getNanos();
      connection = network.connect(voterId, endpoint, protocol.service(), new Handler());
      sendKeepalive();
    }
  }

  /** Replaces the connection, which abandons its unanswered messages. */
  public void reopenConnection() {
    if (connection != null) {
      connection.close();
      isClosedByVoter = false;
      discardConnection();
      openConnection();
    }
  }

  /** Ends the link for good. */
  void closeLink() {
    isClosed = true;
    if (connection != null) {
      connection.close();
    }
    discardConnection();
  }

  public void handleTick() {
    long nowNanos = clock.getNanos();

    if (connection == null) {
      if (nowNanos - lastEventNanos
          >= Math.max(protocol.reconnectBackoffNanos(), listener.getReconnectDelayNanos())) {
        openConnection();
      }
    } else if (connection.isQueuedAtPeer()) {
      lastEventNanos = nowNanos;
    } else if (nowNanos - lastEventNanos >= protocol.timeoutNanos()) {
      reopenConnection();
    } else if (nowNanos - lastKeepaliveNanos >= getKeepaliveIntervalNanos()) {
      sendKeepalive();
    }
  }

  private long getKeepaliveIntervalNanos() {
    return isConnected && listener.isLinkIdle(voterId)
        ? protocol.timeoutNanos() * 2 / 5
        : protocol.keepaliveIntervalNanos();
  }

  private void discardConnection() {
    connection = null;
    wasLastAttemptUnanswered = !isConnected;
    isConnected = false;
    lastEventNanos = clock.getNanos();
    listener.handleDisconnect(voterId);
  }

  private final class Handler implements ConnectionHandler {
    @Override
    public void handleFrame(ByteBuf frame) {
      M message = protocol.codec().decodeFully(frame);
      lastEventNanos = clock.getNanos();
      if (isConnected) {
        failureCount = 0;
      } else {
        isConnected = true;
        isClosedByVoter = false;
        listener.handleConnect(voterId);
      }
      listener.handleMessage(voterId, message);
    }

    /** A large frame may take longer than the timeout to cross a slow network. */
    @Override
    public void handleIncompleteFrame(int frameBytes) {
      lastEventNanos = clock.getNanos();
    }

    @Override
    public void handleWritable() {
      listener.handleWritable(voterId);
    }

    @Override
    public void handleClose(CloseReason reason) {
      isClosedByVoter = reason == CloseReason.REFUSED || reason == CloseReason.CLOSED_BY_PEER;
      discardConnection();
      if (reason == CloseReason.CLOSED_BY_PEER
          && failureCount < MAX_IMMEDIATE_RECONNECTS
          && listener.getReconnectDelayNanos() == 0) {
        failureCount++;
        openConnection();
      }
    }
  }
}
