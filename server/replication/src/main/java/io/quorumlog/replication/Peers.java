package io.quorumlog.replication;

import io.quorumlog.common.DelayHistory;
import io.quorumlog.controllerclient.message.PeerObservation;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The brokers that share a partition with this one. Followers connect too, so a failover needs no
 * handshake.
 */
final class Peers {
  /**
   * The monitor intervals of a departure: a delay, the leaders' next review, and two for the
   * commit.
   */
  private static final int DEPARTURE_INTERVAL_COUNT = 4;

  private final ReplicationContext context;
  private final Map<Integer, Peer> peersById = new TreeMap<>();
  private final DelayHistory localSyncDelays = new DelayHistory();
  private long medianDelayNanos;
  private boolean stopping;

  Peers(ReplicationContext context) {
    this.context = context;
  }

  Peer getOrCreatePeer(int brokerId) {
    return peersById.computeIfAbsent(brokerId, _ -> new Peer(context, brokerId));
  }

  @Nullable PeerLink findLink(int brokerId) {
    Peer peer = peersById.get(brokerId);
    return peer == null ? null : peer.getLink();
  }

  void addSharedReplica(int[] replicaIds) {
    changeSharedReplicaCounts(replicaIds, 1);
  }

  void removeSharedReplica(int[] replicaIds) {
    changeSharedReplicaCounts(replicaIds, -1);
  }

  /**
   * Answers the leaders that learned of the partition of {@code replica} before this broker did.
   */
  void resumeParkedOpens(PartitionReplica replica) {
    for (int brokerId : replica.getState().replicas()) {
      PeerLink link = findLink(brokerId);
      if (link != null) {
        link.getReceiveStream().resumeParkedOpen(replica.getPartitionId());
      }
    }
  }

  void handleBrokerChange(int brokerId) {
    Peer peer = peersById.get(brokerId);
    if (peer != null) {
      peer.handleRegistrationChange();
    }
  }

  void handleSync() {
    for (Peer peer : peersById.values()) {
      PeerLink link = peer.getLink();
      if (link != null) {
        link.handleSync();
      }
    }
  }

  void checkPeers() {
    peersById.values().removeIf(Peer::closeIfUnused);
    updateMedianDelay();
    for (Peer peer : List.copyOf(peersById.values())) {
      peer.checkHealth();
    }
  }

  /**
   * Returns the median of the delays of this broker's disk and of its peers. No ISR change helps
   * against a delay that most of them share.
   */
  long getMedianDelayNanos() {
    return medianDelayNanos;
  }

  /** Returns how long a peer that makes progress may stay behind. */
  long getMaxLagNanos() {
    return Math.max(
        context.config.maxLagNanos(), DelayHistory.TIMEOUT_PER_DELAY * medianDelayNanos);
  }

  private void updateMedianDelay() {
    long nowNanos = context.clock.getNanos();
    localSyncDelays.recordDelay(nowNanos, context.store.getSyncStallNanos());
    long[] delays = new long[peersById.size() + 1];
    int count = 0;
    delays[count++] = localSyncDelays.getMaxDelayNanos(nowNanos);
    for (Peer peer : peersById.values()) {
      if (peer.hasRecentRequest()) {
        delays[count++] = peer.getDelayNanos();
      }
    }
    Arrays.sort(delays, 0, count);
    medianDelayNanos = delays[(count - 1) / 2];
  }

  void reviewAllLeaders() {
    peersById.values().forEach(Peer::reviewLeaders);
  }

  boolean isStopping() {
    return stopping;
  }

  /** See {@link Replicas#leaveFollowedIsrs}. */
  void leaveFollowedIsrs(Runnable onComplete) {
    stopping = true;
    if (selectIds(Peer::isReachable).length == 0) {
      onComplete.run();
      return;
    }
    // Brokers that stop together must stay in each other's ISRs, so that all of them remain
    // eligible. The delay lets each get its own signal first.
    long intervalNanos = context.config.getMonitorIntervalNanos();
    context.loop.schedule(intervalNanos, () -> peersById.values().forEach(Peer::announceDeparture));
    context.loop.schedule(DEPARTURE_INTERVAL_COUNT * intervalNanos, onComplete);
  }

  void disconnectAll() {
    peersById.values().forEach(Peer::disconnect);
    peersById.clear();
  }

  /** Returns the number of peers other than {@code brokerId} that are being sent a backlog. */
  int countOtherCatchUpReceivers(int brokerId) {
    int receiverCount = 0;
    for (Peer peer : peersById.values()) {
      PeerLink link = peer.getLink();
      receiverCount +=
          peer.getBrokerId() != brokerId && link != null && link.getCatchUpSender().hasBacklog()
              ? 1
              : 0;
    }
    return receiverCount;
  }

  /** Returns false if there are no peers. */
  boolean areAllSilent() {
    return !peersById.isEmpty() && peersById.values().stream().allMatch(Peer::isSilent);
  }

  int getPeerCount() {
    return peersById.size();
  }

  List<PeerObservation> listObservations() {
    return peersById.values().stream().map(Peer::getObservation).toList();
  }

  int[] selectIds(Predicate<Peer> condition) {
    IntList peerIds = new IntArrayList();
    for (Peer peer : peersById.values()) {
      if (condition.test(peer)) {
        peerIds.add(peer.getBrokerId());
      }
    }
    return peerIds.toIntArray();
  }

  private void changeSharedReplicaCounts(int[] replicaIds, int change) {
    for (int brokerId : replicaIds) {
      if (brokerId != context.brokerId) {
        getOrCreatePeer(brokerId).changeSharedReplicaCount(change);
      }
    }
  }
}
