package io.quorumlog.bench.report;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One fault. A measure that does not apply to its kind is absent.
 *
 * @param atSeconds the time of a scheduled fault, which identifies it in the results of all shards
 */
public record FaultResult(
    String kind,
    List<Integer> nodeIds,
    Map<FaultMeasure, Double> measurements,
    @Nullable Integer atSeconds,
    @Nullable Span span) {
  /** The fault, its undo and the end of its recovery, in seconds since the start of the load. */
  public record Span(
      double startSeconds, double undoSeconds, double endSeconds, boolean hasBrokerTarget) {}

  /** The median and the worst of {@code count} values. */
  public record Summary(int count, double median, double worst) {}

  /** Combines the shards' observations of each scheduled fault, and keeps every other fault. */
  static List<FaultResult> mergeFaults(List<FaultResult> faults) {
    List<FaultResult> merged = new ArrayList<>();
    Map<Integer, FaultResult> scheduled = new TreeMap<>();
    for (FaultResult fault : faults) {
      if (fault.atSeconds == null) {
        merged.add(fault);
      } else {
        scheduled.merge(fault.atSeconds, fault, FaultResult::mergeWith);
      }
    }
    merged.addAll(scheduled.values());
    return merged;
  }

  private FaultResult mergeWith(FaultResult other) {
    Map<FaultMeasure, Double> merged = new TreeMap<>(measurements);
    other.measurements.forEach(
        (measure, value) -> merged.merge(measure, value, measure::mergeValues));
    return new FaultResult(
        kind,
        Stream.concat(nodeIds.stream(), other.nodeIds.stream()).distinct().toList(),
        merged,
        atSeconds,
        span);
  }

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
