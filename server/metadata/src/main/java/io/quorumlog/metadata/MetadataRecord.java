package io.quorumlog.metadata;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.FeatureRange;
import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireTag;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One change to the cluster image. A log entry is a list of them, applied atomically. */
public sealed interface MetadataRecord {
  /** Adds a broker or replaces its previous incarnation. */
  @WireTag(1)
  record RegisterBroker(BrokerRegistration registration) implements MetadataRecord {}

  /** Removes a broker's registration. */
  @WireTag(2)
  record UnregisterBroker(int brokerId) implements MetadataRecord {}

  /** Changes the mutable part of a broker's registration. */
  @WireTag(3)
  record ChangeBroker(
      int brokerId, BrokerRegistration.State state, long walPosition, boolean rolledBack)
      implements MetadataRecord {}

  /** Creates a topic. An {@link AddPartitions} follows in the same batch. */
  @WireTag(4)
  record CreateTopic(UUID topicId, String name, Map<String, String> configOverrides)
      implements MetadataRecord {}

  /**
   * Appends partitions to a topic, with partition epoch 0 and the leader epoch {@link
   * ClusterImage#getMinLeaderEpoch}, or 0 in a new topic, but at least the {@code nextLeaderEpoch}
   * of its name's listed deletion. Where the ISR is below the minimum, nothing can commit, so all
   * other replicas start in the ELR.
   */
  @WireTag(5)
  record AddPartitions(UUID topicId, List<NewPartition> partitions) implements MetadataRecord {}

  /** Deletes a topic and permits brokers to delete its data. */
  @WireTag(6)
  record DeleteTopic(UUID topicId) implements MetadataRecord {}

  /** Replaces all configuration overrides of a topic. */
  @WireTag(7)
  record SetTopicConfig(UUID topicId, Map<String, String> configOverrides)
      implements MetadataRecord {}

  /** Notes that an operator has chosen replicas of a topic. */
  @WireTag(27)
  record PinTopic(UUID topicId) implements MetadataRecord {}

  /** Changes the leadership of partitions of one topic. */
  @WireTag(8)
  record ChangePartitions(UUID topicId, List<PartitionChange> changes) implements MetadataRecord {}

  /** Replaces the recovery states of existing partitions. */
  @WireTag(15)
  record SetRecoveryStates(List<RecoveryState> states) implements MetadataRecord {}

  /** Replaces the recovery histories of existing partitions. */
  @WireTag(17)
  record SetRecoveryHistories(List<RecoveryHistory> histories) implements MetadataRecord {}

  /** Records the synced WAL positions of registered brokers. */
  @WireTag(16)
  record SetWalPositions(Map<Integer, Long> positionsByBrokerId) implements MetadataRecord {}

  /** Replaces {@link ClusterImage#getSlowBrokerIds}. */
  @WireTag(20)
  record SetSlowBrokers(List<Integer> brokerIds) implements MetadataRecord {}

  /** Changes credentials, ACLs and quotas. */
  @WireTag(40)
  record ChangeSecurity(List<SecurityChange> changes) implements MetadataRecord {}

  /** Replaces a partition's replicas. The masks of {@code change} refer to the new ones. */
  @WireTag(9)
  record ChangeReplicas(
      UUID topicId, int[] replicas, @Nullable Reassignment reassignment, PartitionChange change)
      implements MetadataRecord {}

  /** Replaces all dynamic overrides of a broker, or of {@link BrokerConfigs#CLUSTER_DEFAULT}. */
  @WireTag(10)
  record SetBrokerConfig(int brokerId, Map<String, String> configOverrides)
      implements MetadataRecord {}

  /**
   * Raises the feature level. It is alone in its batch, so that a release without that level can
   * still decode it.
   */
  @WireTag(60)
  record SetFeatureLevel(int level) implements MetadataRecord {}

  /** Follows a {@link RegisterBroker} whose process supports other levels than its predecessor. */
  @WireTag(61)
  record SetBrokerFeatureRange(int brokerId, FeatureRange range) implements MetadataRecord {}

  /** Notes the request of a registered broker whose effect is the rest of this batch. */
  @WireTag(62)
  record CompleteRequest(int brokerId, long sequence, long firstPendingSequence, byte[] response)
      implements MetadataRecord {}

  /** Raises {@link ClusterImage#getMinLeaderEpoch} and {@link ClusterImage#getLastBrokerEpoch}. */
  @WireTag(63)
  record SkipEpochs(int minLeaderEpoch, long lastBrokerEpoch) implements MetadataRecord {}

  /** Replaces {@link ClusterImage#getControllerEndpoints}. */
  @WireTag(64)
  record SetControllerEndpoints(List<Endpoint> endpoints) implements MetadataRecord {}

  /** Adds to {@link ClusterImage#getControllerTerms}. */
  @WireTag(65)
  @Since(8)
  record StartControllerTerm(UUID termId) implements MetadataRecord {}

  /** Replaces {@link ClusterImage#getFullBrokerIds}. */
  @WireTag(70)
  record SetFullBrokers(List<Integer> brokerIds) implements MetadataRecord {}

  /** Accompanies the {@link DeleteTopic} of the topic that had {@code name}. */
  @WireTag(80)
  @Since(6)
  record ReserveTopicName(String name, List<Handovers.Condition> conditions)
      implements MetadataRecord {}

  /** Ends reservations, because no broker can acknowledge anything for those deleted topics. */
  @WireTag(81)
  @Since(6)
  record ReleaseTopicNames(List<String> names) implements MetadataRecord {}

  /**
   * An operator's statement that no fenced, unregistered or replaced process of these brokers runs.
   */
  @WireTag(82)
  @Since(6)
  record ConfirmBrokersStopped(List<Integer> brokerIds) implements MetadataRecord {}

  /** Precedes a {@link RegisterBroker} that replaces a process which may still run. */
  @WireTag(83)
  @Since(6)
  record DetachProcess(int brokerId) implements MetadataRecord {}

  /** Like {@link DetachProcess}, if the successor is known to run on a copy of the directory. */
  @WireTag(95)
  @Since(9)
  record DetachOriginalProcess(int brokerId) implements MetadataRecord {}

  /** Follows {@link DetachOriginalProcess} once no membership comes from the copied disk. */
  @WireTag(96)
  @Since(9)
  record ClearKnownCopy(int brokerId) implements MetadataRecord {}

  /** Precedes a {@link RegisterBroker} that succeeds the broker's only detached process. */
  @WireTag(84)
  @Since(6)
  record EndDetachedProcess(int brokerId) implements MetadataRecord {}

  /** Precedes a {@link RegisterBroker} that is taken for a restart without a proof. */
  @WireTag(85)
  @Since(7)
  record PresumeRestart(int brokerId) implements MetadataRecord {}

  /** Adds to {@link Handovers#relocatedBrokerIds}. */
  @WireTag(89)
  @Since(9)
  record MarkBrokersRelocated(List<Integer> brokerIds) implements MetadataRecord {}

  /** A partition's initial state. */
  record NewPartition(int[] replicas, int leaderId, int isrMask) {}

  /**
   * A partition's next state. The partition epoch grows by one. If {@code startsLeaderEpoch}, the
   * leader epoch becomes {@link ClusterImage#getNextLeaderEpoch}.
   *
   * @param additionalMask bit i, up to 62, applies the same change to the partition {@code
   *     partitionIndex + 1 + i}. It is 0 in {@link ChangeReplicas}.
   */
  record PartitionChange(
      int partitionIndex,
      int leaderId,
      boolean startsLeaderEpoch,
      int isrMask,
      int elrMask,
      int unverifiedMask,
      @Since(7) long additionalMask) {
    /** Creates the change of one partition. */
    public PartitionChange(
        int partitionIndex,
        int leaderId,
        boolean startsLeaderEpoch,
        int isrMask,
        int elrMask,
        int unverifiedMask) {
      this(partitionIndex, leaderId, startsLeaderEpoch, isrMask, elrMask, unverifiedMask, 0);
    }

    /** Returns a mask whose bit i selects the partition {@code partitionIndex + i}. */
    public long getIndexMask() {
      return (additionalMask << 1) | 1;
    }

    /** Returns the same change of other partitions. Bit 0 of {@code indexMask} must be set. */
    public PartitionChange withPartitions(int firstIndex, long indexMask) {
      return new PartitionChange(
          firstIndex,
          leaderId,
          startsLeaderEpoch,
          isrMask,
          elrMask,
          unverifiedMask,
          indexMask >>> 1);
    }

    /** Returns one change for each of the partitions. */
    public List<PartitionChange> splitByPartition() {
      List<PartitionChange> changes = new ArrayList<>();
      for (long mask = getIndexMask(); mask != 0; mask &= mask - 1) {
        changes.add(withPartitions(partitionIndex + Long.numberOfTrailingZeros(mask), 1));
      }
      return changes;
    }
  }
}
