package io.quorumlog.replication.link;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Endpoint;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.Service;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Handles a live connection until both sides have sent a {@link Hello}, and then forwards its
 * events to a {@link PeerLink}. The broker with the lower id connects.
 */
final class Handshake implements ConnectionHandler {
  private final ReplicationEnvironment environment;
  private final Peers peers;

  /** The peer that this broker dialed, or null for an accepted connection. */
  private final @Nullable Peer dialedPeer;

  private @Nullable Connection connection;
  private @Nullable PeerLink link;

  private Handshake(ReplicationEnvironment environment, Peers peers, @Nullable Peer dialedPeer) {
    this.environment = environment;
    this.peers = peers;
    this.dialedPeer = dialedPeer;
  }

  static ConnectionHandler acceptLiveConnection(
      ReplicationEnvironment environment, Peers peers, Connection connection) {
    Handshake handshake = new Handshake(environment, peers, null);
    handshake.connection = connection;
    environment
        .loop()
        .schedule(
            environment.config().maxLagNanos(),
            () -> {
              if (handshake.link == null) {
                connection.close();
              }
            });
    return handshake;
  }

  static Connection dialPeer(
      ReplicationEnvironment environment, Peers peers, Peer peer, Endpoint endpoint) {
    Handshake handshake = new Handshake(environment, peers, peer);
    Connection connection =
        environment
            .loop()
            .getNetwork()
            .connect(peer.getBrokerId(), endpoint, Service.REPLICATION, handshake);
    handshake.connection = connection;
    connection.sendMessage(Hello.CODEC, Hello.createFor(environment, peer.getBrokerId()));
    return connection;
  }

  @Override
  public void handleFrame(ByteBuf frame) {
    if (link != null) {
      link.handleFrame(frame);
      return;
    }
    Connection established = Objects.requireNonNull(connection);
    Hello hello = Hello.CODEC.decodeFully(frame);
    boolean expectedSender =
        dialedPeer != null
            ? hello.senderId() == dialedPeer.getBrokerId()
            : hello.senderId() < environment.brokerId();
    if (!expectedSender || !hello.isAcceptable(environment)) {
      environment.runtime().countEvent("replication.handshake_refused");
      established.close();
      return;
    }
    if (dialedPeer == null) {
      established.sendMessage(Hello.CODEC, Hello.createFor(environment, hello.senderId()));
    }
    link =
        peers
            .getOrCreatePeer(hello.senderId())
            .attachConnection(established, hello.senderBrokerEpoch());
  }

  @Override
  public void handleWritable() {
    if (link != null) {
      link.getPushStream().resumeSending();
    }
  }

  @Override
  public void handleIncompleteFrame(int frameBytes) {
    if (link != null) {
      link.handleIncompleteFrame();
    }
  }

  @Override
  public void handleClose(CloseReason reason) {
    if (link != null) {
      link.getPeer().handleConnectionLoss(reason);
    }
  }
}
