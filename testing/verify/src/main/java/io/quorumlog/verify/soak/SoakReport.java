package io.quorumlog.verify.soak;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/**
 * The result of a run.
 *
 * @param churnCycleCount the number of short-lived topics, each with its own producer and group
 */
record SoakReport(
    long acknowledgedRecordCount,
    long checkedRecordCount,
    int churnCycleCount,
    int restartCount,
    List<Trend> trends) {
  @JsonProperty
  boolean isFlat() {
    return trends.stream().allMatch(Trend::flat);
  }

  String formatTable() {
    var table =
        new StringBuilder(
            "%-6s %-18s %15s %15s%n".formatted("NODE", "RESOURCE", "MIDDLE THIRD", "LAST THIRD"));
    trends.forEach(
        trend ->
            table.append(
                "%-6d %-18s %,15d %,15d  %s%n"
                    .formatted(
                        trend.nodeId(),
                        trend.resource(),
                        trend.middleMedian(),
                        trend.lastMedian(),
                        trend.flat() ? "flat" : "GROWING")));
    return table
        + "%,d records acknowledged and none failed; %,d read back in order; %,d short-lived topics, producers and groups; %d restarts."
            .formatted(acknowledgedRecordCount, checkedRecordCount, churnCycleCount, restartCount);
  }
}
