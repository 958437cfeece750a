package io.quorumlog.broker.fetch;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.KafkaUuids;
import java.util.Comparator;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * A partition as a Fetch request names it: by topic name up to version 12, with a zero id, and by
 * id after that, with an empty name. A {@code HashMap} needs its order to find colliding keys in
 * logarithmic time.
 */
record PartitionKey(String topicName, Uuid topicId, int partitionIndex)
    implements Comparable<PartitionKey> {
  private static final Comparator<PartitionKey> ORDER =
      Comparator.comparing(PartitionKey::topicName)
          .thenComparing(PartitionKey::topicId)
          .thenComparingInt(PartitionKey::partitionIndex);

  @Nullable TopicImage findTopic(ClusterImage image) {
    return topicName.isEmpty()
        ? image.getTopic(KafkaUuids.convertFromKafka(topicId))
        : image.getTopic(topicName);
  }

  /** The generated method runs through method handles, which are slow until they are optimized. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PartitionKey key
        && partitionIndex == key.partitionIndex
        && hasSameTopic(key);
  }

  @Override
  public int hashCode() {
    return 31 * (topicName.hashCode() + topicId.hashCode()) + partitionIndex;
  }

  @Override
  public int compareTo(PartitionKey other) {
    return ORDER.compare(this, other);
  }

  boolean hasSameTopic(PartitionKey other) {
    return topicId.equals(other.topicId) && topicName.equals(other.topicName);
  }
}
