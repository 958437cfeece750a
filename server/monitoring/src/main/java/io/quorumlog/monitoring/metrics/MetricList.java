package io.quorumlog.monitoring.metrics;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.quorumlog.common.DurationHistogram;
import io.quorumlog.monitoring.http.Response;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The metrics of one scrape. Names get the prefix {@code quorumlog_}, and counters the suffix
 * {@code _total}.
 */
public final class MetricList {
  private static final String PREFIX = "quorumlog_";

  private final List<MetricSnapshot> snapshots = new ArrayList<>();

  /** Keys each value by the label {@code name}. */
  static <K, V> Map<Labels, V> labelValues(String name, Map<K, V> values) {
    Map<Labels, V> labeled = new HashMap<>();
    values.forEach((key, value) -> labeled.put(Labels.of(name, String.valueOf(key)), value));
    return labeled;
  }

  void addSnapshots(MetricSnapshots others) {
    others.forEach(snapshots::add);
  }

  void addGauge(String name, String help, long value) {
    addGauges(name, help, Map.of(Labels.EMPTY, value));
  }

  void addFlag(String name, String help, boolean value) {
    addGauge(name, help, value ? 1 : 0);
  }

  void addGauges(String name, String help, Map<Labels, ? extends Number> values) {
    var builder = GaugeSnapshot.builder().name(PREFIX + name).help(help);
    values.forEach(
        (labels, value) ->
            builder.dataPoint(
                GaugeDataPointSnapshot.builder()
                    .labels(labels)
                    .value(value.doubleValue())
                    .build()));
    snapshots.add(builder.build());
  }

  void addCounters(String name, String help, Map<Labels, ? extends Number> values) {
    var builder = CounterSnapshot.builder().name(PREFIX + name).help(help);
    values.forEach(
        (labels, value) ->
            builder.dataPoint(
                CounterDataPointSnapshot.builder()
                    .labels(labels)
                    .value(value.doubleValue())
                    .build()));
    snapshots.add(builder.build());
  }

  void addHistograms(String name, String help, Map<Labels, DurationHistogram> histograms) {
    var builder = HistogramSnapshot.builder().name(PREFIX + name).help(help);
    histograms.forEach(
        (labels, histogram) -> {
          var buckets = ClassicHistogramBuckets.builder();
          for (int index = 0; index < DurationHistogram.BUCKET_COUNT; index++) {
            buckets.bucket(
                DurationHistogram.getUpperBoundSeconds(index), histogram.getCount(index));
          }
          builder.dataPoint(
              HistogramDataPointSnapshot.builder()
                  .labels(labels)
                  .classicHistogramBuckets(buckets.build())
                  .sum(histogram.getTotalSeconds())
                  .build());
        });
    snapshots.add(builder.build());
  }

  public Response createResponse() throws IOException {
    var output = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(output, new MetricSnapshots(snapshots));
    return new Response(200, PrometheusTextFormatWriter.CONTENT_TYPE, output.toByteArray());
  }
}
