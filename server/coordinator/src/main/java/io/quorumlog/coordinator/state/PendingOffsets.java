package io.quorumlog.coordinator.state;

import io.quorumlog.common.TransactionMarker;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The offsets that open transactions have sent to one group. Of two offsets for a partition that
 * both get committed, the one that was written later stays, whichever marker comes first.
 */
final class PendingOffsets {
  /** In log order. No entry is empty. */
  private final List<Entry> entries = new ArrayList<>(0);

  private long heapBytes;

  /** One transaction's offsets for a topic. */
  record Entry(long producerId, int transactionNumber, TopicOffsets offsets) {}

  boolean isEmpty() {
    return entries.isEmpty();
  }

  boolean containsProducer(long producerId) {
    return entries.stream().anyMatch(entry -> entry.producerId() == producerId);
  }

  long getHeapBytes() {
    return heapBytes;
  }

  List<Entry> listEntries() {
    return List.copyOf(entries);
  }

  PartitionSet collectPartitions() {
    var partitions = new PartitionSet.Builder();
    for (Entry entry : entries) {
      for (int partitionIndex : entry.offsets().partitionIndexes()) {
        partitions.addPartition(entry.offsets().topicId(), partitionIndex);
      }
    }
    return partitions.build();
  }

  /** Appends an entry of {@link #listEntries}, which replaces no earlier one. */
  void restoreEntry(Entry entry) {
    entries.add(entry);
    heapBytes += HeapSizes.estimatePendingOffsets(entry.offsets());
  }

  /** Adds offsets, which replace those that their transaction has sent for the same partitions. */
  void addOffsets(GroupRecord.AddPendingOffsets added) {
    List<TopicOffsets> topics = TopicOffsets.mergeByTopic(added.topics());
    removeRows(
        topics,
        entry ->
            entry.producerId() == added.producerId()
                && entry.transactionNumber() == added.transactionNumber());
    for (TopicOffsets topic : topics) {
      restoreEntry(new Entry(added.producerId(), added.transactionNumber(), topic));
    }
  }

  /** Removes the offsets that a later commit has replaced. */
  void removeReplacedOffsets(List<TopicOffsets> committed) {
    removeRows(committed, _ -> true);
  }

  /** Removes the offsets that a later deletion has replaced. */
  void removePartitions(PartitionSet partitions) {
    Map<UUID, IntSet> removedIndexes = new HashMap<>();
    partitions
        .indexesByTopic()
        .forEach((topicId, indexes) -> addIndexes(removedIndexes, topicId, indexes));
    replaceEntries(entry -> removeRows(entry, removedIndexes));
  }

  /** Removes the offsets of {@code marker}'s transaction, and returns those that it commits. */
  List<TopicOffsets> applyMarker(TransactionMarker marker) {
    List<TopicOffsets> committed = new ArrayList<>();
    Map<UUID, IntSet> committedIndexes = new HashMap<>();
    replaceEntries(
        entry -> {
          if (entry.producerId() != marker.producerId()
              || entry.transactionNumber() != marker.transactionNumber()) {
            return removeRows(entry, committedIndexes);
          }
          if (marker.isCommit()) {
            TopicOffsets offsets = entry.offsets();
            committed.add(offsets);
            addIndexes(committedIndexes, offsets.topicId(), offsets.partitionIndexes());
          }
          return null;
        });
    return committed.reversed();
  }

  /** Removes the partitions of {@code topics} from the entries that meet {@code condition}. */
  private void removeRows(List<TopicOffsets> topics, Predicate<Entry> condition) {
    if (!entries.isEmpty()) {
      Map<UUID, IntSet> removedIndexes = new HashMap<>();
      topics.forEach(
          topic -> addIndexes(removedIndexes, topic.topicId(), topic.partitionIndexes()));
      replaceEntries(entry -> condition.test(entry) ? removeRows(entry, removedIndexes) : entry);
    }
  }

  /** Returns null if {@code entry} has no other row. */
  private static @Nullable Entry removeRows(Entry entry, Map<UUID, IntSet> removedIndexes) {
    IntSet indexes = removedIndexes.get(entry.offsets().topicId());
    if (indexes == null) {
      return entry;
    }
    TopicOffsets kept = entry.offsets().removeRows(indexes);
    return kept.offsets().length == 0
        ? null
        : new Entry(entry.producerId(), entry.transactionNumber(), kept);
  }

  private static void addIndexes(Map<UUID, IntSet> indexesByTopic, UUID topicId, int[] indexes) {
    indexesByTopic
        .computeIfAbsent(topicId, _ -> new IntOpenHashSet(indexes.length))
        .addAll(IntArrayList.wrap(indexes));
  }

  /**
   * Visits each entry once, newest first, and removes those for which {@code replacement} returns
   * null. Every change is one such pass, however many topics it has.
   */
  private void replaceEntries(Function<Entry, @Nullable Entry> replacement) {
    int keptIndex = entries.size();
    for (int index = entries.size() - 1; index >= 0; index--) {
      Entry entry = entries.get(index);
      Entry kept = replacement.apply(entry);
      if (kept == null) {
        heapBytes -= HeapSizes.estimatePendingOffsets(entry.offsets());
        continue;
      }
      if (kept.offsets().offsets().length != entry.offsets().offsets().length) {
        heapBytes +=
            HeapSizes.estimatePendingOffsets(kept.offsets())
                - HeapSizes.estimatePendingOffsets(entry.offsets());
      }
      entries.set(--keptIndex, kept);
    }
    entries.subList(0, keptIndex).clear();
  }
}
