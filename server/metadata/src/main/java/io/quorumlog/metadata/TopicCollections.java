package io.quorumlog.metadata;

import io.quorumlog.common.Endpoint;
import java.util.BitSet;
import java.util.List;
import java.util.SortedSet;

/** Keeps the topic table, the partition count and the broker index of a new image consistent. */
final class TopicCollections {
  private final TopicTable.Editor topics;
  private final BrokerPartitionIndex.Editor brokerIndex;
  private int partitionCount;

  TopicCollections(ColumnarImage previous) {
    topics = new TopicTable.Editor(previous.topics);
    brokerIndex = new BrokerPartitionIndex.Editor(previous.brokerIndex);
    partitionCount = previous.getPartitionCount();
  }

  /**
   * Adds a topic, or replaces its version that had {@code previousPartitionCount} partitions.
   * Returns its slot.
   */
  int putTopic(ColumnarTopic topic, int previousSlot, int previousPartitionCount) {
    int slot = topics.putTopic(topic, previousSlot);
    if (topic.getPartitionCount() > previousPartitionCount) {
      partitionCount += topic.getPartitionCount() - previousPartitionCount;
      brokerIndex.addPartitions(topic, slot, previousPartitionCount);
    }
    return slot;
  }

  /** Follows the changes of replicas in the chunks that both versions of a topic have. */
  void reindexChunks(ColumnarTopic previous, ColumnarTopic topic, int slot, BitSet chunkIndexes) {
    for (int index = chunkIndexes.nextSetBit(0);
        index >= 0 && index < previous.getChunkCount();
        index = chunkIndexes.nextSetBit(index + 1)) {
      brokerIndex.replaceChunk(previous.getChunk(index), topic, slot, index);
    }
  }

  void removeTopic(ColumnarTopic topic) {
    topics.removeTopic(topic);
    partitionCount -= topic.getPartitionCount();
    brokerIndex.removeTopic(topic);
  }

  ColumnarImage buildImage(
      long endOffset,
      long lastBrokerEpoch,
      int minLeaderEpoch,
      CompletedRequests completedRequests,
      List<Endpoint> controllerEndpoints,
      ControllerTerms controllerTerms,
      BrokerTable brokers,
      BrokerConfigs brokerConfigs,
      RecoveryStates recoveryStates,
      SortedSet<Integer> slowBrokerIds,
      SortedSet<Integer> fullBrokerIds,
      TopicDeletions topicDeletions,
      Handovers handovers,
      SecurityImage security,
      FeatureImage features) {
    TopicTable table = topics.buildTable();
    return new ColumnarImage(
        endOffset,
        lastBrokerEpoch,
        minLeaderEpoch,
        completedRequests,
        controllerEndpoints,
        controllerTerms,
        brokers,
        brokerConfigs,
        table,
        partitionCount,
        brokerIndex.buildIndex(table),
        recoveryStates,
        slowBrokerIds,
        fullBrokerIds,
        topicDeletions,
        handovers,
        security,
        features);
  }
}
