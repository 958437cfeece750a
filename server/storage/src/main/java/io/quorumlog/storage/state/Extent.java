package io.quorumlog.storage.state;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.Since;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongBiFunction;

/**
 * An offset range of one partition that lies in the segments of one class and of a range of
 * checkpoints. {@link ExtentBudget} bounds their number, so memory does not grow with the retained
 * data.
 */
public record Extent(
    long startOffset,
    long endOffset,
    int firstCheckpoint,
    int lastCheckpoint,
    long sizeBytes,
    long maxTimestampMillis,
    @Since(FeatureLevels.SEGMENT_CLASSES) int segmentClass) {
  /**
   * The range numbers from here up to 0 belong to the segments of {@code RangePatch}es and of
   * compactions of unreadable logs, and all lower ones to compacted segments.
   */
  public static final int FIRST_PATCH_NUMBER = Integer.MIN_VALUE / 2;

  public Extent {
    if (firstCheckpoint > lastCheckpoint) {
      throw new IllegalArgumentException(
          "firstCheckpoint=%d exceeds lastCheckpoint=%d"
              .formatted(firstCheckpoint, lastCheckpoint));
    }
  }

  /**
   * Returns {@code extents} with the shortest pairs of one class merged while they exceed {@code
   * maxCount}.
   */
  public static List<Extent> limitExtents(List<Extent> extents, int maxCount) {
    int suffixCount = selectMergeableSuffix(extents).size();
    if (suffixCount <= maxCount) {
      return extents;
    }
    List<Extent> result = new ArrayList<>(extents);
    for (int count = suffixCount; count > maxCount; count--) {
      mergeCheapestPair(
          result,
          extents.size() - suffixCount,
          (first, second) -> second.lastCheckpoint - (long) first.firstCheckpoint);
    }
    return List.copyOf(result);
  }

  /** Returns the extents after the last compacted or patched one, whose ranges are adjacent. */
  static List<Extent> selectMergeableSuffix(List<Extent> extents) {
    int index = extents.size();
    while (index > 0 && extents.get(index - 1).firstCheckpoint >= 0) {
      index--;
    }
    return extents.subList(index, extents.size());
  }

  /** Returns an immutable list of {@code extents} and then {@code added}. */
  public static List<Extent> appendExtent(List<Extent> extents, Extent added) {
    Extent[] result = extents.toArray(new Extent[extents.size() + 1]);
    result[extents.size()] = added;
    return List.of(result);
  }

  /**
   * Merges the adjacent pair of one class, from {@code firstIndex} on, with the lowest {@code
   * cost}, if there is one.
   */
  public static void mergeCheapestPair(
      List<Extent> extents, int firstIndex, ToLongBiFunction<Extent, Extent> cost) {
    int bestIndex = -1;
    long bestCost = Long.MAX_VALUE;
    for (int index = firstIndex; index < extents.size() - 1; index++) {
      Extent first = extents.get(index);
      Extent second = extents.get(index + 1);
      if (first.segmentClass == second.segmentClass && cost.applyAsLong(first, second) < bestCost) {
        bestIndex = index;
        bestCost = cost.applyAsLong(first, second);
      }
    }
    if (bestIndex >= 0) {
      Extent second = extents.remove(bestIndex + 1);
      extents.set(bestIndex, extents.get(bestIndex).mergeWith(second));
    }
  }

  /** Returns whether a compaction wrote the batches. Only a patch can precede such an extent. */
  public boolean isCompacted() {
    return firstCheckpoint < FIRST_PATCH_NUMBER;
  }

  /** Estimates the size of the batches at and after {@code offset}. */
  long estimateBytesFrom(long offset) {
    double fraction = (double) (endOffset - offset) / (endOffset - startOffset);
    return offset <= startOffset ? sizeBytes : Math.round(Math.max(0, fraction) * sizeBytes);
  }

  private Extent mergeWith(Extent next) {
    return new Extent(
        startOffset,
        next.endOffset,
        firstCheckpoint,
        next.lastCheckpoint,
        sizeBytes + next.sizeBytes,
        Math.max(maxTimestampMillis, next.maxTimestampMillis),
        segmentClass);
  }
}
