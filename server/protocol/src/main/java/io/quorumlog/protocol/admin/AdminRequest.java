package io.quorumlog.protocol.admin;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.common.wire.WireTag;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A request that a broker forwards to the active controller, which answers with one {@link
 * TopicResult} per listed topic. The broker repeats a request after a controller failover, so each
 * type is idempotent.
 */
public sealed interface AdminRequest {
  WireCodec<AdminRequest> CODEC = WireCodec.forType(AdminRequest.class);

  /** Selects the controller's default partition count or replication factor. */
  int USE_DEFAULT = -1;

  /** Returns the quota that this request's created or deleted partitions are charged to. */
  default @Nullable MutationQuota quota() {
    return null;
  }

  /** Changes nothing. Its answer shows that the broker's image includes all earlier changes. */
  @WireTag(1)
  record Synchronize() implements AdminRequest {}

  /** Creates topics for {@code principal}, whose topics are placed together. */
  @WireTag(2)
  record CreateTopics(
      List<TopicCreation> topics,
      boolean validateOnly,
      String principal,
      @Since(8) @Nullable MutationQuota quota)
      implements AdminRequest {
    public CreateTopics(List<TopicCreation> topics, boolean validateOnly, String principal) {
      this(topics, validateOnly, principal, null);
    }
  }

  /** Appends partitions to topics. */
  @WireTag(3)
  record GrowTopics(
      List<TopicGrowth> topics, boolean validateOnly, @Since(8) @Nullable MutationQuota quota)
      implements AdminRequest {
    public GrowTopics(List<TopicGrowth> topics, boolean validateOnly) {
      this(topics, validateOnly, null);
    }
  }

  /** Changes the configuration overrides of topics and brokers. */
  @WireTag(4)
  record ConfigureResources(List<ResourceConfiguration> resources, boolean validateOnly)
      implements AdminRequest {}

  /**
   * Stores the object store's bucket and prefix under {@code configId}: a broker's id, or {@code
   * BrokerConfigs.STORE_LOCATION} for the cluster.
   */
  @WireTag(70)
  @Since(9)
  record SetStoreLocation(int configId, String location) implements AdminRequest {}

  /** Removes partitions from the {@code PendingDeletion} with {@code orderId}. */
  @WireTag(71)
  @Since(9)
  record CompleteRemoteDeletion(UUID topicId, long orderId, List<Integer> partitionIndexes)
      implements AdminRequest {}

  /** Deletes topics that the broker has seen in a current image, so an absent one is a success. */
  @WireTag(5)
  record DeleteTopics(List<UUID> topicIds, @Since(8) @Nullable MutationQuota quota)
      implements AdminRequest {
    public DeleteTopics(List<UUID> topicIds) {
      this(topicIds, null);
    }
  }

  /** Elects the preferred replicas, or else the best logs of partitions that have no candidate. */
  @WireTag(6)
  record ElectLeaders(List<PartitionId> partitionIds, boolean isPreferred)
      implements AdminRequest {}

  /** Declares the disks of fenced brokers lost. */
  @WireTag(7)
  record UnregisterBrokers(List<Integer> brokerIds) implements AdminRequest {}

  /**
   * Like {@link UnregisterBrokers}, but fails for a broker that has a replica, registered or not.
   */
  @WireTag(60)
  record UnregisterEmptyBrokers(List<Integer> brokerIds) implements AdminRequest {}

  /**
   * Starts, redirects or cancels reassignments.
   *
   * @param pinsTopics whether an operator chose the replicas, so that the balancer must keep them
   */
  @WireTag(8)
  record ReassignPartitions(List<PartitionReassignment> partitions, boolean pinsTopics)
      implements AdminRequest {
    /** The client id of {@code rebalance} and {@code decommission}, whose moves pin no topic. */
    public static final String PLANNER_CLIENT_ID = "quorumlog-operations";
  }

  /**
   * The next replicas of one partition.
   *
   * @param replicas the target. For a cancellation they are the original replicas, by which the
   *     controller tells a repeat from a cancellation that comes too late.
   */
  record PartitionReassignment(PartitionId partitionId, int[] replicas, boolean isCancellation) {}

  /**
   * Changes credentials, ACLs or quotas. Each item has one result, and is a list of encoded {@code
   * SecurityChange}s.
   */
  @WireTag(40)
  record ChangeSecurity(List<List<byte[]>> items) implements AdminRequest {}

  /**
   * One new topic.
   *
   * @param idHighBits the random high half of the topic id, by which the controller recognizes a
   *     repeat. The controller chooses the low half, so a repeat that arrives after the topic was
   *     deleted cannot reuse the deleted id.
   * @param assignments the replicas of each partition, or none to let the controller place them
   */
  record TopicCreation(
      long idHighBits,
      String name,
      int partitionCount,
      int replicationFactor,
      List<int[]> assignments,
      List<ConfigChange> configs) {}

  /**
   * The growth of one topic.
   *
   * @param partitionCount the new total, which the broker has checked against a current image
   * @param assignments the replicas of the last partitions of the grown topic, or none
   */
  record TopicGrowth(UUID topicId, int partitionCount, List<int[]> assignments) {}

  /** The configuration changes of one topic or broker. */
  sealed interface ResourceConfiguration {
    /** Returns whether the changes start from the defaults and not from the current overrides. */
    boolean replacesAll();

    List<ConfigChange> changes();
  }

  /** The configuration changes of one topic. */
  @WireTag(1)
  record TopicConfiguration(UUID topicId, boolean replacesAll, List<ConfigChange> changes)
      implements ResourceConfiguration {}

  /** The configuration changes of one broker, or of all if {@code brokerId} is -1. */
  @WireTag(2)
  record BrokerConfiguration(int brokerId, boolean replacesAll, List<ConfigChange> changes)
      implements ResourceConfiguration {}

  /** A change of one key. {@code operationId} is the id of an {@code AlterConfigOp.OpType}. */
  record ConfigChange(String key, int operationId, @Nullable String value) {}
}
