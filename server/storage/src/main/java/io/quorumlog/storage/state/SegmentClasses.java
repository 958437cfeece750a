package io.quorumlog.storage.state;

import io.quorumlog.storage.RetentionSource.Retention;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which of a checkpoint's segments receives a log's batches. Records of one class have
 * similar lifetimes, so their segments expire whole. A sparse class holds only logs with little
 * data per checkpoint, so merging its segments costs little. Any choice is correct
 * (journal/retained-data.md).
 */
public final class SegmentClasses {
  /** Compacted segments, patches, and all that was written without a known retention. */
  public static final int UNCLASSIFIED = 0;

  private static final int COMPACTED_LIFETIME = 1;
  private static final int SIZE_LIMITED_LIFETIME = 2;
  private static final int SHORTEST_LIFETIME = 3;

  /** Lifetimes from {@link #SHORTEST_LIFETIME} on end at 8 minutes, 64 minutes, and so on. */
  private static final int LIFETIME_FACTOR = 8;

  private static final long MAX_BOUNDED_MILLIS = TimeUnit.DAYS.toMillis(200);

  /** How much of a log one checkpoint has. The ranges overlap, so that a log rarely changes. */
  private enum Density {
    /** Merging these copies so little that each log soon has blocks of several pages. */
    VERY_SPARSE(65, 0, 4 << 10),
    SPARSE(1, 1 << 10, 64 << 10),
    /** Below this minimum, the search in a segment's index reads more than the batches. */
    DENSE(0, 16 << 10, Long.MAX_VALUE);

    /** What this density adds to twice the lifetime. */
    final int classOffset;

    final long minBytes;
    final long maxBytes;

    Density(int classOffset, long minBytes, long maxBytes) {
      this.classOffset = classOffset;
      this.minBytes = minBytes;
      this.maxBytes = maxBytes;
    }

    static Density fromClass(int segmentClass) {
      return segmentClass >= VERY_SPARSE.classOffset
          ? VERY_SPARSE
          : isSparse(segmentClass) ? SPARSE : DENSE;
    }

    static Density fromSize(long sizeBytes) {
      return sizeBytes >= DENSE.minBytes
          ? DENSE
          : sizeBytes >= SPARSE.minBytes ? SPARSE : VERY_SPARSE;
    }
  }

  /** A log leaves a sparse class at once if a checkpoint has this many times its maximum. */
  private static final int BULK_FACTOR = 16;

  /** Any other change of density needs this many checkpoints in a row. */
  private static final int MIN_MISMATCH_COUNT = 4;

  private SegmentClasses() {}

  public static boolean isSparse(int segmentClass) {
    return segmentClass % 2 == 1;
  }

  /** Returns whether the segments of {@code segmentClass} expire within minutes. */
  public static boolean isShortLived(int segmentClass) {
    return segmentClass - Density.fromClass(segmentClass).classOffset == 2 * SHORTEST_LIFETIME;
  }

  /** Returns the class that {@link #selectClass} usually gives a log with much data. */
  public static int getDenseClass(@Nullable Retention retention) {
    return retention == null ? UNCLASSIFIED : 2 * classifyLifetime(retention);
  }

  /**
   * Returns the class for the next {@code sizeBytes} of {@code log}, and counts them toward a
   * change of its density.
   *
   * @param extentLimit extents of different classes cannot be merged, so a log stays in its class
   *     once changes have taken a quarter of this limit
   */
  public static int selectClass(
      LogState log, @Nullable Retention retention, long sizeBytes, int extentLimit) {
    List<Extent> extents = Extent.selectMergeableSuffix(log.extents);
    int currentClass = extents.isEmpty() ? UNCLASSIFIED : extents.getLast().segmentClass();
    if (retention == null || countRuns(extents) >= Math.max(2, extentLimit / 4)) {
      return currentClass;
    }
    Density density = Density.fromClass(currentClass);
    boolean isMismatch = sizeBytes < density.minBytes || sizeBytes >= density.maxBytes;
    log.densityMismatchCount = isMismatch ? log.densityMismatchCount + 1 : 0;
    if (isMismatch
        && (currentClass == UNCLASSIFIED
            || sizeBytes / BULK_FACTOR >= density.maxBytes
            || log.densityMismatchCount >= MIN_MISMATCH_COUNT)) {
      density = Density.fromSize(sizeBytes);
      log.densityMismatchCount = 0;
    }
    return 2 * classifyLifetime(retention) + density.classOffset;
  }

  private static int classifyLifetime(Retention retention) {
    if (retention.isCompacted()) {
      return COMPACTED_LIFETIME;
    }
    if (retention.isSizeLimited()) {
      return SIZE_LIMITED_LIFETIME;
    }
    long retentionMillis =
        retention.retentionMillis() < 0
            ? MAX_BOUNDED_MILLIS
            : Math.min(MAX_BOUNDED_MILLIS, retention.retentionMillis());
    int lifetime = SHORTEST_LIFETIME;
    for (long minutes = TimeUnit.MILLISECONDS.toMinutes(retentionMillis);
        minutes >= LIFETIME_FACTOR;
        minutes /= LIFETIME_FACTOR) {
      lifetime++;
    }
    return lifetime;
  }

  private static int countRuns(List<Extent> extents) {
    int runCount = 1;
    for (int index = 1; index < extents.size(); index++) {
      if (extents.get(index).segmentClass() != extents.get(index - 1).segmentClass()) {
        runCount++;
      }
    }
    return runCount;
  }
}
