package io.quorumlog.replication.catchup;

import io.quorumlog.common.CatchUpProgress;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.link.BacklogChannel;
import io.quorumlog.replication.link.Hello;
import io.quorumlog.replication.link.Peer;
import io.quorumlog.replication.link.PeerLink;
import io.quorumlog.replication.link.Peers;
import io.quorumlog.replication.tick.FlushScheduler;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The catch-up connections of all links. A link gets its channel with its first backlog. */
public final class CatchUpService {
  private final ReplicationEnvironment environment;
  private final FlushScheduler scheduler;
  private final Peers peers;
  private final LiveLatency liveLatency = new LiveLatency();
  private final ReceiveRate receiveRate = new ReceiveRate();
  private final Map<PeerLink, Channel> channelsByLink = new LinkedHashMap<>();

  public CatchUpService(ReplicationEnvironment environment, FlushScheduler scheduler, Peers peers) {
    this.environment = environment;
    this.scheduler = scheduler;
    this.peers = peers;
  }

  /** Sends the backlog of {@code session}, which belongs to {@code link}. */
  public void enqueueSession(PeerLink link, CatchUpSession session) {
    getChannel(link).sender.enqueueSession(session);
  }

  public CatchUpProgress getProgress() {
    long remainingBytes = 0;
    for (Channel channel : channelsByLink.values()) {
      remainingBytes += channel.receiver == null ? 0 : channel.receiver.getRemainingBytes();
    }
    return remainingBytes == 0
        ? CatchUpProgress.NONE
        : new CatchUpProgress(remainingBytes, receiveRate.getBytesPerSecond());
  }

  /** Adapts the pace of each sender to the live writes of the last monitor interval. */
  public void handleMonitorRun() {
    boolean isReceiving = getProgress().remainingBytes() > 0;
    receiveRate.finishInterval(environment.config().getMonitorIntervalNanos(), isReceiving);
    liveLatency.addSample(
        peers.drainPeakAckLatencyNanos(),
        isReceiving
            || channelsByLink.values().stream().anyMatch(channel -> channel.sender.hasBacklog()));
    channelsByLink.values().forEach(channel -> channel.sender.adaptPace(liveLatency.isDelayed()));
  }

  /** Returns the handler of a catch-up connection that a peer has opened. */
  public ConnectionHandler acceptConnection(Connection connection) {
    return new CatchUpReceiver(
        environment, scheduler, liveLatency, receiveRate, connection, this::attachReceiver);
  }

  /** Returns the live link of the sender of {@code hello}, or null to refuse the connection. */
  private @Nullable PeerLink attachReceiver(Hello hello, CatchUpReceiver receiver) {
    PeerLink link = peers.findLink(hello.senderId());
    if (link == null
        || link.getPeerBrokerEpoch() != hello.senderBrokerEpoch()
        || !hello.isAcceptable(environment)) {
      return null;
    }
    Channel channel = getChannel(link);
    channel.closeReceiver();
    channel.receiver = receiver;
    return link;
  }

  private Channel getChannel(PeerLink link) {
    Channel channel = channelsByLink.get(link);
    if (channel == null) {
      channel = new Channel(link);
      channelsByLink.put(link, channel);
      link.attachBacklogChannel(channel);
    }
    return channel;
  }

  private final class Channel implements BacklogChannel {
    private final PeerLink link;
    private final CatchUpSender sender;
    private @Nullable CatchUpReceiver receiver;

    Channel(PeerLink link) {
      this.link = link;
      Peer peer = link.getPeer();
      this.sender =
          new CatchUpSender(
              environment,
              peer,
              new CatchUpThrottle(environment, peer.getBrokerId(), this::countOtherReceivers));
    }

    @Override
    public long getUnackedBytes() {
      return sender.getUnackedBytes();
    }

    @Override
    public void handleSync() {
      if (receiver != null) {
        receiver.sendAckIfSynced();
      }
    }

    @Override
    public void checkTimeouts() {
      sender.checkTimeout();
    }

    @Override
    public void close() {
      channelsByLink.remove(link);
      sender.close();
      closeReceiver();
    }

    private void closeReceiver() {
      if (receiver != null) {
        receiver.close();
        receiver = null;
      }
    }

    private int countOtherReceivers() {
      return (int)
          channelsByLink.values().stream()
              .filter(other -> other != this && other.sender.hasBacklog())
              .count();
    }
  }
}
