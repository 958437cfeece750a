package io.quorumlog.replication.link;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.link.ControlMessage.FencingNotice;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.Service;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Delivers a {@link FencingNotice} to fenced brokers that are not peers, on a connection for that
 * one message. It creates no {@link Peer}, so failure detection does not observe it.
 *
 * <p>A round lasts one setup timeout, and selects the next active brokers as the senders for each
 * fenced one. Rounds follow the wall clock, whose skew only makes their load uneven.
 */
public final class FencingDialer {
  private static final int SENDERS_PER_ROUND = 3;
  private static final int MAX_DIALS_PER_ROUND = 8;

  /** The only frame of a {@link Service#FENCING_NOTICE} connection. */
  public record Message(Hello hello, FencingNotice notice) {
    static final WireCodec<Message> CODEC = WireCodec.forType(Message.class);
  }

  private record FrameHandler(Consumer<ByteBuf> onFrame) implements ConnectionHandler {
    @Override
    public void handleFrame(ByteBuf frame) {
      onFrame.accept(frame);
    }

    @Override
    public void handleClose(CloseReason reason) {}
  }

  private final ReplicationEnvironment environment;
  private final Peers peers;
  private final Set<Integer> dialedBrokerIds = new HashSet<>();
  private long roundNumber;

  public FencingDialer(ReplicationEnvironment environment, Peers peers) {
    this.environment = environment;
    this.peers = peers;
  }

  /** Returns the handler of a connection that another broker's dialer has opened. */
  public ConnectionHandler acceptConnection(Connection connection) {
    environment.loop().schedule(environment.config().maxLagNanos(), connection::close);
    return new FrameHandler(
        frame -> {
          Message message = Message.CODEC.decodeFully(frame);
          connection.close();
          if (message.hello().isAcceptable(environment)) {
            peers.getFencingNotices().handleNotice(message.notice());
          }
        });
  }

  public void handleDelta(MetadataDelta delta) {
    if (delta.deactivatesBroker()) {
      dialFencedBrokers();
    }
  }

  public void handleMonitorRun() {
    long currentRoundNumber =
        environment.loop().getWallClockMillis()
            / TimeUnit.NANOSECONDS.toMillis(environment.config().getSetupTimeoutNanos());
    if (currentRoundNumber != roundNumber) {
      roundNumber = currentRoundNumber;
      dialedBrokerIds.clear();
      dialFencedBrokers();
    }
  }

  private void dialFencedBrokers() {
    ClusterImage image = environment.metadata().getImage();
    // By broker epoch, so that an image of an earlier incarnation selects no sender.
    List<Long> activeEpochs =
        image.getBrokers().stream()
            .filter(broker -> broker.state() == BrokerRegistration.State.ACTIVE)
            .map(BrokerRegistration::brokerEpoch)
            .toList();
    int ownIndex = activeEpochs.indexOf(environment.session().getBrokerEpoch());
    if (ownIndex < 0) {
      return;
    }
    FencingNotice notice = FencingNotices.createNotice(image);
    int fencedCount = notice.brokerIds().size();
    for (int step = 0; step < fencedCount && dialedBrokerIds.size() < MAX_DIALS_PER_ROUND; step++) {
      // The first index rotates, so that MAX_DIALS_PER_ROUND does not always omit the same brokers.
      int index =
          Math.floorMod(roundNumber + (long) ownIndex * MAX_DIALS_PER_ROUND + step, fencedCount);
      int brokerId = notice.brokerIds().get(index);
      long firstSenderIndex = SENDERS_PER_ROUND * (roundNumber + index);
      if (Math.floorMod(ownIndex - firstSenderIndex, activeEpochs.size()) < SENDERS_PER_ROUND
          && !peers.hasPeer(brokerId)
          && dialedBrokerIds.add(brokerId)) {
        sendNotice(Objects.requireNonNull(image.getBroker(brokerId)), notice);
      }
    }
  }

  private void sendNotice(BrokerRegistration receiver, FencingNotice notice) {
    environment.runtime().countEvent("replication.fenced_broker_dialed");
    Connection connection =
        environment
            .loop()
            .getNetwork()
            .connect(
                receiver.brokerId(),
                receiver.internalEndpoint(),
                Service.FENCING_NOTICE,
                new FrameHandler(_ -> {}));
    connection.sendMessage(
        Message.CODEC, new Message(Hello.createFor(environment, receiver.brokerId()), notice));
    environment.loop().schedule(environment.config().getSetupTimeoutNanos(), connection::close);
  }
}
