package io.quorumlog.storage.cleaner;

import io.quorumlog.runtime.Disk;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.cleaner.LiveBlockMerge.InputBlock;
import io.quorumlog.storage.file.DamagedDataException;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.segment.SegmentBlock;
import io.quorumlog.storage.segment.SegmentWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Copies the live blocks of adjacent segments into one segment with the union of their ranges. */
final class SegmentRewrite implements CleanerJob {

  private final CleanerContext context;
  private final List<Segment> inputs;
  private final Map<Segment, BitSet> liveEntriesBySegment = new LinkedHashMap<>();

  /** What remains to copy of the current partition. */
  private final ArrayDeque<InputBlock> pendingBlocks = new ArrayDeque<>();

  private final ByteBuffer window;
  private final int fileNumber;
  private @Nullable SegmentWriter writer;
  private long outputBytes;
  private @Nullable LiveBlockMerge merge;

  /** The first of two passes copies the sparse partitions, and the second all others. */
  private boolean isSparsePass = true;

  private long copiedEndOffset;
  private boolean isFinished;

  SegmentRewrite(CleanerContext context, List<Segment> inputs, ByteBuffer window)
      throws IOException {
    this.context = context;
    this.inputs = inputs;
    this.window = window;
    this.fileNumber = context.segmentSet().allocateNumber();
    for (Segment segment : inputs) {
      liveEntriesBySegment.put(segment, context.usage().findLiveEntries(context.reader(), segment));
      isFinished |= !context.usage().isRewritable(segment);
    }
  }

  @Override
  public long runStep(long maxBytes) throws IOException {
    // A checkpoint between two steps may have deleted an input.
    if (isFinished || !inputs.stream().allMatch(context.segmentSet()::containsSegment)) {
      abortJob();
      return 0;
    }
    long copiedBytes = 0;
    while (copiedBytes < maxBytes && !isFinished) {
      InputBlock input = pendingBlocks.poll();
      if (input == null) {
        copiedBytes += selectNextPartition();
      } else if (copyBlock(input)) {
        // A small block still costs the read of a page.
        copiedBytes += Math.max(Disk.UNCACHED_ALIGNMENT_BYTES, input.block().sizeBytes());
      } else {
        abortJob();
      }
    }
    return copiedBytes;
  }

  /** Queues the next partition's blocks or ends the pass, and returns the index bytes it read. */
  private long selectNextPartition() throws IOException {
    if (merge == null) {
      merge = new LiveBlockMerge(context.reader(), liveEntriesBySegment);
    }
    List<InputBlock> blocks = merge.readNextPartition();
    long sizeBytes = blocks.stream().mapToLong(input -> input.block().sizeBytes()).sum();
    if (blocks.isEmpty() && isSparsePass) {
      isSparsePass = false;
      merge = null;
    } else if (blocks.isEmpty()) {
      replaceInputs();
    } else if (SegmentWriter.isSparse(sizeBytes) == isSparsePass) {
      pendingBlocks.addAll(blocks);
    }
    return (long) blocks.size() * SegmentBlock.ENCODED_BYTES;
  }

  @Override
  public long getOpenOutputBytes() {
    return outputBytes;
  }

  @Override
  public boolean isFinished() {
    return isFinished;
  }

  @Override
  public void abortJob() throws IOException {
    isFinished = true;
    if (writer != null) {
      writer.close();
      context.disk().deleteFile(FileNames.getSegmentFileName(fileNumber));
    }
  }

  /** Returns false if the block is unreadable and its log needs it. */
  private boolean copyBlock(InputBlock input) throws IOException {
    SegmentBlock block = input.block();
    ByteBuffer bytes;
    boolean isDamaged = false;
    try {
      // Reading ahead of a partition's last block would only cost a search in the index.
      int readAheadBytes = block.isLast() ? block.sizeBytes() : Integer.MAX_VALUE;
      bytes =
          context
              .reader()
              .readTransientBlock(input.segment(), block, readAheadBytes)
              .nioBuffer()
              .slice();
    } catch (DamagedDataException e) {
      if (context.usage().retainUnreadableBlock(context.reader(), input.segment(), block, e)) {
        return false;
      }
      // The copy keeps a wrong checksum, so that readers fail instead of skipping offsets.
      bytes = ByteBuffer.allocate(BatchHeader.SIZE_BYTES);
      isDamaged = true;
    }
    if (writer == null) {
      writer = context.createWriter(fileNumber, window);
    }
    if (bytes.getLong(BatchHeader.BASE_OFFSET) != copiedEndOffset) {
      // The offsets in between may be in another class, and no block may span such extents.
      writer.finishBlock();
    }
    copiedEndOffset = block.endOffset();
    writer.indexBatch(
        block.partitionId(),
        block.endOffset(),
        block.maxTimestampMillis(),
        bytes.duplicate(),
        isDamaged);
    outputBytes += bytes.remaining();
    writer.writeBytes(bytes);
    return true;
  }

  private void replaceInputs() throws IOException {
    isFinished = true;
    if (writer == null) {
      context.segmentSet().removeSegments(inputs);
    } else {
      Segment output =
          writer
              .finishSegment()
              .withRange(
                  inputs.getFirst().segmentClass(),
                  inputs.getFirst().firstCheckpoint(),
                  inputs.getLast().lastCheckpoint());
      writer.close();
      // The inputs must stay if the output cannot be completed.
      context.segmentSet().removeSegments(inputs);
      context.segmentSet().addSegment(output);
      // Logs may have discarded batches since the blocks were selected.
      context.usage().markStale(List.of(output));
    }
    context.runtime().countEvent("storage.segments_rewritten");
  }
}
