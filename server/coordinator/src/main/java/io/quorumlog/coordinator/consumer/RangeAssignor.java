package io.quorumlog.coordinator.consumer;

import io.quorumlog.common.PartitionId;
import io.quorumlog.coordinator.state.PartitionSet;
import java.util.List;
import java.util.SortedMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Splits each topic into consecutive ranges, so that topics with equal partition counts and
 * subscribers are co-partitioned.
 */
final class RangeAssignor implements Assignor {
  @Override
  public String getName() {
    return "range";
  }

  @Override
  public List<PartitionSet> assignPartitions(
      List<Subscriber> subscribers, SortedMap<UUID, Integer> partitionCounts) {
    List<Stream.Builder<PartitionId>> targets =
        subscribers.stream().map(_ -> Stream.<PartitionId>builder()).toList();
    partitionCounts.forEach(
        (topicId, partitionCount) -> {
          int[] subscriberIndexes =
              IntStream.range(0, subscribers.size())
                  .filter(index -> subscribers.get(index).topicIds().contains(topicId))
                  .toArray();
          for (int partitionIndex = 0; partitionIndex < partitionCount; partitionIndex++) {
            int rank = (int) ((long) partitionIndex * subscriberIndexes.length / partitionCount);
            targets.get(subscriberIndexes[rank]).add(new PartitionId(topicId, partitionIndex));
          }
        });
    return targets.stream().map(target -> PartitionSet.collectPartitions(target.build())).toList();
  }
}
