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
  static final int MAX_SERIES_COUNT = 250_000;

  private LagMetrics() {}

  public static MetricList collectMetrics(ClusterLag lag) {
    Map<Labels, Double> lags = new HashMap<>();
    Map<Labels, Long> lowerBounds = new HashMap<>();
    Map<Labels, Long> upperBounds = new HashMap<>();
    for (GroupLag group :
        lag.groups().subList(0, Math.min(MAX_SERIES_COUNT, lag.groups().size()))) {
      Labels labels = Labels.of("group", group.groupId(), "topic", group.topic());
      Long exactLag = group.getLag();
      lags.put(labels, exactLag == null ? Double.NaN : exactLag);
      if (exactLag == null) {
        lowerBounds.put(labels, group.minLag());
        if (group.maxLag() != null) {
          upperBounds.put(labels, group.maxLag());
        }
      }
    }
    Map<Labels, Long> endOffsets = new HashMap<>();
    lag.endOffsetSumsByTopic().entrySet().stream()
        .limit(MAX_SERIES_COUNT)
        .forEach(entry -> endOffsets.put(Labels.of("topic", entry.getKey()), entry.getValue()));

    var metrics = new MetricList();
    metrics.addGauges(
        "group_lag",
        "Offsets between a group's commits and the last stable offsets, summed over a topic's partitions. NaN if unknown.",
        lags);
    metrics.addGauges(
        "group_lag_lower_bound",
        "Where the lag is unknown: the lag in the reported partitions that have a commit.",
        lowerBounds);
    metrics.addGauges(
        "group_lag_upper_bound",
        "Where the lag is unknown: the lag if no record of a partition without a commit was consumed.",
        upperBounds);
    metrics.addCounters(
        "topic_records",
        "Committed records of a topic: the sum of its high watermarks.",
        endOffsets);
    metrics.addGauge(
        "lag_omitted_series",
        "Series left out because of the limits on series and memory.",
        lag.omittedRowCount()
            + lag.groups().size()
            - lags.size()
            + lag.endOffsetSumsByTopic().size()
            - endOffsets.size());
    metrics.addGauge(
        "lag_incomplete_brokers",
        "Unfenced brokers that gave no complete report.",
        lag.incompleteBrokerCount());
    metrics.addGauge(
        "lag_unavailable_offsets_partitions",
        "Partitions of the offsets topic that no leader reported, so that groups may be missing.",
        lag.unavailableOffsetsPartitionCount());
    ClusterLag.OpenTransaction oldest = lag.oldestTransaction();
    metrics.addGauge(
        "lag_oldest_transaction_seconds",
        "The age of the oldest open transaction in any partition, or 0.",
        oldest == null ? 0 : oldest.ageMillis() / 1000);
    return metrics;
  }
}
