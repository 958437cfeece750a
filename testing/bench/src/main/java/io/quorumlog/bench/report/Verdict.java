package io.quorumlog.bench.report;

import java.util.List;

/** The outcome of a run, as its last line prints it. */
enum Verdict {
  PASSED,
  /** Every record that was read is correct, but the cluster did not carry the offered load. */
  OVERLOADED,
  FAILED;

  /** {@code droppedCount} counts the shed records and those that expired unread. */
  static Verdict judgeRun(long violationCount, long droppedCount, List<StepResult> steps) {
    if (violationCount > 0) {
      return FAILED;
    }
    return droppedCount > 0 || steps.stream().anyMatch(StepResult::hasOverloadedDriver)
        ? OVERLOADED
        : PASSED;
  }
}
