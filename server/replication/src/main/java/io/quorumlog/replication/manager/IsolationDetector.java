package io.quorumlog.replication.manager;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.replication.Replicas;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.link.Peers;
import io.quorumlog.replication.partition.PartitionReplica;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Determines which parts of the local image may be stale while no controller quorum is reachable.
 */
final class IsolationDetector {
  /**
   * How long the loss of the quorum may count as a controller outage. It looks the same as a cut
   * beyond which an operator gives a partition new replicas or a lower min ISR.
   */
  private static final long OUTAGE_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final ReplicationEnvironment environment;
  private final Peers peers;
  private final Collection<PartitionReplica> replicas;

  /** The results of one pass over the replicas. Each map has partition indexes by topic id. */
  private record Partitions(
      Map<UUID, IntSet> unconfirmed,
      Map<UUID, IntSet> acrossCut,
      Map<UUID, IntSet> replaceable,
      Map<UUID, IntSet> replaceableOnThisSide) {}

  /** Computed on demand, and valid until a role changes or the monitor runs. */
  private @Nullable Partitions partitions;

  /** When the monitor last found a controller quorum reachable. */
  private long lastQuorumNanos;

  IsolationDetector(
      ReplicationEnvironment environment, Peers peers, Collection<PartitionReplica> replicas) {
    this.environment = environment;
    this.peers = peers;
    this.replicas = replicas;
  }

  void handleMonitorRun() {
    invalidatePartitions();
    if (environment.session().isQuorumReachable()) {
      lastQuorumNanos = environment.clock().getNanos();
    } else {
      replicas.forEach(PartitionReplica::reviewFollowerReads);
    }
  }

  /** Returns whether the partition's leader or ISR may differ from those in the local image. */
  boolean mayBeOutdated(PartitionId partitionId) {
    IntSet indexes = findUnconfirmedPartitions().get(partitionId.topicId());
    return (indexes != null && indexes.contains(partitionId.partitionIndex())) || isIsolated();
  }

  void invalidatePartitions() {
    partitions = null;
  }

  /** See {@link Replicas#isIsolated}. */
  boolean isIsolated() {
    if (environment.session().isQuorumReachable()) {
      return false;
    }
    // A broker with only unreplicated partitions has no peers either, but nobody can replace it.
    boolean hasNoLivePeer = replicas.isEmpty() || peers.areAllSilent();
    // Brokers notice the loss of the quorum at different times, so only a later report counts.
    long reportNanos = lastQuorumNanos + environment.config().stallTimeoutNanos();
    return hasNoLivePeer
        || peers.selectIds(peer -> peer.getHealth().reachesQuorumAfter(reportNanos)).length > 0;
  }

  private Map<UUID, IntSet> findUnconfirmedPartitions() {
    return environment.session().isQuorumReachable() ? Map.of() : getPartitions().unconfirmed();
  }

  /** See {@link Replicas#findPartitionsAcrossCut}. */
  Map<UUID, IntSet> findPartitionsAcrossCut() {
    return environment.session().isQuorumReachable() ? Map.of() : getPartitions().acrossCut();
  }

  /** See {@link Replicas#findReplaceablePartitions}. */
  Map<UUID, IntSet> findReplaceablePartitions() {
    return environment.session().isQuorumReachable() ? Map.of() : getPartitions().replaceable();
  }

  /** See {@link Replicas#findReplaceablePartitionsOnThisSide}. */
  Map<UUID, IntSet> findReplaceablePartitionsOnThisSide() {
    return environment.session().isQuorumReachable()
        ? Map.of()
        : getPartitions().replaceableOnThisSide();
  }

  private Partitions getPartitions() {
    if (partitions == null) {
      partitions = classifyPartitions();
    }
    return partitions;
  }

  private Partitions classifyPartitions() {
    Map<UUID, IntSet> unconfirmed = new HashMap<>();
    Map<UUID, IntSet> acrossCut = new HashMap<>();
    Map<UUID, IntSet> replaceable = new HashMap<>();
    // The last known leader beyond a cut is as likely to serve as any that another broker names.
    Map<UUID, IntSet> ledOnThisSide = new HashMap<>();
    for (PartitionReplica replica : replicas) {
      if (replica.getKnownEpoch() > replica.getLeaderEpoch()) {
        addPartition(unconfirmed, replica.getPartitionId());
        addPartition(acrossCut, replica.getPartitionId());
        addPartition(replaceable, replica.getPartitionId());
        addPartition(ledOnThisSide, replica.getPartitionId());
      } else if (replica.isUnconfirmedLeader()) {
        addPartition(unconfirmed, replica.getPartitionId());
        addPartition(ledOnThisSide, replica.getPartitionId());
      }
    }
    ClusterImage image = environment.metadata().getImage();
    int[] cutPeerIds = peers.selectIds(peer -> peer.getHealth().mayBeBeyondCut());
    int[] silentPeerIds = peers.selectIds(peer -> peer.getHealth().isSilent());
    IntSet silentIds = IntSet.of(silentPeerIds);
    for (int peerId : silentIds) {
      for (PartitionId partitionId : image.listPartitionsOfBroker(peerId)) {
        PartitionState state = Objects.requireNonNull(image.getPartition(partitionId));
        if (((state.isrMask() | state.elrMask()) & state.getReplicaBit(peerId)) != 0) {
          addPartition(unconfirmed, partitionId);
          if (!silentIds.contains(state.leaderId())) {
            addPartition(ledOnThisSide, partitionId);
          }
          TopicImage topic = Objects.requireNonNull(image.getTopic(partitionId.topicId()));
          boolean canSuccessorCommit =
              state.countNodes(state.computeMask(silentPeerIds))
                  >= topic.getConfig().getEffectiveMinIsr(state);
          if (canSuccessorCommit) {
            addPartition(replaceable, partitionId);
          }
          if (canSuccessorCommit || state.computeMask(cutPeerIds) != 0) {
            addPartition(acrossCut, partitionId);
          }
        }
      }
    }
    if (isIsolated()) {
      return new Partitions(unconfirmed, unconfirmed, ledOnThisSide, ledOnThisSide);
    }
    // A majority beyond the cut can give a partition new replicas.
    boolean isInMinority = 2 * silentPeerIds.length > peers.getPeerCount();
    return isInMinority || environment.clock().hasElapsed(lastQuorumNanos, OUTAGE_TIMEOUT_NANOS)
        ? new Partitions(unconfirmed, unconfirmed, unconfirmed, ledOnThisSide)
        : new Partitions(
            unconfirmed, acrossCut, replaceable, intersectPartitions(replaceable, ledOnThisSide));
  }

  private static Map<UUID, IntSet> intersectPartitions(
      Map<UUID, IntSet> first, Map<UUID, IntSet> second) {
    Map<UUID, IntSet> intersection = new HashMap<>();
    first.forEach(
        (topicId, indexes) -> {
          IntSet commonIndexes = new IntOpenHashSet(indexes);
          commonIndexes.retainAll(second.getOrDefault(topicId, IntSet.of()));
          if (!commonIndexes.isEmpty()) {
            intersection.put(topicId, commonIndexes);
          }
        });
    return intersection;
  }

  private static void addPartition(Map<UUID, IntSet> partitions, PartitionId partitionId) {
    partitions
        .computeIfAbsent(partitionId.topicId(), _ -> new IntOpenHashSet())
        .add(partitionId.partitionIndex());
  }
}
