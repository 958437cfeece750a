package io.quorumlog.common;

import java.util.UUID;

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

  @Override
  public String toString() {
    return topicId + "-" + partitionIndex;
  }
}
