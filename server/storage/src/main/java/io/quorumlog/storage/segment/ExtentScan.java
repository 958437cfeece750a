package io.quorumlog.storage.segment;

import io.quorumlog.common.PartitionId;
import io.quorumlog.storage.state.Extent;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Visits the blocks of a partition's extents in offset order, in steps of one segment. */
public abstract class ExtentScan {
  protected static final long SKIP_EXTENT = -1;

  private final PartitionId partitionId;
  private final List<Extent> extents;
  private final List<Segment> segments;
  private int extentIndex;
  private @Nullable BlockScan blocks;

  protected ExtentScan(PartitionId partitionId, List<Extent> extents, List<Segment> segments) {
    this.partitionId = partitionId;
    this.extents = extents;
    this.segments = segments;
  }

  /** Returns the offset from which {@code extent} is visited, or {@link #SKIP_EXTENT}. */
  protected abstract long selectStartOffset(Extent extent);

  /** Returns whether to continue with the next block of {@code extent}. */
  protected abstract boolean visitBlock(
      SegmentReader reader, Extent extent, Segment segment, SegmentBlock block) throws IOException;

  /** Returns whether another step is needed. Each step may use another reader. */
  public boolean runStep(SegmentReader reader) throws IOException {
    while (blocks == null) {
      if (extentIndex == extents.size()) {
        return false;
      }
      Extent candidate = extents.get(extentIndex++);
      long startOffset = selectStartOffset(candidate);
      if (startOffset != SKIP_EXTENT) {
        blocks =
            new BlockScan(
                Segment.selectSegments(segments, candidate), partitionId, startOffset, true);
      }
    }
    Extent extent = extents.get(extentIndex - 1);
    // The blocks after the extent's end may be the damaged ones that a patch has replaced.
    if (!blocks.runStep(
        reader,
        (segment, block) ->
            visitBlock(reader, extent, segment, block) && block.endOffset() < extent.endOffset())) {
      blocks = null;
    }
    return true;
  }
}
