package io.quorumlog.coordinator.state;

import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * Committed offsets of one topic, in columns of equal length. The topic id keeps a recreated topic
 * from inheriting them.
 *
 * @param metadata the non-empty metadata strings by partition index. Most clients send none.
 */
public record TopicOffsets(
    UUID topicId,
    int[] partitionIndexes,
    long[] offsets,
    int[] leaderEpochs,
    Map<Integer, String> metadata) {
  public TopicOffsets {
    if (offsets.length != partitionIndexes.length || leaderEpochs.length != offsets.length) {
      throw new IllegalArgumentException(
          "%d partition indexes have %d offsets and %d leader epochs"
              .formatted(partitionIndexes.length, offsets.length, leaderEpochs.length));
    }
  }

  /** Returns one entry for each topic of {@code entries}, which has the same effect as they do. */
  public static List<TopicOffsets> mergeByTopic(List<TopicOffsets> entries) {
    return entries.size() < 2
        ? entries
        : groupByTopic(entries).stream().map(TopicOffsets::concatenateRows).toList();
  }

  /** Keeps the order of the topics, and of each topic's entries. */
  static Collection<List<TopicOffsets>> groupByTopic(List<TopicOffsets> entries) {
    Map<UUID, List<TopicOffsets>> entriesByTopic = new LinkedHashMap<>();
    for (TopicOffsets entry : entries) {
      entriesByTopic.computeIfAbsent(entry.topicId, _ -> new ArrayList<>(1)).add(entry);
    }
    return entriesByTopic.values();
  }

  /** Requires one or more entries of one topic. */
  static TopicOffsets concatenateRows(List<TopicOffsets> entries) {
    if (entries.size() == 1) {
      return entries.getFirst();
    }
    var rows =
        new Builder(
            entries.getFirst().topicId,
            entries.stream().mapToInt(entry -> entry.offsets.length).sum());
    for (TopicOffsets entry : entries) {
      for (int rowIndex = 0; rowIndex < entry.offsets.length; rowIndex++) {
        entry.copyRow(rowIndex, rows);
      }
    }
    return rows.build();
  }

  /**
   * Returns {@link CommittedOffset#NONE} for a partition without a row. The rows must be sorted.
   */
  public CommittedOffset findOffset(int partitionIndex) {
    int rowIndex = findRow(partitionIndex);
    return rowIndex < 0 ? CommittedOffset.NONE : getOffset(rowIndex);
  }

  /** Returns a negative value for a partition without a row. The rows must be sorted. */
  int findRow(int partitionIndex) {
    boolean isAtOwnIndex =
        partitionIndex >= 0
            && partitionIndex < partitionIndexes.length
            && partitionIndexes[partitionIndex] == partitionIndex;
    return isAtOwnIndex ? partitionIndex : Arrays.binarySearch(partitionIndexes, partitionIndex);
  }

  /** Returns this object if it has no row for {@code removedIndexes}. */
  public TopicOffsets removeRows(IntSet removedIndexes) {
    if (IntStream.of(partitionIndexes).noneMatch(removedIndexes::contains)) {
      return this;
    }
    var kept = new Builder(topicId, partitionIndexes.length);
    for (int rowIndex = 0; rowIndex < partitionIndexes.length; rowIndex++) {
      if (!removedIndexes.contains(partitionIndexes[rowIndex])) {
        copyRow(rowIndex, kept);
      }
    }
    return kept.build();
  }

  private void copyRow(int rowIndex, Builder target) {
    CommittedOffset row = getOffset(rowIndex);
    target.addOffset(partitionIndexes[rowIndex], row.offset(), row.leaderEpoch(), row.metadata());
  }

  CommittedOffset getOffset(int rowIndex) {
    return new CommittedOffset(
        offsets[rowIndex],
        leaderEpochs[rowIndex],
        metadata.isEmpty() ? "" : metadata.getOrDefault(partitionIndexes[rowIndex], ""));
  }

  /**
   * Collects at most {@code capacity} rows. Of two rows for one partition, the later one takes
   * effect.
   */
  public static final class Builder {
    private final UUID topicId;
    private final int[] partitionIndexes;
    private final long[] offsets;
    private final int[] leaderEpochs;
    private final Map<Integer, String> metadata = new TreeMap<>();
    private int rowCount;

    public Builder(UUID topicId, int capacity) {
      this.topicId = topicId;
      partitionIndexes = new int[capacity];
      offsets = new long[capacity];
      leaderEpochs = new int[capacity];
    }

    public void addOffset(int partitionIndex, long offset, int leaderEpoch, String offsetMetadata) {
      partitionIndexes[rowCount] = partitionIndex;
      offsets[rowCount] = offset;
      leaderEpochs[rowCount] = leaderEpoch;
      rowCount++;
      if (!offsetMetadata.isEmpty()) {
        metadata.put(partitionIndex, offsetMetadata);
      } else if (!metadata.isEmpty()) {
        metadata.remove(partitionIndex);
      }
    }

    public boolean isEmpty() {
      return rowCount == 0;
    }

    public TopicOffsets build() {
      return new TopicOffsets(
          topicId,
          Arrays.copyOf(partitionIndexes, rowCount),
          Arrays.copyOf(offsets, rowCount),
          Arrays.copyOf(leaderEpochs, rowCount),
          metadata);
    }
  }
}
