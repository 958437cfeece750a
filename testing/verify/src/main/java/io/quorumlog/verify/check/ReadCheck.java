package io.quorumlog.verify.check;

import io.quorumlog.harness.check.CompletedMaximum;
import io.quorumlog.harness.check.RequiredRecords;
import io.quorumlog.verify.history.Event.Delivery;
import io.quorumlog.verify.history.Event.EndOffsetRead;
import io.quorumlog.verify.history.Event.FinalPhase;
import io.quorumlog.verify.history.Event.Write;
import io.quorumlog.verify.history.History;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks deliveries and end offsets against the final logs and the acknowledged writes. */
final class ReadCheck {
  private ReadCheck() {}

  static CheckResult check(History history, FinalLogs logs) {
    List<String> violations = new ArrayList<>();
    List<Delivery> deliveries = history.listEvents(Delivery.class);
    Map<String, Set<FinalLogs.Position>> positionsByReader = new HashMap<>();
    RequiredRecords<Integer, Long, Delivery> requiredRecords = new RequiredRecords<>();
    for (Delivery delivery : deliveries) {
      positionsByReader
          .computeIfAbsent(delivery.reader(), _ -> new HashSet<>())
          .add(new FinalLogs.Position(delivery.partition(), delivery.offset()));
      requiredRecords.addRecord(
          delivery.partition(), delivery.offset(), delivery.value(), delivery);
    }
    logs.listLostRecords(requiredRecords)
        .forEach(delivery -> violations.add("delivered, but not in the final log: " + delivery));
    List<Write> acknowledged = FinalLogs.listAcknowledgedWrites(history);
    history.listEvents(FinalPhase.class).stream()
        .flatMap(phase -> phase.groups().stream())
        .forEach(
            group ->
                acknowledged.stream()
                    .filter(
                        write ->
                            !positionsByReader
                                .getOrDefault(group, Set.of())
                                .contains(
                                    new FinalLogs.Position(write.partition(), write.offset())))
                    .forEach(
                        write ->
                            violations.add("group %s never received %s".formatted(group, write))));

    List<EndOffsetRead> reads = history.listEvents(EndOffsetRead.class);
    CompletedMaximum<Integer> knownEndOffsets = new CompletedMaximum<>();
    acknowledged.forEach(
        write ->
            knownEndOffsets.addValue(write.partition(), write.endMicros(), write.offset() + 1));
    reads.forEach(
        read -> knownEndOffsets.addValue(read.partition(), read.endMicros(), read.endOffset()));
    for (EndOffsetRead read : reads) {
      long knownEndOffset = knownEndOffsets.getMaximumBefore(read.partition(), read.startMicros());
      if (read.endOffset() < knownEndOffset) {
        violations.add("end offset %d was already known before %s".formatted(knownEndOffset, read));
      }
    }
    return new CheckResult(
        "Consumers receive every acknowledged record and only committed ones, and the end offset is never stale.",
        logs.isComplete() && !deliveries.isEmpty() && !reads.isEmpty(),
        "%d deliveries and %d end offsets".formatted(deliveries.size(), reads.size()),
        violations);
  }
}
