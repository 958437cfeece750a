package io.quorumlog.bench.report;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** One fault. A measure that does not apply to its kind is absent. */
public record FaultResult(
    String kind, List<Integer> nodeIds, Map<FaultMeasure, Double> measurements) {
  /** The median and the worst of {@code count} values. */
  public record Summary(int count, double median, double worst) {}

  /** Summarizes each measure for each kind, in the order of first injection. */
  public static Map<String, Map<FaultMeasure, Summary>> summarizeFaults(List<FaultResult> faults) {
    Map<String, Map<FaultMeasure, Summary>> summaries = new LinkedHashMap<>();
    for (String kind : faults.stream().map(FaultResult::kind).distinct().toList()) {
      for (FaultMeasure measure : FaultMeasure.values()) {
        List<Double> values =
            faults.stream()
                .filter(fault -> fault.kind.equals(kind))
                .map(fault -> fault.measurements.get(measure))
                .filter(Objects::nonNull)
                .sorted()
                .toList();
        if (!values.isEmpty()) {
          double median = (values.get((values.size() - 1) / 2) + values.get(values.size() / 2)) / 2;
          summaries
              .computeIfAbsent(kind, _ -> new EnumMap<>(FaultMeasure.class))
              .put(measure, new Summary(values.size(), median, values.getLast()));
        }
      }
    }
    return summaries;
  }
}
