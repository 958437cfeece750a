package io.quorumlog.replication.link;

import io.quorumlog.common.DelayHistory;
import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.message.PeerObservation;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.tick.FlushScheduler;
import io.quorumlog.replication.tick.TickClock;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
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
public final class Peers {
  private final ReplicationEnvironment environment;
  private final FlushScheduler scheduler;
  private final TickClock tickClock;
  private final LinkListener listener;
  private final FencingNotices fencingNotices;
  private final Map<Integer, Peer> peersById = new TreeMap<>();
  private final DelayHistory localSyncDelays = new DelayHistory();
  private int[] removablePeerIds = {};
  private long medianDelayNanos;
  private long peakAckLatencyNanos;
  private long lastSessionId;
  private boolean stopping;

  public Peers(
      ReplicationEnvironment environment,
      FlushScheduler scheduler,
      TickClock tickClock,
      LinkListener listener) {
    this.environment = environment;
    this.scheduler = scheduler;
    this.tickClock = tickClock;
    this.listener = listener;
    this.fencingNotices = new FencingNotices(environment, this, listener);
    environment.metadata().addListener(fencingNotices::handleDelta);
    environment.metadata().addListener(delta -> DeletionNotices.notifyLeaders(this, delta));
  }

  /** Returns the handler of a live connection that a peer has opened. */
  public ConnectionHandler acceptConnection(Connection connection) {
    return Handshake.acceptLiveConnection(environment, this, connection);
  }

  /** Returns an id that this process never reuses, so that a late message names no live session. */
  public long allocateSessionId() {
    return ++lastSessionId;
  }

  PeerLink createLink(Peer peer, Connection connection, long peerBrokerEpoch) {
    return new PeerLink(
        environment, scheduler, tickClock, listener, peer, connection, peerBrokerEpoch);
  }

  FencingNotices getFencingNotices() {
    return fencingNotices;
  }

  void updateRemovablePeers() {
    int[] peerIds = selectIds(Peer::isRemovable);
    if (peerIds.length > 0 && !Arrays.equals(peerIds, removablePeerIds)) {
      environment.session().prioritizeFetch();
    }
    removablePeerIds = peerIds;
  }

  public Peer getOrCreatePeer(int brokerId) {
    return peersById.computeIfAbsent(brokerId, _ -> new Peer(environment, this, brokerId));
  }

  boolean hasPeer(int brokerId) {
    return peersById.containsKey(brokerId);
  }

  public @Nullable PeerLink findLink(int brokerId) {
    Peer peer = peersById.get(brokerId);
    return peer == null ? null : peer.getLink();
  }

  public void addSharedReplica(int[] replicaIds) {
    changeSharedReplicaCounts(replicaIds, 1);
  }

  public void removeSharedReplica(int[] replicaIds) {
    changeSharedReplicaCounts(replicaIds, -1);
  }

  /** Answers the leaders that learned of {@code partitionId} before this broker did. */
  public void resumeParkedOpens(PartitionId partitionId, int[] replicaIds) {
    for (int brokerId : replicaIds) {
      PeerLink link = findLink(brokerId);
      if (link != null) {
        link.getReceiveStream().resumeParkedOpen(partitionId);
      }
    }
  }

  public void handleBrokerChange(int brokerId) {
    Peer peer = peersById.get(brokerId);
    if (peer != null) {
      peer.handleRegistrationChange();
    }
  }

  public void handleSync() {
    for (Peer peer : peersById.values()) {
      PeerLink link = peer.getLink();
      if (link != null) {
        link.handleSync();
      }
    }
  }

  /** Sends the control messages of this task before the loop turns to other work. */
  public void flushControls() {
    for (Peer peer : peersById.values()) {
      PeerLink link = peer.getLink();
      if (link != null) {
        link.flushControls();
      }
    }
  }

  public int getPeerCount() {
    return peersById.size();
  }

  /** Returns the highest {@link FlushScheduler#getPressureGrade} that a peer has reported. */
  public int getMaxPressureGrade() {
    int maxGrade = 0;
    for (Peer peer : peersById.values()) {
      PeerLink link = peer.getLink();
      if (link != null) {
        maxGrade = Math.max(maxGrade, link.getPeerPressureGrade());
      }
    }
    return maxGrade;
  }

  void recordLiveLatency(long latencyNanos) {
    peakAckLatencyNanos = Math.max(peakAckLatencyNanos, latencyNanos);
  }

  /** Returns the slowest live acknowledgement since the previous call, or 0. */
  public long drainPeakAckLatencyNanos() {
    long latencyNanos = peakAckLatencyNanos;
    peakAckLatencyNanos = 0;
    return latencyNanos;
  }

  public void checkPeers() {
    peersById.values().removeIf(Peer::closeIfUnused);
    updateMedianDelay();
    for (Peer peer : List.copyOf(peersById.values())) {
      peer.checkHealth();
    }
    updateRemovablePeers();
  }

  /**
   * Returns the median of the delays of this broker's disk and of its peers. No ISR change helps
   * against a delay that most of them share.
   */
  long getMedianDelayNanos() {
    return medianDelayNanos;
  }

  /** Returns the highest mean latency of a warm peer, which writes already wait for. */
  long getSharedAckLatencyNanos() {
    return peersById.values().stream().mapToLong(Peer::getMeanAckLatencyNanos).max().orElse(0);
  }

  /** Returns how long a peer that makes progress may stay behind. */
  long getMaxLagNanos() {
    return Math.max(
        environment.config().maxLagNanos(), DelayHistory.TIMEOUT_PER_DELAY * medianDelayNanos);
  }

  private void updateMedianDelay() {
    long nowNanos = environment.clock().getNanos();
    localSyncDelays.recordDelay(nowNanos, environment.store().getSyncStallNanos());
    long[] delays = new long[peersById.size() + 1];
    int count = 0;
    delays[count++] = localSyncDelays.getMaxDelayNanos(nowNanos);
    for (Peer peer : peersById.values()) {
      if (peer.getHealth().hasRecentRequest()) {
        delays[count++] = peer.getHealth().getDelayNanos();
      }
    }
    Arrays.sort(delays, 0, count);
    medianDelayNanos = delays[(count - 1) / 2];
  }

  public void reviewAllLeaders() {
    peersById.values().forEach(Peer::reviewLeaders);
  }

  public boolean isStopping() {
    return stopping;
  }

  /** Tells the peers that this broker is stopping. Returns false if none is reachable. */
  public boolean announceShutdown() {
    stopping = true;
    // Brokers that stop together must stay in each other's ISRs, so that all of them remain
    // eligible. The delay lets each get its own signal first.
    environment
        .loop()
        .schedule(
            environment.config().getMonitorIntervalNanos(),
            () -> peersById.values().forEach(Peer::sendShutdownNotice));
    return selectIds(peer -> peer.getHealth().isReachable()).length > 0;
  }

  public void disconnectAll() {
    peersById.values().forEach(Peer::disconnect);
    peersById.clear();
  }

  /** Returns false if there are no peers. */
  public boolean areAllSilent() {
    return !peersById.isEmpty()
        && peersById.values().stream().allMatch(peer -> peer.getHealth().isSilent());
  }

  public List<PeerObservation> listObservations() {
    return peersById.values().stream().map(peer -> peer.getHealth().getObservation()).toList();
  }

  public int[] selectIds(Predicate<Peer> condition) {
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
      if (brokerId != environment.brokerId()) {
        getOrCreatePeer(brokerId).changeSharedReplicaCount(change);
      }
    }
  }
}
