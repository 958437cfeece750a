package io.quorumlog.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A topic as pages of {@link PartitionChunk}s. With two levels, a change to one partition of a
 * 200,000-partition topic copies about 1 KiB.
 */
final class ColumnarTopic implements TopicImage {
  static final int CHUNKS_PER_PAGE = 64;

  private final UUID id;
  private final String name;
  private final TopicConfig config;
  private final boolean isPinned;
  private final int partitionCount;
  private final PartitionChunk[][] pages;

  ColumnarTopic(
      UUID id,
      String name,
      TopicConfig config,
      boolean isPinned,
      int partitionCount,
      PartitionChunk[][] pages) {
    this.id = id;
    this.name = name;
    this.config = config;
    this.isPinned = isPinned;
    this.partitionCount = partitionCount;
    this.pages = pages;
  }

  @Override
  public UUID getId() {
    return id;
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public TopicConfig getConfig() {
    return config;
  }

  @Override
  public boolean isPinned() {
    return isPinned;
  }

  @Override
  public int getPartitionCount() {
    return partitionCount;
  }

  @Override
  public PartitionState getPartition(int partitionIndex) {
    Objects.checkIndex(partitionIndex, partitionCount);
    return getChunk(partitionIndex / PartitionChunk.CAPACITY)
        .getPartition(partitionIndex % PartitionChunk.CAPACITY);
  }

  @Override
  public boolean hasReplica(int partitionIndex, int brokerId) {
    return partitionIndex < partitionCount
        && getChunk(partitionIndex / PartitionChunk.CAPACITY)
            .hasReplica(partitionIndex % PartitionChunk.CAPACITY, brokerId);
  }

  @Override
  public int getLeaderId(int partitionIndex) {
    Objects.checkIndex(partitionIndex, partitionCount);
    return getChunk(partitionIndex / PartitionChunk.CAPACITY)
        .getLeaderId(partitionIndex % PartitionChunk.CAPACITY);
  }

  @Override
  public List<Integer> listReassigningPartitions() {
    List<Integer> partitionIndexes = new ArrayList<>();
    for (int chunkIndex = 0; chunkIndex < getChunkCount(); chunkIndex++) {
      for (long mask = getChunk(chunkIndex).findReassigningRows(); mask != 0; mask &= mask - 1) {
        partitionIndexes.add(
            chunkIndex * PartitionChunk.CAPACITY + Long.numberOfTrailingZeros(mask));
      }
    }
    return partitionIndexes;
  }

  @Override
  public List<PartitionGroup> listGroups() {
    List<PartitionGroup> groups = new ArrayList<>();
    for (int chunkIndex = 0; chunkIndex < getChunkCount(); chunkIndex++) {
      addGroups(
          chunkIndex, PartitionChunk.computeRowMask(getChunk(chunkIndex).getRowCount()), groups);
    }
    return groups;
  }

  @Override
  public List<PartitionGroup> listGroups(int firstIndex, long indexMask) {
    List<PartitionGroup> groups = new ArrayList<>(1);
    if (indexMask != 0) {
      addGroups(firstIndex / PartitionChunk.CAPACITY, indexMask, groups);
    }
    return groups;
  }

  @Override
  public int getLeaderEpoch(int partitionIndex) {
    return getChunk(partitionIndex / PartitionChunk.CAPACITY)
        .getLeaderEpoch(partitionIndex % PartitionChunk.CAPACITY);
  }

  @Override
  public int getPartitionEpoch(int partitionIndex) {
    return getChunk(partitionIndex / PartitionChunk.CAPACITY)
        .getPartitionEpoch(partitionIndex % PartitionChunk.CAPACITY);
  }

  /** Divides the rows of {@code rowMask} by their states, in the order of each first row. */
  void addGroups(int chunkIndex, long rowMask, List<PartitionGroup> groups) {
    PartitionChunk chunk = getChunk(chunkIndex);
    for (long remainingMask = rowMask; remainingMask != 0; ) {
      int row = Long.numberOfTrailingZeros(remainingMask);
      long groupMask = remainingMask & chunk.findEquivalentRows(row);
      groups.add(
          new PartitionGroup(
              this,
              chunkIndex * PartitionChunk.CAPACITY + row,
              groupMask >>> row,
              chunk.getPartition(row)));
      remainingMask &= ~groupMask;
    }
  }

  /** Returns an empty chunk if {@code topic} is null or has no such chunk. */
  static PartitionChunk findChunk(@Nullable TopicImage topic, int chunkIndex) {
    return topic instanceof ColumnarTopic columns && chunkIndex < columns.getChunkCount()
        ? columns.getChunk(chunkIndex)
        : PartitionChunk.EMPTY;
  }

  @SuppressWarnings("ReferenceEquality")
  ColumnarTopic withConfig(TopicConfig newConfig) {
    return newConfig == config
        ? this
        : new ColumnarTopic(id, name, newConfig, isPinned, partitionCount, pages);
  }

  int getChunkCount() {
    return Math.ceilDiv(partitionCount, PartitionChunk.CAPACITY);
  }

  PartitionChunk getChunk(int chunkIndex) {
    return pages[chunkIndex / CHUNKS_PER_PAGE][chunkIndex % CHUNKS_PER_PAGE];
  }

  /** Returns whether {@code chunk} is this topic's own object, which must not be modified. */
  boolean holdsChunk(int chunkIndex, PartitionChunk chunk) {
    return chunkIndex < getChunkCount() && getChunk(chunkIndex).equals(chunk);
  }

  @SuppressWarnings("ReferenceEquality")
  boolean holdsPage(int pageIndex, PartitionChunk[] page) {
    return pageIndex < pages.length && pages[pageIndex] == page;
  }

  boolean sharesPage(int pageIndex, ColumnarTopic other) {
    return other.holdsPage(pageIndex, pages[pageIndex]);
  }

  /** Returns a new outer array. The pages in it are shared and must not be modified. */
  PartitionChunk[][] copyPageTable() {
    return pages.clone();
  }

  boolean hasSameContents(ColumnarTopic other) {
    boolean same =
        id.equals(other.id)
            && name.equals(other.name)
            && config.equals(other.config)
            && isPinned == other.isPinned
            && partitionCount == other.partitionCount;
    for (int chunkIndex = 0; same && chunkIndex < getChunkCount(); chunkIndex++) {
      same = getChunk(chunkIndex).findChangedRows(other.getChunk(chunkIndex)) == 0;
    }
    return same;
  }
}
