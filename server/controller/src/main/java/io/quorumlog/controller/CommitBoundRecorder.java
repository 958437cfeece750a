package io.quorumlog.controller;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controller.leadership.PartitionTracker;
import io.quorumlog.controllerclient.LocalReplicas.ReplicaPosition;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.RecoveryState;
import io.quorumlog.metadata.RecoveryState.CommitBound;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Records the high watermark of each leader whose ISR has fallen below its minimum. Nothing commits
 * from then on, so an ELR member that reaches this bound is complete, even after a power loss and
 * without that leader. Each active controller asks a leader once: without its answer, an election
 * waits for it.
 */
final class CommitBoundRecorder {
  private final ControllerContext context;
  private final DecisionPipeline pipeline;

  CommitBoundRecorder(ControllerContext context, DecisionPipeline pipeline) {
    this.context = context;
    this.pipeline = pipeline;
    probeLeaders(context.committed().getImage(), context.tracker().getSuspendedPartitions());
  }

  /** Follows the committed image. */
  void handleDelta(MetadataDelta delta) {
    if (context.tracker().getSuspendedPartitions().isEmpty()) {
      return;
    }
    ClusterImage image = delta.image();
    Set<PartitionId> partitionIds = listAffectedPartitions(delta);
    // The high watermark of a new leader is not current, so it bounds nothing.
    partitionIds.removeIf(
        partitionId ->
            !hadLeaderEpoch(
                delta.previousImage().getPartition(partitionId),
                Objects.requireNonNull(image.getPartition(partitionId)).leaderEpoch()));
    probeLeaders(image, partitionIds);
  }

  /** Each of {@code candidateIds} must be suspended in {@code image}. */
  private void probeLeaders(ClusterImage image, Set<PartitionId> candidateIds) {
    Map<Integer, List<PartitionId>> partitionsByLeaderId = new TreeMap<>();
    for (PartitionId partitionId : candidateIds) {
      PartitionState state = Objects.requireNonNull(image.getPartition(partitionId));
      if (image.getRecoveryStates().getState(partitionId).commitBound() == null) {
        partitionsByLeaderId
            .computeIfAbsent(state.leaderId(), _ -> new ArrayList<>())
            .add(partitionId);
      }
    }
    partitionsByLeaderId.forEach(
        (leaderId, partitionIds) -> probeLeader(image, leaderId, partitionIds));
  }

  /**
   * Returns the suspended partitions that {@code delta} affects. A change of a topic's settings can
   * drop a bound, or invalidate the answer that is awaited.
   */
  private Set<PartitionId> listAffectedPartitions(MetadataDelta delta) {
    Set<PartitionId> partitionIds = new LinkedHashSet<>();
    delta.visitChangedGroups(
        (_, group) -> {
          if (PartitionTracker.isSuspended(group.topic(), group.state())) {
            partitionIds.addAll(group.listPartitionIds());
          }
        });
    if (!delta.reconfiguredTopicIds().isEmpty()) {
      Set<UUID> topicIds = Set.copyOf(delta.reconfiguredTopicIds());
      for (PartitionId partitionId : context.tracker().getSuspendedPartitions()) {
        if (topicIds.contains(partitionId.topicId())) {
          partitionIds.add(partitionId);
        }
      }
    }
    return partitionIds;
  }

  private static boolean hadLeaderEpoch(@Nullable PartitionState previous, int leaderEpoch) {
    return previous != null && previous.leaderEpoch() == leaderEpoch;
  }

  private void probeLeader(ClusterImage image, int leaderId, List<PartitionId> partitionIds) {
    BrokerRegistration leader = Objects.requireNonNull(image.getBroker(leaderId));
    PositionProbe.requestPositions(
        context,
        pipeline,
        leader,
        partitionIds,
        positions -> recordBounds(image, partitionIds, positions));
  }

  private void recordBounds(
      ClusterImage probedImage, List<PartitionId> partitionIds, List<ReplicaPosition> positions) {
    if (pipeline.hasLoweredMinIsrSince(probedImage)) {
      // The leader may commit again, even if the min ISR has been restored since.
      pipeline.runAfterCommit(() -> repeatProbe(partitionIds));
      return;
    }
    ClusterImage image = pipeline.getImage();
    List<RecoveryState> states = new ArrayList<>();
    for (int index = 0; index < partitionIds.size(); index++) {
      PartitionId partitionId = partitionIds.get(index);
      PartitionState probed = Objects.requireNonNull(probedImage.getPartition(partitionId));
      ReplicaPosition position = positions.get(index);
      if (position.isHighWatermarkCurrent()
          && isUnchanged(probed, image.getPartition(partitionId))) {
        states.add(
            image
                .getRecoveryStates()
                .getState(partitionId)
                .withCommitBound(new CommitBound(probed.leaderEpoch(), position.highWatermark())));
      }
    }
    if (!states.isEmpty()) {
      context.runtime().countEvent("controller.commit_bounds_recorded");
      pipeline.appendRecords(List.of(new MetadataRecord.SetRecoveryStates(states)));
    }
  }

  private void repeatProbe(List<PartitionId> partitionIds) {
    Set<PartitionId> candidateIds = new LinkedHashSet<>(partitionIds);
    candidateIds.retainAll(context.tracker().getSuspendedPartitions());
    probeLeaders(context.committed().getImage(), candidateIds);
  }

  /** After a change of the partition, the leader may have committed again. */
  private static boolean isUnchanged(PartitionState probed, @Nullable PartitionState current) {
    return current != null && current.partitionEpoch() == probed.partitionEpoch();
  }
}
