package io.quorumlog.replication;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.message.Observation;
import io.quorumlog.controllerclient.message.PeerObservation;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Another broker: keeps a link to it, and judges its health once for all shared partitions. */
final class Peer {
  private static final Logger LOG = LoggerFactory.getLogger(Peer.class);

  private enum Health {
    RESPONSIVE,
    /** It does not sync what it is sent, or has no link. */
    STALLED,
    /** Not even keep-alive frames arrive. */
    SILENT
  }

  /** The peer refused this broker as a leader, because it knew {@code laterLeaderEpoch}. */
  private record Deposition(PartitionId partitionId, int laterLeaderEpoch) {}

  private final ReplicationContext context;
  private final int brokerId;

  /** The peer's replicas of the partitions that this broker leads. */
  private final Set<FollowerProgress> followers = new LinkedHashSet<>();

  /** Those of them that are not replicating live, and so need timeouts of their own. */
  private final Set<FollowerProgress> watchedFollowers = new LinkedHashSet<>();

  private int sharedReplicaCount;
  private @Nullable PeerLink link;
  private @Nullable Connection dialedConnection;
  private long dialNanos = LivenessClock.NEVER;
  private long lastHeardNanos;
  private long lastRequestNanos;
  private long lastFrameLoopNanos;
  private Health health = Health.RESPONSIVE;
  private long lastResponsiveNanos;
  private boolean lost;
  private boolean departing;
  private long confirmedRequestNumber;
  private @Nullable Deposition lastDeposition;

  Peer(ReplicationContext context, int brokerId) {
    this.context = context;
    this.brokerId = brokerId;
    // The peer may not know yet that it shares a partition with this broker.
    this.lastHeardNanos = context.clock.getNanos() + context.config.getSetupTimeoutNanos();
    this.lastFrameLoopNanos = context.loop.getNanos();
    this.lastResponsiveNanos = context.clock.getNanos();
  }

  int getBrokerId() {
    return brokerId;
  }

  @Nullable PeerLink getLink() {
    return link;
  }

  boolean isResponsive() {
    return health == Health.RESPONSIVE;
  }

  /** Returns whether the peer has been unresponsive for the maximum lag time. */
  boolean isLost() {
    return lost;
  }

  /** Returns whether the peer has announced its shutdown on the current link. */
  boolean isDeparting() {
    return departing;
  }

  void handleDeparture() {
    departing = true;
    reviewLeaders();
  }

  void announceDeparture() {
    if (link != null) {
      link.sendControl(new ControlMessage.Departure());
    }
  }

  boolean isSilent() {
    return health == Health.SILENT;
  }

  void recordDeposition(PartitionId partitionId, int laterLeaderEpoch) {
    lastDeposition = new Deposition(partitionId, laterLeaderEpoch);
  }

  /**
   * Returns whether the peer is alive and knows a leader epoch that this broker's metadata lacks.
   */
  boolean hasLaterMetadata() {
    if (lastDeposition == null || isSilent()) {
      return false;
    }
    PartitionReplica replica = context.replicas.get(lastDeposition.partitionId);
    return replica != null && replica.getLeaderEpoch() < lastDeposition.laterLeaderEpoch;
  }

  boolean isReachable() {
    return link != null && getSilenceNanos() <= context.config.stallTimeoutNanos();
  }

  /** Returns what the controllers' failure detector learns of the peer from this broker. */
  PeerObservation getObservation() {
    Observation.Status status =
        link == null
            ? Observation.Status.DISCONNECTED
            : isUnreachable() ? Observation.Status.SILENT : Observation.Status.ALIVE;
    return new PeerObservation(
        brokerId, new Observation(status, context.loop.getNanos() - lastFrameLoopNanos));
  }

  boolean isUnreachable() {
    return getSilenceNanos() > context.config.stallTimeoutNanos();
  }

  long getSilenceNanos() {
    return context.clock.getNanos() - lastHeardNanos;
  }

  /**
   * Returns whether the linked incarnation is the registered one and is active (KIP-841, KIP-903).
   */
  boolean isEligibleForIsr() {
    BrokerRegistration registration = getRegistration();
    return link != null
        && !departing
        && registration != null
        && registration.state() == BrokerRegistration.State.ACTIVE
        && registration.brokerEpoch() == link.getPeerBrokerEpoch();
  }

  /** Returns the last leadership confirmation that preceded a frame that the peer acknowledged. */
  long getConfirmedRequestNumber() {
    return confirmedRequestNumber;
  }

  void recordConfirmation(long requestNumber) {
    confirmedRequestNumber = requestNumber;
  }

  void recordFrame() {
    // On an idle link, silence starts when the peer's next, slower keep-alive is due. This end
    // expects that well before the peer slows down.
    long creditNanos =
        context.clock.hasElapsed(lastRequestNanos, context.config.stallTimeoutNanos())
            ? context.config.getIdleKeepAliveIntervalNanos()
                - context.config.getKeepAliveIntervalNanos()
            : 0;
    lastFrameLoopNanos = context.loop.getNanos();
    lastHeardNanos = context.clock.getNanos() + creditNanos;
  }

  /** Records that either end has asked for an acknowledgement, from when on silence counts. */
  void recordRequest() {
    lastRequestNanos = context.clock.getNanos();
    if (lastHeardNanos > lastRequestNanos) {
      recordFrame();
    }
  }

  long getKeepAliveIntervalNanos() {
    return context.clock.hasElapsed(lastRequestNanos, context.config.getSetupTimeoutNanos())
        ? context.config.getIdleKeepAliveIntervalNanos()
        : context.config.getKeepAliveIntervalNanos();
  }

  void changeSharedReplicaCount(int change) {
    sharedReplicaCount += change;
    if (sharedReplicaCount == 1 && change > 0) {
      dialIfDisconnected();
    }
  }

  void addFollower(FollowerProgress follower) {
    followers.add(follower);
    follower.openSession();
  }

  void removeFollower(FollowerProgress follower) {
    followers.remove(follower);
    watchedFollowers.remove(follower);
  }

  void watchFollower(FollowerProgress follower) {
    watchedFollowers.add(follower);
  }

  /** Replaces the link, and reconciles all partitions that this broker leads over the new one. */
  PeerLink attachConnection(Connection connection, long peerBrokerEpoch) {
    dialedConnection = null;
    disconnect();
    PeerLink newLink = new PeerLink(context, this, connection, peerBrokerEpoch);
    link = newLink;
    recordRequest();
    recordFrame();
    updateHealth();
    newLink.sendClock();
    followers.forEach(FollowerProgress::openSession);
    return newLink;
  }

  void handleConnectionLoss(ConnectionHandler.CloseReason reason) {
    LOG.info("Lost the replication link to broker {}: {}", brokerId, reason);
    context.runtime.countEvent("replication.link_lost");
    disconnect();
    context.controllerSession.reportPeerLoss();
    if (dialNanos != context.clock.getNanos()) {
      dialIfDisconnected();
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
  void reviewLeaders() {
    for (FollowerProgress follower : followers) {
      context.proposer.requestReview(follower.getLeader());
    }
  }

  void checkHealth() {
    long setupTimeoutNanos = context.getPeerSetupTimeoutNanos();
    // After a network cut, a new connection is faster than TCP's retransmission backoff.
    if (link != null
        ? getSilenceNanos() > setupTimeoutNanos
        : dialedConnection != null && context.clock.hasElapsed(dialNanos, setupTimeoutNanos)) {
      disconnect();
    }
    BrokerRegistration registration = getRegistration();
    boolean fenced =
        registration != null && registration.state() == BrokerRegistration.State.FENCED;
    if (!fenced || !isSilent() || context.clock.hasElapsed(dialNanos, setupTimeoutNanos)) {
      dialIfDisconnected();
    }
    if (link != null) {
      link.checkTimeouts();
    }
    updateHealth();
    for (FollowerProgress follower : List.copyOf(watchedFollowers)) {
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
    PeerLink previous = link;
    link = null;
    departing = false;
    if (previous != null) {
      previous.close();
      followers.forEach(FollowerProgress::closeSession);
    }
  }

  @Nullable BrokerRegistration getRegistration() {
    return context.metadata.getImage().getBroker(brokerId);
  }

  private boolean isDialer() {
    return context.brokerId < brokerId;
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
      dialNanos = context.clock.getNanos();
      dialedConnection = Handshake.dialPeer(context, this, registration.internalEndpoint());
    }
  }

  private void updateHealth() {
    Health previous = health;
    // Congestion explains a late frame, but not a closed link.
    long timeoutNanos =
        link == null ? context.config.stallTimeoutNanos() : context.getPeerStallTimeoutNanos();
    if (getSilenceNanos() > timeoutNanos + context.config.getKeepAliveIntervalNanos()) {
      health = Health.SILENT;
    } else if (link == null ? isUnreachable() : link.getPushStream().isStalled()) {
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
    if (isResponsive()) {
      lastResponsiveNanos = context.clock.getNanos();
    }
    boolean wasLost = lost;
    lost = context.clock.hasElapsed(lastResponsiveNanos, context.config.maxLagNanos());
    if (health != previous || lost != wasLost) {
      reviewLeaders();
    }
  }
}
