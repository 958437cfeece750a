package io.quorumlog.metadata;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.PartitionId;
import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * All cluster metadata at one log offset. Immutable. Collections have the same order on every node.
 */
public interface ClusterImage {
  /** Returns the offset after the last applied entry. */
  long getEndOffset();

  /** Returns the highest broker epoch ever assigned or skipped, or 0. */
  long getLastBrokerEpoch();

  /** Returns the lowest leader epoch that any existing topic may still start. */
  int getMinLeaderEpoch();

  /** Returns the leader epoch that the next election of {@code partition} would start. */
  default int getNextLeaderEpoch(PartitionState partition) {
    return new LeaderEpochRule(getMinLeaderEpoch(), getFeatures().level())
        .computeNextEpoch(partition.leaderEpoch());
  }

  CompletedRequests getCompletedRequests();

  /** Returns the voters' addresses as an active controller last saw them, or none. */
  List<Endpoint> getControllerEndpoints();

  ControllerTerms getControllerTerms();

  @Nullable BrokerRegistration getBroker(int brokerId);

  /** Returns all registered brokers, by id. */
  Collection<BrokerRegistration> getBrokers();

  BrokerConfigs getBrokerConfigs();

  @Nullable TopicImage getTopic(UUID topicId);

  @Nullable TopicImage getTopic(String name);

  Collection<TopicImage> getTopics();

  TopicDeletions getTopicDeletions();

  Handovers getHandovers();

  @Nullable PartitionState getPartition(PartitionId partitionId);

  RecoveryStates getRecoveryStates();

  /**
   * Returns the brokers that run but are slow. They lead a partition, or are in its ISR, only where
   * it needs them.
   */
  SortedSet<Integer> getSlowBrokerIds();

  /**
   * Returns the brokers that refuse producers for lack of disk space. They lead a partition only if
   * its ISR has no other broker.
   */
  SortedSet<Integer> getFullBrokerIds();

  SecurityImage getSecurity();

  FeatureImage getFeatures();

  /** Returns the number of partitions in all topics. */
  int getPartitionCount();

  /**
   * Returns the partitions with a replica on {@code brokerId}, in ascending order and in time
   * proportional to their number.
   */
  PartitionList listPartitionsOfBroker(int brokerId);

  /** Returns the ids of the brokers that have a replica, registered or not, in ascending order. */
  List<Integer> listReplicaHolders();

  /**
   * Returns the image after one atomic batch, with the end offset {@code endOffset}. Costs
   * O(changes).
   */
  MetadataDelta applyRecords(long endOffset, List<MetadataRecord> records);

  /**
   * Like {@link #applyRecords} for an encoded batch, which must never be modified. A broker's image
   * decodes the changes of other brokers' partitions only when their topic is read.
   */
  MetadataDelta applyBatch(long endOffset, byte[] payload);
}
