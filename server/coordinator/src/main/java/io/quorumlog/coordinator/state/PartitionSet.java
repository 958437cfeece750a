package io.quorumlog.coordinator.state;

import io.quorumlog.common.PartitionId;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntImmutableList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * An immutable set of partitions in its stored form. Topics and indexes are sorted, and no topic is
 * empty. The indexes are primitive arrays, because one member can hold 200,000 partitions.
 */
public record PartitionSet(Map<UUID, List<Integer>> indexesByTopic) {
  public static final PartitionSet EMPTY = new PartitionSet(Map.of());

  /** A condition on one partition. */
  @FunctionalInterface
  public interface PartitionPredicate {
    boolean test(UUID topicId, int partitionIndex);
  }

  public PartitionSet {
    Map<UUID, List<Integer>> compactIndexes = new TreeMap<>();
    indexesByTopic.forEach(
        (topicId, indexes) -> {
          if (!indexes.isEmpty()) {
            compactIndexes.put(
                topicId,
                indexes instanceof IntImmutableList ? indexes : new IntImmutableList(indexes));
          }
        });
    indexesByTopic = compactIndexes;
  }

  /** Collects partitions in any order, with repetitions. */
  public static final class Builder {
    private final Map<UUID, IntArrayList> indexesByTopic = new HashMap<>();

    public void addPartition(UUID topicId, int partitionIndex) {
      indexesByTopic.computeIfAbsent(topicId, _ -> new IntArrayList()).add(partitionIndex);
    }

    public void addPartitions(UUID topicId, List<Integer> partitionIndexes) {
      indexesByTopic.computeIfAbsent(topicId, _ -> new IntArrayList()).addAll(partitionIndexes);
    }

    public PartitionSet build() {
      Map<UUID, List<Integer>> sortedIndexes = new HashMap<>();
      indexesByTopic.forEach(
          (topicId, indexes) ->
              sortedIndexes.put(topicId, new IntImmutableList(sortDistinct(indexes.toIntArray()))));
      return new PartitionSet(sortedIndexes);
    }
  }

  public static PartitionSet collectPartitions(Stream<PartitionId> partitions) {
    Builder builder = new Builder();
    partitions.forEach(
        partition -> builder.addPartition(partition.topicId(), partition.partitionIndex()));
    return builder.build();
  }

  /** Sorts {@code indexes} in place, and returns each value once. */
  static int[] sortDistinct(int[] indexes) {
    Arrays.sort(indexes);
    int distinctCount = 0;
    for (int index : indexes) {
      if (distinctCount == 0 || index != indexes[distinctCount - 1]) {
        indexes[distinctCount++] = index;
      }
    }
    return distinctCount == indexes.length ? indexes : Arrays.copyOf(indexes, distinctCount);
  }

  public boolean isEmpty() {
    return indexesByTopic.isEmpty();
  }

  public int countPartitions() {
    return indexesByTopic.values().stream().mapToInt(List::size).sum();
  }

  public IntList getIndexes(UUID topicId) {
    return (IntList) indexesByTopic.getOrDefault(topicId, IntList.of());
  }

  public boolean contains(PartitionId partition) {
    return Collections.binarySearch(getIndexes(partition.topicId()), partition.partitionIndex())
        >= 0;
  }

  public Stream<PartitionId> stream() {
    return indexesByTopic.entrySet().stream()
        .flatMap(
            topic ->
                topic.getValue().stream().map(index -> new PartitionId(topic.getKey(), index)));
  }

  public PartitionSet selectPartitions(PartitionPredicate condition) {
    return filterIndexes(topicId -> index -> condition.test(topicId, index));
  }

  public PartitionSet intersect(PartitionSet other) {
    return filterIndexes(other::createAscendingLookup);
  }

  public PartitionSet subtract(PartitionSet other) {
    return other.isEmpty()
        ? this
        : filterIndexes(topicId -> other.createAscendingLookup(topicId).negate());
  }

  public PartitionSet union(PartitionSet other) {
    if (isEmpty() || other.isEmpty()) {
      return isEmpty() ? other : this;
    }
    Builder builder = new Builder();
    indexesByTopic.forEach(builder::addPartitions);
    other.indexesByTopic.forEach(builder::addPartitions);
    return builder.build();
  }

  /** Returns this object if every partition passes, so that equal sets share their memory. */
  private PartitionSet filterIndexes(Function<UUID, IntPredicate> filterFactory) {
    Map<UUID, List<Integer>> selected = new HashMap<>();
    boolean isUnchanged = true;
    for (UUID topicId : indexesByTopic.keySet()) {
      IntList indexes = getIndexes(topicId);
      IntPredicate filter = filterFactory.apply(topicId);
      IntArrayList kept = new IntArrayList(indexes.size());
      for (int rowIndex = 0; rowIndex < indexes.size(); rowIndex++) {
        if (filter.test(indexes.getInt(rowIndex))) {
          kept.add(indexes.getInt(rowIndex));
        }
      }
      isUnchanged &= kept.size() == indexes.size();
      selected.put(
          topicId,
          kept.size() == indexes.size() ? indexes : new IntImmutableList(kept.toIntArray()));
    }
    return isUnchanged ? this : new PartitionSet(selected);
  }

  /** Returns a membership test for one topic, which must be called with ascending indexes. */
  private IntPredicate createAscendingLookup(UUID topicId) {
    IntList indexes = getIndexes(topicId);
    return new IntPredicate() {
      private int rowIndex;

      @Override
      public boolean test(int partitionIndex) {
        while (rowIndex < indexes.size() && indexes.getInt(rowIndex) < partitionIndex) {
          rowIndex++;
        }
        return rowIndex < indexes.size() && indexes.getInt(rowIndex) == partitionIndex;
      }
    };
  }
}
