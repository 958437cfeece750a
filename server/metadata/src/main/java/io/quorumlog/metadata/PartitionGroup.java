package io.quorumlog.metadata;

import io.quorumlog.common.PartitionId;
import java.util.ArrayList;
import java.util.List;

/**
 * Partitions of one topic whose states differ only in their epochs. A rule that reads no epoch has
 * the same result for all of them, so it needs to run only once.
 *
 * @param indexMask bit i selects the partition {@code firstIndex + i}; bit 0 is set
 * @param state the state of the partition {@code firstIndex}
 */
public record PartitionGroup(
    TopicImage topic, int firstIndex, long indexMask, PartitionState state) {
  public int getPartitionCount() {
    return Long.bitCount(indexMask);
  }

  public PartitionId getFirstId() {
    return new PartitionId(topic.getId(), firstIndex);
  }

  public List<PartitionId> listPartitionIds() {
    List<PartitionId> partitionIds = new ArrayList<>(getPartitionCount());
    for (long mask = indexMask; mask != 0; mask &= mask - 1) {
      partitionIds.add(
          new PartitionId(topic.getId(), firstIndex + Long.numberOfTrailingZeros(mask)));
    }
    return partitionIds;
  }

  /** Returns the partitions of {@code mask}, which is a non-empty subset of {@link #indexMask}. */
  public PartitionGroup selectPartitions(long mask) {
    int offset = Long.numberOfTrailingZeros(mask);
    return new PartitionGroup(
        topic,
        firstIndex + offset,
        mask >>> offset,
        offset == 0 ? state : topic.getPartition(firstIndex + offset));
  }
}
