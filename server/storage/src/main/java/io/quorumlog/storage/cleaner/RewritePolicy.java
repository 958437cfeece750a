package io.quorumlog.storage.cleaner;

import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.Disk;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.state.Extent;
import io.quorumlog.storage.state.SegmentClasses;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Chooses adjacent segments to rewrite as one: first to free disk space, then to reduce their count
 * as far as the limit on write amplification allows.
 */
final class RewritePolicy {
  /** How urgently disk space must be freed. */
  enum Urgency {
    NORMAL,
    LOW_SPACE,
    /** A compaction waits for the space of the batches that it has replaced, however sparse. */
    BLOCKS_COMPACTION
  }

  static final int MAX_INPUT_COUNT = 16;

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

  /** Merges stop while the store has written more than this many bytes for each that it stored. */
  private static final double MAX_WRITE_AMPLIFICATION = 2.6;

  /**
   * Merges may always add this fraction of the checkpoints' cost. Under light load the padding of
   * the WAL alone exceeds {@link #MAX_WRITE_AMPLIFICATION}, and that is where logs are sparse.
   */
  private static final int MIN_CREDIT_DIVISOR = 8;

  /** A merge makes its largest input at least this many times larger. */
  private static final double MIN_GROWTH_FACTOR = 1.5;

  /** Sparse segments grow from kilobytes to the segment size, so they take larger steps. */
  private static final double MIN_SPARSE_GROWTH_FACTOR = 4;

  /**
   * Merges may write {@code log.checkpoint.bytes} more in this time. A nearly idle store exceeds
   * any ratio by padding alone, and would otherwise keep a tiny segment of every checkpoint.
   */
  private static final long IDLE_ALLOWANCE_PERIOD_MILLIS = TimeUnit.HOURS.toMillis(1);

  /**
   * While a store grows faster than the cleaner could copy, it tolerates the dead bytes of this
   * time. Retention deletes their neighbors within moments, so copying those would be in vain.
   */
  private static final long TURNOVER_MILLIS = TimeUnit.MINUTES.toMillis(1);

  private static final double RATE_WINDOW_MILLIS = 5_000;

  private final SegmentUsage usage;
  private final int minDeadPercent;
  private final int segmentBytes;
  private final int mergeThreshold;
  private final long checkpointBytes;
  private final long cleanerBytesPerSecond;

  /** What checkpoints have stored, with a weight that decays in {@link #RATE_WINDOW_MILLIS}. */
  private double recentBytes;

  private boolean hasPostponedRewrite;

  /**
   * What {@link #MAX_WRITE_AMPLIFICATION} leaves for merges, after the rewrites that free space.
   */
  private long creditBytes;

  /**
   * What is left of the idle allowance. Only merges use it, so that rewrites cannot starve them.
   */
  private long allowanceBytes;

  RewritePolicy(Settings settings, SegmentUsage usage) {
    this.usage = usage;
    this.minDeadPercent = settings.get(StorageSettings.CLEANER_MIN_DEAD_PERCENT);
    this.segmentBytes = settings.get(StorageSettings.SEGMENT_BYTES);
    this.mergeThreshold = settings.get(StorageSettings.SEGMENT_MERGE_THRESHOLD);
    this.checkpointBytes = settings.get(StorageSettings.CHECKPOINT_BYTES);
    this.cleanerBytesPerSecond = settings.get(StorageSettings.CLEANER_BYTES_PER_SECOND);
  }

  /** Returns whether a rewrite waits for a checkpoint that shows a lower rate of writes. */
  boolean hasPostponedRewrite() {
    return hasPostponedRewrite;
  }

  void recordCheckpoint(CheckpointCost cost) {
    hasPostponedRewrite = false;
    recentBytes =
        cost.storedBytes() + recentBytes * Math.exp(-cost.elapsedMillis() / RATE_WINDOW_MILLIS);
    long unusedBytes = (long) (MAX_WRITE_AMPLIFICATION * cost.storedBytes()) - cost.writtenBytes();
    long idleBytes = checkpointBytes * cost.elapsedMillis() / IDLE_ALLOWANCE_PERIOD_MILLIS;
    creditBytes =
        Math.min(
            2L * segmentBytes,
            creditBytes + Math.max(cost.writtenBytes() / MIN_CREDIT_DIVISOR, unusedBytes));
    allowanceBytes = Math.min(2L * segmentBytes, allowanceBytes + idleBytes);
  }

  /**
   * Returns adjacent segments with at most {@code availableBytes} to copy, or none.
   *
   * @param compactionInputs extents that are about to be replaced, and so are not worth copying
   * @param maxMergeBytes limits the output of several segments, and is at most {@code
   *     availableBytes}
   */
  List<Segment> selectInputs(
      List<Segment> segments,
      List<Extent> compactionInputs,
      long availableBytes,
      long maxMergeBytes,
      Urgency urgency) {
    BitSet excludedIndexes = new BitSet();
    for (Extent extent : compactionInputs) {
      excludedIndexes.set(
          Segment.findFirstIndex(segments, extent), Segment.findEndIndex(segments, extent));
    }
    List<Segment> inputs =
        selectPartlyDeadSegments(segments, excludedIndexes, availableBytes, maxMergeBytes, urgency);
    if (inputs.isEmpty()) {
      inputs = selectMerge(segments, excludedIndexes, maxMergeBytes);
      allowanceBytes -= Math.max(0, sumOutputBytes(inputs) - creditBytes);
    }
    creditBytes = Math.max(0, creditBytes - sumOutputBytes(inputs));
    return inputs;
  }

  private List<Segment> selectMerge(
      List<Segment> segments, BitSet excludedIndexes, long availableBytes) {
    long storeBytes = segments.stream().mapToLong(Segment::indexFileOffset).sum();
    long maxMergedBytes =
        segments.size() > mergeThreshold
            ? segmentBytes
            : Math.min(segmentBytes, storeBytes) / SMALL_SEGMENT_DIVISOR;
    // A merge of sparse segments saves a read for each of their partitions, so it gets the credit.
    List<Segment> inputs =
        selectSmallSegments(
            segments, excludedIndexes, true, Math.min(segmentBytes, availableBytes));
    if (inputs.isEmpty()) {
      inputs =
          selectSmallSegments(
              segments, excludedIndexes, false, Math.min(maxMergedBytes, availableBytes));
    }
    return sumOutputBytes(inputs) <= creditBytes + allowanceBytes ? inputs : List.of();
  }

  long sumOutputBytes(List<Segment> inputs) {
    return inputs.stream()
        .mapToLong(input -> input.getFileBytes() - usage.getDeadBytes(input))
        .sum();
  }

  private List<Segment> selectPartlyDeadSegments(
      List<Segment> segments,
      BitSet excludedIndexes,
      long availableBytes,
      long maxMergeBytes,
      Urgency urgency) {
    double deadPercent =
        switch (urgency) {
          case NORMAL -> minDeadPercent;
          case LOW_SPACE -> Math.min(LOW_SPACE_DEAD_PERCENT, minDeadPercent);
          case BLOCKS_COMPACTION -> Double.MIN_VALUE;
        };
    long storeBytes = 0;
    long reclaimableBytes = 0;
    int bestIndex = -1;
    for (int index = 0; index < segments.size(); index++) {
      Segment segment = segments.get(index);
      storeBytes += segment.indexFileOffset();
      if (!excludedIndexes.get(index)
          && getDeadPercent(segment) >= deadPercent
          && usage.getLiveBytes(segment) <= availableBytes) {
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
    if (liveBytes > 0 && urgency == Urgency.NORMAL) {
      boolean isWorthCopying = 100 * reclaimableBytes >= MIN_STORE_DEAD_PERCENT * storeBytes;
      hasPostponedRewrite = isWorthCopying && reclaimableBytes < getToleratedDeadBytes();
      if (!isWorthCopying || hasPostponedRewrite) {
        return List.of();
      }
    }
    int endIndex = bestIndex + 1;
    while (liveBytes > 0 && endIndex < Math.min(segments.size(), bestIndex + MAX_INPUT_COUNT)) {
      Segment next = segments.get(endIndex);
      liveBytes += usage.getLiveBytes(next);
      if (excludedIndexes.get(endIndex)
          || getDeadPercent(next) < deadPercent
          || liveBytes > Math.min(segmentBytes, maxMergeBytes)
          || !next.canMergeWith(segments.get(bestIndex))) {
        break;
      }
      endIndex++;
    }
    return List.copyOf(segments.subList(bestIndex, endIndex));
  }

  /**
   * Returns the run that copies the least per removed segment. Each merge grows its inputs by a
   * factor, so the number of times that a byte is copied is logarithmic in the segment size.
   */
  private List<Segment> selectSmallSegments(
      List<Segment> segments, BitSet excludedIndexes, boolean isSparse, long maxBytes) {
    // Such a segment is deleted before a merge pays off, unless retention has stopped.
    boolean mergesShortLived = segments.size() > mergeThreshold;
    long[] sizesBytes = new long[segments.size()];
    for (int index = 0; index < sizesBytes.length; index++) {
      Segment segment = segments.get(index);
      sizesBytes[index] =
          usage.isRewritable(segment)
                  && !excludedIndexes.get(index)
                  && SegmentClasses.isSparse(segment.segmentClass()) == isSparse
                  && (mergesShortLived || !SegmentClasses.isShortLived(segment.segmentClass()))
              ? Math.max(Disk.UNCACHED_ALIGNMENT_BYTES, usage.getLiveBytes(segment))
              : maxBytes + 1;
    }
    List<Segment> best = List.of();
    long bestCost = Long.MAX_VALUE;
    double growthFactor = isSparse ? MIN_SPARSE_GROWTH_FACTOR : MIN_GROWTH_FACTOR;
    for (int first = 0; first < segments.size(); first++) {
      long totalBytes = 0;
      long largestBytes = 0;
      for (int last = first; last < Math.min(segments.size(), first + MAX_INPUT_COUNT); last++) {
        totalBytes += sizesBytes[last];
        largestBytes = Math.max(largestBytes, sizesBytes[last]);
        if (totalBytes > maxBytes || !segments.get(last).canMergeWith(segments.get(first))) {
          break;
        }
        if (growthFactor * largestBytes <= totalBytes && totalBytes / (last - first) < bestCost) {
          bestCost = totalBytes / (last - first);
          best = segments.subList(first, last + 1);
        }
      }
    }
    return List.copyOf(best);
  }

  private double getToleratedDeadBytes() {
    double bytesPerMilli = recentBytes / RATE_WINDOW_MILLIS;
    return bytesPerMilli * TimeUnit.SECONDS.toMillis(1) > cleanerBytesPerSecond
        ? bytesPerMilli * TURNOVER_MILLIS
        : 0;
  }

  private double getDeadPercent(Segment segment) {
    return 100.0 * usage.getDeadBytes(segment) / Math.max(1, segment.indexFileOffset());
  }
}
