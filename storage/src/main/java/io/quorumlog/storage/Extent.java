package io.quorumlog.storage;

import java.util.ArrayList;
import java.util.List;

/**
 * An offset range of one partition that lies in the segments of a range of checkpoints. A partition
 * has a bounded number of extents, so memory does not grow with partitions x segments.
 */
record Extent(
    long startOffset,
    long endOffset,
    int firstCheckpoint,
    int lastCheckpoint,
    long sizeBytes,
    long maxTimestampMillis) {
  Extent {
    if (firstCheckpoint > lastCheckpoint) {
      throw new IllegalArgumentException(
          "firstCheckpoint=%d exceeds lastCheckpoint=%d"
              .formatted(firstCheckpoint, lastCheckpoint));
    }
  }

  /**
   * Returns {@code extents} followed by {@code added}, with the smallest adjacent pair merged while
   * they exceed {@code maxCount}.
   */
  static List<Extent> appendExtent(List<Extent> extents, Extent added, int maxCount) {
    List<Extent> result = new ArrayList<>(extents);
    result.add(added);
    while (result.size() > maxCount) {
      int best = 0;
      for (int index = 1; index < result.size() - 1; index++) {
        if (getPairSpan(result, index) < getPairSpan(result, best)) {
          best = index;
        }
      }
      Extent second = result.remove(best + 1);
      result.set(best, result.get(best).mergeWith(second));
    }
    return List.copyOf(result);
  }

  /** Estimates the size of the batches at and after {@code offset}. */
  long estimateBytesFrom(long offset) {
    double fraction = (double) (endOffset - offset) / (endOffset - startOffset);
    return offset <= startOffset ? sizeBytes : Math.round(Math.max(0, fraction) * sizeBytes);
  }

  private static int getPairSpan(List<Extent> extents, int index) {
    return extents.get(index + 1).lastCheckpoint - extents.get(index).firstCheckpoint;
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
