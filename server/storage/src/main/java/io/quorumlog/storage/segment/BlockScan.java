package io.quorumlog.storage.segment;

import io.quorumlog.common.PartitionId;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.file.DamagedDataException;
import io.quorumlog.storage.segment.SegmentReader.BlockVisitor;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Visits the blocks of one partition that end above an offset, in steps of one segment. The steps
 * may use different readers, so a scan of thousands of segments need not occupy a thread.
 */
final class BlockScan {
  private final List<Segment> segments;
  private final PartitionId partitionId;
  private final long fromOffset;
  private final boolean holdsBatches;

  /** Finds the segment after the last one that is known to precede {@link #fromOffset}. */
  private final SparseSearch search;

  private int visitedCount;
  private long nextOffset;
  private @Nullable DamagedDataException skippedDamage;
  private boolean isStopped;

  /**
   * @param holdsBatches whether a block's first batch can prove that the damaged entries or files
   *     before it hold none of the requested offsets
   */
  BlockScan(
      List<Segment> segments, PartitionId partitionId, long fromOffset, boolean holdsBatches) {
    this.segments = segments;
    this.partitionId = partitionId;
    this.fromOffset = fromOffset;
    this.holdsBatches = holdsBatches;
    this.search = new SparseSearch(segments.size() == 1 ? 0 : segments.size());
    this.nextOffset = fromOffset;
  }

  /** Returns whether a visitor has ended the scan. */
  boolean isStopped() {
    return isStopped;
  }

  /**
   * Returns whether another step is needed.
   *
   * @throws DamagedDataException on reaching an index entry or a file that may have held the next
   *     block
   */
  boolean runStep(SegmentReader reader, BlockVisitor visitor) throws IOException {
    if (!search.isFinished()) {
      search.recordOrder(
          reader.compareSegment(segments.get(search.getProbeIndex()), partitionId, fromOffset));
      return true;
    }
    int segmentIndex = search.getResultIndex() + visitedCount++;
    if (segmentIndex < segments.size()) {
      isStopped = !visitSegment(reader, segments.get(segmentIndex), visitor);
      return !isStopped;
    }
    if (skippedDamage != null) {
      throw skippedDamage;
    }
    return false;
  }

  private boolean visitSegment(SegmentReader reader, Segment segment, BlockVisitor visitor)
      throws IOException {
    int index = segment.blockCount();
    try {
      index = reader.findBlock(segment, partitionId, fromOffset);
    } catch (DamagedDataException e) {
      skippedDamage = e;
    }
    DamagedDataException earlierFileDamage = skippedDamage;
    for (; index < segment.blockCount(); index++) {
      SegmentBlock block;
      try {
        block = reader.readEntry(segment, index);
      } catch (DamagedDataException e) {
        if (followsLastBlock(reader, segment, index)) {
          break;
        }
        skippedDamage = e;
        continue;
      }
      if (!block.partitionId().equals(partitionId)) {
        break;
      }
      if (block.isFirst()) {
        skippedDamage = earlierFileDamage;
      }
      if (skippedDamage != null
          && (!holdsBatches
              || reader.readBlock(segment, block).getLong(BatchHeader.BASE_OFFSET) > nextOffset)) {
        throw skippedDamage;
      }
      skippedDamage = null;
      nextOffset = block.endOffset();
      if (!visitor.visitBlock(segment, block)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the entry before {@code index} is known to be the partition's last. */
  private boolean followsLastBlock(SegmentReader reader, Segment segment, int index)
      throws IOException {
    try {
      SegmentBlock previous = index == 0 ? null : reader.readEntry(segment, index - 1);
      return previous != null && previous.isLast() && previous.partitionId().equals(partitionId);
    } catch (DamagedDataException _) {
      return false;
    }
  }
}
