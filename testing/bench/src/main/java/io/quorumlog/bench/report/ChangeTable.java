package io.quorumlog.bench.report;

import io.quorumlog.bench.report.ControllerHistory.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/** The changes that the controllers logged during the warm-up and each step. */
final class ChangeTable {
  private ChangeTable() {}

  /**
   * Each row covers the time from its own start to the next row's, so no change is omitted. There
   * are none without the logs of all controllers.
   */
  static List<List<String>> listRows(ControllerHistory history, List<StepResult> steps) {

    if (!history.coversAllVoters() || history.changes().isEmpty()) {
      return List.of();
    }
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of(
            "changes",
            "seconds",
            "fencings",
            "isrShrinks",
            "isrExpansions",
            "leaderMoves",
            "plannedLeaderMoves",
            "plannedEpochs"));

    rows.add(formatChanges(history, "warm-up", 0, steps.getFirst().startSeconds()));
    for (int index = 0; index < steps.size(); index++) {
      StepResult step = steps.get(index);
      rows.add(
          formatChanges(
              history,
              "step " + (index + 1),
              step.startSeconds(),
              index + 1 < steps.size()
                  ? steps.get(index + 1).startSeconds()
                  : step.startSeconds() + step.seconds()));
    }
    return rows;
  }

  private static List<String> formatChanges(
      ControllerHistory history, String name, double startSeconds, double endSeconds) {
    List<Change> changes = history.listChanges(startSeconds, endSeconds);
    Predicate<Change> isUnplanned = change -> !change.isPlanned();
    return List.of(
        name,
        "%.0f-%.0f".formatted(startSeconds, endSeconds),
        sumChanges(changes, isUnplanned, change -> change.fencedIds().size()),
        sumChanges(changes, isUnplanned, Change::isrShrinks),
        sumChanges(changes, isUnplanned, Change::isrExpansions),
        sumChanges(changes, isUnplanned, Change::leaders),
        sumChanges(changes, Change::isPlanned, Change::leaders),
        sumChanges(changes, Change::isPlanned, Change::leaderEpochs));
  }

  private static String sumChanges(
      List<Change> changes, Predicate<Change> condition, ToIntFunction<Change> count) {
    return Integer.toString(changes.stream().filter(condition).mapToInt(count).sum());
  }
}
