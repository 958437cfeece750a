package io.quorumlog.controller.admin;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controller.Decision;
import io.quorumlog.controller.leadership.ReplicaChanges;
import io.quorumlog.controller.placement.ReplicaCapacity;
import io.quorumlog.controller.placement.ReplicaPlacer;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.ChangeReplicas;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.admin.AdminRequest.PartitionReassignment;
import io.quorumlog.protocol.admin.TopicResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Decides AlterPartitionReassignments. A refusal is thrown as its Kafka exception. */
final class ReassignmentAdministration {
  private ReassignmentAdministration() {}

  static Decision<TopicResult> reassignPartition(
      ClusterImage image,
      ReplicaPlacer placer,
      ReplicaCapacity capacity,
      PartitionReassignment request,
      boolean pinsTopic) {
    PartitionId partitionId = request.partitionId();
    TopicImage topic = image.getTopic(partitionId.topicId());
    PartitionState state = image.getPartition(partitionId);
    if (topic == null || state == null) {
      throw Errors.UNKNOWN_TOPIC_OR_PARTITION.exception(
          "Partition %s does not exist.".formatted(partitionId));
    }
    ChangeReplicas change =
        request.isCancellation()
            ? planCancellation(topic, state, request)
            : planStart(image, state, request);
    List<MetadataRecord> records = new ArrayList<>();
    if (change != null) {
      reserveReplicas(capacity, state, request.replicas());
      placer.movePartition(state.getTargetReplicas(), request.replicas());
      records.add(change);
    }
    if (pinsTopic && !topic.isPinned()) {
      records.add(new MetadataRecord.PinTopic(topic.getId()));
    }
    return new Decision<>(records, TopicResult.SUCCESS);
  }

  private static void reserveReplicas(
      ReplicaCapacity capacity, PartitionState state, int[] targetReplicas) {
    int[] receiverIds =
        Arrays.stream(targetReplicas)
            .filter(brokerId -> state.getReplicaBit(brokerId) == 0)
            .toArray();
    for (int brokerId : receiverIds) {
      if (capacity.getAvailableCount(brokerId) <= 0) {
        throw Errors.POLICY_VIOLATION.exception(
            "Broker %d would exceed the %d replicas that its heap allows beside the cluster's metadata. Give it more memory, or cordon it and plan the move again."
                .formatted(brokerId, capacity.getMaxCount(brokerId)));
      }
    }
    capacity.reserveReplicas(receiverIds);
  }

  private static @Nullable ChangeReplicas planStart(
      ClusterImage image, PartitionState state, PartitionReassignment request) {
    PartitionAllocator.checkReplicas(
        image, request.replicas(), brokerId -> state.getReplicaBit(brokerId) == 0);
    ChangeReplicas change =
        ReplicaChanges.planStart(request.partitionId(), state, request.replicas());
    if (change != null && change.replicas().length > PartitionState.MAX_REPLICA_COUNT) {
      throw Errors.INVALID_REPLICA_ASSIGNMENT.exception(
          "The old and new replicas together are %d, and the limit is %d: move fewer at a time."
              .formatted(change.replicas().length, PartitionState.MAX_REPLICA_COUNT));
    }
    return change;
  }

  private static @Nullable ChangeReplicas planCancellation(
      TopicImage topic, PartitionState state, PartitionReassignment request) {
    if (!Arrays.equals(state.getOriginalReplicas(), request.replicas())) {
      throw Errors.NO_REASSIGNMENT_IN_PROGRESS.exception("The reassignment has already completed.");
    }
    if (Arrays.equals(state.getTargetReplicas(), request.replicas())) {
      return null;
    }
    int minIsr = topic.getConfig().getEffectiveMinIsr(state);
    if (!ReplicaChanges.canCancel(state, minIsr)) {
      throw Errors.INVALID_REPLICA_ASSIGNMENT.exception(
          "The partition relies on an added replica: the ISR is %s, and a cancellation needs %d of the original replicas %s in it."
              .formatted(
                  Arrays.toString(state.selectReplicas(state.isrMask())),
                  minIsr,
                  Arrays.toString(request.replicas())));
    }
    if (minIsr > 1 && state.isMovingToSoleIsrMember() && state.elrMask() == 0) {
      throw Errors.INVALID_REPLICA_ASSIGNMENT.exception(
          "The move to broker %d is about to complete, and the other replicas are no longer eligible to lead. Reassign the partition to %s instead."
              .formatted(state.leaderId(), Arrays.toString(request.replicas())));
    }
    return ReplicaChanges.planStart(request.partitionId(), state, request.replicas());
  }
}
