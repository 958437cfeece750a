package io.quorumlog.bench.workload;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** The topics of one driver. A partition index numbers their partitions consecutively from 0. */
public final class TopicSet {
  private final List<String> names;
  private final Map<String, Integer> indexesByName = new HashMap<>();
  private final int partitionsPerTopic;

  public TopicSet(String prefix, int topicCount, int partitionsPerTopic) {
    this.names = IntStream.range(0, topicCount).mapToObj(index -> prefix + "-" + index).toList();
    this.partitionsPerTopic = partitionsPerTopic;
    names.forEach(name -> indexesByName.put(name, indexesByName.size()));
  }

  public List<String> getNames() {
    return names;
  }

  public int getPartitionsPerTopic() {
    return partitionsPerTopic;
  }

  public int getPartitionCount() {
    return names.size() * partitionsPerTopic;
  }

  public int getTopicIndex(int partitionIndex) {
    return partitionIndex / partitionsPerTopic;
  }

  public String getTopicName(int partitionIndex) {
    return names.get(getTopicIndex(partitionIndex));
  }

  /** Returns the partition's number within its topic. */
  public int getPartition(int partitionIndex) {
    return partitionIndex % partitionsPerTopic;
  }

  public int getPartitionIndex(String topicName, int partition) {
    return Objects.requireNonNull(indexesByName.get(topicName), topicName) * partitionsPerTopic
        + partition;
  }

  public TopicPartition getTopicPartition(int partitionIndex) {
    return new TopicPartition(getTopicName(partitionIndex), getPartition(partitionIndex));
  }
}
