package io.quorumlog.storage.segment;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.Since;
import io.quorumlog.runtime.Disk;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.state.Extent;
import io.quorumlog.storage.state.SegmentClasses;
import java.util.List;

/**
 * An immutable file of committed batches: blocks grouped by partition, then one index entry per
 * block, sorted by partition and offset.
 *
 * <p>Extents refer to checkpoint ranges, not to files. A segment can therefore be rewritten under a
 * new {@code fileNumber}, and adjacent segments merged into one with the union of their ranges,
 * without a change to any partition's index.
 *
 * <p>Lists of segments are sorted by class, and then by checkpoint range.
 *
 * @param segmentClass see {@link SegmentClasses}
 */
public record Segment(
    int fileNumber,
    int firstCheckpoint,
    int lastCheckpoint,
    long indexFileOffset,
    int blockCount,
    @Since(FeatureLevels.SEGMENT_CLASSES) int segmentClass) {
  public String getFileName() {
    return FileNames.getSegmentFileName(fileNumber);
  }

  public Segment withRange(int firstNumber, int lastNumber) {
    return withRange(SegmentClasses.UNCLASSIFIED, firstNumber, lastNumber);
  }

  public Segment withRange(int newClass, int firstNumber, int lastNumber) {
    return new Segment(fileNumber, firstNumber, lastNumber, indexFileOffset, blockCount, newClass);
  }

  /**
   * Only the segments of checkpoints are merged. Compacted ones and patches can hold a partition's
   * offsets in another order than their neighbors do.
   */
  public boolean canMergeWith(Segment other) {
    return segmentClass == other.segmentClass && firstCheckpoint >= 0 && other.firstCheckpoint >= 0;
  }

  /** Returns whether this segment may hold batches of {@code extent}. */
  public boolean overlapsExtent(Extent extent) {
    return extent.segmentClass() == segmentClass
        && extent.firstCheckpoint() <= lastCheckpoint
        && extent.lastCheckpoint() >= firstCheckpoint;
  }

  public long getFileBytes() {
    long usedBytes = indexFileOffset + (long) blockCount * SegmentBlock.ENCODED_BYTES;
    return Math.ceilDiv(usedBytes, Disk.UNCACHED_ALIGNMENT_BYTES) * Disk.UNCACHED_ALIGNMENT_BYTES;
  }

  /**
   * Returns the index of the first of the sorted {@code segments} that reaches {@code
   * checkpointNumber} of {@code segmentClass}, or has a later class.
   */
  public static int findFirstIndex(List<Segment> segments, int segmentClass, int checkpointNumber) {
    int low = 0;
    int high = segments.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      Segment segment = segments.get(middle);
      if (segment.segmentClass == segmentClass
          ? segment.lastCheckpoint < checkpointNumber
          : segment.segmentClass < segmentClass) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns where {@link #selectSegments} starts in {@code segments}. */
  public static int findFirstIndex(List<Segment> segments, Extent extent) {
    return findFirstIndex(segments, extent.segmentClass(), extent.firstCheckpoint());
  }

  /** Returns where {@link #selectSegments} ends in {@code segments}. */
  public static int findEndIndex(List<Segment> segments, Extent extent) {
    int index = findFirstIndex(segments, extent.segmentClass(), extent.lastCheckpoint());
    return index < segments.size() && segments.get(index).overlapsExtent(extent)
        ? index + 1
        : index;
  }

  /** Returns those of the sorted {@code segments} that may hold batches of {@code extent}. */
  public static List<Segment> selectSegments(List<Segment> segments, Extent extent) {
    return segments.subList(findFirstIndex(segments, extent), findEndIndex(segments, extent));
  }
}
