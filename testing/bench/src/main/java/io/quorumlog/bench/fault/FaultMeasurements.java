package io.quorumlog.bench.fault;

import io.quorumlog.bench.cluster.ClusterView;
import io.quorumlog.bench.load.LatencySeries;
import io.quorumlog.bench.load.Traffic;
import io.quorumlog.bench.report.FaultMeasure;
import io.quorumlog.harness.load.RecordChecker;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The measures of one fault. It takes those of the clients from the load, phase by phase. */
final class FaultMeasurements {
  private final Traffic stock;
  private final Traffic lean;
  private final ClusterView affected;
  private final long initialRebalanceCount;
  private final Map<FaultMeasure, Double> values = new EnumMap<>(FaultMeasure.class);

  /** The stock producers' records from before {@link #undoNanos}. */
  private RecordChecker.@Nullable PendingRecords outageRecords;

  private long undoNanos;

  FaultMeasurements(Traffic stock, Traffic lean, ClusterView affected) {
    this.stock = stock;
    this.lean = lean;
    this.affected = affected;
    initialRebalanceCount = countRebalances();
  }

  /** Discards the latencies from before the fault. */
  void beginOutage() {
    for (Traffic traffic : List.of(stock, lean)) {
      traffic.produceLatencies.closeWindow();
      traffic.endToEndLatencies.closeWindow();
    }
  }

  void endOutage() {
    outageRecords = stock.checker.capturePendingRecords();
    undoNanos = System.nanoTime();
    recordLatencies(FaultMeasure.OUTAGE_STALL_MS, FaultMeasure.LEAN_OUTAGE_STALL_MS);
    recordMaximum(
        FaultMeasure.OUTAGE_CONSUMER_STALL_MS,
        values.getOrDefault(FaultMeasure.CONSUMER_STALL_MS, 0.0));
  }

  void endRecovery() {
    // A record has a latency only once it completes, which may be after the observation has ended.
    var records = Objects.requireNonNull(outageRecords);
    double minWaitMillis = (System.nanoTime() - undoNanos) / 1e6;
    if (!records.areAcknowledged()) {
      recordMaximum(FaultMeasure.RECOVERY_STALL_MS, minWaitMillis);
      recordMaximum(FaultMeasure.STALL_MS, minWaitMillis);
    }
    if (records.findIncompleteRecord().isPresent()) {
      recordMaximum(FaultMeasure.CONSUMER_STALL_MS, minWaitMillis);
    }
    recordLatencies(FaultMeasure.RECOVERY_STALL_MS, FaultMeasure.LEAN_RECOVERY_STALL_MS);
    recordMaximum(FaultMeasure.REBALANCES, (double) (countRebalances() - initialRebalanceCount));
  }

  void recordMaximum(FaultMeasure measure, double value) {
    values.merge(measure, value, Math::max);
  }

  Map<FaultMeasure, Double> getValues() {
    return values;
  }

  private void recordLatencies(FaultMeasure stockStall, FaultMeasure leanStall) {
    LatencySeries.Window produced =
        recordWindow(
            stock, stockStall, FaultMeasure.PRODUCE_P99_MS, FaultMeasure.CONSUMER_STALL_MS);
    recordMaximum(FaultMeasure.STALL_MS, getMaxMillis(produced));
    long[] maxMicros = produced.maxMicrosByPartition();
    long[] affectedMicros =
        IntStream.range(0, maxMicros.length)
            .filter(
                index ->
                    maxMicros[index] > 0
                        && affected.partitions().containsKey(stock.topics.getTopicPartition(index)))
            .mapToLong(index -> maxMicros[index])
            .sorted()
            .toArray();
    if (affectedMicros.length > 0) {
      recordMaximum(
          FaultMeasure.MEDIAN_PARTITION_STALL_MS, affectedMicros[affectedMicros.length / 2] / 1e3);
    }
    if (lean.producerCount > 0) {
      recordWindow(
          lean, leanStall, FaultMeasure.LEAN_PRODUCE_P99_MS, FaultMeasure.LEAN_CONSUMER_STALL_MS);
    }
  }

  /** Returns the produce latencies since the previous call. */
  private LatencySeries.Window recordWindow(
      Traffic traffic, FaultMeasure stall, FaultMeasure p99, FaultMeasure consumerStall) {
    LatencySeries.Window produced = traffic.produceLatencies.closeWindow();
    recordMaximum(stall, getMaxMillis(produced));
    recordMaximum(p99, produced.histogram().getValueAtPercentile(99) / 1e3);
    recordMaximum(consumerStall, getMaxMillis(traffic.endToEndLatencies.closeWindow()));
    return produced;
  }

  private static double getMaxMillis(LatencySeries.Window window) {
    return Arrays.stream(window.maxMicrosByPartition()).max().orElse(0) / 1e3;
  }

  private long countRebalances() {
    return stock.rebalanceCount.sum() + lean.rebalanceCount.sum();
  }
}
