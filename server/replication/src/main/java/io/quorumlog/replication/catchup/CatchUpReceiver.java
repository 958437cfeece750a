package io.quorumlog.replication.catchup;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.wire.MessageLevels;
import io.quorumlog.common.wire.Varints;
import io.quorumlog.replication.link.AckQueue;
import io.quorumlog.replication.link.Hello;
import io.quorumlog.replication.link.PeerLink;
import io.quorumlog.replication.tick.FlushScheduler;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.storage.LogStore;
import org.jspecify.annotations.Nullable;

/** Passes the entries of a catch-up connection to the sessions of the sender's live link. */
final class CatchUpReceiver implements ConnectionHandler {
  /** Finds the live link to which a connection belongs. */
  interface Acceptor {
    @Nullable PeerLink attachReceiver(Hello hello, CatchUpReceiver receiver);
  }

  private final LogStore store;
  private final Acceptor acceptor;
  private final Connection connection;
  private final AckQueue acks;
  private @Nullable PeerLink link;

  CatchUpReceiver(
      LogStore store, FlushScheduler scheduler, Connection connection, Acceptor acceptor) {
    this.store = store;
    this.acceptor = acceptor;
    this.connection = connection;
    this.acks = new AckQueue(store, scheduler);
  }

  @Override
  public void handleFrame(ByteBuf frame) {
    if (link != null) {
      MessageLevels.readLevel(frame);
      link.getReceiveStream().handleEntry(frame);
      acks.addFrame(true);
      sendAckIfSynced();
      return;
    }
    link = acceptor.attachReceiver(Hello.CODEC.decodeFully(frame), this);
    if (link == null) {
      close();
    }
  }

  @Override
  public void handleClose(CloseReason reason) {
    // The sender reconciles the affected sessions again.
  }

  void sendAckIfSynced() {
    if (store.isAcceptingCatchUp() && acks.advanceSyncedSequence()) {
      connection.sendFrame(
          output -> {
            MessageLevels.writeLevel(output, connection.getFeatureLevel());
            Varints.writeLong(output, acks.getSyncedSequence());
          });
    }
  }

  void close() {
    connection.close();
  }
}
