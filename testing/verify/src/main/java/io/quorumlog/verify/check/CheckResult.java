package io.quorumlog.verify.check;

import io.quorumlog.verify.history.Event;
import io.quorumlog.verify.history.History;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The result of checking one promise.
 *
 * @param exercised whether the history contains the situation that the promise is about
 * @param coverage what was checked, with counts
 */
public record CheckResult(
    String promise, boolean exercised, String coverage, List<String> violations) {
  private static final int MAX_PRINTED_VIOLATION_COUNT = 5;

  /**
   * Checks every promise. A controller failover that takes longer than {@code failoverBound} is a
   * violation.
   */
  public static List<CheckResult> checkHistory(History history, Duration failoverBound) {
    FinalLogs logs = new FinalLogs(history);
    List<CheckResult> results = new ArrayList<>();
    Collections.addAll(
        results,
        DurabilityCheck.check(history, logs),
        LeadershipCheck.check(history, logs),
        MetadataOrderCheck.check(history),
        ControllerFaultCheck.checkFailover(history, failoverBound),
        ControllerFaultCheck.checkMajorityLoss(history),
        ReadCheck.check(history, logs),
        CommittedOffsetCheck.check(history),
        RecoveryCheck.check(history));
    if (!history.listEvents(Event.PipelineStart.class).isEmpty()
        || !history.listEvents(Event.PipelineFailure.class).isEmpty()) {
      results.add(TransactionCheck.check(history));
    }
    if (!history.listEvents(Event.Operation.class).isEmpty()) {
      results.add(OperationCheck.check(history));
    }
    if (!UpgradeCheck.listRestarts(history).isEmpty()) {
      results.add(UpgradeCheck.check(history));
    }
    return results;
  }

  public String formatReport() {
    String status = !violations.isEmpty() ? "VIOLATED" : exercised ? "HELD" : "NOT EXERCISED";
    StringBuilder report =
        new StringBuilder("%-13s %s%n%14s%s".formatted(status, promise, "", coverage));
    violations.stream()
        .limit(MAX_PRINTED_VIOLATION_COUNT)
        .forEach(violation -> report.append("%n%14s- %s".formatted("", violation)));
    if (violations.size() > MAX_PRINTED_VIOLATION_COUNT) {
      report.append("%n%14s- %d violations in all".formatted("", violations.size()));
    }
    return report.toString();
  }
}
