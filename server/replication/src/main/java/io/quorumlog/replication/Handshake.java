package io.quorumlog.replication;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.Endpoint;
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
  private final ReplicationContext context;

  /** The peer that this broker dialed, or null for an accepted connection. */
  private final @Nullable Peer dialedPeer;

  private @Nullable Connection connection;
  private @Nullable PeerLink link;

  private Handshake(ReplicationContext context, @Nullable Peer dialedPeer) {
    this.context = context;
    this.dialedPeer = dialedPeer;
  }

  static ConnectionHandler acceptLiveConnection(ReplicationContext context, Connection connection) {
    Handshake handshake = new Handshake(context, null);
    handshake.connection = connection;
    context.loop.schedule(
        context.config.maxLagNanos(),
        () -> {
          if (handshake.link == null) {
            connection.close();
          }
        });
    return handshake;
  }

  static Connection dialPeer(ReplicationContext context, Peer peer, Endpoint endpoint) {
    Handshake handshake = new Handshake(context, peer);
    Connection connection =
        context.loop.getNetwork().connect(endpoint, Service.REPLICATION, handshake);
    handshake.connection = connection;
    connection.sendMessage(Hello.CODEC, Hello.createFor(context, peer.getBrokerId()));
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
            : hello.senderId() < context.brokerId;
    if (!expectedSender || !hello.isAcceptable(context)) {
      context.runtime.countEvent("replication.handshake_refused");
      established.close();
      return;
    }
    if (dialedPeer == null) {
      established.sendMessage(Hello.CODEC, Hello.createFor(context, hello.senderId()));
    }
    link =
        context
            .peers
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
