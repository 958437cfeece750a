package io.quorumlog.coordinator.state;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One group's committed offsets in one topic, in columns that are sorted by partition. A commit
 * changes them in place, unless {@link #takeSnapshot} has shared them.
 */
final class OffsetTable {
  private TopicOffsets columns;
  private boolean shared;
  private long metadataBytes;

  OffsetTable(UUID topicId) {
    columns = new TopicOffsets.Builder(topicId, 0).build();
  }

  int getRowCount() {
    return columns.offsets().length;
  }

  long estimateHeapBytes() {
    return HeapSizes.OFFSET_TOPIC_BYTES
        + HeapSizes.OFFSET_BYTES * columns.offsets().length
        + metadataBytes;
  }

  CommittedOffset getOffset(int partitionIndex) {
    return columns.findOffset(partitionIndex);
  }

  boolean hasOffsets(int[] partitionIndexes) {
    for (int partitionIndex : partitionIndexes) {
      int rowIndex = columns.findRow(partitionIndex);
      if (rowIndex < 0 || columns.offsets()[rowIndex] < 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns columns that never change, in constant time. */
  TopicOffsets takeSnapshot() {
    shared = true;
    return columns;
  }

  /** Returns an upper bound on the growth of {@link #estimateHeapBytes} by {@code update}. */
  long estimateGrowthBytes(TopicOffsets update) {
    long growthBytes = HeapSizes.OFFSET_BYTES * countMissingRows(update);
    for (Map.Entry<Integer, String> entry : update.metadata().entrySet()) {
      growthBytes +=
          Math.max(
              0,
              HeapSizes.estimateMetadata(entry.getValue())
                  - HeapSizes.estimateMetadata(columns.metadata().get(entry.getKey())));
    }
    return growthBytes;
  }

  /** Returns whether one of {@code updates} has all rows of this table and of the earlier ones. */
  boolean isReplacedByAny(List<TopicOffsets> updates) {
    IntSet partitionIndexes = new IntOpenHashSet(columns.partitionIndexes());
    for (TopicOffsets update : updates) {
      IntSet updatedIndexes = new IntOpenHashSet(update.partitionIndexes());
      partitionIndexes.addAll(updatedIndexes);
      if (updatedIndexes.size() == partitionIndexes.size()) {
        return true;
      }
    }
    return false;
  }

  void putOffsets(TopicOffsets update) {
    if (countMissingRows(update) > 0) {
      copyRows(PartitionSet.mergeIndexes(columns.partitionIndexes(), update.partitionIndexes()));
    } else if (shared) {
      copyRows(columns.partitionIndexes());
    }
    boolean hasMetadata = !update.metadata().isEmpty() || !columns.metadata().isEmpty();
    for (int updateIndex = 0; updateIndex < update.offsets().length; updateIndex++) {
      int partitionIndex = update.partitionIndexes()[updateIndex];
      int rowIndex = columns.findRow(partitionIndex);
      columns.offsets()[rowIndex] = update.offsets()[updateIndex];
      columns.leaderEpochs()[rowIndex] = update.leaderEpochs()[updateIndex];
      if (hasMetadata) {
        putMetadata(partitionIndex, update.metadata().get(partitionIndex));
      }
    }
  }

  /** {@code partitionIndexes} must be sorted. */
  void removeOffsets(int[] partitionIndexes) {
    copyRows(
        PartitionSet.filterSorted(
            columns.partitionIndexes(), partitionIndexes, /* keepsCommon= */ false));
    if (!columns.metadata().isEmpty()) {
      for (int partitionIndex : partitionIndexes) {
        putMetadata(partitionIndex, null);
      }
    }
  }

  private int countMissingRows(TopicOffsets update) {
    int missingCount = 0;
    for (int partitionIndex : update.partitionIndexes()) {
      missingCount += columns.findRow(partitionIndex) < 0 ? 1 : 0;
    }
    return missingCount;
  }

  private void putMetadata(int partitionIndex, @Nullable String metadata) {
    String previous =
        metadata == null
            ? columns.metadata().remove(partitionIndex)
            : columns.metadata().put(partitionIndex, metadata);
    metadataBytes += HeapSizes.estimateMetadata(metadata) - HeapSizes.estimateMetadata(previous);
  }

  /** Replaces the columns with unshared ones that have the rows {@code partitionIndexes}. */
  private void copyRows(int[] partitionIndexes) {
    long[] offsets = new long[partitionIndexes.length];
    int[] leaderEpochs = new int[partitionIndexes.length];
    for (int rowIndex = 0; rowIndex < partitionIndexes.length; rowIndex++) {
      int oldRowIndex = columns.findRow(partitionIndexes[rowIndex]);
      if (oldRowIndex >= 0) {
        offsets[rowIndex] = columns.offsets()[oldRowIndex];
        leaderEpochs[rowIndex] = columns.leaderEpochs()[oldRowIndex];
      }
    }
    columns =
        new TopicOffsets(
            columns.topicId(),
            partitionIndexes,
            offsets,
            leaderEpochs,
            shared ? new TreeMap<>(columns.metadata()) : columns.metadata());
    shared = false;
  }
}
