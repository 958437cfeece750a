package io.quorumlog.bench.fleet;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Settings;
import io.quorumlog.controllerclient.IncarnationHistory;
import io.quorumlog.controllerclient.LocalReplicas;
import io.quorumlog.controllerclient.QuorumSession;
import io.quorumlog.controllerclient.message.Observation;
import io.quorumlog.controllerclient.message.PeerObservation;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.PartitionGroup;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeIdentity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * One process of a broker that has a real {@link QuorumSession}, and no data. No real broker has
 * its listener, so clients never learn of it. Confined to its main loop.
 */
final class SimulatedBroker implements LocalReplicas {
  /** Nothing is written, so every simulated WAL stays at this position. */
  static final long WAL_POSITION = 1;

  private static final Observation ALIVE = new Observation(Observation.Status.ALIVE, 0);

  private final SimulatedFleet fleet;
  private final int brokerId;
  private final SharedMetadataView metadata;
  private final QuorumSession session;
  private final SimulatedLeader leader;
  private final SimulatedTraffic traffic;
  private final Set<Integer> peerIds = new TreeSet<>();

  SimulatedBroker(SimulatedFleet fleet, BrokerRuntime runtime, EventLoop loop, Settings settings) {
    this.fleet = fleet;
    SimulatedMachine machine = runtime.machine();
    brokerId = machine.brokerId;
    metadata = new SharedMetadataView(fleet.getMetadata(), loop, brokerId);
    metadata.addListener(delta -> runtime.setFeatureLevel(delta.image().getFeatures().level()));
    var identity = new NodeIdentity(NodeIdentity.Role.BROKER, brokerId, machine.directoryId);
    session =
        new QuorumSession(
            runtime,
            loop,
            settings,
            identity,
            new IncarnationHistory(runtime, loop, identity, WAL_POSITION),
            metadata,
            new SimulatedObserver(loop, settings, machine, fleet, metadata));
    leader = new SimulatedLeader(fleet, loop, settings, metadata, session);
    traffic = new SimulatedTraffic(loop, settings, metadata);
  }

  void startSession() {
    session.start(this);
    metadata.addListener(this::handleDelta);
    traffic.startReporting();
  }

  /** Reacts as to the closed links of those peers that have been killed. */
  void handleKill() {
    if (peerIds.stream().anyMatch(peerId -> fleet.getSilenceNanos(peerId) > 0)) {
      session.prioritizeFetch();
      session.reportPeerLoss();
      leader.reviewPartitions();
    }
  }

  private void handleDelta(MetadataDelta delta) {
    ClusterImage image = delta.image();
    if (metadata.hasNewReplica()) {
      for (PartitionGroup group : image.listPartitionsOfBroker(brokerId).listGroups(image)) {
        Arrays.stream(group.state().replicas()).forEach(peerIds::add);
      }
      peerIds.remove(brokerId);
    }
    if (metadata.hasLedPartitionChanged()
        || metadata.hasNewReplica()
        || delta.changedBrokerIds().contains(brokerId)
        || !Collections.disjoint(peerIds, delta.changedBrokerIds())) {
      leader.reviewPartitions();
    }
  }

  @Override
  public List<PeerObservation> listPeerObservations() {
    List<PeerObservation> observations = new ArrayList<>(peerIds.size());
    for (int peerId : peerIds) {
      long silenceNanos = fleet.getSilenceNanos(peerId);
      observations.add(
          new PeerObservation(
              peerId,
              silenceNanos == 0
                  ? ALIVE
                  : new Observation(Observation.Status.DISCONNECTED, silenceNanos),
              /* isDiskNearlyFull= */ false));
    }
    return observations;
  }

  @Override
  public long getSyncedWalPosition() {
    return WAL_POSITION;
  }

  @Override
  public int findLastLeaderEpoch() {
    return -1;
  }

  @Override
  public boolean hasLostSyncedData() {
    return false;
  }

  @Override
  public long getSyncStallNanos() {
    return 0;
  }

  @Override
  public boolean isDiskNearlyFull() {
    return false;
  }

  @Override
  public long getLastSyncNanos() {
    return 0;
  }

  @Override
  public ReplicaPosition describeReplica(PartitionId partitionId) {
    throw new UnsupportedOperationException("a simulated broker answers no probe");
  }

  @Override
  public void waitForSync(Runnable callback) {
    callback.run();
  }
}
