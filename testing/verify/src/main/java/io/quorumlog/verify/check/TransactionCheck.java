package io.quorumlog.verify.check;

import io.quorumlog.harness.check.TransactionLedger;
import io.quorumlog.harness.check.TransactionLedger.Outcome;
import io.quorumlog.verify.history.Event;
import io.quorumlog.verify.history.History;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Checks the exactly-once pipelines by the rules of {@link TransactionLedger}. */
final class TransactionCheck {
  private TransactionCheck() {}

  static CheckResult check(History history) {
    var ledger = new TransactionLedger();
    List<Event.PipelineStart> starts = history.listEvents(Event.PipelineStart.class);
    starts.forEach(event -> ledger.addStart(event.start()));
    Map<Outcome, Integer> counts = new EnumMap<>(Outcome.class);
    for (Event.TransactionEnd event : history.listEvents(Event.TransactionEnd.class)) {
      ledger.addTransaction(event.transaction());
      counts.merge(event.transaction().outcome(), 1, Integer::sum);
    }
    history.listEvents(Event.CommittedDelivery.class).stream()
        .collect(
            Collectors.groupingBy(
                Event.CommittedDelivery::partition,
                Collectors.mapping(Event.CommittedDelivery::value, Collectors.toList())))
        .forEach(ledger::addRead);
    List<Event.FinalTransactions> finalStates = history.listEvents(Event.FinalTransactions.class);
    return new CheckResult(
        "A transaction's records and offsets take effect together and once, or not at all. None hangs, and a replaced producer commits nothing.",
        !finalStates.isEmpty() && counts.containsKey(Outcome.COMMITTED),
        "%d committed, %d aborted and %d unknown transactions of %d producer instances"
            .formatted(
                counts.getOrDefault(Outcome.COMMITTED, 0),
                counts.getOrDefault(Outcome.ABORTED, 0),
                counts.getOrDefault(Outcome.UNKNOWN, 0),
                starts.size()),
        finalStates.stream()
            .flatMap(event -> ledger.findViolations(event.state()).stream())
            .map(violation -> violation.rule() + ": " + violation.description())
            .toList());
  }
}
