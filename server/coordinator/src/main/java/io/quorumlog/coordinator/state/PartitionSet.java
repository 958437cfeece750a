package io.quorumlog.coordinator.state;

import io.quorumlog.common.PartitionId;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntImmutableList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of partitions in its stored form. Topics and indexes are sorted, and no topic is
 * empty. One member can hold 200,000 partitions, so set operations visit single indexes only in
 * topics where both sets have some and differ.
 *
 * @param indexesByTopic neither the map nor its arrays may be modified
 */
public record PartitionSet(Map<UUID, int[]> indexesByTopic) {
  public static final PartitionSet EMPTY = new PartitionSet(Map.of());

  private static final int[] NO_INDEXES = {};

  /** A condition on one partition. */
  @FunctionalInterface
  public interface PartitionPredicate {
    boolean test(UUID topicId, int partitionIndex);
  }

  /** Collects partitions in any order, with repetitions. */
  public static final class Builder {
    private final Map<UUID, IntArrayList> indexesByTopic = new HashMap<>();

    public void addPartition(UUID topicId, int partitionIndex) {
      indexesByTopic.computeIfAbsent(topicId, _ -> new IntArrayList()).add(partitionIndex);
    }

    public void addPartitions(UUID topicId, List<Integer> partitionIndexes) {
      if (!partitionIndexes.isEmpty()) {
        indexesByTopic.computeIfAbsent(topicId, _ -> new IntArrayList()).addAll(partitionIndexes);
      }
    }

    public PartitionSet build() {
      Map<UUID, int[]> sortedIndexes = new LinkedHashMap<>();
      new TreeMap<>(indexesByTopic)
          .forEach(
              (topicId, indexes) -> sortedIndexes.put(topicId, sortDistinct(indexes.toIntArray())));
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
  private static int[] sortDistinct(int[] indexes) {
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
    return indexesByTopic.values().stream().mapToInt(indexes -> indexes.length).sum();
  }

  public boolean contains(PartitionId partition) {
    return Arrays.binarySearch(getIndexes(partition.topicId()), partition.partitionIndex()) >= 0;
  }

  /** Passes each topic and a view of its indexes to {@code action}. */
  public void forEachTopic(BiConsumer<UUID, List<Integer>> action) {
    indexesByTopic.forEach(
        (topicId, indexes) -> action.accept(topicId, new IntImmutableList(indexes)));
  }

  public Stream<PartitionId> stream() {
    return indexesByTopic.entrySet().stream()
        .flatMap(
            topic ->
                IntStream.of(topic.getValue())
                    .mapToObj(index -> new PartitionId(topic.getKey(), index)));
  }

  public PartitionSet selectPartitions(PartitionPredicate condition) {
    return selectIndexes(
        (topicId, indexes) ->
            IntStream.of(indexes).filter(index -> condition.test(topicId, index)).toArray());
  }

  /**
   * Returns this object if every partition is selected, so that equal sets share their memory.
   *
   * @param selector returns some of a topic's indexes, in order
   */
  public PartitionSet selectIndexes(BiFunction<UUID, int[], int[]> selector) {
    Map<UUID, int[]> selected = new LinkedHashMap<>();
    boolean isUnchanged = true;
    for (Map.Entry<UUID, int[]> topic : indexesByTopic.entrySet()) {
      int[] indexes = topic.getValue();
      int[] kept = selector.apply(topic.getKey(), indexes);
      isUnchanged &= kept.length == indexes.length;
      if (kept.length > 0) {
        selected.put(topic.getKey(), kept.length == indexes.length ? indexes : kept);
      }
    }
    return isUnchanged ? this : new PartitionSet(selected);
  }

  public PartitionSet intersect(PartitionSet other) {
    return other.isEmpty()
        ? EMPTY
        : selectIndexes(
            (topicId, indexes) ->
                filterSorted(indexes, other.getIndexes(topicId), /* keepsCommon= */ true));
  }

  public PartitionSet subtract(PartitionSet other) {
    return other.isEmpty()
        ? this
        : selectIndexes(
            (topicId, indexes) ->
                filterSorted(indexes, other.getIndexes(topicId), /* keepsCommon= */ false));
  }

  public PartitionSet union(PartitionSet other) {
    if (isEmpty() || other.isEmpty()) {
      return isEmpty() ? other : this;
    }
    Map<UUID, int[]> merged = new TreeMap<>(indexesByTopic);
    other.indexesByTopic.forEach(
        (topicId, indexes) -> merged.merge(topicId, indexes, PartitionSet::mergeIndexes));
    return new PartitionSet(new LinkedHashMap<>(merged));
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return this == object
        || (object instanceof PartitionSet other
            && indexesByTopic.size() == other.indexesByTopic.size()
            && indexesByTopic.entrySet().stream()
                .allMatch(
                    topic -> Arrays.equals(topic.getValue(), other.getIndexes(topic.getKey()))));
  }

  @Override
  public int hashCode() {
    return indexesByTopic.keySet().hashCode();
  }

  @Override
  public String toString() {
    return stream().toList().toString();
  }

  /** Returns the distinct values of both arrays, in order. */
  static int[] mergeIndexes(int[] first, int[] second) {
    int[] all = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, all, first.length, second.length);
    return sortDistinct(all);
  }

  /** Returns those of {@code indexes} that are in {@code others}, or else those that are not. */
  static int[] filterSorted(int[] indexes, int[] others, boolean keepsCommon) {
    if (others.length == 0 || Arrays.equals(indexes, others)) {
      return keepsCommon == (others.length > 0) ? indexes : NO_INDEXES;
    }
    int[] kept = new int[indexes.length];
    int keptCount = 0;
    int otherRowIndex = 0;
    for (int index : indexes) {
      while (otherRowIndex < others.length && others[otherRowIndex] < index) {
        otherRowIndex++;
      }
      if (keepsCommon == (otherRowIndex < others.length && others[otherRowIndex] == index)) {
        kept[keptCount++] = index;
      }
    }
    return Arrays.copyOf(kept, keptCount);
  }

  private int[] getIndexes(UUID topicId) {
    return indexesByTopic.getOrDefault(topicId, NO_INDEXES);
  }
}
