package io.quorumlog.coordinator.state;

import java.util.List;

/**
 * Committed offsets of one group at one time.
 *
 * @param unstablePartitions those for which an open transaction has sent offsets
 */
public record OffsetSnapshot(List<TopicOffsets> topics, PartitionSet unstablePartitions) {
  public static final OffsetSnapshot EMPTY = new OffsetSnapshot(List.of(), PartitionSet.EMPTY);
}
