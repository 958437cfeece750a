package io.quorumlog.storage.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongBiFunction;

/**
 * An offset range of one partition that lies in the segments of a range of checkpoints. {@link
 * ExtentBudget} bounds their number, so memory does not grow with the retained data.
 */
public record Extent(
    long startOffset,
    long endOffset,
    int firstCheckpoint,
    int lastCheckpoint,
    long sizeBytes,
    long maxTimestampMillis) {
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

  /** Returns {@code extents} with the shortest pairs merged while they exceed {@code maxCount}. */
  public static List<Extent> limitExtents(List<Extent> extents, int maxCount) {
    // Only the extents after the last compacted or patched one have adjacent checkpoint ranges.
    int fixedCount = extents.size();
    while (fixedCount > 0 && extents.get(fixedCount - 1).firstCheckpoint >= 0) {
      fixedCount--;
    }
    if (extents.size() - fixedCount <= maxCount) {
      return extents;
    }
    List<Extent> result = new ArrayList<>(extents);
    while (result.size() - fixedCount > maxCount) {
      mergeCheapestPair(
          result,
          fixedCount,
          (first, second) -> second.lastCheckpoint - (long) first.firstCheckpoint);
    }
    return List.copyOf(result);
  }

  /** Returns an immutable list of {@code extents} and then {@code added}. */
  public static List<Extent> appendExtent(List<Extent> extents, Extent added) {
    Extent[] result = extents.toArray(new Extent[extents.size() + 1]);
    result[extents.size()] = added;
    return List.of(result);
  }

  /** Merges the adjacent pair, from {@code firstIndex} on, with the lowest {@code cost}. */
  public static void mergeCheapestPair(
      List<Extent> extents, int firstIndex, ToLongBiFunction<Extent, Extent> cost) {
    int best = firstIndex;
    for (int index = firstIndex + 1; index < extents.size() - 1; index++) {
      if (cost.applyAsLong(extents.get(index), extents.get(index + 1))
          < cost.applyAsLong(extents.get(best), extents.get(best + 1))) {
        best = index;
      }
    }
    Extent second = extents.remove(best + 1);
    extents.set(best, extents.get(best).mergeWith(second));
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
        Math.max(maxTimestampMillis, next.maxTimestampMillis));
  }
}
