package io.quorumlog.verify.check;

import io.quorumlog.harness.check.RequiredRecords;
import io.quorumlog.verify.history.Event;
import io.quorumlog.verify.history.Event.FinalPhase;
import io.quorumlog.verify.history.Event.FinalRecord;
import io.quorumlog.verify.history.Event.Write;
import io.quorumlog.verify.history.History;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The partitions' contents after the faults ended, indexed by offset and by value. */
final class FinalLogs {
  /** The address of a record. */
  record Position(int partition, long offset) {}

  private final List<FinalRecord> records;
  private final Map<Position, FinalRecord> recordsByPosition = new HashMap<>();
  private final boolean complete;

  FinalLogs(History history) {
    records = history.listEvents(FinalRecord.class);
    records.forEach(
        record -> recordsByPosition.put(new Position(record.partition(), record.offset()), record));
    complete = !history.listEvents(FinalPhase.class).isEmpty();
  }

  /**
   * Returns false if the cluster could not be read at the end, in which case a missing record
   * proves nothing.
   */
  boolean isComplete() {
    return complete;
  }

  /** Returns the records, each partition's in offset order. */
  List<FinalRecord> getRecords() {
    return records;
  }

  /** Returns the record at {@code offset} if it has {@code value}. */
  @Nullable FinalRecord findRecord(int partition, long offset, long value) {
    FinalRecord record = recordsByPosition.get(new Position(partition, offset));
    return record != null && record.value() == value ? record : null;
  }

  /** Returns the events of the {@code requiredRecords} that complete logs lack. */
  <E> List<E> listLostRecords(RequiredRecords<Integer, Long, E> requiredRecords) {
    Map<Integer, Map<Long, Long>> logs = new HashMap<>();
    for (FinalRecord record : records) {
      logs.computeIfAbsent(record.partition(), _ -> new HashMap<>())
          .put(record.offset(), record.value());
    }
    return complete ? requiredRecords.listLostRecords(logs) : List.of();
  }

  static List<Write> listAcknowledgedWrites(History history) {
    return history.listEvents(Write.class).stream()
        .filter(write -> write.outcome() == Event.Outcome.ACKNOWLEDGED)
        .toList();
  }
}
