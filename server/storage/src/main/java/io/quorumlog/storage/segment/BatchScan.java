package io.quorumlog.storage.segment;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.PartitionId;
import io.quorumlog.storage.file.DamagedDataException;
import io.quorumlog.storage.state.Extent;
import java.io.IOException;
import java.util.List;

/** Fills an empty slice from segments, as {@code ReadableLog.readFromDisk} does. */
public final class BatchScan extends ExtentScan {
  /** Bounds the time for which the first batches of a sparse partition wait for later ones. */
  private static final int MAX_STEPS_AFTER_FIRST_BATCH = 256;

  private final SliceBuilder slice;
  private final long toOffset;
  private final int maxBytes;
  private int stepsAfterFirstBatch;
  private boolean hasCapacity = true;

  public BatchScan(
      PartitionId partitionId,
      List<Extent> extents,
      List<Segment> segments,
      SliceBuilder slice,
      long toOffset,
      int maxBytes) {
    super(partitionId, extents, segments);
    this.slice = slice;
    this.toOffset = toOffset;
    this.maxBytes = maxBytes;
  }

  @Override
  public boolean runStep(SegmentReader reader) throws IOException {
    try {
      return super.runStep(reader)
          && hasCapacity
          && (slice.getSizeBytes() == 0 || ++stepsAfterFirstBatch < MAX_STEPS_AFTER_FIRST_BATCH);
    } catch (DamagedDataException e) {
      reader.clearCache();
      // The next read begins at the damage, and reports it.
      if (slice.getSizeBytes() == 0) {
        throw e;
      }
      return false;
    }
  }

  @Override
  protected long selectStartOffset(Extent extent) {
    return extent.endOffset() > slice.getEndOffset() ? slice.getEndOffset() : SKIP_EXTENT;
  }

  @Override
  protected boolean visitBlock(
      SegmentReader reader, Extent extent, Segment segment, SegmentBlock block) throws IOException {
    int freeBytes = maxBytes - slice.getSizeBytes();
    if (slice.getSizeBytes() > 0 && block.sizeBytes() > freeBytes) {
      // The next read would need this block again.
      hasCapacity = false;
      return false;
    }
    ByteBuf batches = reader.readTransientBlock(segment, block, freeBytes);
    boolean fits = slice.addBatches(batches, Math.min(toOffset, extent.endOffset()), maxBytes);
    hasCapacity =
        (fits || slice.getEndOffset() >= extent.endOffset())
            && slice.getEndOffset() < toOffset
            && slice.getSizeBytes() < Math.max(1, maxBytes);
    return hasCapacity;
  }
}
