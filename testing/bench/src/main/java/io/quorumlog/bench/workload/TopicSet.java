package io.quorumlog.bench.workload;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** The topics of one driver. A partition index numbers their partitions consecutively from 0. */
public final class TopicSet {
  /**
   * One topic of the set.
   *
   * @param applicationIndex the application whose producers write most of the topic's records
   * @param shardNumber the shard that creates and reads the topic
   */
  public record Topic(String name, int partitionCount, int applicationIndex, int shardNumber) {}

  private final List<Topic> topics;
  private final List<String> names;
  private final Map<String, Integer> indexesByName = new HashMap<>();
  private final int[] firstPartitionIndexes;
  private final int[] topicIndexesByPartition;

  public TopicSet(String prefix, int topicCount, int partitionsPerTopic) {
    this(
        IntStream.range(0, topicCount)
            .mapToObj(index -> new Topic(prefix + "-" + index, partitionsPerTopic, 0, 1))
            .toList());
  }

  public TopicSet(List<Topic> topics) {
    this.topics = topics;
    names = topics.stream().map(Topic::name).toList();
    names.forEach(name -> indexesByName.put(name, indexesByName.size()));
    firstPartitionIndexes = new int[topics.size()];
    for (int index = 1; index < topics.size(); index++) {
      firstPartitionIndexes[index] =
          firstPartitionIndexes[index - 1] + topics.get(index - 1).partitionCount();
    }
    topicIndexesByPartition =
        IntStream.range(0, topics.size())
            .flatMap(
                index -> IntStream.generate(() -> index).limit(topics.get(index).partitionCount()))
            .toArray();
  }

  public List<Topic> getTopics() {
    return topics;
  }

  public List<String> getNames() {
    return names;
  }

  public int getPartitionCount(String topicName) {
    return topics.get(getTopicIndex(topicName)).partitionCount();
  }

  public int getPartitionCount() {
    return topicIndexesByPartition.length;
  }

  public int getTopicIndex(int partitionIndex) {
    return topicIndexesByPartition[partitionIndex];
  }

  public Topic getTopic(int partitionIndex) {
    return topics.get(getTopicIndex(partitionIndex));
  }

  public String getTopicName(int partitionIndex) {
    return getTopic(partitionIndex).name();
  }

  /** Returns the partition's number within its topic. */
  public int getPartition(int partitionIndex) {
    return partitionIndex - firstPartitionIndexes[getTopicIndex(partitionIndex)];
  }

  public int getPartitionIndex(String topicName, int partition) {
    return firstPartitionIndexes[getTopicIndex(topicName)] + partition;
  }

  public TopicPartition getTopicPartition(int partitionIndex) {
    return new TopicPartition(getTopicName(partitionIndex), getPartition(partitionIndex));
  }

  private int getTopicIndex(String topicName) {
    return Objects.requireNonNull(indexesByName.get(topicName), topicName);
  }
}
