package io.quorumlog.metadata;

import io.quorumlog.common.InvariantViolationException;
import java.util.SortedMap;
import java.util.UUID;

/** Keeps the two topic maps, the partition count and the broker index of a new image consistent. */
final class TopicCollections {
  private final BrokerPartitionIndex.Editor brokerIndex;
  private HashTrie<UUID, ColumnarTopic> topicsById;
  private HashTrie<String, ColumnarTopic> topicsByName;
  private int partitionCount;

  TopicCollections(ColumnarImage previous) {
    brokerIndex = new BrokerPartitionIndex.Editor(previous.brokerIndex);
    topicsById = previous.topicsById;
    topicsByName = previous.topicsByName;
    partitionCount = previous.getPartitionCount();
  }

  /** Adds a topic, or replaces it with a version that has the same or more partitions. */
  void putTopic(ColumnarTopic topic) {
    ColumnarTopic replaced = topicsByName.get(topic.getName());
    if (replaced != null && !replaced.getId().equals(topic.getId())) {
      throw new InvariantViolationException(
          "topic name %s has two ids: %s and %s"
              .formatted(topic.getName(), replaced.getId(), topic.getId()));
    }
    int previousPartitionCount = replaced == null ? 0 : replaced.getPartitionCount();
    topicsById = topicsById.withValue(topic);
    topicsByName = topicsByName.withValue(topic);
    partitionCount += topic.getPartitionCount() - previousPartitionCount;
    brokerIndex.addPartitions(topic, previousPartitionCount);
  }

  void removeTopic(ColumnarTopic topic) {
    topicsById = topicsById.withoutKey(topic.getId());
    topicsByName = topicsByName.withoutKey(topic.getName());
    partitionCount -= topic.getPartitionCount();
    brokerIndex.removeTopic(topic);
  }

  ColumnarImage buildImage(
      long endOffset, long lastBrokerEpoch, SortedMap<Integer, BrokerRegistration> brokers) {
    return new ColumnarImage(
        endOffset,
        lastBrokerEpoch,
        brokers,
        topicsById,
        topicsByName,
        partitionCount,
        brokerIndex.buildIndex(topicsById));
  }
}
