package io.quorumlog.monitoring.metrics;

import io.prometheus.metrics.model.snapshots.Labels;
import io.quorumlog.monitoring.lag.ClusterLag;
import io.quorumlog.monitoring.lag.ClusterLag.GroupLag;
import java.util.HashMap;
import java.util.Map;

/**
 * The metrics with a label per group or topic. They describe the whole cluster, so one controller's
 * scrape is enough.
 */
public final class LagMetrics {
  /** The most series of each metric. Clients choose the names, so their number needs a bound. */
  static final int MAX_SERIES_COUNT = 20_000;

  private LagMetrics() {}

  public static MetricList collectMetrics(ClusterLag lag) {
    Map<Labels, Long> lags = new HashMap<>();
    // A partial sum would look like a group that has caught up.
    lag.groups().stream()
        .filter(group -> group.unknownPartitionCount() == 0)
        .limit(MAX_SERIES_COUNT)
        .forEach(
            (GroupLag group) ->
                lags.put(Labels.of("group", group.groupId(), "topic", group.topic()), group.lag()));
    Map<Labels, Long> endOffsets = new HashMap<>();
    lag.endOffsetSumsByTopic().entrySet().stream()
        .limit(MAX_SERIES_COUNT)
        .forEach(entry -> endOffsets.put(Labels.of("topic", entry.getKey()), entry.getValue()));

    var metrics = new MetricList();
    metrics.addGauges(
        "group_lag",
        "Offsets between a group's commits and the high watermarks, summed over a topic's partitions.",
        lags);
    metrics.addCounters(
        "topic_records",
        "Committed records of a topic: the sum of its high watermarks.",
        endOffsets);
    metrics.addGauge(
        "lag_omitted_series",
        "Series left out because a leader did not report, or because of the limit on series.",
        lag.groups().size() - lags.size() + lag.endOffsetSumsByTopic().size() - endOffsets.size());
    metrics.addGauge(
        "lag_incomplete_brokers",
        "Unfenced brokers that gave no complete report, so that groups may be missing.",
        lag.incompleteBrokerCount());
    return metrics;
  }
}
