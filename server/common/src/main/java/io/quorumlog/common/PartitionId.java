package io.quorumlog.common;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a partition by topic id, so that a recreated topic shares nothing with its
 * predecessor.
 */
public record PartitionId(UUID topicId, int partitionIndex) implements Comparable<PartitionId> {
  @Override
  public int compareTo(PartitionId other) {
    int topicOrder = topicId.compareTo(other.topicId);
    return topicOrder != 0 ? topicOrder : Integer.compare(partitionIndex, other.partitionIndex);
  }

  /** The generated method runs through method handles, which are slow until they are optimized. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof PartitionId id
        && partitionIndex == id.partitionIndex
        && topicId.equals(id.topicId);
  }

  @Override
  public int hashCode() {
    return 31 * topicId.hashCode() + partitionIndex;
  }

  @Override
  public String toString() {
    return topicId + "-" + partitionIndex;
  }
}
