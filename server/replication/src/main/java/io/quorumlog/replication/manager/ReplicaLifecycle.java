package io.quorumlog.replication.manager;

import io.quorumlog.common.NodeEvent;
import io.quorumlog.common.PartitionId;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.link.Peers;
import io.quorumlog.replication.partition.PartitionReplica;
import io.quorumlog.replication.partition.PartitionServices;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates, updates and deletes this broker's replicas and their logs as the metadata changes. */
final class ReplicaLifecycle {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaLifecycle.class);

  private final ReplicationEnvironment environment;
  private final PartitionServices services;
  private final Peers peers;
  private final Map<PartitionId, PartitionReplica> replicas;
  private final UnassignedLogs unassignedLogs;
  private long brokerEpoch = ControllerSession.UNREGISTERED;

  /**
   * The assigned partitions that have no replica yet. They are opened in slices, because one task
   * for all of them could make this broker look stalled. Until then this broker neither leads nor
   * follows them, as if its metadata lagged.
   */
  private final SequencedSet<PartitionId> unopenedPartitions = new LinkedHashSet<>();

  private boolean sliceScheduled;

  /** This instance is the only writer of {@code replicas}. */
  ReplicaLifecycle(
      PartitionServices services,
      Map<PartitionId, PartitionReplica> replicas,
      long saveDelayNanos) {
    this.environment = services.environment();
    this.services = services;
    this.peers = services.peers();
    this.replicas = replicas;
    this.unassignedLogs = new UnassignedLogs(services, saveDelayNanos, this::handleSavedLog);
  }

  void applyDelta(MetadataDelta delta) {
    ClusterImage image = delta.image();
    environment.store().setRetentionSource(new ImageRetentionSource(image));
    if (brokerEpoch == ControllerSession.UNREGISTERED
        || environment.session().getBrokerEpoch() != brokerEpoch) {
      unassignedLogs.recordRemovals(delta);
    }
    if (environment.session().getBrokerEpoch() != brokerEpoch) {
      changeRegistration(image);
    } else if (brokerEpoch != ControllerSession.UNREGISTERED) {
      services.proposer().applyDelta(delta);
      delta.changedBrokerIds().forEach(peers::handleBrokerChange);
      for (UUID topicId : delta.deletedTopicIds()) {
        applyTopic(delta.previousImage().getTopic(topicId), image);
      }
      for (UUID topicId : delta.reconfiguredTopicIds()) {
        applyTopic(image.getTopic(topicId), image);
      }
      applyPartitions(delta.changedPartitions(), image);
      // Every client of a failed broker is sending requests now.
      peers.flushControls();
      services.proposer().runUrgentReviews();
    }
    environment.runtime().setReplicaCount(replicas.size() + unopenedPartitions.size());
  }

  private void changeRegistration(ClusterImage image) {
    brokerEpoch = environment.session().getBrokerEpoch();
    List<PartitionReplica> previousReplicas = List.copyOf(replicas.values());
    replicas.clear();
    unopenedPartitions.clear();
    previousReplicas.forEach(PartitionReplica::close);
    peers.disconnectAll();
    if (brokerEpoch != ControllerSession.UNREGISTERED) {
      unassignedLogs.removeLogs(image);
      List<PartitionId> partitionIds = image.listPartitionsOfBroker(environment.brokerId());
      if (environment.store().hasLostSyncedData()) {
        // Marks the absent logs as incomplete, also those whose replicas open in later slices.
        partitionIds.forEach(environment.store()::openLog);
      }
      environment.store().acknowledgeLostSyncedData();
      applyPartitions(partitionIds, image);
      LOG.info(
          "Holding {} replicas with brokerEpoch={}",
          replicas.size() + unopenedPartitions.size(),
          brokerEpoch);
    }
  }

  /** Returns whether the stored log belongs to an earlier partition with {@code partitionId}. */
  boolean hasOrphanedLog(PartitionId partitionId) {
    return unassignedLogs.isOrphaned(partitionId);
  }

  private void handleSavedLog(PartitionId partitionId) {
    if (brokerEpoch != ControllerSession.UNREGISTERED) {
      applyPartitions(List.of(partitionId), environment.metadata().getImage());
    }
  }

  private void applyTopic(@Nullable TopicImage topic, ClusterImage image) {
    for (int index = 0; topic != null && index < topic.getPartitionCount(); index++) {
      if (topic.hasReplica(index, environment.brokerId())) {
        applyPartition(new PartitionId(topic.getId(), index), image);
      }
    }
  }

  private void applyPartitions(List<PartitionId> partitionIds, ClusterImage image) {
    long startNanos = environment.loop().getNanos();
    long startCpuNanos = environment.loop().getCpuNanos();
    int gainedCount = 0;
    int lostCount = 0;
    int resumedCount = 0;
    for (PartitionId partitionId : partitionIds) {
      PartitionState previous = findLedState(partitionId);
      applyPartition(partitionId, image);
      PartitionState current = findLedState(partitionId);
      if (previous == null) {
        gainedCount += current == null ? 0 : 1;
      } else if (current == null) {
        lostCount++;
      } else if (previous.elrMask() != 0 && current.elrMask() == 0) {
        resumedCount++;
      }
    }
    if (resumedCount > 0) {
      LOG.info(
          NodeEvent.ELR_RELEASED.getMarker(),
          "Stopped waiting for ELR members in {} partitions at metadata offset {}",
          resumedCount,
          image.getEndOffset());
    }
    gainedCount += openSlice(image);
    if (gainedCount + lostCount > 0) {
      LOG.info(
          NodeEvent.LEADERS_CHANGED.getMarker(),
          "Gained {} and lost {} leaderships at metadata offset {}, with {} changed replicas, in {} us ({} us of CPU)",
          gainedCount,
          lostCount,
          image.getEndOffset(),
          partitionIds.size(),
          TimeUnit.NANOSECONDS.toMicros(environment.loop().getNanos() - startNanos),
          TimeUnit.NANOSECONDS.toMicros(environment.loop().getCpuNanos() - startCpuNanos));
    }
  }

  private void applyPartition(PartitionId partitionId, ClusterImage image) {
    TopicImage topic = image.getTopic(partitionId.topicId());
    PartitionState state = image.getPartition(partitionId);
    PartitionReplica replica = replicas.get(partitionId);
    if (topic == null || state == null || !isAssigned(state)) {
      if (replica != null) {
        replicas.remove(partitionId);
        replica.close();
        unassignedLogs.removeLog(partitionId, image);
      } else if (unopenedPartitions.remove(partitionId)) {
        unassignedLogs.removeLog(partitionId, image);
      }
    } else if (replica != null) {
      replica.applyState(state, topic.getConfig().getEffectiveMinIsr(state));
      peers.resumeParkedOpens(partitionId, state.replicas());
    } else if (topic.getName().equals(TopicImage.OFFSETS_TOPIC_NAME)) {
      unassignedLogs.handleAssignment(partitionId);
      // The group coordinator attaches to its replicas in the same metadata change.
      openReplica(partitionId, image);
    } else {
      unassignedLogs.handleAssignment(partitionId);
      unopenedPartitions.add(partitionId);
    }
  }

  /** Opens the next replicas, schedules the rest, and returns how many of the opened ones lead. */
  private int openSlice(ClusterImage image) {
    int leaderCount = 0;
    for (int count = 0;
        count < environment.config().slicePartitionCount() && !unopenedPartitions.isEmpty();
        count++) {
      PartitionId partitionId = unopenedPartitions.removeFirst();
      openReplica(partitionId, image);
      leaderCount += findLedState(partitionId) == null ? 0 : 1;
    }
    if (!unopenedPartitions.isEmpty() && !sliceScheduled) {
      sliceScheduled = true;
      environment.runtime().countEvent("replication.opening_deferred");
      environment
          .loop()
          .execute(
              () -> {
                sliceScheduled = false;
                applyPartitions(List.of(), environment.metadata().getImage());
              });
    }
    return leaderCount;
  }

  private void openReplica(PartitionId partitionId, ClusterImage image) {
    if (unassignedLogs.isOrphaned(partitionId)) {
      // handleSavedLog opens the replica, with an empty log.
      return;
    }
    TopicImage topic = Objects.requireNonNull(image.getTopic(partitionId.topicId()));
    PartitionState state = topic.getPartition(partitionId.partitionIndex());
    PartitionReplica replica = new PartitionReplica(services, partitionId, state);
    replicas.put(partitionId, replica);
    replica.applyState(state, topic.getConfig().getEffectiveMinIsr(state));
    peers.resumeParkedOpens(partitionId, state.replicas());
  }

  private boolean isAssigned(PartitionState state) {
    return state.getReplicaBit(environment.brokerId()) != 0;
  }

  /** Returns null unless the metadata appoints this broker as the leader. */
  private @Nullable PartitionState findLedState(PartitionId partitionId) {
    PartitionReplica replica = replicas.get(partitionId);
    return replica != null && replica.getState().leaderId() == environment.brokerId()
        ? replica.getState()
        : null;
  }
}
