package io.quorumlog.storage.cleaner;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.PartitionId;
import io.quorumlog.runtime.Disk;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.segment.SegmentWriter;
import io.quorumlog.storage.state.Extent;
import io.quorumlog.storage.state.LogState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * Compacts logs, in partition order, into segments that hold compacted batches only. A compaction
 * therefore copies no batch of another topic, and leaves its input to {@link SegmentRewrite}.
 *
 * <p>Each segment takes effect when it is complete, so that its input is freed while the job runs.
 */
final class CompactionJob implements CleanerJob {
  /** A segment holds what remains of this fraction of {@code log.segment.bytes}. */
  private static final int SEGMENT_INPUT_DIVISOR = 4;

  /** The cleaner accounts only for complete segments, so each takes little of the free space. */
  private static final int FREE_SPACE_DIVISOR = 16;

  private final CleanerContext context;
  private final NavigableMap<PartitionId, CompactionRequest> requests;
  private final ByteBuffer window;
  private final int maxInputBytes;

  /** The compactions that may have written to the open segment. Only the last can be unfinished. */
  private final List<LogCompaction> compactions = new ArrayList<>();

  private @Nullable SegmentWriter writer;
  private int fileNumber;
  private long inputBytes;
  private long remainingOutputBytes;
  private boolean isFinished;

  /** The job removes from {@code requests} those that it starts. */
  CompactionJob(
      CleanerContext context,
      NavigableMap<PartitionId, CompactionRequest> requests,
      ByteBuffer window) {
    this.context = context;
    this.requests = requests;
    this.window = window;
    this.maxInputBytes =
        context.settings().get(StorageSettings.SEGMENT_BYTES) / SEGMENT_INPUT_DIVISOR;
  }

  @Override
  public long runStep(long maxBytes) throws IOException {
    long readBytes = 0;
    while (readBytes < maxBytes && !isFinished) {
      if (inputBytes >= maxInputBytes || (writer != null && remainingOutputBytes <= 0)) {
        commitSegment();
      } else if (!compactions.isEmpty() && !compactions.getLast().isFinished()) {
        boolean isCopying = compactions.getLast().isCopying();
        long batchBytes = compactions.getLast().runStep((int) maxBytes, this::writeBatch);
        inputBytes += isCopying ? batchBytes : 0;
        readBytes += Math.max(batchBytes, Disk.UNCACHED_ALIGNMENT_BYTES);
      } else if (requests.isEmpty()) {
        commitSegment();
        isFinished = true;
      } else {
        Map.Entry<PartitionId, CompactionRequest> entry = requests.pollFirstEntry();
        startCompaction(entry.getKey(), entry.getValue());
      }
    }
    return readBytes;
  }

  /** Returns the extents that the running compaction has yet to replace. */
  List<Extent> listRemainingInputs() {
    return compactions.isEmpty() ? List.of() : compactions.getLast().listRemainingInputs();
  }

  @Override
  public boolean isFinished() {
    return isFinished;
  }

  @Override
  public void abortJob() throws IOException {
    if (writer != null) {
      writer.close();
      context.disk().deleteFile(FileNames.getSegmentFileName(fileNumber));
    }
  }

  private void startCompaction(PartitionId partitionId, CompactionRequest request) {
    LogState log = context.state().logs.get(partitionId);
    long targetOffset =
        log == null ? 0 : log.findCompactionOffset(request.policy(), request.maxOffset());
    if (log != null && targetOffset > 0) {
      compactions.add(new LogCompaction(context, partitionId, log, request, targetOffset));
    }
  }

  private int writeBatch(PartitionId partitionId, ByteBuf batch) throws IOException {
    if (writer == null) {
      fileNumber = context.segmentSet().allocateNumber();
      writer = context.createWriter(fileNumber, window);
      remainingOutputBytes = context.disk().getUsableBytes() / FREE_SPACE_DIVISOR;
    }
    remainingOutputBytes -= batch.readableBytes();
    writer.indexBatch(
        partitionId,
        BatchHeader.getEndOffset(batch, 0),
        BatchHeader.getIndexedTimestamp(batch, 0),
        batch.nioBuffer(),
        false);
    writer.writeBytes(batch.nioBuffer().slice());
    return getRangeNumber();
  }

  /** Negative, so that compacted segments sort before all others and in order of creation. */
  private int getRangeNumber() {
    return Integer.MIN_VALUE + fileNumber;
  }

  private void commitSegment() throws IOException {
    inputBytes = 0;
    if (writer != null) {
      Segment output = writer.finishSegment().withRange(getRangeNumber(), getRangeNumber());
      writer.close();
      writer = null;
      context.segmentSet().addSegment(output);
      context.usage().markStale(List.of(output));
      for (LogCompaction compaction : compactions) {
        compaction.commitProgress();
      }
    }
    compactions.removeIf(LogCompaction::isFinished);
  }
}
