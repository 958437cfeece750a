package io.quorumlog.simulation.check;

import io.quorumlog.simulation.check.Observation.StoredRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The writes and reads of one partition with retention or compaction, and the rules by which a
 * record may be absent from a read.
 *
 * <ul>
 *   <li>Below the start offset: a client asked to delete it, it is older than {@code retention.ms},
 *       or at least {@code retention.bytes} follow it. Or it was compacted, and a later record has
 *       expired.
 *   <li>Anywhere in a compacted topic: it is older than {@code min.compaction.lag.ms}, and either a
 *       later record has its key, or it is a tombstone older than {@code delete.retention.ms}. In
 *       the last case the read must hold no earlier record of that key.
 * </ul>
 *
 * <p>One setting must have allowed the removal at an instant before the read, at which that setting
 * was in force and the record had been sent. Ages and later records count up to that instant.
 */
final class CleanupHistory {
  /** A record that a producer has sent. A batch's size is counted at its first record. */
  private record SentRecord(KeyedValue value, long sendNanos, int sizeBytes) {}

  /** The conditions under which a read was answered. */
  private record ReadTime(long nanos, long clockLeadMillis, long deletedOffset) {}

  private record Read(long fromOffset, long toOffset, Set<Long> offsets, ReadTime time) {}

  /** The topic's settings, in order. The checker appends to this list. */
  private final List<Observation.CleanupChanged> changes;

  private final Map<String, SentRecord> sentRecords = new HashMap<>();
  private final NavigableMap<Long, SentRecord> recordsByOffset = new TreeMap<>();

  /** The records that were neither acknowledged nor read. They may be stored at any free offset. */
  private final Set<SentRecord> unplacedRecords = new HashSet<>();

  private final List<Read> uncheckedReads = new ArrayList<>();

  /** The first time at which the log was seen to start at or above each offset. */
  private final NavigableMap<Long, ReadTime> startOffsets = new TreeMap<>();

  private long deletedOffset;

  CleanupHistory(List<Observation.CleanupChanged> changes) {
    this.changes = changes;
  }

  void addBatch(Observation.BatchSent batch) {
    for (String value : batch.values()) {
      SentRecord sent =
          new SentRecord(
              Objects.requireNonNull(KeyedValue.parse(value), value),
              batch.sendNanos(),
              value.equals(batch.values().getFirst()) ? batch.sizeBytes() : 0);
      if (sentRecords.putIfAbsent(value, sent) == null) {
        unplacedRecords.add(sent);
      }
    }
  }

  void placeRecord(long offset, String value) {
    SentRecord sent = sentRecords.get(value);
    if (sent == null) {
      throw new AssertionError(
          "CleanupChecker: offset %d holds %s, which no producer sent".formatted(offset, value));
    }
    recordsByOffset.put(offset, sent);
    unplacedRecords.remove(sent);
  }

  void allowDeletion(long offset) {
    deletedOffset = Math.max(deletedOffset, offset);
  }

  void addStartOffset(long startOffset, long nanos, long clockLeadMillis) {
    if (startOffsets.ceilingKey(startOffset) == null) {
      startOffsets.put(startOffset, new ReadTime(nanos, clockLeadMillis, deletedOffset));
    }
  }

  /** Adds one atomic read of the offsets from {@code fromOffset} up to {@code toOffset}. */
  void addRead(
      long fromOffset,
      long toOffset,
      List<StoredRecord> records,
      long nanos,
      long clockLeadMillis) {
    records.forEach(stored -> placeRecord(stored.offset(), stored.value()));
    uncheckedReads.add(
        new Read(
            Math.min(fromOffset, toOffset),
            toOffset,
            records.stream().map(StoredRecord::offset).collect(Collectors.toSet()),
            new ReadTime(nanos, clockLeadMillis, deletedOffset)));
  }

  /** Checks the reads since the last call, and describes the first that breaks a rule. */
  @Nullable String drainFirstViolation() {
    for (Map.Entry<Long, SentRecord> entry : recordsByOffset.entrySet()) {
      Map.Entry<Long, ReadTime> start = startOffsets.higherEntry(entry.getKey());
      if (start != null && !mayPrecedeStart(entry.getKey(), entry.getValue(), start.getValue())) {
        return "had startOffset=%d at %s, but must retain offset %d with %s under %s"
            .formatted(start.getKey(), start.getValue(), entry.getKey(), entry.getValue(), changes);
      }
    }
    List<Read> reads = List.copyOf(uncheckedReads);
    uncheckedReads.clear();
    return reads.stream()
        .map(this::findViolation)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private @Nullable String findViolation(Read read) {
    Map<String, Long> readOffsetsByKey = new HashMap<>();
    for (var entry : recordsByOffset.subMap(read.fromOffset(), read.toOffset()).entrySet()) {
      long offset = entry.getKey();
      SentRecord sent = entry.getValue();
      if (read.offsets().contains(offset)) {
        readOffsetsByKey.put(sent.value().key(), offset);
      } else if (!mayBeCompacted(offset, sent, read.time())) {
        return "lacked offset %d with %s at %s under %s"
            .formatted(offset, sent, read.time(), changes);
      } else if (readOffsetsByKey.containsKey(sent.value().key())
          && !isSuperseded(offset, sent, read.time())) {
        return "resurrected offset %d at %s by removing offset %d with %s"
            .formatted(readOffsetsByKey.get(sent.value().key()), read.time(), offset, sent);
      }
    }
    return null;
  }

  private boolean mayPrecedeStart(long offset, SentRecord sent, ReadTime time) {
    return offset < time.deletedOffset()
        || mayBeExpired(sent, time)
        || wasAllowed(
            sent,
            time,
            (setting, instant) ->
                setting.retentionBytes() >= 0
                    && streamLaterRecords(offset, instant).mapToLong(SentRecord::sizeBytes).sum()
                        >= setting.retentionBytes())
        || (mayBeCompacted(offset, sent, time)
            && streamLaterRecords(offset, time).anyMatch(later -> mayBeExpired(later, time)));
  }

  private boolean mayBeExpired(SentRecord sent, ReadTime time) {
    return wasAllowed(
        sent,
        time,
        (setting, instant) ->
            setting.retentionMillis() >= 0
                && getAgeMillis(sent, instant) >= setting.retentionMillis());
  }

  /** A tombstone is compacted first and removed later, possibly under another setting. */
  private boolean mayBeCompacted(long offset, SentRecord sent, ReadTime time) {
    boolean isExpiredTombstone =
        sent.value().isTombstone()
            && wasAllowed(
                sent,
                time,
                (setting, instant) ->
                    setting.isCompacted()
                        && getAgeMillis(sent, instant) >= setting.tombstoneRetentionMillis());
    return wasAllowed(
        sent,
        time,
        (setting, instant) ->
            setting.isCompacted()
                && getAgeMillis(sent, instant) >= setting.minCompactionLagMillis()
                && (isExpiredTombstone || isSuperseded(offset, sent, instant)));
  }

  /** Tests {@code rule} for each setting, at its last instant in force up to {@code time}. */
  private boolean wasAllowed(
      SentRecord sent, ReadTime time, BiPredicate<Observation.CleanupConfigured, ReadTime> rule) {
    for (int index = 0; index < changes.size(); index++) {
      long endNanos =
          index + 1 < changes.size()
              ? Math.min(time.nanos(), changes.get(index + 1).timeNanos())
              : time.nanos();
      if (endNanos >= Math.max(changes.get(index).timeNanos(), sent.sendNanos())
          && rule.test(
              changes.get(index).setting(),
              new ReadTime(endNanos, time.clockLeadMillis(), time.deletedOffset()))) {
        return true;
      }
    }
    return false;
  }

  private boolean isSuperseded(long offset, SentRecord sent, ReadTime time) {
    return streamLaterRecords(offset, time)
        .anyMatch(later -> later.value().key().equals(sent.value().key()));
  }

  /** Returns the records that may have followed {@code offset} at {@code time}. */
  private Stream<SentRecord> streamLaterRecords(long offset, ReadTime time) {
    return Stream.concat(
            recordsByOffset.tailMap(offset, false).values().stream(), unplacedRecords.stream())
        .filter(later -> later.sendNanos() <= time.nanos());
  }

  /** Returns the highest age that the brokers' clocks, which count whole milliseconds, can show. */
  private static long getAgeMillis(SentRecord sent, ReadTime time) {
    return Math.ceilDiv(time.nanos() - sent.sendNanos(), 1_000_000) + time.clockLeadMillis();
  }
}
