package io.quorumlog.controller.leadership;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controller.placement.PlacementLoad;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;

/**
 * Follows the committed image and keeps the partitions that need the controller's attention, so
 * that no periodic task and no takeover scans all partitions. Standbys keep it current too. A
 * partition that merely lacks a follower takes no memory, because the loss of a rack affects all.
 */
public final class PartitionTracker {
  /** The last change of a partition. The maps of these are ordered by it, oldest first. */
  record LastChange(int partitionEpoch, long endOffset, long appliedNanos) {}

  private final Int2IntOpenHashMap leaderCounts = new Int2IntOpenHashMap();
  private final Set<PartitionId> leaderlessPartitions = new LinkedHashSet<>();
  private final Set<PartitionId> suspendedPartitions = new LinkedHashSet<>();
  private final PlacementLoad placementLoad = new PlacementLoad();
  private final FailbackCandidates failbackCandidates = new FailbackCandidates();
  private final Map<PartitionId, LastChange> completableReassignments = new LinkedHashMap<>();

  public void applyDelta(MetadataDelta delta, long nowNanos) {
    for (UUID topicId : delta.deletedTopicIds()) {
      TopicImage topic = Objects.requireNonNull(delta.previousImage().getTopic(topicId));
      placementLoad.countTopic(topic, -1);
      for (int partitionIndex = 0; partitionIndex < topic.getPartitionCount(); partitionIndex++) {
        removePartition(
            new PartitionId(topicId, partitionIndex), topic.getPartition(partitionIndex));
      }
    }
    long endOffset = delta.image().getEndOffset();
    delta.visitChangedPartitions(
        (partitionId, topic, previous, state) -> {
          placementLoad.applyChange(previous, state);
          if (previous != null) {
            removePartition(partitionId, previous);
          }
          addPartition(
              partitionId,
              topic,
              state,
              new LastChange(state.partitionEpoch(), endOffset, nowNanos));
          if (state.reassignment() != null) {
            trackReassignment(delta.image(), partitionId, nowNanos);
          }
        });
    for (UUID topicId : delta.reconfiguredTopicIds()) {
      TopicImage topic = Objects.requireNonNull(delta.image().getTopic(topicId));
      for (int partitionIndex : topic.listReassigningPartitions()) {
        trackReassignment(delta.image(), new PartitionId(topicId, partitionIndex), nowNanos);
      }
      if (topic.getConfig().minInSyncReplicas()
          != Objects.requireNonNull(delta.previousImage().getTopic(topicId))
              .getConfig()
              .minInSyncReplicas()) {
        trackMinIsr(topic);
      }
    }
  }

  public PlacementLoad getPlacementLoad() {
    return placementLoad;
  }

  public int getLeaderCount(int brokerId) {
    return leaderCounts.get(brokerId);
  }

  public Set<PartitionId> getLeaderlessPartitions() {
    return Collections.unmodifiableSet(leaderlessPartitions);
  }

  /** Returns the partitions that have a leader and an ELR, and are below their min ISR. */
  public Set<PartitionId> getSuspendedPartitions() {
    return Collections.unmodifiableSet(suspendedPartitions);
  }

  FailbackCandidates getFailbackCandidates() {
    return failbackCandidates;
  }

  Map<PartitionId, LastChange> getCompletableReassignments() {
    return Collections.unmodifiableMap(completableReassignments);
  }

  private void trackReassignment(ClusterImage image, PartitionId partitionId, long nowNanos) {
    TopicImage topic = Objects.requireNonNull(image.getTopic(partitionId.topicId()));
    PartitionState state = topic.getPartition(partitionId.partitionIndex());
    if (ReplicaChanges.canComplete(state, topic.getConfig())) {
      completableReassignments.putIfAbsent(
          partitionId, new LastChange(state.partitionEpoch(), image.getEndOffset(), nowNanos));
    } else {
      completableReassignments.remove(partitionId);
    }
  }

  private void trackMinIsr(TopicImage topic) {
    for (int index = 0; index < topic.getPartitionCount(); index++) {
      var partitionId = new PartitionId(topic.getId(), index);
      if (isSuspended(topic, topic.getPartition(index))) {
        suspendedPartitions.add(partitionId);
      } else {
        suspendedPartitions.remove(partitionId);
      }
    }
  }

  private static boolean isSuspended(TopicImage topic, PartitionState state) {
    return state.leaderId() != PartitionState.NO_LEADER
        && state.elrMask() != 0
        && state.countNodes(state.isrMask()) < topic.getConfig().getEffectiveMinIsr(state);
  }

  private void addPartition(
      PartitionId partitionId, TopicImage topic, PartitionState state, LastChange lastChange) {
    if (state.leaderId() == PartitionState.NO_LEADER) {
      leaderlessPartitions.add(partitionId);
      return;
    }
    leaderCounts.addTo(state.leaderId(), 1);
    if (isSuspended(topic, state)) {
      suspendedPartitions.add(partitionId);
    }
    failbackCandidates.addPartition(partitionId, state, lastChange);
  }

  /** {@code state} is the one with which the partition was added. */
  private void removePartition(PartitionId partitionId, PartitionState state) {
    if (state.leaderId() == PartitionState.NO_LEADER) {
      leaderlessPartitions.remove(partitionId);
      return;
    }
    leaderCounts.addTo(state.leaderId(), -1);
    if (state.elrMask() != 0) {
      suspendedPartitions.remove(partitionId);
    }
    failbackCandidates.removePartition(partitionId, state);
    if (state.reassignment() != null) {
      completableReassignments.remove(partitionId);
    }
  }
}
