package io.quorumlog.controller.admin;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.controller.placement.PlacementHints;
import io.quorumlog.controller.placement.ReplicaPlacer;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.NewPartition;
import io.quorumlog.metadata.PartitionState;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.Errors;

/** Validates, places and limits the new partitions of one request. */
final class PartitionAllocator {
  private final ClusterImage image;
  private final ReplicaPlacer placer;
  private final Limits limits;
  private final List<NewPartition> allocated = new ArrayList<>();

  /**
   * The most partitions that one request may add, that the cluster may hold, and that a broker may.
   */
  record Limits(int requestPartitionCount, int clusterPartitionCount, int brokerReplicaCount) {
    static final Limits NONE = new Limits(Integer.MAX_VALUE, Integer.MAX_VALUE, Integer.MAX_VALUE);
  }

  /** {@code requestPartitionCount} estimates how many partitions the request will place. */
  PartitionAllocator(
      ClusterImage image, ReplicaPlacer placer, Limits limits, long requestPartitionCount) {
    this.image = image;
    this.placer = placer;
    this.limits = limits;
    placer.startRequest(image, Math.min(requestPartitionCount, limits.requestPartitionCount));
  }

  List<NewPartition> placePartitions(
      PlacementHints topic, int partitionCount, int replicationFactor) {
    if (replicationFactor < 1 || replicationFactor > PartitionState.MAX_REPLICA_COUNT) {
      throw Errors.INVALID_REPLICATION_FACTOR.exception(
          "Replication factor must be from 1 to %d, or -1 for the default, but is %d."
              .formatted(PartitionState.MAX_REPLICA_COUNT, replicationFactor));
    }
    if (partitionCount < 1) {
      throw Errors.INVALID_PARTITIONS.exception(
          "Number of partitions must be positive, or -1 for the default, but is %d."
              .formatted(partitionCount));
    }
    checkLimits(partitionCount);
    return admitPartitions(placer.placePartitions(image, topic, partitionCount, replicationFactor));
  }

  List<NewPartition> assignPartitions(List<int[]> assignments, int replicationFactor) {
    checkLimits(assignments.size());
    assignments.forEach(replicas -> checkAssignment(replicas, replicationFactor));
    assignments.forEach(replicas -> placer.countPartition(replicas, 1));
    return admitPartitions(assignments);
  }

  /** Adds the records that store the cells to {@code records}, if those create partitions. */
  List<MetadataRecord> addCellRecords(List<MetadataRecord> records) {
    return records.isEmpty()
        ? records
        : Stream.concat(placer.planCellRecords(image).stream(), records.stream()).toList();
  }

  /** Takes the partitions of a request that was only validated out of the placer's counters. */
  void releasePartitions() {
    allocated.forEach(partition -> placer.countPartition(partition.replicas(), -1));
    allocated.clear();
  }

  private void checkLimits(int partitionCount) {
    long requestPartitionCount = (long) allocated.size() + partitionCount;
    if (requestPartitionCount > limits.requestPartitionCount) {
      throw Errors.POLICY_VIOLATION.exception(
          "The request would create %d partitions, which exceeds %s=%d."
              .formatted(
                  requestPartitionCount,
                  TopicSettings.MAX_REQUEST_PARTITION_COUNT.key(),
                  limits.requestPartitionCount));
    }
    long clusterPartitionCount = image.getPartitionCount() + requestPartitionCount;
    if (clusterPartitionCount > limits.clusterPartitionCount) {
      throw Errors.POLICY_VIOLATION.exception(
          "The cluster would have %d partitions, which exceeds %s=%d."
              .formatted(
                  clusterPartitionCount,
                  TopicSettings.MAX_CLUSTER_PARTITION_COUNT.key(),
                  limits.clusterPartitionCount));
    }
  }

  /** Creates partitions that the placer has counted, or takes them out of its counters again. */
  private List<NewPartition> admitPartitions(List<int[]> assignments) {
    try {
      assignments.forEach(replicas -> Arrays.stream(replicas).forEach(this::checkReplicaCount));
      return createPartitions(assignments);
    } catch (ApiException e) {
      assignments.forEach(replicas -> placer.countPartition(replicas, -1));
      throw e;
    }
  }

  private void checkReplicaCount(int brokerId) {
    if (placer.getReplicaCount(brokerId) > limits.brokerReplicaCount) {
      throw Errors.POLICY_VIOLATION.exception(
          "Broker %d would have %d replicas, which exceeds %s=%d."
              .formatted(
                  brokerId,
                  placer.getReplicaCount(brokerId),
                  TopicSettings.MAX_BROKER_REPLICA_COUNT.key(),
                  limits.brokerReplicaCount));
    }
  }

  /**
   * Validates an operator's replica list, of which {@code isNew} selects the brokers that have no
   * copy yet.
   */
  static void checkReplicas(ClusterImage image, int[] replicas, IntPredicate isNew) {
    if (replicas.length < 1 || replicas.length > PartitionState.MAX_REPLICA_COUNT) {
      throw createAssignmentError(
          replicas, "must have 1 to %d replicas".formatted(PartitionState.MAX_REPLICA_COUNT));
    }
    if (Arrays.stream(replicas).distinct().count() != replicas.length) {
      throw createAssignmentError(replicas, "lists a broker more than once");
    }
    if (BrokerIds.countNodes(IntList.of(replicas)) != replicas.length) {
      throw createAssignmentError(replicas, "lists several data directories of one node");
    }
    for (int brokerId : Arrays.stream(replicas).filter(isNew).toArray()) {
      if (image.getBroker(brokerId) == null) {
        throw createAssignmentError(
            replicas, "includes broker %d, which is not registered".formatted(brokerId));
      }
      if (image.getBrokerConfigs().getValue(brokerId, BrokerConfigs.CORDONED)) {
        throw createAssignmentError(
            replicas,
            "includes broker %d, which is cordoned by %s"
                .formatted(brokerId, BrokerConfigs.CORDONED.key()));
      }
    }
  }

  private void checkAssignment(int[] replicas, int replicationFactor) {
    checkReplicas(image, replicas, _ -> true);
    if (replicas.length != replicationFactor) {
      throw createAssignmentError(
          replicas,
          "must have %d replicas, like the other partitions".formatted(replicationFactor));
    }
  }

  /** The active replicas form the ISR, and the first of them leads. */
  private List<NewPartition> createPartitions(List<int[]> assignments) {
    List<NewPartition> partitions = new ArrayList<>(assignments.size());
    for (int[] replicas : assignments) {
      int isrMask = 0;
      for (int index = 0; index < replicas.length; index++) {
        BrokerRegistration broker = Objects.requireNonNull(image.getBroker(replicas[index]));
        isrMask |= broker.state() == BrokerRegistration.State.ACTIVE ? 1 << index : 0;
      }
      if (isrMask == 0) {
        throw createAssignmentError(replicas, "has no active broker");
      }
      partitions.add(
          new NewPartition(replicas, replicas[Integer.numberOfTrailingZeros(isrMask)], isrMask));
    }
    allocated.addAll(partitions);
    return partitions;
  }

  private static RuntimeException createAssignmentError(int[] replicas, String problem) {
    return Errors.INVALID_REPLICA_ASSIGNMENT.exception(
        "The replica assignment %s %s.".formatted(Arrays.toString(replicas), problem));
  }
}
