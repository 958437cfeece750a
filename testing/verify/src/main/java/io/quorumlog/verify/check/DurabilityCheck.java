package io.quorumlog.verify.check;

import io.quorumlog.harness.check.ProducerOrder;
import io.quorumlog.harness.check.RecordPositions;
import io.quorumlog.harness.check.RequiredRecords;
import io.quorumlog.verify.history.Event.FinalRecord;
import io.quorumlog.verify.history.Event.Write;
import io.quorumlog.verify.history.History;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Compares the acknowledged writes with the final logs. */
final class DurabilityCheck {
  private DurabilityCheck() {}

  static CheckResult check(History history, FinalLogs logs) {
    List<String> violations = new ArrayList<>();
    List<Write> acknowledged = FinalLogs.listAcknowledgedWrites(history);
    RequiredRecords<Integer, Long, Write> requiredRecords = new RequiredRecords<>();
    acknowledged.forEach(
        write ->
            requiredRecords.addRecord(write.partition(), write.offset(), write.value(), write));
    logs.listLostRecords(requiredRecords)
        .forEach(write -> violations.add("not at its acknowledged offset: " + write));
    Map<Long, Write> writesByValue = new HashMap<>();
    history.listEvents(Write.class).forEach(write -> writesByValue.put(write.value(), write));
    RecordPositions<Integer, Long> positions = new RecordPositions<>();
    ProducerOrder<Integer> order = new ProducerOrder<>();
    for (FinalRecord record : logs.getRecords()) {
      Write write = writesByValue.get(record.value());
      if (write == null || write.partition() != record.partition()) {
        violations.add("never written to that partition: " + record);
        continue;
      }
      positions
          .checkRecord(record.partition(), record.offset(), record.value())
          .ifPresent(violations::add);
      if (write.brokerId() == Write.STOCK_CLIENT) {
        order
            .checkRecord(write.partition(), write.getWriterId(), write.value(), record.offset())
            .ifPresent(violation -> violations.add(violation + ": " + record));
      }
    }
    long leaderChangeCount =
        logs.getRecords().stream()
                .map(record -> List.of(record.partition(), record.leaderEpoch()))
                .distinct()
                .count()
            - logs.getRecords().stream().map(FinalRecord::partition).distinct().count();
    return new CheckResult(
        "1. An acknowledged record is never lost, duplicated or reordered.",
        logs.isComplete() && leaderChangeCount > 0,
        "%d acknowledged records, across %d leader changes"
            .formatted(acknowledged.size(), leaderChangeCount),
        violations);
  }
}
