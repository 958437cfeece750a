package io.quorumlog.bench.report;

import java.util.List;
import java.util.Map;

/** Summarizes the faults of separate runs. */
public final class FirstFaultTable {
  private static final List<FaultMeasure> MEASURES =
      List.of(
          FaultMeasure.WRITABLE_MS,
          FaultMeasure.STALL_MS,
          FaultMeasure.OUTAGE_STALL_MS,
          FaultMeasure.RECOVERY_STALL_MS,
          FaultMeasure.CONSUMER_STALL_MS);

  private FirstFaultTable() {}

  public static String renderTable(List<FaultResult> faults) {
    var text = new StringBuilder("\n%-30s".formatted("first faults, median/worst ms"));
    MEASURES.forEach(measure -> text.append("%13s".formatted(measure.getTitle())));
    for (Map.Entry<String, Map<FaultMeasure, FaultResult.Summary>> kind :
        FaultResult.summarizeFaults(faults).entrySet()) {
      long faultCount = faults.stream().filter(fault -> fault.kind().equals(kind.getKey())).count();
      text.append("\n%-30s".formatted(kind.getKey() + " x" + faultCount));
      MEASURES.forEach(
          measure ->
              text.append(
                  "%13s".formatted(ResultTable.formatSummary(kind.getValue().get(measure)))));
    }
    return text.append('\n').toString();
  }
}
