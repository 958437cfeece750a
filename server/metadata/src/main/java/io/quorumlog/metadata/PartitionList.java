package io.quorumlog.metadata;

import io.quorumlog.common.PartitionId;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * An immutable list of partitions that stores one mask for those of each {@link PartitionChunk}.
 * {@link #get} is a binary search, so prefer iteration.
 */
public final class PartitionList extends AbstractList<PartitionId> {
  /** {@code startIndex} is the list index of the first row of {@code rowMask}, which is not 0. */
  record ChunkRows(UUID topicId, int chunkIndex, long rowMask, int startIndex) {
    void addGroups(ClusterImage image, List<PartitionGroup> groups) {
      if (image.getTopic(topicId) instanceof ColumnarTopic topic) {
        topic.addGroups(chunkIndex, rowMask, groups);
      }
    }

    PartitionId getFirstId(long remainingMask) {
      return new PartitionId(
          topicId,
          chunkIndex * PartitionChunk.CAPACITY + Long.numberOfTrailingZeros(remainingMask));
    }
  }

  final List<ChunkRows> chunks;
  private final int size;

  private PartitionList(List<ChunkRows> chunks, int size) {
    this.chunks = chunks;
    this.size = size;
  }

  static PartitionList copyOf(List<PartitionId> partitionIds) {
    if (partitionIds instanceof PartitionList list) {
      return list;
    }
    var builder = new Builder();
    for (PartitionId partitionId : partitionIds) {
      builder.addRows(
          partitionId.topicId(),
          partitionId.partitionIndex() / PartitionChunk.CAPACITY,
          1L << (partitionId.partitionIndex() % PartitionChunk.CAPACITY));
    }
    return builder.buildList();
  }

  /** Divides the partitions by their states in {@code image}, and omits those of deleted topics. */
  public List<PartitionGroup> listGroups(ClusterImage image) {
    List<PartitionGroup> groups = new ArrayList<>();
    for (ChunkRows rows : chunks) {
      rows.addGroups(image, groups);
    }
    return groups;
  }

  /**
   * Returns the rest of this list, from the first chunk with a group in {@code image} that fails
   * {@code predicate}.
   */
  public PartitionList dropWhile(ClusterImage image, Predicate<PartitionGroup> predicate) {
    int droppedCount = 0;
    for (ChunkRows rows : chunks) {
      List<PartitionGroup> groups = new ArrayList<>();
      rows.addGroups(image, groups);
      if (!groups.stream().allMatch(predicate)) {
        break;
      }
      droppedCount++;
    }
    if (droppedCount == 0) {
      return this;
    }
    var builder = new Builder();
    for (ChunkRows rows : chunks.subList(droppedCount, chunks.size())) {
      builder.addRows(rows.topicId, rows.chunkIndex, rows.rowMask);
    }
    return builder.buildList();
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public PartitionId get(int index) {
    Objects.checkIndex(index, size);
    int lowIndex = 0;
    for (int highIndex = chunks.size() - 1; lowIndex < highIndex; ) {
      int middleIndex = (lowIndex + highIndex + 1) >>> 1;
      if (chunks.get(middleIndex).startIndex <= index) {
        lowIndex = middleIndex;
      } else {
        highIndex = middleIndex - 1;
      }
    }
    ChunkRows rows = chunks.get(lowIndex);
    return rows.getFirstId(Long.expand(1L << (index - rows.startIndex), rows.rowMask));
  }

  @Override
  public Iterator<PartitionId> iterator() {
    return new Iterator<>() {
      private int chunkCount;
      private long remainingMask;

      @Override
      public boolean hasNext() {
        return remainingMask != 0 || chunkCount < chunks.size();
      }

      @Override
      public PartitionId next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        if (remainingMask == 0) {
          remainingMask = chunks.get(chunkCount++).rowMask;
        }
        PartitionId partitionId = chunks.get(chunkCount - 1).getFirstId(remainingMask);
        remainingMask &= remainingMask - 1;
        return partitionId;
      }
    };
  }

  /** Creates one list. */
  static final class Builder {
    private final List<ChunkRows> chunks = new ArrayList<>();
    private int size;

    void addRows(UUID topicId, int chunkIndex, long rowMask) {
      if (rowMask != 0) {
        chunks.add(new ChunkRows(topicId, chunkIndex, rowMask, size));
        size += Long.bitCount(rowMask);
      }
    }

    PartitionList buildList() {
      return new PartitionList(chunks, size);
    }
  }
}
