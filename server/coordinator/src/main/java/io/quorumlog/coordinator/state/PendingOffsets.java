package io.quorumlog.coordinator.state;

import io.quorumlog.common.TransactionMarker;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;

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

  void addEntry(Entry added) {
    removeRows(
        added.offsets().topicId(),
        added.offsets().partitionIndexes(),
        entries.size(),
        entry ->
            entry.producerId() == added.producerId()
                && entry.transactionNumber() == added.transactionNumber());
    entries.add(added);
    heapBytes += HeapSizes.estimatePendingOffsets(added.offsets());
  }

  /** Removes the offsets that a later commit or deletion has replaced. */
  void removePartitions(UUID topicId, int[] partitionIndexes) {
    removeRows(topicId, partitionIndexes, entries.size(), _ -> true);
  }

  /** Removes the offsets of {@code marker}'s transaction, and returns those that it commits. */
  List<TopicOffsets> applyMarker(TransactionMarker marker) {
    List<TopicOffsets> committed = new ArrayList<>();
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      if (entry.producerId() == marker.producerId()
          && entry.transactionNumber() == marker.transactionNumber()) {
        TopicOffsets offsets = entry.offsets();
        entries.remove(index);
        heapBytes -= HeapSizes.estimatePendingOffsets(offsets);
        if (marker.isCommit()) {
          committed.add(offsets);
          index -= removeRows(offsets.topicId(), offsets.partitionIndexes(), index, _ -> true);
        }
        index--;
      }
    }
    return committed;
  }

  /** Changes the entries below {@code endIndex}, and returns how many of them it has removed. */
  private int removeRows(
      UUID topicId, int[] partitionIndexes, int endIndex, Predicate<Entry> condition) {
    if (endIndex == 0) {
      return 0;
    }
    IntSet removedIndexes = new IntOpenHashSet(partitionIndexes);
    int previousCount = entries.size();
    for (int index = endIndex - 1; index >= 0; index--) {
      Entry entry = entries.get(index);
      if (entry.offsets().topicId().equals(topicId) && condition.test(entry)) {
        TopicOffsets kept = entry.offsets().removeRows(removedIndexes);
        heapBytes -= HeapSizes.estimatePendingOffsets(entry.offsets());
        if (kept.offsets().length == 0) {
          entries.remove(index);
        } else {
          entries.set(index, new Entry(entry.producerId(), entry.transactionNumber(), kept));
          heapBytes += HeapSizes.estimatePendingOffsets(kept);
        }
      }
    }
    return previousCount - entries.size();
  }
}
