package io.quorumlog.coordinator.log;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.GroupStore;
import io.quorumlog.coordinator.state.OffsetsLogRecord;
import io.quorumlog.coordinator.state.StoredGroup;
import io.quorumlog.coordinator.state.TransactionRecord;
import io.quorumlog.runtime.Worker;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.ReadableLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The records above a new leader's high watermark. Its predecessor may have acknowledged these
 * records, and a successor may lack them, so neither the state before them nor the one after them
 * is a safe answer. Below the min ISR that lasts, and the groups whose offsets they do not change
 * need not wait.
 */
public final class UndecidedRecords {
  private static final int MAX_READ_BYTES = 1 << 20;

  private final Worker worker;
  private final ReadableLog log;
  private final long endOffset;
  private final Map<String, List<GroupRecord>> recordsByGroup = new HashMap<>();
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
  public boolean mayChangeOffsets(String groupId, GroupStore store) {
    List<GroupRecord> records = findRecords(groupId);
    if (records == null) {
      return true;
    }
    StoredGroup group = store.getGroup(groupId);
    long maxAgeMillis =
        group == null ? 0 : group.getAgesMillis().values().stream().reduce(0L, Math::max);
    for (GroupRecord record : records) {
      if (record instanceof GroupRecord.AgeOffsets aging) {
        maxAgeMillis += aging.elapsedMillis();
        if (maxAgeMillis >= aging.retentionMillis()) {
          return true;
        }
      } else if (mayChangeOffsets(record, group)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Like {@link #mayChangeOffsets(String, GroupStore)}, for the members of a group that has some.
   */
  public boolean mayChangeMembership(String groupId) {
    List<GroupRecord> records = findRecords(groupId);
    return records == null || !records.stream().allMatch(UndecidedRecords::keepsMembership);
  }

  public void stopReading() {
    stopped = true;
  }

  /** Returns null until all records have been read. */
  private @Nullable List<GroupRecord> findRecords(String groupId) {
    readNextSlice();
    return stopped || readOffset < endOffset
        ? null
        : recordsByGroup.getOrDefault(groupId, List.of());
  }

  private static boolean keepsMembership(GroupRecord record) {
    return switch (record) {
      case GroupRecord.CommitOffsets _,
          GroupRecord.CommitOffsetsWithRetention _,
          GroupRecord.DeleteOffsetsV2 _,
          GroupRecord.DeleteTopics _,
          GroupRecord.AddPendingOffsets _,
          GroupRecord.EndTransaction _,
          GroupRecord.AgeOffsets _,
          GroupRecord.ResetAges _,
          GroupRecord.ChangePositions _,
          GroupRecord.SetSilences _ ->
          true;
      default -> false;
    };
  }

  private static boolean mayChangeOffsets(GroupRecord record, @Nullable StoredGroup group) {
    return switch (record) {
      case GroupRecord.CommitOffsets commit ->
          group == null || !commit.topics().stream().allMatch(group::holdsOffsets);
      case GroupRecord.CommitOffsetsWithRetention retained ->
          mayChangeOffsets(retained.commit(), group);
      case GroupRecord.SetMembership _,
          GroupRecord.RemoveClassicMembers _,
          GroupRecord.ChangeConsumerMembers _,
          GroupRecord.ChangeMixedMembers _,
          GroupRecord.ChangePositions _,
          GroupRecord.SetSilences _,
          GroupRecord.ResetAges _ ->
          false;
      default -> true;
    };
  }

  private void addRecords(List<GroupRecord> records) {
    records.forEach(
        record ->
            recordsByGroup.computeIfAbsent(record.groupId(), _ -> new ArrayList<>()).add(record));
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
        () -> decodeGroupRecords(batches),
        result -> {
          readPending = false;
          readOffset = sliceEndOffset;
          result.ifPresentOrElse(this::addRecords, this::stopReading);
          readNextSlice();
        });
  }

  /** Returns nothing if a record may change any group. */
  private static Optional<List<GroupRecord>> decodeGroupRecords(ByteBuf batches) {
    List<GroupRecord> records = new ArrayList<>();
    try {
      for (LogEntry entry : LogEntry.decodeEntries(batches)) {
        switch (entry.record()) {
          case GroupRecord record -> records.add(record);
          case OffsetsLogRecord.CheckpointChunk _, TransactionRecord _ -> {}
          case OffsetsLogRecord.ReplacementChunk _ -> {
            return Optional.empty();
          }
        }
      }
    } catch (MalformedMessageException _) {
      return Optional.empty();
    }
    return Optional.of(records);
  }
}
