package io.quorumlog.metadata;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.PartitionId;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The implementation of {@link ClusterImage}. {@link ImageEditor} builds each from its predecessor.
 */
final class ColumnarImage implements ClusterImage {
  static final ColumnarImage EMPTY = createEmpty(BrokerPartitionIndex.EMPTY);

  final BrokerTable brokers;
  final TopicTable topics;
  final BrokerPartitionIndex brokerIndex;
  private final BrokerConfigs brokerConfigs;
  private final long endOffset;
  private final long lastBrokerEpoch;
  private final int minLeaderEpoch;
  private final CompletedRequests completedRequests;
  private final List<Endpoint> controllerEndpoints;
  private final ControllerTerms controllerTerms;
  private final int partitionCount;
  private final RecoveryStates recoveryStates;
  private final SortedSet<Integer> slowBrokerIds;
  private final SortedSet<Integer> fullBrokerIds;
  private final TopicDeletions topicDeletions;
  private final Handovers handovers;
  private final SecurityImage security;
  private final FeatureImage features;

  ColumnarImage(
      long endOffset,
      long lastBrokerEpoch,
      int minLeaderEpoch,
      CompletedRequests completedRequests,
      List<Endpoint> controllerEndpoints,
      ControllerTerms controllerTerms,
      BrokerTable brokers,
      BrokerConfigs brokerConfigs,
      TopicTable topics,
      int partitionCount,
      BrokerPartitionIndex brokerIndex,
      RecoveryStates recoveryStates,
      SortedSet<Integer> slowBrokerIds,
      SortedSet<Integer> fullBrokerIds,
      TopicDeletions topicDeletions,
      Handovers handovers,
      SecurityImage security,
      FeatureImage features) {
    this.recoveryStates = recoveryStates;
    this.slowBrokerIds = Collections.unmodifiableSortedSet(slowBrokerIds);
    this.fullBrokerIds = Collections.unmodifiableSortedSet(fullBrokerIds);
    this.topicDeletions = topicDeletions;
    this.handovers = handovers;
    this.security = security;
    this.features = features;
    this.endOffset = endOffset;
    this.lastBrokerEpoch = lastBrokerEpoch;
    this.minLeaderEpoch = minLeaderEpoch;
    this.completedRequests = completedRequests;
    this.controllerEndpoints = controllerEndpoints;
    this.controllerTerms = controllerTerms;
    this.brokers = brokers;
    this.brokerConfigs = brokerConfigs;
    this.topics = topics;
    this.partitionCount = partitionCount;
    this.brokerIndex = brokerIndex;
  }

  static ColumnarImage createEmpty(BrokerPartitionIndex emptyIndex) {
    return new ColumnarImage(
        0,
        0,
        0,
        CompletedRequests.EMPTY,
        List.of(),
        ControllerTerms.EMPTY,
        BrokerTable.EMPTY,
        BrokerConfigs.EMPTY,
        TopicTable.EMPTY,
        0,
        emptyIndex,
        RecoveryStates.EMPTY,
        new TreeSet<>(),
        new TreeSet<>(),
        TopicDeletions.EMPTY,
        Handovers.EMPTY,
        SecurityImage.EMPTY,
        FeatureImage.EMPTY);
  }

  @Override
  public long getEndOffset() {
    return endOffset;
  }

  @Override
  public long getLastBrokerEpoch() {
    return lastBrokerEpoch;
  }

  @Override
  public int getMinLeaderEpoch() {
    return minLeaderEpoch;
  }

  @Override
  public CompletedRequests getCompletedRequests() {
    return completedRequests;
  }

  @Override
  public List<Endpoint> getControllerEndpoints() {
    return controllerEndpoints;
  }

  @Override
  public ControllerTerms getControllerTerms() {
    return controllerTerms;
  }

  @Override
  public @Nullable BrokerRegistration getBroker(int brokerId) {
    return brokers.findBroker(brokerId);
  }

  @Override
  public Collection<BrokerRegistration> getBrokers() {
    return brokers;
  }

  @Override
  public BrokerConfigs getBrokerConfigs() {
    return brokerConfigs;
  }

  @Override
  public @Nullable TopicImage getTopic(UUID topicId) {
    return topics.getTopic(topicId);
  }

  @Override
  public @Nullable TopicImage getTopic(String name) {
    return topics.getTopic(name);
  }

  @Override
  public Collection<TopicImage> getTopics() {
    return Collections.unmodifiableCollection(topics);
  }

  @Override
  public @Nullable PartitionState getPartition(PartitionId partitionId) {
    TopicImage topic = topics.getTopic(partitionId.topicId());
    int partitionIndex = partitionId.partitionIndex();
    return topic == null || partitionIndex < 0 || partitionIndex >= topic.getPartitionCount()
        ? null
        : topic.getPartition(partitionIndex);
  }

  @Override
  public RecoveryStates getRecoveryStates() {
    return recoveryStates;
  }

  @Override
  public SortedSet<Integer> getFullBrokerIds() {
    return fullBrokerIds;
  }

  @Override
  public TopicDeletions getTopicDeletions() {
    return topicDeletions;
  }

  @Override
  public SortedSet<Integer> getSlowBrokerIds() {
    return slowBrokerIds;
  }

  @Override
  public Handovers getHandovers() {
    return handovers;
  }

  @Override
  public SecurityImage getSecurity() {
    return security;
  }

  @Override
  public FeatureImage getFeatures() {
    return features;
  }

  @Override
  public int getPartitionCount() {
    return partitionCount;
  }

  @Override
  public PartitionList listPartitionsOfBroker(int brokerId) {
    return brokerIndex.listPartitions(brokerId, topics);
  }

  @Override
  public List<Integer> listReplicaHolders() {
    return brokerIndex.listBrokerIds(topics);
  }

  @Override
  public MetadataDelta applyRecords(long endOffset, List<MetadataRecord> records) {
    var editor = new ImageEditor(this, endOffset);
    records.forEach(editor::applyRecord);
    return editor.buildDelta();
  }

  @Override
  public MetadataDelta applyBatch(long endOffset, byte[] payload) {
    return applyRecords(endOffset, MetadataBatches.decode(payload));
  }
}
