package io.quorumlog.controller.balancer;

import io.quorumlog.controller.placement.BrokerLocation;
import io.quorumlog.protocol.load.LoadReport;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;

/**
 * Learns how much CPU time each machine needs for the same traffic, by comparing the measured time
 * of its brokers' event loops with their estimated load.
 */
final class HostSpeeds {
  /**
   * What a busy loop spends on ticks and peers whatever its traffic, as a part of the mean load.
   */
  private static final double FIXED_COST_SHARE = 0.5;

  /** The weight of one sample, and the inverse of the samples that are needed before any use. */
  private static final double SAMPLE_WEIGHT = 0.125;

  /** A factor changes only once the measured one differs from it by this ratio. */
  private static final double MIN_CHANGE_RATIO = 1.15;

  /** Bounds a factor and its inverse, so that a wrong measurement cannot empty a machine. */
  private static final double MAX_FACTOR = 1.6;

  private final Map<String, Estimate> estimatesByHost = new TreeMap<>();

  private static final class Estimate {
    int sampleCount;
    double measuredFactor;
    double factor = 1;
  }

  /** Returns the cost on each machine as a multiple of the usual cost, unless that is 1. */
  Map<String, Double> getCostFactors() {
    Map<String, Double> factors = new TreeMap<>();
    estimatesByHost.forEach(
        (host, estimate) ->
            factors.compute(host, (_, _) -> estimate.factor == 1 ? null : estimate.factor));
    return factors;
  }

  /**
   * Adds a sample, if the brokers carry enough for the comparison.
   *
   * @param loads the estimated load of each broker id
   */
  void addSample(
      IntToDoubleFunction loads,
      List<BrokerLocation> locations,
      List<LoadReport> reports,
      double minLoad) {
    Map<Integer, String> hostsById =
        locations.stream()
            .collect(Collectors.toMap(BrokerLocation::brokerId, BrokerLocation::host));
    estimatesByHost.keySet().retainAll(new HashSet<>(hostsById.values()));
    List<LoadReport> measured =
        reports.stream()
            .filter(report -> report.loopCpuNanos() > 0 && hostsById.containsKey(report.brokerId()))
            .toList();
    double meanLoad =
        measured.stream()
            .mapToDouble(report -> loads.applyAsDouble(report.brokerId()))
            .average()
            .orElse(0);
    if (meanLoad < minLoad / 2) {
      return;
    }
    Map<String, Double> costsByHost =
        measured.stream()
            .collect(
                Collectors.groupingBy(
                    report -> Objects.requireNonNull(hostsById.get(report.brokerId())),
                    Collectors.averagingDouble(
                        report ->
                            report.convertToRate(report.loopCpuNanos())
                                / (loads.applyAsDouble(report.brokerId())
                                    + FIXED_COST_SHARE * meanLoad))));
    double medianCost = costsByHost.values().stream().sorted().toList().get(costsByHost.size() / 2);
    costsByHost.forEach(
        (host, cost) ->
            updateEstimate(
                estimatesByHost.computeIfAbsent(host, _ -> new Estimate()), cost / medianCost));
  }

  private static void updateEstimate(Estimate estimate, double sample) {
    estimate.measuredFactor +=
        Math.max(SAMPLE_WEIGHT, 1.0 / ++estimate.sampleCount) * (sample - estimate.measuredFactor);
    double factor = Math.clamp(estimate.measuredFactor, 1 / MAX_FACTOR, MAX_FACTOR);
    if (estimate.sampleCount * SAMPLE_WEIGHT >= 1
        && Math.max(factor / estimate.factor, estimate.factor / factor) > MIN_CHANGE_RATIO) {
      estimate.factor = factor;
    }
  }
}
