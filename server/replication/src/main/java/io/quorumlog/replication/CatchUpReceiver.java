package io.quorumlog.replication;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.wire.Varints;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import org.jspecify.annotations.Nullable;

/** Passes the entries of a catch-up connection to the sessions of the sender's live link. */
final class CatchUpReceiver implements ConnectionHandler {
  private final ReplicationContext context;
  private final Connection connection;
  private final AckQueue acks;
  private @Nullable PeerLink link;

  CatchUpReceiver(ReplicationContext context, Connection connection) {
    this.context = context;
    this.connection = connection;
    this.acks = new AckQueue(context);
  }

  @Override
  public void handleFrame(ByteBuf frame) {
    if (link != null) {
      link.getReceiveStream().handleEntry(frame);
      acks.addFrame(true);
      sendAckIfSynced();
      return;
    }
    Hello hello = Hello.CODEC.decodeFully(frame);
    PeerLink liveLink = context.peers.findLink(hello.senderId());
    if (liveLink != null
        && liveLink.getPeerBrokerEpoch() == hello.senderBrokerEpoch()
        && hello.isAcceptable(context)) {
      link = liveLink;
      liveLink.attachCatchUpReceiver(this);
    } else {
      close();
    }
  }

  @Override
  public void handleClose(CloseReason reason) {
    // The sender reconciles the affected sessions again.
  }

  void sendAckIfSynced() {
    if (context.store.isAcceptingCatchUp() && acks.advanceSyncedSequence()) {
      connection.sendFrame(output -> Varints.writeLong(output, acks.getSyncedSequence()));
    }
  }

  void close() {
    connection.close();
  }
}
