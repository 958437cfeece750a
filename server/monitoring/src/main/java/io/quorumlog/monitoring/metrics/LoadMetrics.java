package io.quorumlog.monitoring.metrics;

import io.prometheus.metrics.model.snapshots.Labels;
import io.quorumlog.controller.load.LoadSummary;
import io.quorumlog.controller.load.LoadSummary.Rates;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The cluster's traffic, with a series for at most {@link LoadSummary#MAX_ROW_COUNT} of a kind. */
public final class LoadMetrics {
  private LoadMetrics() {}

  public static MetricList collectMetrics(LoadSummary load) {
    var metrics = new MetricList();
    metrics.addGauge(
        "load_unreported_brokers",
        "Active brokers without a current load report, whose traffic is missing.",
        load.unreportedBrokerIds().size());
    addRates(metrics, "cluster", Map.of(Labels.EMPTY, load.total()));

    Map<Labels, Rates> brokers = new HashMap<>();
    Map<Labels, Double> utilizations = new HashMap<>();
    for (LoadSummary.BrokerRow row : load.brokers()) {
      Labels labels = Labels.of("broker", Integer.toString(row.brokerId()));
      brokers.put(labels, row.rates());
      utilizations.put(labels, row.loopUtilization());
    }
    addRates(metrics, "broker", brokers);
    metrics.addGauges(
        "load_broker_loop_utilization",
        "The share of one core that a broker's event loop uses, or 0 without client traffic.",
        utilizations);

    Map<Labels, Rates> topics = new HashMap<>();
    limitRows(load.topics())
        .forEach(row -> topics.put(Labels.of("topic", row.topic()), row.rates()));
    addRates(metrics, "topic", topics);

    Map<Labels, Rates> partitions = new HashMap<>();
    for (LoadSummary.PartitionRow row : limitRows(load.partitions())) {
      // A partition that has just moved is listed for two brokers, the busier one first.
      partitions.putIfAbsent(
          Labels.of("topic", row.topic(), "partition", Integer.toString(row.partition())),
          row.rates());
    }
    addRates(metrics, "partition", partitions);

    Map<Labels, Double> clientBytes = new HashMap<>();
    for (LoadSummary.ClientRow row : limitRows(load.clients())) {
      Labels labels =
          Labels.of("principal", row.principal(), "client_id", row.clientId(), "host", row.host());
      putDirections(clientBytes, labels, row.bytesIn(), row.bytesOut());
    }
    addRate(metrics, "client", "bytes", clientBytes);
    return metrics;
  }

  private static <T> List<T> limitRows(List<T> rows) {
    return rows.subList(0, Math.min(rows.size(), LoadSummary.MAX_ROW_COUNT));
  }

  private static void addRates(MetricList metrics, String kind, Map<Labels, Rates> rows) {
    Map<Labels, Double> records = new HashMap<>();
    Map<Labels, Double> bytes = new HashMap<>();
    rows.forEach(
        (labels, rates) -> {
          putDirections(records, labels, rates.recordsIn(), rates.recordsOut());
          putDirections(bytes, labels, rates.bytesIn(), rates.bytesOut());
        });
    addRate(metrics, kind, "records", records);
    addRate(metrics, kind, "bytes", bytes);
  }

  private static void addRate(
      MetricList metrics, String kind, String unit, Map<Labels, Double> values) {
    metrics.addGauges(
        "load_%s_%s_per_second".formatted(kind, unit),
        "The %s that are produced (in) and fetched (out) each second, by %s.".formatted(unit, kind),
        values);
  }

  private static void putDirections(
      Map<Labels, Double> values, Labels labels, double inRate, double outRate) {
    values.put(labels.add("direction", "in"), inRate);
    values.put(labels.add("direction", "out"), outRate);
  }
}
