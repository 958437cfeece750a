package io.quorumlog.controller.leadership;

import io.quorumlog.common.PartitionId;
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
 * that no periodic task and no takeover scans all partitions. Standbys keep it current too.
 */
public final class PartitionTracker {
  /** The last change of a partition. The maps of these are ordered by it, oldest first. */
  record LastChange(int partitionEpoch, long endOffset, long appliedNanos) {}

  private final Int2IntOpenHashMap leaderCounts = new Int2IntOpenHashMap();
  private final Set<PartitionId> leaderlessPartitions = new LinkedHashSet<>();
  private final Set<PartitionId> ledPartitionsWithElr = new LinkedHashSet<>();
  private final FailbackCandidates failbackCandidates = new FailbackCandidates();
  private final Map<PartitionId, LastChange> completableReassignments = new LinkedHashMap<>();

  public void applyDelta(MetadataDelta delta, long nowNanos) {
    for (UUID topicId : delta.deletedTopicIds()) {
      TopicImage topic = Objects.requireNonNull(delta.previousImage().getTopic(topicId));
      for (int partitionIndex = 0; partitionIndex < topic.getPartitionCount(); partitionIndex++) {
        removePartition(
            new PartitionId(topicId, partitionIndex), topic.getLeaderId(partitionIndex));
      }
    }
    TopicImage changedTopic = null;
    TopicImage previousTopic = null;
    for (PartitionId partitionId : delta.changedPartitions()) {
      // The partitions of a topic are adjacent, so they share the lookups.
      if (changedTopic == null || !changedTopic.getId().equals(partitionId.topicId())) {
        changedTopic = Objects.requireNonNull(delta.image().getTopic(partitionId.topicId()));
        previousTopic = delta.previousImage().getTopic(partitionId.topicId());
      }
      if (previousTopic != null
          && partitionId.partitionIndex() < previousTopic.getPartitionCount()) {
        removePartition(partitionId, previousTopic.getLeaderId(partitionId.partitionIndex()));
      }
      PartitionState state = changedTopic.getPartition(partitionId.partitionIndex());
      var lastChange =
          new LastChange(state.partitionEpoch(), delta.image().getEndOffset(), nowNanos);
      addPartition(partitionId, state, lastChange);
      if (state.reassignment() != null) {
        trackReassignment(delta.image(), partitionId, nowNanos);
      }
    }
    for (UUID topicId : delta.reconfiguredTopicIds()) {
      for (int partitionIndex :
          Objects.requireNonNull(delta.image().getTopic(topicId)).listReassigningPartitions()) {
        trackReassignment(delta.image(), new PartitionId(topicId, partitionIndex), nowNanos);
      }
    }
  }

  public int getLeaderCount(int brokerId) {
    return leaderCounts.get(brokerId);
  }

  public Set<PartitionId> getLeaderlessPartitions() {
    return Collections.unmodifiableSet(leaderlessPartitions);
  }

  public Set<PartitionId> getLedPartitionsWithElr() {
    return Collections.unmodifiableSet(ledPartitionsWithElr);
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

  private void addPartition(PartitionId partitionId, PartitionState state, LastChange lastChange) {
    if (state.leaderId() == PartitionState.NO_LEADER) {
      leaderlessPartitions.add(partitionId);
      return;
    }
    leaderCounts.addTo(state.leaderId(), 1);
    if (state.elrMask() != 0) {
      ledPartitionsWithElr.add(partitionId);
    }
    failbackCandidates.addPartition(partitionId, state, lastChange);
  }

  private void removePartition(PartitionId partitionId, int leaderId) {
    if (leaderId == PartitionState.NO_LEADER) {
      leaderlessPartitions.remove(partitionId);
      return;
    }
    leaderCounts.addTo(leaderId, -1);
    ledPartitionsWithElr.remove(partitionId);
    failbackCandidates.removePartition(partitionId);
    completableReassignments.remove(partitionId);
  }
}
