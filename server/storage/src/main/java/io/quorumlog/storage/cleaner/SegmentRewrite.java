package io.quorumlog.storage.cleaner;

import io.quorumlog.common.PartitionId;
import io.quorumlog.runtime.Disk;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.file.DamagedDataException;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.segment.SegmentBlock;
import io.quorumlog.storage.segment.SegmentWriter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Copies the live blocks of adjacent segments into one segment with the union of their ranges. */
final class SegmentRewrite implements CleanerJob {
  private record InputBlock(Segment segment, SegmentBlock block) {}

  private final CleanerContext context;
  private final List<Segment> inputs;
  private final List<InputBlock> blocks = new ArrayList<>();
  private final ByteBuffer window;
  private final int fileNumber;
  private @Nullable SegmentWriter writer;
  private int copiedCount;
  private boolean isFinished;

  SegmentRewrite(CleanerContext context, List<Segment> inputs, ByteBuffer window)
      throws IOException {
    this.context = context;
    this.inputs = inputs;
    this.window = window;
    this.fileNumber = context.segmentSet().allocateNumber();
    for (Segment segment : inputs) {
      context
          .usage()
          .readLiveBlocks(context.reader(), segment)
          .forEach(block -> blocks.add(new InputBlock(segment, block)));
      isFinished |= !context.usage().isRewritable(segment);
    }
    Map<PartitionId, Long> sizesByPartition =
        blocks.stream()
            .map(InputBlock::block)
            .collect(
                Collectors.groupingBy(
                    SegmentBlock::partitionId, Collectors.summingLong(SegmentBlock::sizeBytes)));
    // The sort is stable, so each partition's blocks stay in offset order.
    blocks.sort(
        Comparator.comparing(
            input -> input.block().partitionId(),
            Comparator.comparing(
                    (PartitionId id) ->
                        !SegmentWriter.isSparse(sizesByPartition.getOrDefault(id, 0L)))
                .thenComparing(Comparator.naturalOrder())));
  }

  @Override
  public long runStep(long maxBytes) throws IOException {
    // A checkpoint between two steps may have deleted an input.
    if (isFinished || !inputs.stream().allMatch(context.segmentSet()::containsSegment)) {
      abortJob();
      return 0;
    }
    long copiedBytes = 0;
    for (; copiedCount < blocks.size() && copiedBytes < maxBytes; copiedCount++) {
      if (!copyBlock(blocks.get(copiedCount))) {
        abortJob();
        return copiedBytes;
      }
      // A small block still costs the read of a page.
      copiedBytes +=
          Math.max(Disk.UNCACHED_ALIGNMENT_BYTES, blocks.get(copiedCount).block().sizeBytes());
    }
    if (copiedCount == blocks.size()) {
      replaceInputs();
    }
    return copiedBytes;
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
      bytes =
          context.reader().readBlock(input.segment(), block, Integer.MAX_VALUE).nioBuffer().slice();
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
    writer.indexBatch(
        block.partitionId(),
        block.endOffset(),
        block.maxTimestampMillis(),
        bytes.duplicate(),
        isDamaged);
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
              .withRange(inputs.getFirst().firstCheckpoint(), inputs.getLast().lastCheckpoint());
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
