package io.quorumlog.raft.log;

import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.raft.cluster.VoterSet;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Consecutive entries in memory. Snapshots bound their number. */
public final class EntryBuffer {
  /** {@code endByteCount} is the running total of entry sizes, this entry included. */
  private record Slot(LogEntry entry, long endByteCount) {}

  private final List<Slot> slots = new ArrayList<>();
  private final TreeMap<Long, VoterSet> voterSetsByOffset = new TreeMap<>();
  private final TreeMap<Integer, Long> idsByEpoch = new TreeMap<>();
  private LogPosition start;
  private long startByteCount;

  public EntryBuffer(LogPosition start) {
    this.start = start;
  }

  public long getStartOffset() {
    return start.endOffset();
  }

  public long getEndOffset() {
    return start.endOffset() + slots.size();
  }

  public LogPosition getEndPosition() {
    return getPosition(getEndOffset());
  }

  /** Returns the position of the prefix that ends at {@code endOffset}. */
  public LogPosition getPosition(long endOffset) {
    int index = findIndex(endOffset);
    return index == 0 ? start : new LogPosition(slots.get(index - 1).entry().epoch(), endOffset);
  }

  /** Returns whether the log has that prefix. Trimmed entries were committed, so they match. */
  public boolean containsPosition(LogPosition position) {
    long endOffset = position.endOffset();
    return endOffset < getStartOffset()
        || (endOffset <= getEndOffset() && getPosition(endOffset).equals(position));
  }

  /** Returns the entries from {@code startOffset} to {@code endOffset}, exclusive. */
  public List<LogEntry> readEntries(long startOffset, long endOffset) {
    List<LogEntry> entries = new ArrayList<>();
    int endIndex = findIndex(endOffset);
    for (int index = findIndex(startOffset); index < endIndex; index++) {
      entries.add(slots.get(index).entry());
    }
    return Collections.unmodifiableList(entries);
  }

  /**
   * Returns the entries from {@code startOffset} that fit {@code maxBytes}, and one if none fits.
   */
  public List<LogEntry> readBatch(long startOffset, int maxBytes) {
    long endOffset = Math.min(startOffset + 1, getEndOffset());
    while (endOffset < getEndOffset() && getSizeBytes(startOffset, endOffset + 1) <= maxBytes) {
      endOffset++;
    }
    return readEntries(startOffset, endOffset);
  }

  /** Returns the size of the entries between two offsets. Trimmed entries count as zero. */
  public long getSizeBytes(long startOffset, long endOffset) {
    return getByteCount(endOffset) - getByteCount(startOffset);
  }

  /**
   * Returns the offset to which the log may be trimmed in place of {@code plannedOffset}, given the
   * next entries that replicas need. Otherwise a replica whose snapshot transfer takes longer than
   * the snapshot interval would need another snapshot after each one. A replica that lags by more
   * than twice {@code snapshotTriggerBytes} gets a newer snapshot.
   */
  public long findTrimOffset(
      long plannedOffset, LongStream retainedOffsets, long snapshotTriggerBytes) {
    return retainedOffsets
        .filter(offset -> offset >= getStartOffset() && offset < plannedOffset)
        .filter(offset -> getSizeBytes(offset, plannedOffset) <= 2 * snapshotTriggerBytes)
        .min()
        .orElse(plannedOffset);
  }

  /** Returns the last voter set among the entries below {@code endOffset}, or null. */
  public @Nullable VoterSet findVoters(long endOffset) {
    Map.Entry<Long, VoterSet> last = voterSetsByOffset.lowerEntry(endOffset);
    return last == null ? null : last.getValue();
  }

  /** Returns the id of {@code epoch}. {@code snapshot} must cover the trimmed entries. */
  public long findEpochId(int epoch, Snapshot snapshot) {
    Long epochId = idsByEpoch.get(epoch);
    return epochId == null ? snapshot.history().findEpochId(epoch) : epochId;
  }

  Collection<VoterSet> listVoterSetsFrom(long offset) {
    return voterSetsByOffset.tailMap(offset).values();
  }

  public void appendEntry(LogEntry entry) {
    if (entry.voters() != null) {
      voterSetsByOffset.put(getEndOffset(), entry.voters());
    }
    if (entry.epochId() != LogEntry.NO_EPOCH_ID) {
      idsByEpoch.put(entry.epoch(), entry.epochId());
    }
    slots.add(new Slot(entry, getByteCount(getEndOffset()) + entry.getSizeBytes()));
  }

  public void removeEntriesFrom(long offset) {
    slots.subList(findIndex(offset), slots.size()).clear();
    voterSetsByOffset.tailMap(offset).clear();
    idsByEpoch.tailMap(getEndPosition().epoch(), /* inclusive= */ false).clear();
  }

  public void removeEntriesBefore(long offset) {
    int index = findIndex(offset);
    startByteCount = getByteCount(offset);
    start = getPosition(offset);
    slots.subList(0, index).clear();
    voterSetsByOffset.headMap(offset).clear();
    idsByEpoch.headMap(start.epoch()).clear();
  }

  /** Removes all entries and continues at {@code newStart}. */
  public void resetTo(LogPosition newStart) {
    slots.clear();
    voterSetsByOffset.clear();
    idsByEpoch.clear();
    start = newStart;
  }

  private long getByteCount(long endOffset) {
    return endOffset <= getStartOffset()
        ? startByteCount
        : slots.get(findIndex(endOffset) - 1).endByteCount();
  }

  private int findIndex(long offset) {
    if (offset < getStartOffset() || offset > getEndOffset()) {
      throw new InvariantViolationException(
          "offset=%d is outside the metadata log: startOffset=%d, endOffset=%d"
              .formatted(offset, getStartOffset(), getEndOffset()));
    }
    return (int) (offset - getStartOffset());
  }
}
