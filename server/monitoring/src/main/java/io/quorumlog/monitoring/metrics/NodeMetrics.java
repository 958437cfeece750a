package io.quorumlog.monitoring.metrics;

import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.Labels;
import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.system.SystemRuntime;
import java.io.File;
import java.io.IOException;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The metrics that every node has. The first scrape loads the libraries, so an unmonitored node
 * does not pay for them.
 */
public final class NodeMetrics {
  private static final PrometheusRegistry JVM_REGISTRY = new PrometheusRegistry();

  static {
    ProcessMetrics.builder().register(JVM_REGISTRY);
    JvmMemoryMetrics.builder().register(JVM_REGISTRY);
    JvmBufferPoolMetrics.builder().register(JVM_REGISTRY);
    JvmGarbageCollectorMetrics.builder().register(JVM_REGISTRY);
  }

  private NodeMetrics() {}

  public static MetricList collectMetrics(String role, SystemRuntime runtime, Settings settings)
      throws IOException {
    var metrics = new MetricList();
    metrics.addSnapshots(JVM_REGISTRY.scrape());
    metrics.addGauges(
        "node_id",
        "The id of this node.",
        Map.of(Labels.of("role", role), settings.get(NodeSettings.NODE_ID)));
    metrics.addCounters(
        "events",
        "Uncommon events, such as elections, fencings and refused requests. A series appears with its first event.",
        MetricList.labelValues("event", runtime.getEventCounts()));
    metrics.addHistograms(
        "sync_duration_seconds",
        "The duration of each file sync.",
        Map.of(Labels.EMPTY, runtime.getSyncDurations()));
    metrics.addGauges(
        "longest_task_seconds",
        "The longest task of each event loop in the last one to two minutes.",
        MetricList.labelValues("loop", runtime.getLongestTaskSeconds()));
    metrics.addGauges(
        "certificate_expiry_timestamp_seconds",
        "When the first certificate of each listener's key store or trust store expires.",
        runtime.getSecurity().listCertificateExpiries().stream()
            .collect(
                Collectors.toMap(
                    expiry -> Labels.of("listener", expiry.listenerName(), "store", expiry.store()),
                    expiry -> expiry.notAfter().getEpochSecond())));
    var dataDirectory = new File(settings.get(NodeSettings.LOG_DIRS));
    metrics.addGauge(
        "disk_free_bytes",
        "The usable space on the file system of log.dirs.",
        dataDirectory.getUsableSpace());
    metrics.addGauge(
        "disk_size_bytes",
        "The size of the file system of log.dirs.",
        dataDirectory.getTotalSpace());
    return metrics;
  }
}
