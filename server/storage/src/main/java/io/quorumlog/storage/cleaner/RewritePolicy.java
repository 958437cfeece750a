package io.quorumlog.storage.cleaner;

import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.Disk;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.segment.Segment;
import java.util.List;

/**
 * Chooses adjacent segments to rewrite as one: first to free disk space, then to bound their count.
 */
final class RewritePolicy {
  private static final int MAX_INPUT_COUNT = 16;

  /**
   * Below this share of the store, dead bytes wait, because most of their segments expire whole.
   */
  private static final int MIN_STORE_DEAD_PERCENT = 10;

  private static final int LOW_SPACE_DEAD_PERCENT = 5;

  /**
   * Below the merge threshold, segments are merged up to this fraction of the segment size, or of
   * the store if that is smaller. Otherwise a partition with few records and a long retention would
   * keep a small file of every checkpoint.
   */
  private static final int SMALL_SEGMENT_DIVISOR = 32;

  private final SegmentUsage usage;
  private final int minDeadPercent;
  private final int segmentBytes;
  private final int mergeThreshold;

  RewritePolicy(Settings settings, SegmentUsage usage) {
    this.usage = usage;
    this.minDeadPercent = settings.get(StorageSettings.CLEANER_MIN_DEAD_PERCENT);
    this.segmentBytes = settings.get(StorageSettings.SEGMENT_BYTES);
    this.mergeThreshold = settings.get(StorageSettings.SEGMENT_MERGE_THRESHOLD);
  }

  /** Returns adjacent segments with at most {@code availableBytes} to copy, or none. */
  List<Segment> selectInputs(List<Segment> segments, long availableBytes, boolean isSpaceLow) {
    List<Segment> inputs = selectSparseSegments(segments, availableBytes, isSpaceLow);
    if (!inputs.isEmpty()) {
      return inputs;
    }
    long storeBytes = segments.stream().mapToLong(Segment::indexFileOffset).sum();
    long maxMergedBytes =
        segments.size() > mergeThreshold
            ? segmentBytes
            : Math.min(segmentBytes, storeBytes) / SMALL_SEGMENT_DIVISOR;
    return selectSmallSegments(segments, Math.min(maxMergedBytes, availableBytes));
  }

  private List<Segment> selectSparseSegments(
      List<Segment> segments, long availableBytes, boolean isSpaceLow) {
    int deadPercent =
        isSpaceLow ? Math.min(LOW_SPACE_DEAD_PERCENT, minDeadPercent) : minDeadPercent;
    long storeBytes = 0;
    long reclaimableBytes = 0;
    int bestIndex = -1;
    for (int index = 0; index < segments.size(); index++) {
      Segment segment = segments.get(index);
      storeBytes += segment.indexFileOffset();
      if (getDeadPercent(segment) >= deadPercent && usage.getLiveBytes(segment) <= availableBytes) {
        reclaimableBytes += usage.getDeadBytes(segment);
        if (bestIndex < 0 || getDeadPercent(segment) > getDeadPercent(segments.get(bestIndex))) {
          bestIndex = index;
        }
      }
    }
    if (bestIndex < 0) {
      return List.of();
    }
    long liveBytes = usage.getLiveBytes(segments.get(bestIndex));
    if (liveBytes > 0
        && !isSpaceLow
        && 100 * reclaimableBytes < MIN_STORE_DEAD_PERCENT * storeBytes) {
      return List.of();
    }
    int endIndex = bestIndex + 1;
    while (liveBytes > 0 && endIndex < Math.min(segments.size(), bestIndex + MAX_INPUT_COUNT)) {
      Segment next = segments.get(endIndex);
      liveBytes += usage.getLiveBytes(next);
      if (getDeadPercent(next) < deadPercent
          || liveBytes > Math.min(segmentBytes, availableBytes)
          || !next.canMergeWith(segments.get(bestIndex))) {
        break;
      }
      endIndex++;
    }
    return List.copyOf(segments.subList(bestIndex, endIndex));
  }

  /**
   * Returns the run that copies the least per removed segment. No input exceeds two thirds of the
   * output, so the number of times that a byte is copied is logarithmic in the segment size.
   */
  private List<Segment> selectSmallSegments(List<Segment> segments, long maxBytes) {
    List<Segment> best = List.of();
    long bestCost = Long.MAX_VALUE;
    for (int first = 0; first < segments.size(); first++) {
      long totalBytes = 0;
      long largestBytes = 0;
      for (int last = first; last < Math.min(segments.size(), first + MAX_INPUT_COUNT); last++) {
        Segment segment = segments.get(last);
        long liveBytes = Math.max(Disk.UNCACHED_ALIGNMENT_BYTES, usage.getLiveBytes(segment));
        totalBytes += liveBytes;
        largestBytes = Math.max(largestBytes, liveBytes);
        if (totalBytes > maxBytes
            || !usage.isRewritable(segment)
            || !segment.canMergeWith(segments.get(first))) {
          break;
        }
        if (3 * largestBytes <= 2 * totalBytes && totalBytes / (last - first) < bestCost) {
          bestCost = totalBytes / (last - first);
          best = segments.subList(first, last + 1);
        }
      }
    }
    return List.copyOf(best);
  }

  private double getDeadPercent(Segment segment) {
    return 100.0 * usage.getDeadBytes(segment) / Math.max(1, segment.indexFileOffset());
  }
}
