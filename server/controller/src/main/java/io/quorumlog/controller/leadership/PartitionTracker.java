package io.quorumlog.controller.leadership;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controller.placement.PlacementLoad;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.PartitionGroup;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Collections;
import java.util.LinkedHashMap;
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
  private final Set<PartitionId> leaderlessPartitions = new PartitionSet();
  private final Set<PartitionId> suspendedPartitions = new PartitionSet();
  private final PlacementLoad placementLoad = new PlacementLoad();
  private final FailbackCandidates failbackCandidates = new FailbackCandidates();
  private final Map<PartitionId, LastChange> completableReassignments = new LinkedHashMap<>();

  public void applyDelta(MetadataDelta delta, long nowNanos) {
    for (UUID topicId : delta.deletedTopicIds()) {
      TopicImage topic = Objects.requireNonNull(delta.previousImage().getTopic(topicId));
      placementLoad.countTopic(topic, -1);
      topic.listGroups().forEach(group -> removeGroup(group, group.state()));
    }
    delta.visitChangedGroups(
        (previous, group) -> {
          placementLoad.applyChange(previous, group);
          if (previous != null) {
            removeGroup(group, previous);
          }
          addGroup(group, delta.image().getEndOffset(), nowNanos);
          if (group.state().reassignment() != null) {
            group.listPartitionIds().forEach(id -> trackReassignment(delta.image(), id, nowNanos));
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

  /** Returns whether {@code state} belongs in {@link #getSuspendedPartitions}. */
  public static boolean isSuspended(TopicImage topic, PartitionState state) {
    return state.leaderId() != PartitionState.NO_LEADER
        && state.elrMask() != 0
        && state.countNodes(state.isrMask()) < topic.getConfig().getEffectiveMinIsr(state);
  }

  private void addGroup(PartitionGroup group, long endOffset, long nowNanos) {
    PartitionState state = group.state();
    if (state.leaderId() == PartitionState.NO_LEADER) {
      leaderlessPartitions.addAll(group.listPartitionIds());
      return;
    }
    leaderCounts.addTo(state.leaderId(), group.getPartitionCount());
    if (isSuspended(group.topic(), state)) {
      suspendedPartitions.addAll(group.listPartitionIds());
    }
    failbackCandidates.addGroup(group, endOffset, nowNanos);
  }

  /** {@code state} is the one with which the partitions were added. */
  private void removeGroup(PartitionGroup group, PartitionState state) {
    if (state.leaderId() == PartitionState.NO_LEADER) {
      group.listPartitionIds().forEach(leaderlessPartitions::remove);
      return;
    }
    leaderCounts.addTo(state.leaderId(), -group.getPartitionCount());
    if (state.elrMask() != 0 && !suspendedPartitions.isEmpty()) {
      group.listPartitionIds().forEach(suspendedPartitions::remove);
    }
    failbackCandidates.removeGroup(group, state);
    if (state.reassignment() != null) {
      group.listPartitionIds().forEach(completableReassignments::remove);
    }
  }
}
