package io.quorumlog.replication.link;

import io.quorumlog.common.DelayHistory;
import io.quorumlog.common.NodeEvent;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.controllerclient.message.Observation;
import io.quorumlog.controllerclient.message.PeerObservation;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.PauseAwareClock;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Another broker: keeps a link to it, and judges its health once for all shared partitions. */
public final class Peer {
  private static final Logger LOG = LoggerFactory.getLogger(Peer.class);

  /** The time that a peer gets to receive, check and sync one byte: 10 MB/s. */
  private static final long TIMEOUT_NANOS_PER_BYTE = 100;

  /** About this many acknowledgements make up the mean latency. */
  private static final int ACK_SAMPLE_COUNT = 16;

  private static final long SESSION_CLOSE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private enum Health {
    RESPONSIVE,
    /** It does not sync what it is sent, or has no link. */
    STALLED,
    /** Not even keep-alive frames arrive. */
    SILENT
  }

  private final ReplicationEnvironment environment;
  private final Peers peers;
  private final int brokerId;

  /** How long the peer has recently taken to make progress on the frames that it was sent. */
  private final DelayHistory delays = new DelayHistory();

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
  private long lastReceiveNanos;
  private long lastRequestNanos;
  private long lastFrameLoopNanos;
  private Health health = Health.RESPONSIVE;
  private long lastProgressNanos;
  private boolean lost;
  private boolean shuttingDown;
  private long lastRequestNumber;
  private long confirmedRequestNumber;
  private boolean hasLostLink;
  private long linkedBrokerEpoch = ControllerSession.UNREGISTERED;

  /** Set from the first link to a restarted peer until that peer may join ISRs. */
  private @Nullable PeerWarmup warmup;

  private long meanAckLatencyNanos;

  /**
   * When the peer last reported that it reaches a controller quorum, unless it has denied it since.
   */
  private long quorumReportNanos = PauseAwareClock.NEVER;

  Peer(ReplicationEnvironment environment, Peers peers, int brokerId) {
    this.environment = environment;
    this.peers = peers;
    this.brokerId = brokerId;
    // The peer may not know yet that it shares a partition with this broker.
    this.lastReceiveNanos =
        environment.clock().getNanos() + environment.config().getSetupTimeoutNanos();
    this.lastFrameLoopNanos = environment.loop().getNanos();
    this.lastProgressNanos = environment.clock().getNanos();
  }

  public int getBrokerId() {
    return brokerId;
  }

  public @Nullable PeerLink getLink() {
    return link;
  }

  public boolean isResponsive() {
    return health == Health.RESPONSIVE;
  }

  /** Returns whether the peer has made no progress at all for the maximum lag time. */
  public boolean isLost() {
    return lost;
  }

  /** Returns whether this broker proposes that the peer leaves all their ISRs if it is fenced. */
  public boolean isRemovable() {
    return (link == null && hasLostLink)
        || getSilenceNanos()
            > environment.config().getKeepAliveIntervalNanos()
                + environment.config().getMonitorIntervalNanos()
        || (shuttingDown && !peers.isStopping());
  }

  /**
   * Returns how long the peer may make no progress. So that load is not taken for a failure, it
   * grows with the peer's own recent delays, with the delay that most peers share, and with the
   * bytes in flight. None of them explains a closed link.
   */
  public long getStallTimeoutNanos() {
    long minNanos = environment.config().stallTimeoutNanos();
    if (link == null) {
      return minNanos;
    }
    long delayNanos =
        Math.max(
            delays.getMaxDelayNanos(environment.clock().getNanos()), peers.getMedianDelayNanos());
    long timeoutNanos =
        Math.max(minNanos, DelayHistory.TIMEOUT_PER_DELAY * delayNanos)
            + link.getUnackedBytes() * TIMEOUT_NANOS_PER_BYTE;
    return Math.min(timeoutNanos, Math.max(minNanos, peers.getMaxLagNanos()));
  }

  /** Returns the longest recent or current delay of a peer that is alive, and 0 for any other. */
  long getDelayNanos() {
    return link == null || !isReachable()
        ? 0
        : Math.max(
            delays.getMaxDelayNanos(environment.clock().getNanos()),
            link.getPushStream().getNanosWithoutProgress());
  }

  /** Returns the setup timeout, extended by as much as the stall timeout is. */
  public long getSetupTimeoutNanos() {
    return environment.config().getSetupTimeoutNanos()
        - environment.config().stallTimeoutNanos()
        + getStallTimeoutNanos();
  }

  /** An outage is not load, so {@code delayNanos} counts only up to the current timeout. */
  void recordDelay(long delayNanos) {
    long nowNanos = environment.clock().getNanos();
    if (delayNanos > environment.config().stallTimeoutNanos() / DelayHistory.TIMEOUT_PER_DELAY) {
      delays.recordDelay(nowNanos, Math.min(delayNanos, getStallTimeoutNanos()));
    }
  }

  /** Returns whether the peer has announced its shutdown on the current link. */
  public boolean isShuttingDown() {
    return shuttingDown;
  }

  void handleShutdownNotice() {
    shuttingDown = true;
    peers.updateRemovalProposal();
    reviewLeaders();
  }

  void sendShutdownNotice() {
    if (link != null) {
      link.sendControl(new ControlMessage.ShutdownNotice());
    }
  }

  public boolean isSilent() {
    return health == Health.SILENT;
  }

  void setReachesQuorum(boolean isQuorumReachable) {
    quorumReportNanos = isQuorumReachable ? environment.clock().getNanos() : PauseAwareClock.NEVER;
  }

  /** Returns whether the peer is alive, and has reported a reachable quorum after {@code nanos}. */
  public boolean reachesQuorumAfter(long nanos) {
    return quorumReportNanos > nanos && isReachable();
  }

  /** Returns whether the peer has restarted, and has yet to show that it keeps up with writes. */
  public boolean isWarmingUp() {
    return warmup != null;
  }

  /** Records the time from the sending of a frame until its acknowledgement. */
  void recordAckLatency(long latencyNanos) {
    if (warmup == null) {
      meanAckLatencyNanos += (latencyNanos - meanAckLatencyNanos) / ACK_SAMPLE_COUNT;
    } else {
      warmup.recordLatency(latencyNanos, peers.getSharedAckLatencyNanos());
    }
  }

  /** Returns 0 unless the peer is alive and has warmed up. */
  long getMeanAckLatencyNanos() {
    return warmup == null && isReachable() ? meanAckLatencyNanos : 0;
  }

  public boolean isReachable() {
    return link != null && getSilenceNanos() <= environment.config().stallTimeoutNanos();
  }

  /** Returns what the controllers' failure detector learns of the peer from this broker. */
  PeerObservation getObservation() {
    Observation.Status status =
        link == null
            ? Observation.Status.DISCONNECTED
            : isUnreachable() ? Observation.Status.SILENT : Observation.Status.ALIVE;
    return new PeerObservation(
        brokerId, new Observation(status, environment.loop().getNanos() - lastFrameLoopNanos));
  }

  boolean isUnreachable() {
    return getSilenceNanos() > environment.config().stallTimeoutNanos();
  }

  public long getSilenceNanos() {
    return environment.clock().getNanos() - lastReceiveNanos;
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

  /** Returns how long the peer may stay behind while it makes progress. */
  long getMaxLagNanos() {
    return peers.getMaxLagNanos();
  }

  void recordConfirmation(long requestNumber) {
    confirmedRequestNumber = requestNumber;
  }

  void recordFrame() {
    recordDelay(getSilenceNanos() - environment.config().getKeepAliveIntervalNanos());
    // On an idle link, silence starts when the peer's next, slower keep-alive is due. This end
    // expects that well before the peer slows down.
    long creditNanos =
        environment.clock().hasElapsed(lastRequestNanos, environment.config().stallTimeoutNanos())
            ? environment.config().getIdleKeepAliveIntervalNanos()
                - environment.config().getKeepAliveIntervalNanos()
            : 0;
    lastFrameLoopNanos = environment.loop().getNanos();
    lastReceiveNanos = environment.clock().getNanos() + creditNanos;
  }

  /** Records that either end has asked for an acknowledgement, from when on silence counts. */
  void recordRequest() {
    lastRequestNanos = environment.clock().getNanos();
    if (lastReceiveNanos > lastRequestNanos) {
      recordFrame();
    }
  }

  /** Returns whether the link has recently carried a request, so that its delay is known. */
  boolean hasRecentRequest() {
    return !environment
        .clock()
        .hasElapsed(lastRequestNanos, environment.config().getSetupTimeoutNanos());
  }

  public long getKeepAliveIntervalNanos() {
    return hasRecentRequest()
        ? environment.config().getKeepAliveIntervalNanos()
        : environment.config().getIdleKeepAliveIntervalNanos();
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
    recordRequest();
    recordFrame();
    updateHealth();
    newLink.sendClock();
    followers.forEach(PeerReplica::openSession);
    peers.updateRemovalProposal();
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
    peers.updateRemovalProposal();
    environment.session().reportPeerLoss();
    // The fencing waits for those two messages, which leave at the end of this iteration of the
    // loop. Ending the sessions costs time for each partition, so it follows in a later one.
    environment.loop().schedule(SESSION_CLOSE_DELAY_NANOS, this::finishConnectionLoss);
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
    long setupTimeoutNanos = getSetupTimeoutNanos();
    // After a network cut, a new connection is faster than TCP's retransmission backoff.
    if (link != null
        ? getSilenceNanos() > setupTimeoutNanos
        : dialedConnection != null
            && environment.clock().hasElapsed(dialNanos, setupTimeoutNanos)) {
      disconnect();
    }
    BrokerRegistration registration = getRegistration();
    boolean fenced =
        registration != null && registration.state() == BrokerRegistration.State.FENCED;
    if (!fenced || !isSilent() || environment.clock().hasElapsed(dialNanos, setupTimeoutNanos)) {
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
        && warmup.checkCompletion(
            environment.clock().getNanos(), link != null && link.getBacklogBytes() > 0)) {
      warmup = null;
      reviewLeaders();
    }
    updateHealth();
    for (PeerReplica follower : List.copyOf(watchedFollowers)) {
      if ((link == null && isSilent()) || follower.checkProgress()) {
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
    Health previous = health;
    long timeoutNanos = getStallTimeoutNanos();
    if (getSilenceNanos() > timeoutNanos + environment.config().getKeepAliveIntervalNanos()) {
      health = Health.SILENT;
    } else if (link == null
        ? isUnreachable()
        : link.getPushStream().isStalled(getSetupTimeoutNanos())) {
      // Frames still arrive, so the peer runs. One long sync of a busy disk is no failure.
      health = Health.STALLED;
    } else {
      health = Health.RESPONSIVE;
    }
    if (health != previous) {
      LOG.info(
          "Broker {} changed from {} to {}: last frame {} ms ago, connected={}",
          brokerId,
          previous,
          health,
          TimeUnit.NANOSECONDS.toMillis(Math.max(0, getSilenceNanos())),
          link != null);
    }
    if (!isUnreachable()
        && (link == null
            || link.getPushStream().getNanosWithoutProgress()
                <= environment.config().stallTimeoutNanos())) {
      lastProgressNanos = environment.clock().getNanos();
    }
    boolean wasLost = lost;
    lost = environment.clock().hasElapsed(lastProgressNanos, environment.config().maxLagNanos());
    if (health != previous || lost != wasLost) {
      reviewLeaders();
    }
  }
}
