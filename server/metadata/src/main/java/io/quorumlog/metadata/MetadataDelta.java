package io.quorumlog.metadata;

import io.quorumlog.common.PartitionId;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The difference between two images. After a snapshot load it is found by comparing them.
 *
 * @param changedBrokerIds brokers whose registrations differ in more than the WAL position
 * @param changedPartitions created or changed partitions that exist in {@code image}, each once.
 *     The images of {@link ClusterImages#createEmptyForBroker} list only those with a replica on
 *     that broker, before or after the change
 * @param reconfiguredTopicIds topics in both images whose configuration differs
 * @param deletedTopicIds topics of {@code previousImage} that {@code image} lacks
 */
public record MetadataDelta(
    ClusterImage previousImage,
    ClusterImage image,
    List<Integer> changedBrokerIds,
    List<PartitionId> changedPartitions,
    List<UUID> reconfiguredTopicIds,
    List<UUID> deletedTopicIds) {
  /** Receives a changed partition. {@code previous} is null if it was created. */
  public interface PartitionVisitor {
    void visitPartition(
        PartitionId partitionId,
        TopicImage topic,
        @Nullable PartitionState previous,
        PartitionState current);
  }

  /** Visits {@link #changedPartitions}. Those of a topic are adjacent, and share its lookups. */
  public void visitChangedPartitions(PartitionVisitor visitor) {
    TopicImage topic = null;
    TopicImage previousTopic = null;
    for (PartitionId partitionId : changedPartitions) {
      if (topic == null || !topic.getId().equals(partitionId.topicId())) {
        topic = Objects.requireNonNull(image.getTopic(partitionId.topicId()));
        previousTopic = previousImage.getTopic(partitionId.topicId());
      }
      int index = partitionId.partitionIndex();
      visitor.visitPartition(
          partitionId,
          topic,
          previousTopic != null && index < previousTopic.getPartitionCount()
              ? previousTopic.getPartition(index)
              : null,
          topic.getPartition(index));
    }
  }

  /** Returns whether an active broker was fenced or removed, or began to shut down. */
  public boolean deactivatesBroker() {
    for (int brokerId : changedBrokerIds) {
      BrokerRegistration previous = previousImage.getBroker(brokerId);
      BrokerRegistration current = image.getBroker(brokerId);
      if (previous != null
          && previous.state() == BrokerRegistration.State.ACTIVE
          && (current == null || current.state() != BrokerRegistration.State.ACTIVE)) {
        return true;
      }
    }
    return false;
  }
}
