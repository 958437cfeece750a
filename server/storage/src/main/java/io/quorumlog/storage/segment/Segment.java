package io.quorumlog.storage.segment;

import io.quorumlog.runtime.Disk;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.state.Extent;
import java.util.List;

/**
 * An immutable file of committed batches: blocks grouped by partition, then one index entry per
 * block, sorted by partition and offset.
 *
 * <p>Extents refer to checkpoint ranges, not to files. A segment can therefore be rewritten under a
 * new {@code fileNumber}, and adjacent segments merged into one with the union of their ranges,
 * without a change to any partition's index.
 */
public record Segment(
    int fileNumber, int firstCheckpoint, int lastCheckpoint, long indexFileOffset, int blockCount) {
  public String getFileName() {
    return FileNames.getSegmentFileName(fileNumber);
  }

  public Segment withRange(int firstNumber, int lastNumber) {
    return new Segment(fileNumber, firstNumber, lastNumber, indexFileOffset, blockCount);
  }

  /**
   * Only the segments of checkpoints are merged. Compacted ones and patches can hold a partition's
   * offsets in another order than their neighbors do.
   */
  public boolean canMergeWith(Segment other) {
    return firstCheckpoint >= 0 && other.firstCheckpoint >= 0;
  }

  /** Returns whether this segment may hold batches of {@code extent}. */
  public boolean overlapsExtent(Extent extent) {
    return extent.firstCheckpoint() <= lastCheckpoint && extent.lastCheckpoint() >= firstCheckpoint;
  }

  public long getFileBytes() {
    long usedBytes = indexFileOffset + (long) blockCount * SegmentBlock.ENCODED_BYTES;
    return Math.ceilDiv(usedBytes, Disk.UNCACHED_ALIGNMENT_BYTES) * Disk.UNCACHED_ALIGNMENT_BYTES;
  }

  /**
   * Returns the index of the first of the sorted {@code segments} that reaches {@code
   * checkpointNumber}.
   */
  public static int findFirstIndex(List<Segment> segments, int checkpointNumber) {
    int low = 0;
    int high = segments.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (segments.get(middle).lastCheckpoint < checkpointNumber) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /**
   * Returns the index after the last of the sorted {@code segments} that may hold batches of {@code
   * extent}.
   */
  public static int findEndIndex(List<Segment> segments, Extent extent) {
    int index = findFirstIndex(segments, extent.lastCheckpoint());
    return index < segments.size() && segments.get(index).firstCheckpoint <= extent.lastCheckpoint()
        ? index + 1
        : index;
  }

  /** Returns those of the sorted {@code segments} that may hold batches of {@code extent}. */
  public static List<Segment> selectSegments(List<Segment> segments, Extent extent) {
    return segments.subList(
        findFirstIndex(segments, extent.firstCheckpoint()), findEndIndex(segments, extent));
  }
}
