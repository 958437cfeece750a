package io.quorumlog.verify.check;

import io.quorumlog.verify.history.Event.FinalRecord;
import io.quorumlog.verify.history.Event.Write;
import io.quorumlog.verify.history.History;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Compares the acknowledged writes with the final logs. */
final class DurabilityCheck {
  private DurabilityCheck() {}

  static Verdict check(History history, FinalLogs logs) {
    List<String> violations = new ArrayList<>();
    List<Write> acknowledged = FinalLogs.listAcknowledgedWrites(history);
    if (logs.isComplete()) {
      acknowledged.stream()
          .filter(
              write -> logs.findRecord(write.partition(), write.offset(), write.value()) == null)
          .forEach(write -> violations.add("not at its acknowledged offset: " + write));
    }
    Map<Long, Write> writesByValue = new HashMap<>();
    history.listEvents(Write.class).forEach(write -> writesByValue.put(write.value(), write));
    Set<Long> storedValues = new HashSet<>();
    Map<List<Integer>, Long> lastValueByProducerAndPartition = new HashMap<>();
    for (FinalRecord record : logs.getRecords()) {
      Write write = writesByValue.get(record.value());
      if (write == null || write.partition() != record.partition()) {
        violations.add("never written to that partition: " + record);
      } else if (!storedValues.add(record.value())) {
        violations.add("stored twice: " + record);
      } else if (write.brokerId() == Write.STOCK_CLIENT) {
        Long previousValue =
            lastValueByProducerAndPartition.put(
                List.of(write.getWriterId(), write.partition()), record.value());
        if (previousValue != null && previousValue > record.value()) {
          violations.add("stored after a later write of its idempotent producer: " + record);
        }
      }
    }
    long leaderChangeCount =
        logs.getRecords().stream()
                .map(record -> List.of(record.partition(), record.leaderEpoch()))
                .distinct()
                .count()
            - logs.getRecords().stream().map(FinalRecord::partition).distinct().count();
    return new Verdict(
        "1. An acknowledged record is never lost, duplicated or reordered.",
        logs.isComplete() && leaderChangeCount > 0,
        "%d acknowledged records, across %d leader changes"
            .formatted(acknowledged.size(), leaderChangeCount),
        violations);
  }
}
