package io.quorumlog.storage.cleaner;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.PartitionId;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.file.DamagedDataException;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.segment.SegmentBlock;
import io.quorumlog.storage.segment.SegmentReader;
import io.quorumlog.storage.state.Extent;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a part out of an extent and measures it on disk. An estimate of its size would let retention
 * by size delete too much. It belongs to the checkpoint worker.
 */
final class ExtentSlicer implements SegmentReader.BlockVisitor {
  private final SegmentReader reader;
  private final long fromOffset;
  private final long toOffset;
  private @Nullable Segment firstSegment;
  private @Nullable Segment lastSegment;
  private long sizeBytes;
  private long maxTimestampMillis = -1;

  private ExtentSlicer(SegmentReader reader, long fromOffset, long toOffset) {
    this.reader = reader;
    this.fromOffset = fromOffset;
    this.toOffset = toOffset;
  }

  /**
   * Returns the part of {@code extent} from {@code fromOffset} to {@code toOffset}. Its size
   * excludes only what neither the index nor a readable block can measure. Its checkpoint range
   * leaves out the segments that are known to hold none of its batches, which may be missing.
   */
  static Extent sliceExtent(
      CleanerContext context,
      PartitionId partitionId,
      Extent extent,
      long fromOffset,
      long toOffset)
      throws IOException {
    if (fromOffset <= extent.startOffset() && toOffset >= extent.endOffset()) {
      return extent;
    }
    ExtentSlicer slicer =
        new ExtentSlicer(
            context.reader(),
            Math.max(fromOffset, extent.startOffset()),
            Math.min(toOffset, extent.endOffset()));
    try {
      context
          .reader()
          .visitBlocks(
              Segment.selectSegments(context.segmentSet().getSegments(), extent),
              partitionId,
              slicer.fromOffset,
              slicer);
    } catch (DamagedDataException e) {
      slicer.maxTimestampMillis = extent.maxTimestampMillis();
      slicer.lastSegment = null;
      slicer.sizeBytes =
          Math.max(slicer.sizeBytes, slicer.sumIndexedBytes(context, partitionId, extent));
    }
    return new Extent(
        slicer.fromOffset,
        slicer.toOffset,
        slicer.firstSegment == null
            ? extent.firstCheckpoint()
            : Math.max(extent.firstCheckpoint(), slicer.firstSegment.firstCheckpoint()),
        slicer.lastSegment == null
            ? extent.lastCheckpoint()
            : Math.min(extent.lastCheckpoint(), slicer.lastSegment.lastCheckpoint()),
        Math.max(1, slicer.sizeBytes),
        slicer.maxTimestampMillis,
        extent.segmentClass());
  }

  @Override
  public boolean visitBlock(Segment segment, SegmentBlock block) throws IOException {
    if (firstSegment == null || block.endOffset() > toOffset) {
      measureBatches(reader.readBlock(segment, block));
    } else {
      sizeBytes += block.sizeBytes();
      maxTimestampMillis = Math.max(maxTimestampMillis, block.maxTimestampMillis());
    }
    if (firstSegment == null) {
      firstSegment = segment;
    }
    lastSegment = segment;
    return block.endOffset() < toOffset;
  }

  /** Sums the index entries of the blocks that are known to lie wholly in the slice. */
  private long sumIndexedBytes(CleanerContext context, PartitionId partitionId, Extent extent)
      throws IOException {
    var visitor =
        new SegmentReader.BlockVisitor() {
          long previousEndOffset = extent.startOffset();
          long indexedBytes;

          @Override
          public boolean visitBlock(Segment segment, SegmentBlock block) {
            if (previousEndOffset >= fromOffset && block.endOffset() <= toOffset) {
              indexedBytes += block.sizeBytes();
            }
            previousEndOffset = block.endOffset();
            return block.endOffset() < toOffset;
          }
        };
    for (Segment segment : Segment.selectSegments(context.segmentSet().getSegments(), extent)) {
      try {
        if (!reader.visitBlocks(
            List.of(segment),
            partitionId,
            Math.max(extent.startOffset(), fromOffset - 1),
            visitor)) {
          break;
        }
      } catch (DamagedDataException _) {
        // The indexes of the later segments may be intact.
      }
    }
    return visitor.indexedBytes;
  }

  private void measureBatches(ByteBuf batches) {
    for (int index = 0;
        index < batches.writerIndex();
        index += BatchHeader.getBatchSizeBytes(batches, index)) {
      long endOffset = BatchHeader.getEndOffset(batches, index);
      if (endOffset > fromOffset && endOffset <= toOffset) {
        sizeBytes += BatchHeader.getBatchSizeBytes(batches, index);
        maxTimestampMillis =
            Math.max(maxTimestampMillis, BatchHeader.getIndexedTimestamp(batches, index));
      }
    }
  }
}
