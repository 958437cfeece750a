package io.quorumlog.bench.report;

import java.util.List;

/** The outcome of a run, as its last line prints it. */
enum Verdict {
  PASSED,
  /** Every record that was sent is correct, but the cluster did not carry the offered load. */
  OVERLOADED,
  FAILED;

  static Verdict judgeRun(long violationCount, long shedCount, List<StepResult> steps) {
    if (violationCount > 0) {
      return FAILED;
    }
    return shedCount > 0 || steps.stream().anyMatch(StepResult::hasOverloadedDriver)
        ? OVERLOADED
        : PASSED;
  }
}
