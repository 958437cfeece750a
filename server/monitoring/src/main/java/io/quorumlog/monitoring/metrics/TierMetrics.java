package io.quorumlog.monitoring.metrics;

import io.quorumlog.tier.TierStatistics;
import java.util.Map;

/** The metrics of a broker that has an object store. The gauges cover the partitions it leads. */
final class TierMetrics {
  private TierMetrics() {}

  static void addMetrics(MetricList metrics, TierStatistics statistics) {
    metrics.addCounters(
        "tier_requests",
        "Requests to the object store.",
        MetricList.labelValues("operation", statistics.requestCounts()));
    metrics.addCounters(
        "tier_request_failures",
        "Requests that failed, timed out or returned damaged bytes.",
        MetricList.labelValues("operation", statistics.failureCounts()));
    metrics.addCounters(
        "tier_transferred_bytes",
        "Bytes of objects, verifications included.",
        MetricList.labelValues(
            "direction",
            Map.of(
                "upload", statistics.uploadedBytes(), "download", statistics.downloadedBytes())));
    TierStatistics.Usage usage = statistics.partitions();
    metrics.addGauge("tier_objects", "Objects with records.", usage.objectCount());
    metrics.addGauge("tier_stored_bytes", "The size of those objects.", usage.objectBytes());
    metrics.addGauge(
        "tier_pending_bytes", "Local records that have not been uploaded.", usage.pendingBytes());
    metrics.addGauge(
        "tier_missing_offsets",
        "Remote offsets whose object is absent or was found damaged.",
        usage.missingOffsetCount());
    metrics.addGauge(
        "tier_diverged_objects",
        "Objects that are kept because an unclean election or a restore has abandoned their records.",
        usage.divergedObjectCount());
    metrics.addGauge(
        "tier_unknown_topics",
        "Topics in the store that neither exist nor are known to be deleted.",
        statistics.unknownTopicCount());
    metrics.addGauge(
        "tier_foreign_claims",
        "Claims of a copy or the original of this cluster, which stop uploads and deletions.",
        statistics.foreignClaimCount());
  }
}
