package io.quorumlog.storage.cleaner;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.PartitionId;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.StorageSettings;
import io.quorumlog.storage.file.FileNames;
import io.quorumlog.storage.segment.Segment;
import io.quorumlog.storage.segment.SegmentWriter;
import io.quorumlog.storage.state.LogState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/**
 * Compacts logs, in partition order, into segments that hold compacted batches only. A compaction
 * therefore copies no batch of another topic, and leaves its input to {@link SegmentRewrite}.
 */
final class CompactionJob implements CleanerJob {
  private final CleanerContext context;
  private final NavigableMap<PartitionId, CompactionRequest> requests;
  private final int segmentBytes;
  private final List<LogCompaction> compactions = new ArrayList<>();
  private final List<Integer> fileNumbers = new ArrayList<>();
  private final List<Segment> outputs = new ArrayList<>();
  private @Nullable SegmentWriter writer;
  private long segmentSizeBytes;
  private boolean isFinished;

  /** The job removes from {@code requests} those that it starts. */
  CompactionJob(CleanerContext context, NavigableMap<PartitionId, CompactionRequest> requests) {
    this.context = context;
    this.requests = requests;
    this.segmentBytes = context.settings().get(StorageSettings.SEGMENT_BYTES);
  }

  @Override
  public long runStep(long maxBytes) throws IOException {
    long readBytes = 0;
    while (readBytes < maxBytes && !isFinished) {
      if (!compactions.isEmpty() && !compactions.getLast().isFinished()) {
        readBytes += compactions.getLast().runStep((int) maxBytes, this::writeBatch);
      } else if (requests.isEmpty() || !outputs.isEmpty()) {
        commitResults();
      } else {
        Map.Entry<PartitionId, CompactionRequest> entry = requests.pollFirstEntry();
        startCompaction(entry.getKey(), entry.getValue());
      }
    }
    return readBytes;
  }

  @Override
  public boolean isFinished() {
    return isFinished;
  }

  @Override
  public void abortJob() throws IOException {
    if (writer != null) {
      writer.close();
    }
    for (int fileNumber : fileNumbers) {
      context.disk().deleteFile(FileNames.getSegmentFileName(fileNumber));
    }
  }

  private void startCompaction(PartitionId partitionId, CompactionRequest request) {
    LogState log = context.state().logs.get(partitionId);
    long targetOffset =
        log == null ? 0 : log.findCompactionOffset(request.policy(), request.maxOffset());
    if (log != null && targetOffset > 0) {
      compactions.add(new LogCompaction(context, partitionId, log, request.policy(), targetOffset));
    }
  }

  private int writeBatch(PartitionId partitionId, ByteBuf batch) throws IOException {
    if (segmentSizeBytes >= segmentBytes) {
      finishSegment();
    }
    if (writer == null) {
      fileNumbers.add(context.segmentSet().allocateNumber());
      writer = context.createWriter(fileNumbers.getLast());
    }
    writer.indexBatch(
        partitionId,
        BatchHeader.getEndOffset(batch, 0),
        BatchHeader.getIndexedTimestamp(batch, 0),
        batch.nioBuffer(),
        false);
    writer.writeBytes(batch.nioBuffer().slice());
    segmentSizeBytes += batch.writerIndex();
    return getRangeNumber();
  }

  /** Negative, so that compacted segments sort before all others and in order of creation. */
  private int getRangeNumber() {
    return Integer.MIN_VALUE + fileNumbers.getLast();
  }

  private void finishSegment() throws IOException {
    if (writer != null) {
      outputs.add(writer.finishSegment().withRange(getRangeNumber(), getRangeNumber()));
      writer.close();
      writer = null;
      segmentSizeBytes = 0;
    }
  }

  private void commitResults() throws IOException {
    finishSegment();
    outputs.forEach(context.segmentSet()::addSegment);
    for (LogCompaction compaction : compactions) {
      compaction.commitResult();
    }
    context.usage().markStale(outputs);
    isFinished = true;
  }
}
