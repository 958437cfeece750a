package io.quorumlog.replication.link;

import io.quorumlog.common.NodeEvent;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.PauseAwareClock;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Another broker: keeps a link to it, and passes its events to the partitions that it follows. */
public final class Peer {
  private static final Logger LOG = LoggerFactory.getLogger(Peer.class);

  /** About this many acknowledgements make up the mean latency. */
  private static final int ACK_SAMPLE_COUNT = 16;

  private final ReplicationEnvironment environment;
  private final Peers peers;
  private final int brokerId;
  private final PeerHealth health;

  /** The peer's replicas of the partitions that this broker leads. */
  private final Set<PeerReplica> followers = new LinkedHashSet<>();

  /** Those of them that are not replicating live, and so need timeouts of their own. */
  private final Set<PeerReplica> watchedFollowers = new LinkedHashSet<>();

  private int sharedReplicaCount;
  private @Nullable PeerLink link;

  /** The previous link, until its sessions have been ended. There is no link meanwhile. */
  private @Nullable PeerLink lostLink;

  private @Nullable Connection dialedConnection;
  private long dialNanos = PauseAwareClock.NEVER;
  private boolean shuttingDown;
  private long lastRequestNumber;
  private long confirmedRequestNumber;
  private boolean hasLostLink;
  private long linkedBrokerEpoch = ControllerSession.UNREGISTERED;

  /** Set from the first link to a restarted peer until that peer may join ISRs. */
  private @Nullable PeerWarmup warmup;

  private long meanAckLatencyNanos;

  Peer(ReplicationEnvironment environment, Peers peers, int brokerId) {
    this.environment = environment;
    this.peers = peers;
    this.brokerId = brokerId;
    this.health = new PeerHealth(environment, peers, this);
  }

  public int getBrokerId() {
    return brokerId;
  }

  public @Nullable PeerLink getLink() {
    return link;
  }

  public PeerHealth getHealth() {
    return health;
  }

  /** Returns whether the controllers are likely to remove the peer from its ISRs soon. */
  boolean isRemovable() {
    return (link == null && hasLostLink)
        || health.getSilenceNanos()
            > environment.config().getKeepAliveIntervalNanos()
                + environment.config().getMonitorIntervalNanos()
        || (shuttingDown && !peers.isStopping());
  }

  /** Returns whether the peer has announced its shutdown on the current link. */
  public boolean isShuttingDown() {
    return shuttingDown;
  }

  void handleShutdownNotice() {
    shuttingDown = true;
    peers.updateRemovablePeers();
    reviewLeaders();
  }

  void handleFencingNotice(ControlMessage.FencingNotice notice) {
    peers.getFencingNotices().handleNotice(notice);
  }

  void sendShutdownNotice() {
    if (link != null) {
      link.sendControl(new ControlMessage.ShutdownNotice());
    }
  }

  /** Returns whether the peer has restarted, and has yet to show that it keeps up with writes. */
  public boolean isWarmingUp() {
    return warmup != null;
  }

  /** Returns whether the peer's warm-up does not let high watermarks wait for it yet. */
  public boolean isUnderObservation() {
    return warmup != null && warmup.getStage() == PeerWarmup.Stage.OBSERVING;
  }

  /** Records the time from the sending of a frame until its acknowledgement. */
  void recordAckLatency(long latencyNanos) {
    if (warmup == null) {
      meanAckLatencyNanos += (latencyNanos - meanAckLatencyNanos) / ACK_SAMPLE_COUNT;
    } else {
      warmup.recordLatency(
          environment.clock().getNanos(), latencyNanos, peers.getSharedAckLatencyNanos());
    }
  }

  /** Records the delay of an acknowledgement for which writes may have waited. */
  void recordLiveLatency(long latencyNanos) {
    peers.recordLiveLatency(latencyNanos);
  }

  /** Returns 0 unless the peer is alive and has warmed up. */
  long getMeanAckLatencyNanos() {
    return warmup == null && health.isReachable() ? meanAckLatencyNanos : 0;
  }

  /**
   * Returns whether the linked incarnation is the registered one and is active (KIP-841, KIP-903).
   */
  public boolean isEligibleForIsr() {
    BrokerRegistration registration = getRegistration();
    return link != null
        && !shuttingDown
        && registration != null
        && registration.state() == BrokerRegistration.State.ACTIVE
        && registration.brokerEpoch() == link.getPeerBrokerEpoch();
  }

  /** Returns the last leadership confirmation that preceded a frame that the peer acknowledged. */
  public long getConfirmedRequestNumber() {
    return confirmedRequestNumber;
  }

  /** Asks the peer to acknowledge a frame that follows the confirmation {@code requestNumber}. */
  public void requestConfirmation(long requestNumber) {
    lastRequestNumber = requestNumber;
    if (link != null) {
      link.getPushStream().requestAck();
    }
  }

  /** Returns the last leadership confirmation that precedes a frame which is sent now. */
  long getLastRequestNumber() {
    return lastRequestNumber;
  }

  void recordConfirmation(long requestNumber) {
    confirmedRequestNumber = requestNumber;
  }

  void changeSharedReplicaCount(int change) {
    sharedReplicaCount += change;
    if (sharedReplicaCount == 1 && change > 0) {
      dialIfDisconnected();
    }
  }

  public void addFollower(PeerReplica follower) {
    followers.add(follower);
    follower.openSession();
  }

  public void removeFollower(PeerReplica follower) {
    followers.remove(follower);
    watchedFollowers.remove(follower);
  }

  public void watchFollower(PeerReplica follower) {
    watchedFollowers.add(follower);
  }

  /** Replaces the link, and reconciles all partitions that this broker leads over the new one. */
  PeerLink attachConnection(Connection connection, long peerBrokerEpoch) {
    dialedConnection = null;
    disconnect();
    PeerLink newLink = peers.createLink(this, connection, peerBrokerEpoch);
    link = newLink;
    hasLostLink = false;
    if (linkedBrokerEpoch != ControllerSession.UNREGISTERED
        && linkedBrokerEpoch != peerBrokerEpoch) {
      warmup = new PeerWarmup(environment.config(), environment.clock().getNanos());
    }
    linkedBrokerEpoch = peerBrokerEpoch;
    health.recordRequest();
    health.recordFrame();
    updateHealth();
    newLink.sendClock();
    peers.getFencingNotices().notifyPeer(newLink);
    followers.forEach(PeerReplica::openSession);
    peers.updateRemovablePeers();
    return newLink;
  }

  void handleConnectionLoss(ConnectionHandler.CloseReason reason) {
    LOG.info(
        NodeEvent.LINK_LOST.getMarker(),
        "Lost the replication link to broker {}: {}",
        brokerId,
        reason);
    environment.runtime().countEvent("replication.link_lost");
    hasLostLink = true;
    lostLink = link;
    link = null;
    shuttingDown = false;
    peers.updateRemovablePeers();
    environment.session().reportPeerLoss();
    // The fencing waits for that heartbeat, which leaves at the end of this iteration of the
    // loop. Ending the sessions costs time for each partition, so it follows in a later one.
    environment.loop().executeAfterFlush(this::finishConnectionLoss);
  }

  private void finishConnectionLoss() {
    if (lostLink != null) {
      closeLostLink();
      if (environment
          .clock()
          .hasElapsed(dialNanos, environment.config().getMonitorIntervalNanos())) {
        dialIfDisconnected();
      }
    }
  }

  private void closeLostLink() {
    PeerLink previous = lostLink;
    lostLink = null;
    if (previous != null) {
      previous.close();
      followers.forEach(PeerReplica::closeSession);
    }
  }

  void handleRegistrationChange() {
    BrokerRegistration registration = getRegistration();
    if (link != null
        && (registration == null || registration.brokerEpoch() > link.getPeerBrokerEpoch())) {
      disconnect();
    }
    dialIfDisconnected();
    reviewLeaders();
  }

  /** Reviews the ISR of every partition that this broker leads and the peer follows. */
  public void reviewLeaders() {
    for (PeerReplica follower : followers) {
      follower.requestIsrReview();
    }
  }

  void checkHealth() {
    long setupTimeoutNanos = health.getSetupTimeoutNanos();
    // After a network cut, a new connection is faster than TCP's retransmission backoff.
    if (link != null
        ? health.getSilenceNanos() > setupTimeoutNanos
        : dialedConnection != null
            && environment.clock().hasElapsed(dialNanos, setupTimeoutNanos)) {
      disconnect();
    }
    BrokerRegistration registration = getRegistration();
    boolean fenced =
        registration != null && registration.state() == BrokerRegistration.State.FENCED;
    if (!fenced
        || !health.isSilent()
        || environment.clock().hasElapsed(dialNanos, setupTimeoutNanos)) {
      dialIfDisconnected();
    }
    if (link != null) {
      link.checkTimeouts();
      if (link.getPushStream().getNanosWithoutProgress()
          > environment.config().getMonitorIntervalNanos()) {
        recordAckLatency(link.getPushStream().getNanosWithoutProgress());
      }
    }
    if (warmup != null
        && warmup.advanceStage(
            environment.clock().getNanos(), link, peers.getSharedAckLatencyNanos())) {
      if (warmup.getStage() == PeerWarmup.Stage.COMPLETE) {
        warmup = null;
      }
      reviewLeaders();
    }
    updateHealth();
    for (PeerReplica follower : List.copyOf(watchedFollowers)) {
      if ((link == null && health.isSilent()) || follower.checkProgress()) {
        watchedFollowers.remove(follower);
      }
    }
  }

  /**
   * Disconnects a peer that shares no partition. An accepted link may be ahead of the metadata, so
   * it stays.
   */
  boolean closeIfUnused() {
    boolean unused = sharedReplicaCount == 0 && followers.isEmpty() && (isDialer() || link == null);
    if (unused) {
      disconnect();
    }
    return unused;
  }

  void disconnect() {
    if (dialedConnection != null) {
      dialedConnection.close();
      dialedConnection = null;
    }
    if (link != null) {
      lostLink = link;
      link = null;
    }
    shuttingDown = false;
    closeLostLink();
  }

  /** Returns whether the controller has found the peer slow. */
  public boolean isSlow() {
    return environment.metadata().getImage().getSlowBrokerIds().contains(brokerId);
  }

  public @Nullable BrokerRegistration getRegistration() {
    return environment.metadata().getImage().getBroker(brokerId);
  }

  private boolean isDialer() {
    return environment.brokerId() < brokerId;
  }

  private void dialIfDisconnected() {
    if (!isDialer()
        || link != null
        || sharedReplicaCount == 0
        || (dialedConnection != null && dialedConnection.isOpen())) {
      return;
    }
    BrokerRegistration registration = getRegistration();
    if (registration != null) {
      dialNanos = environment.clock().getNanos();
      dialedConnection =
          Handshake.dialPeer(environment, peers, this, registration.internalEndpoint());
    }
  }

  private void updateHealth() {
    if (health.updateState()) {
      reviewLeaders();
    }
  }
}
