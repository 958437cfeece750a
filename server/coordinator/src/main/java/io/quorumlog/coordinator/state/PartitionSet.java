package io.quorumlog.coordinator.state;

import io.quorumlog.common.PartitionId;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An immutable set of partitions in its stored form. Topics and indexes are sorted, and no topic is
 * empty.
 */
public record PartitionSet(Map<UUID, List<Integer>> indexesByTopic) {
  public static final PartitionSet EMPTY = new PartitionSet(Map.of());

  public static PartitionSet collectPartitions(Stream<PartitionId> partitions) {
    return new PartitionSet(
        partitions
            .sorted()
            .distinct()
            .collect(
                Collectors.groupingBy(
                    PartitionId::topicId,
                    TreeMap::new,
                    Collectors.mapping(PartitionId::partitionIndex, Collectors.toList()))));
  }

  public boolean isEmpty() {
    return indexesByTopic.isEmpty();
  }

  public boolean contains(PartitionId partition) {
    return Collections.binarySearch(
            indexesByTopic.getOrDefault(partition.topicId(), List.of()), partition.partitionIndex())
        >= 0;
  }

  public Stream<PartitionId> stream() {
    return indexesByTopic.entrySet().stream()
        .flatMap(
            topic ->
                topic.getValue().stream().map(index -> new PartitionId(topic.getKey(), index)));
  }

  public PartitionSet selectPartitions(Predicate<PartitionId> condition) {
    return collectPartitions(stream().filter(condition));
  }
}
