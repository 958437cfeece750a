package io.quorumlog.metadata;

import io.quorumlog.common.PartitionId;
import java.util.ArrayList;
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
  /** Receives changed partitions that had equivalent states before, and have such states now. */
  public interface GroupVisitor {
    /** {@code previous} is the earlier state of the first partition, or null if they are new. */
    void visitGroup(@Nullable PartitionState previous, PartitionGroup group);
  }

  /** Visits {@link #changedPartitions}. */
  public void visitChangedGroups(GroupVisitor visitor) {
    List<PartitionGroup> groups = new ArrayList<>();
    for (PartitionList.ChunkRows rows : PartitionList.copyOf(changedPartitions).chunks) {
      var topic = (ColumnarTopic) Objects.requireNonNull(image.getTopic(rows.topicId()));
      PartitionChunk previousChunk =
          ColumnarTopic.findChunk(previousImage.getTopic(rows.topicId()), rows.chunkIndex());
      for (long remainingMask = rows.rowMask(); remainingMask != 0; ) {
        int row = Long.numberOfTrailingZeros(remainingMask);
        boolean isNew = row >= previousChunk.getRowCount();
        long rowMask =
            isNew ? remainingMask : remainingMask & previousChunk.findEquivalentRows(row);
        groups.clear();
        topic.addGroups(rows.chunkIndex(), rowMask, groups);
        for (PartitionGroup group : groups) {
          visitor.visitGroup(
              isNew
                  ? null
                  : previousChunk.getPartition(group.firstIndex() % PartitionChunk.CAPACITY),
              group);
        }
        remainingMask &= ~rowMask;
      }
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
