package io.quorumlog.verify.check;

import io.quorumlog.verify.history.Event;
import io.quorumlog.verify.history.Event.FaultEpisode;
import io.quorumlog.verify.history.Event.Operation;
import io.quorumlog.verify.history.History;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Checks that the operations which ran during faults came to an end. */
final class OperationCheck {
  private OperationCheck() {}

  static CheckResult check(History history) {
    List<String> violations = new ArrayList<>();
    List<Operation> operations = history.listEvents(Operation.class);
    List<FaultEpisode> episodes = history.listEvents(FaultEpisode.class);
    int overlapCount = 0;
    for (Operation operation : operations) {
      Optional<FaultEpisode> fault =
          episodes.stream()
              .filter(
                  episode ->
                      operation.startMicros() <= episode.startMicros()
                          && episode.startMicros() < operation.endMicros())
              .findFirst();
      overlapCount += fault.isPresent() ? 1 : 0;
      if (!operation.completed()) {
        violations.add("did not complete: " + operation);
      } else if (!operation.errors().isEmpty()
          && fault.isPresent()
          && fault.get().scope() == Event.Scope.ACTIVE_CONTROLLER) {
        violations.add("had to be repeated after %s: %s".formatted(fault.get().name(), operation));
      }
    }
    return new CheckResult(
        "An operation continues through a controller failover, and completes when repeated after any other fault.",
        overlapCount > 0,
        "%d operations of %d kinds; %d met a fault, and %d were repeated"
            .formatted(
                operations.size(),
                operations.stream().map(Operation::name).distinct().count(),
                overlapCount,
                operations.stream().filter(operation -> !operation.errors().isEmpty()).count()),
        violations);
  }
}
