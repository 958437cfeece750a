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
import io.quorumlog.storage.state.SegmentClasses;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Compacts logs, in partition order, into segments that hold compacted batches only. A compaction
 * therefore copies no batch of another topic, and leaves its input to {@link SegmentRewrite}.
 *
 * <p>Each segment takes effect when it is complete, so that its input is freed while the job runs.
 */
final class CompactionJob implements CleanerJob {
  /**
   * What compactions need from the cleaner.
   *
   * @param totalKeyMapBytes returns the size of the key maps of all jobs
   * @param maxOutputBytes returns the size at which the next segment must end
   * @param requestHandler queues a request again for a later job
   */
  record Owner(
      LongSupplier totalKeyMapBytes,
      LongSupplier maxOutputBytes,
      BiConsumer<PartitionId, CompactionRequest> requestHandler) {}

  /** A segment holds what remains of this fraction of {@code log.segment.bytes}. */
  private static final int SEGMENT_INPUT_DIVISOR = 4;

  /** The cleaner accounts only for complete segments, so each takes little of the free space. */
  private static final int FREE_SPACE_DIVISOR = 16;

  private final CleanerContext context;
  private final NavigableMap<PartitionId, CompactionRequest> requests;
  private final ByteBuffer window;
  private final int maxInputBytes;
  private final boolean compactsUnreadableLogs;
  private final Owner owner;

  /** The compactions that may have written to the open segment. Only the last can be unfinished. */
  private final List<LogCompaction> compactions = new ArrayList<>();

  private @Nullable SegmentWriter writer;
  private int fileNumber;
  private long inputBytes;
  private long outputBytes;
  private long maxOutputBytes;
  private boolean isFinished;

  /**
   * @param requests the job removes those that it starts. No other job may be compacting their logs
   * @param compactsUnreadableLogs whether the job takes only unreadable logs, or only intact ones
   */
  CompactionJob(
      CleanerContext context,
      NavigableMap<PartitionId, CompactionRequest> requests,
      ByteBuffer window,
      boolean compactsUnreadableLogs,
      Owner owner) {
    this.context = context;
    this.requests = requests;
    this.window = window;
    this.compactsUnreadableLogs = compactsUnreadableLogs;
    this.owner = owner;
    this.maxInputBytes =
        context.settings().get(StorageSettings.SEGMENT_BYTES) / SEGMENT_INPUT_DIVISOR;
  }

  @Override
  public long runStep(long maxBytes) throws IOException {
    long readBytes = 0;
    while (readBytes < maxBytes && !isFinished) {
      if (inputBytes >= maxInputBytes || (writer != null && outputBytes >= maxOutputBytes)) {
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

  /** Returns whether a compaction of {@code partitionId} runs or has yet to be committed. */
  boolean isCompacting(PartitionId partitionId) {
    return compactions.stream()
        .anyMatch(compaction -> compaction.getPartitionId().equals(partitionId));
  }

  @Override
  public long getOpenOutputBytes() {
    return outputBytes;
  }

  long getKeyMapBytes() {
    return compactions.isEmpty() ? 0 : compactions.getLast().getKeyMapBytes();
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

  private void startCompaction(PartitionId partitionId, CompactionRequest request)
      throws IOException {
    LogState log = context.state().logs.get(partitionId);
    long targetOffset =
        log == null ? 0 : log.findCompactionOffset(request.policy(), request.maxOffset());
    if (log != null && log.hasUnreadableRange() != compactsUnreadableLogs) {
      owner.requestHandler().accept(partitionId, request);
    } else if (log != null && targetOffset > 0) {
      // The finished compactions must not wait while the keys of a large log are mapped.
      if (log.getSizeBytes() > maxInputBytes || (writer != null && hasNewerCompactedSegment())) {
        commitSegment();
      }
      compactions.add(new LogCompaction(context, partitionId, log, request, targetOffset, owner));
    }
  }

  /**
   * Returns whether another job has committed a segment that sorts after the open one. No further
   * log may then enter the open one, or an extent's range could include two copies of that log.
   */
  private boolean hasNewerCompactedSegment() {
    List<Segment> segments = context.segmentSet().getSegments();
    return Segment.findFirstIndex(segments, SegmentClasses.UNCLASSIFIED, getRangeNumber())
        < Segment.findFirstIndex(segments, SegmentClasses.UNCLASSIFIED, Extent.FIRST_PATCH_NUMBER);
  }

  private int writeBatch(PartitionId partitionId, ByteBuf batch) throws IOException {
    if (writer == null) {
      fileNumber = context.segmentSet().allocateNumber();
      writer = context.createWriter(fileNumber, window);
      maxOutputBytes =
          Math.min(
              context.disk().getUsableBytes() / FREE_SPACE_DIVISOR,
              owner.maxOutputBytes().getAsLong());
    }
    outputBytes += batch.readableBytes();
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
    return (compactsUnreadableLogs ? Extent.FIRST_PATCH_NUMBER : Integer.MIN_VALUE) + fileNumber;
  }

  private void commitSegment() throws IOException {
    inputBytes = 0;
    outputBytes = 0;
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
