package io.quorumlog.storage.cleaner;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.PartitionId;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.segment.SegmentWriter;
import io.quorumlog.storage.state.Extent;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.SegmentClasses;
import io.quorumlog.storage.state.TombstoneState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Another replica's copy of batches that a log cannot read. They are written to a segment of their
 * own, and an extent that points there is cut into the log's extents.
 *
 * @param batches consecutive batches, the first of which ends above {@code fromOffset}
 * @param sourceHorizon the tombstone horizon of the log that they were read from
 * @param prefixHorizon see {@link io.quorumlog.storage.PartitionLog#patchRange}
 */
public record RangePatch(
    PartitionId partitionId,
    long fromOffset,
    ByteBuf batches,
    long sourceHorizon,
    long prefixHorizon) {
  /**
   * Returns the leading {@code batches} that belong to the checkpointed part of {@code log}. Two
   * batches with the same offset and leader epoch are copies of each other.
   */
  public static ByteBuf selectMatchingBatches(LogState log, long fromOffset, ByteBuf batches) {
    return selectMatchingBatches(log, fromOffset, log.getCheckpointedOffset(), batches);
  }

  /** Returns the leading {@code batches} that belong to {@code log} below {@code toOffset}. */
  public static ByteBuf selectMatchingBatches(
      LogState log, long fromOffset, long toOffset, ByteBuf batches) {
    long offset = fromOffset;
    int index = 0;
    while (batches.writerIndex() - index >= BatchHeader.SIZE_BYTES) {
      int sizeBytes = BatchHeader.getBatchSizeBytes(batches, index);
      long endOffset = BatchHeader.getEndOffset(batches, index);
      if (sizeBytes < BatchHeader.SIZE_BYTES
          || sizeBytes > batches.writerIndex() - index
          || batches.getInt(index + BatchHeader.CRC) != BatchHeader.computeChecksum(batches, index)
          || (index > 0 && batches.getLong(index + BatchHeader.BASE_OFFSET) < offset)
          || endOffset <= offset
          || endOffset > toOffset
          || batches.getInt(index + BatchHeader.LEADER_EPOCH)
              != log.epochs.findEpochOfOffset(endOffset - 1)) {
        break;
      }
      offset = endOffset;
      index += sizeBytes;
    }
    return batches.slice(0, index);
  }

  public long findEndOffset() {
    long endOffset = fromOffset;
    for (int index = 0;
        index < batches.writerIndex();
        index += BatchHeader.getBatchSizeBytes(batches, index)) {
      endOffset = BatchHeader.getEndOffset(batches, index);
    }
    return endOffset;
  }

  /** Returns false if a key's record from one log could remain without the other's tombstone. */
  boolean isApplicableTo(LogState log) {
    return log.getTombstoneHorizon() <= Math.max(sourceHorizon, fromOffset)
        && (!removesTombstonesFrom(log) || prefixHorizon >= findHorizon());
  }

  /** Changes the checkpoint worker's state. Requires {@link #isApplicableTo}. */
  void applyPatch(CleanerContext context, LogState log, ByteBuffer window) throws IOException {
    Extent patch = writeSegment(context, window);
    List<Extent> extents = new ArrayList<>();
    for (Extent extent : log.extents) {
      if (extent.startOffset() < patch.endOffset() && extent.endOffset() > fromOffset) {
        context
            .usage()
            .markStale(Segment.selectSegments(context.segmentSet().getSegments(), extent));
      }
      if (extent.startOffset() < fromOffset) {
        extents.add(ExtentSlicer.sliceExtent(context, partitionId, extent, 0, fromOffset));
      }
    }
    extents.add(patch);
    for (Extent extent : log.extents) {
      if (extent.endOffset() > patch.endOffset()) {
        extents.add(
            ExtentSlicer.sliceExtent(
                context, partitionId, extent, patch.endOffset(), Long.MAX_VALUE));
      }
    }
    log.extents = List.copyOf(extents);
    if (removesTombstonesFrom(log)) {
      log.tombstones =
          new TombstoneState(
              findHorizon(), log.tombstones.pendingOffset(), log.tombstones.pendingMillis());
    }
    context.runtime().countEvent("storage.range_patched");
  }

  private long findHorizon() {
    return Math.min(sourceHorizon, findEndOffset());
  }

  private boolean removesTombstonesFrom(LogState log) {
    return findHorizon() > Math.max(log.getTombstoneHorizon(), fromOffset);
  }

  private Extent writeSegment(CleanerContext context, ByteBuffer window) throws IOException {
    int fileNumber = context.segmentSet().allocateNumber();
    int rangeNumber = Extent.FIRST_PATCH_NUMBER + fileNumber;
    long endOffset = fromOffset;
    long maxTimestampMillis = -1;
    Segment segment;
    try (SegmentWriter writer = context.createWriter(fileNumber, window)) {
      for (ByteBuf remaining = batches.slice(); remaining.isReadable(); ) {
        ByteBuf batch =
            remaining.readSlice(BatchHeader.getBatchSizeBytes(remaining, remaining.readerIndex()));
        long timestampMillis = BatchHeader.getIndexedTimestamp(batch, 0);
        endOffset = BatchHeader.getEndOffset(batch, 0);
        maxTimestampMillis = Math.max(maxTimestampMillis, timestampMillis);
        writer.indexBatch(partitionId, endOffset, timestampMillis, batch.nioBuffer(), false);
        writer.writeBytes(batch.nioBuffer().slice());
      }
      segment = writer.finishSegment().withRange(rangeNumber, rangeNumber);
    } catch (IOException e) {
      context.disk().deleteFile(FileNames.getSegmentFileName(fileNumber));
      throw e;
    }
    context.segmentSet().addSegment(segment);
    return new Extent(
        fromOffset,
        endOffset,
        rangeNumber,
        rangeNumber,
        batches.writerIndex(),
        maxTimestampMillis,
        SegmentClasses.UNCLASSIFIED);
  }
}
