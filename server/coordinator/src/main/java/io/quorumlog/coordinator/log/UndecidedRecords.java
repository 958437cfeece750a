package io.quorumlog.coordinator.log;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.OffsetsLogRecord;
import io.quorumlog.runtime.Worker;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.ReadableLog;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The groups that have records above a new leader's high watermark. Its predecessor may have
 * acknowledged these records, and a successor may lack them, so neither the state before them nor
 * the one after them is a safe answer. Below the min ISR that lasts, and the other groups need not
 * wait.
 */
public final class UndecidedRecords {
  private static final int MAX_READ_BYTES = 1 << 20;

  private final Worker worker;
  private final ReadableLog log;
  private final long endOffset;
  private final Set<String> groupIds = new HashSet<>();
  private long readOffset;
  private boolean readPending;
  private boolean stopped;

  /** {@code log} must not change from {@code fromOffset} on until {@link #stopReading}. */
  public UndecidedRecords(Worker worker, ReadableLog log, long fromOffset) {
    this.worker = worker;
    this.log = log;
    readOffset = fromOffset;
    endOffset = log.getEndOffset();
  }

  /** Returns true until all records have been read, which this call starts or resumes. */
  public boolean mayChangeGroup(String groupId) {
    readNextSlice();
    return stopped || readOffset < endOffset || groupIds.contains(groupId);
  }

  public void stopReading() {
    stopped = true;
  }

  private void readNextSlice() {
    if (stopped || readPending || readOffset >= endOffset || readOffset < log.getStartOffset()) {
      return;
    }
    readPending = true;
    LogSlice slice = log.readFromMemory(readOffset, endOffset, MAX_READ_BYTES);
    if (slice != null && slice.getEndOffset() > readOffset) {
      decodeSlice(slice);
    } else {
      log.readFromDisk(readOffset, endOffset, MAX_READ_BYTES, this::decodeSlice);
    }
  }

  private void decodeSlice(@Nullable LogSlice slice) {
    if (slice == null || slice.getEndOffset() <= readOffset) {
      readPending = false;
      return;
    }
    ByteBuf batches = OffsetsLogReader.copyBatches(slice);
    long sliceEndOffset = slice.getEndOffset();
    worker.computeResult(
        () -> listGroupIds(batches),
        result -> {
          readPending = false;
          readOffset = sliceEndOffset;
          result.ifPresentOrElse(groupIds::addAll, this::stopReading);
          readNextSlice();
        });
  }

  /** Returns nothing if a record may change any group. */
  private static Optional<List<String>> listGroupIds(ByteBuf batches) {
    List<String> groupIds = new ArrayList<>();
    try {
      for (LogEntry entry : LogEntry.decodeEntries(batches)) {
        switch (entry.record()) {
          case GroupRecord record -> groupIds.add(record.groupId());
          case OffsetsLogRecord.CheckpointChunk _ -> {}
          case OffsetsLogRecord.ReplacementChunk _ -> {
            return Optional.empty();
          }
        }
      }
    } catch (MalformedMessageException _) {
      return Optional.empty();
    }
    return Optional.of(groupIds);
  }
}
