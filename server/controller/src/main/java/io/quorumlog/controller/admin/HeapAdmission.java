package io.quorumlog.controller.admin;

import io.quorumlog.controller.Decision;
import io.quorumlog.controller.liveness.NodeHeaps;
import io.quorumlog.controller.placement.ReplicaCapacity;
import io.quorumlog.controller.placement.ReplicaPlacer;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataFootprint;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.admin.TopicResult;
import io.quorumlog.runtime.MemoryBudget;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a change that would raise some node's metadata and replicas above their share of its
 * heap. That node would otherwise exit, and again after each restart.
 */
record HeapAdmission(NodeHeaps heaps, ReplicaPlacer placer) {
  /**
   * An operator needs these to free disk space or to restore writes, also on a node above its
   * limit.
   */
  private static final Set<String> EXEMPT_TOPIC_KEYS =
      Set.of(
          "retention.ms",
          "retention.bytes",
          "min.insync.replicas",
          "unclean.leader.election.enable");

  private static final int MAX_EXEMPT_VALUE_LENGTH = 20;

  /**
   * One topic's part of the load reports, of their history, and of the model that the active
   * controller builds for each balancer plan.
   */
  private static final long CONTROLLER_TOPIC_BYTES = 700;

  /**
   * A controller's state for a partition in an outage: its commit bound or its pending failback,
   * and the answer of each replica while it has no leader. Its traffic takes less.
   */
  private static final long CONTROLLER_PARTITION_BYTES = 100;

  private static final long CONTROLLER_REPLICA_BYTES = 32;

  /** Returns {@code decision}, or one without records in which its successful items have failed. */
  Decision<List<TopicResult>> admitDecision(
      ClusterImage image, Decision<List<TopicResult>> decision) {
    String violation = findViolation(image, decision.records());
    if (violation == null) {
      return decision;
    }
    TopicResult failure = TopicResult.createFailure(Errors.POLICY_VIOLATION, violation);
    return new Decision<>(
        List.of(),
        decision.response().stream()
            .map(result -> result.errorCode() == Errors.NONE.code() ? failure : result)
            .toList());
  }

  ReplicaCapacity createReplicaCapacity(ClusterImage image) {
    return new ReplicaCapacity(image, heaps.getHeapBytesByBrokerId());
  }

  /** Returns whether {@code record} only removes topic settings or sets exempt ones. */
  private static boolean isExemptChange(ClusterImage image, MetadataRecord record) {
    if (!(record instanceof MetadataRecord.SetTopicConfig(var topicId, var overrides))) {
      return false;
    }
    TopicImage topic = image.getTopic(topicId);
    return topic != null
        && overrides.entrySet().stream()
            .filter(
                entry ->
                    !entry.getValue().equals(topic.getConfig().overrides().get(entry.getKey())))
            .allMatch(
                entry ->
                    EXEMPT_TOPIC_KEYS.contains(entry.getKey())
                        && entry.getValue().length() <= MAX_EXEMPT_VALUE_LENGTH);
  }

  /** The placer must have counted the partitions of {@code records}. */
  @Nullable String findViolation(ClusterImage image, List<MetadataRecord> records) {
    long growthBytes = 0;
    boolean addsPartitions = false;
    int topicCount = image.getTopics().size();
    for (MetadataRecord record : records) {
      growthBytes += MetadataFootprint.estimateGrowth(image, record);
      addsPartitions |= record instanceof MetadataRecord.AddPartitions;
      topicCount += record instanceof MetadataRecord.CreateTopic ? 1 : 0;
    }
    if (growthBytes <= 0 || records.stream().allMatch(record -> isExemptChange(image, record))) {
      return null;
    }
    if (!addsPartitions) {
      // Only a request that places partitions has made the placer's counts current.
      placer.updateCounts(image);
    }
    long metadataBytes = MetadataFootprint.estimateImage(image) + growthBytes;
    Map<Integer, Long> heapBytesByNodeId = new TreeMap<>(heaps.getHeapBytesByBrokerId());
    heapBytesByNodeId.keySet().removeIf(brokerId -> image.getBroker(brokerId) == null);
    Map<Integer, Long> heapBytesByControllerId = heaps.getHeapBytesByControllerId();
    heapBytesByControllerId.forEach(
        (nodeId, heapBytes) -> heapBytesByNodeId.merge(nodeId, heapBytes, Math::min));
    for (Map.Entry<Integer, Long> node : heapBytesByNodeId.entrySet()) {
      int replicaCount =
          image.getBroker(node.getKey()) == null ? 0 : placer.getReplicaCount(node.getKey());
      long requiredBytes = MemoryBudget.computeStoredStateBytes(replicaCount, metadataBytes);
      if (heapBytesByControllerId.containsKey(node.getKey())) {
        requiredBytes +=
            CONTROLLER_TOPIC_BYTES * topicCount
                + CONTROLLER_PARTITION_BYTES * placer.getPartitionCount()
                + CONTROLLER_REPLICA_BYTES * placer.getTotalReplicaCount();
      }
      long limitBytes = MemoryBudget.computeStoredStateLimit(node.getValue());
      // New partitions leave room for the throttles and ACLs that operating a full cluster needs.
      limitBytes -= addsPartitions ? limitBytes / 32 : 0;
      if (requiredBytes > limitBytes) {
        return "Node %d would need %d bytes for the cluster's metadata and its %d replicas, and its heap of %d bytes allows %d. Give it more memory, or delete topics, settings or ACLs."
            .formatted(node.getKey(), requiredBytes, replicaCount, node.getValue(), limitBytes);
      }
    }
    return null;
  }
}
