package io.quorumlog.replication.catchup;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.MessageLevels;
import io.quorumlog.common.wire.Varints;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.link.AckQueue;
import io.quorumlog.replication.link.Hello;
import io.quorumlog.replication.link.PeerLink;
import io.quorumlog.replication.tick.FlushScheduler;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.PauseAwareClock;
import org.jspecify.annotations.Nullable;

/** Passes the entries of a catch-up connection to the sessions of the sender's live link. */
final class CatchUpReceiver implements ConnectionHandler {
  /** Finds the live link to which a connection belongs. */
  interface Acceptor {
    @Nullable PeerLink attachReceiver(Hello hello, CatchUpReceiver receiver);
  }

  private final ReplicationEnvironment environment;
  private final LiveLatency liveLatency;
  private final ReceiveRate rate;
  private final Acceptor acceptor;
  private final Connection connection;
  private final AckQueue acks;
  private @Nullable PeerLink link;
  private long remainingBytes;
  private long lastFrameNanos = PauseAwareClock.NEVER;

  CatchUpReceiver(
      ReplicationEnvironment environment,
      FlushScheduler scheduler,
      LiveLatency liveLatency,
      ReceiveRate rate,
      Connection connection,
      Acceptor acceptor) {
    this.environment = environment;
    this.liveLatency = liveLatency;
    this.rate = rate;
    this.acceptor = acceptor;
    this.connection = connection;
    this.acks = new AckQueue(environment, scheduler);
  }

  /** Returns the sender's last estimate, or 0 if it has since stopped sending. */
  long getRemainingBytes() {
    return environment.clock().hasElapsed(lastFrameNanos, environment.config().maxLagNanos())
        ? 0
        : remainingBytes;
  }

  @Override
  public void handleFrame(ByteBuf frame) {
    if (link != null) {
      if (MessageLevels.readLevel(frame) >= FeatureLevels.CATCH_UP_FEEDBACK) {
        remainingBytes = Math.max(0, Varints.readLong(frame));
      }
      lastFrameNanos = environment.clock().getNanos();
      rate.addBytes(frame.readableBytes());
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
    remainingBytes = 0;
  }

  void sendAckIfSynced() {
    if (environment.store().isAcceptingCatchUp() && acks.advanceSyncedSequence()) {
      connection.sendFrame(
          output -> {
            int level = connection.getFeatureLevel();
            MessageLevels.writeLevel(output, level);
            Varints.writeLong(output, acks.getSyncedSequence());
            if (level >= FeatureLevels.CATCH_UP_FEEDBACK) {
              Varints.writeLong(output, liveLatency.isDelayed() ? 1 : 0);
            }
          });
    }
  }

  void close() {
    connection.close();
  }
}
