package io.quorumlog.bench.report;

import io.quorumlog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Renders a result as a few lines of text. */
final class ResultTable {
  private static final int MAX_THREAD_NAME_COUNT = 5;
  private static final int MAX_VIOLATION_COUNT = 3;
  private static final int MAX_FENCING_COUNT = 20;
  private static final double P99_LIMIT_MILLIS = 100;
  private static final double MIN_ACHIEVED_FRACTION = 0.97;
  private static final List<FaultMeasure> SUMMARY_COLUMNS =
      List.of(
          FaultMeasure.WRITABLE_MS,
          FaultMeasure.OUTAGE_STALL_MS,
          FaultMeasure.RECOVERY_STALL_MS,
          FaultMeasure.PRODUCE_P99_MS,
          FaultMeasure.CONSUMER_STALL_MS,
          FaultMeasure.METADATA_CHANGE_MS,
          FaultMeasure.FULL_ISR_MS,
          FaultMeasure.LEADER_EPOCH_CHANGES,
          FaultMeasure.PLANNED_EPOCH_CHANGES,
          FaultMeasure.ISR_CHANGES,
          FaultMeasure.REBALANCES);
  private static final List<FaultMeasure> FAILOVER_COLUMNS =
      List.of(
          FaultMeasure.SOCKETS_CLOSED_MS,
          FaultMeasure.DECIDED_MS,
          FaultMeasure.APPENDED_MS,
          FaultMeasure.COMMITTED_MS,
          FaultMeasure.APPLIED_MS,
          FaultMeasure.CONFIRMED_MS,
          FaultMeasure.RECONCILED_MS,
          FaultMeasure.SPREAD_MS,
          FaultMeasure.WRITABLE_MS,
          FaultMeasure.REROUTED_MS,
          FaultMeasure.OUTAGE_STALL_MS,
          FaultMeasure.OUTAGE_CONSUMER_STALL_MS);
  private static final List<FaultMeasure> RETURN_COLUMNS =
      List.of(
          FaultMeasure.STARTED_MS,
          FaultMeasure.REPLAYED_MS,
          FaultMeasure.SERVING_MS,
          FaultMeasure.FULL_ISR_MS,
          FaultMeasure.FAILBACK_START_MS,
          FaultMeasure.RECOVERY_MS);
  private static final List<FaultMeasure> LEAN_COLUMNS =
      List.of(
          FaultMeasure.LEAN_OUTAGE_STALL_MS,
          FaultMeasure.LEAN_RECOVERY_STALL_MS,
          FaultMeasure.LEAN_PRODUCE_P99_MS,
          FaultMeasure.LEAN_CONSUMER_STALL_MS,
          FaultMeasure.DEGRADED,
          FaultMeasure.UNRECOVERED);

  private final BenchResult result;
  private final StringBuilder text = new StringBuilder();

  ResultTable(BenchResult result) {
    this.result = result;
  }

  String renderTable() {
    Workload workload = result.workload();
    appendLine(
        "%s: %d controllers, %d brokers, %s, %d groups, seed %d"
            .formatted(
                result.title(),
                workload.controllers(),
                workload.brokers(),
                workload.getMaxPartitionCount() == workload.partitionsPerTopic()
                    ? workload.topics() * workload.partitionsPerTopic() + " partitions"
                    : workload.topics() + " topics",
                workload.topics() * workload.groupsPerTopic(),
                result.seed()));
    appendLine(
        "%stopics writable in %.1f s"
            .formatted(
                result.clusterStartSeconds() == null
                    ? ""
                    : "cluster started in %.1f s, ".formatted(result.clusterStartSeconds()),
                result.topicCreationSeconds()));
    if (!result.steps().isEmpty()) {
      appendSteps();
      appendRows(ChangeTable.listRows(result.controllerHistory(), result.steps()));
      appendMinutes(result.steps().getFirst());
      appendUsage(result.steps().getLast());
    }
    appendFaults("median/worst ms", FaultMeasure.STALL_MS, SUMMARY_COLUMNS);
    appendFaults("after the signal", FaultMeasure.APPENDED_MS, FAILOVER_COLUMNS);
    appendFaults("after the undo", FaultMeasure.SERVING_MS, RETURN_COLUMNS);
    appendFaults(
        "after the commit",
        FaultMeasure.PEER_SPREAD_MS,
        List.of(FaultMeasure.PEER_SPREAD_MS, FaultMeasure.FULL_SPREAD_MS));
    appendFaults(
        "external faults", FaultMeasure.START_DELAY_MS, List.of(FaultMeasure.START_DELAY_MS));
    appendFaults("lean driver", FaultMeasure.LEAN_OUTAGE_STALL_MS, LEAN_COLUMNS);
    appendLine(
        "whole run: %d elections, %d fencings, %d partitions changed leader epoch, %d rebalances"
            .formatted(
                countEvents(Timeline.EventKind.ELECTION),
                result.createAttribution().listFencings().size(),
                result.leaderEpochChanges(),
                result.rebalanceCount()));
    appendUntargetedFencings();
    Stream.concat(
            result.violations().stream().limit(MAX_VIOLATION_COUNT),
            result.getControllerFaultViolations().stream())
        .forEach(violation -> appendLine("  %s".formatted(violation)));
    if (!result.violationCounts().isEmpty()) {
      appendLine("violations by kind: " + result.violationCounts());
    }
    appendLine(
        "%s: %d records acknowledged, %s%s%d violations"
            .formatted(
                Verdict.judgeRun(
                    result.countAllViolations(),
                    result.shedCount() + result.expiredCount(),
                    result.steps()),
                result.acknowledgedCount(),
                result.shedCount() == 0 ? "" : result.shedCount() + " shed under overload, ",
                result.expiredCount() == 0
                    ? ""
                    : result.expiredCount() + " deleted by retention before a group read them, ",
                result.countAllViolations()));
    return text.toString();
  }

  private void appendUntargetedFencings() {
    // A shard that only reads the controllers' logs does not know the faults' targets.
    var fencings = result.createAttribution().listUntargetedFencings();
    if (result.hasAllShards() && !fencings.isEmpty()) {
      appendLine(
          "%d fencings that no fault targeted: %s%s"
              .formatted(
                  fencings.size(),
                  fencings.stream()
                      .limit(MAX_FENCING_COUNT)
                      .map(
                          fencing ->
                              "broker %d at %.1f s"
                                  .formatted(fencing.brokerId(), fencing.seconds()))
                      .collect(Collectors.joining(", ")),
                  fencings.size() > MAX_FENCING_COUNT ? ", ..." : ""));
    }
  }

  private void appendSteps() {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of(
            "driver",
            "offered/s",
            "achieved/s",
            "produce p50/p99/p99.9/max ms",
            "end-to-end p50/p99/max",
            "cores",
            "records/CPU-s",
            result.shedCount() == 0 ? "" : "shed",
            result.expiredCount() == 0 ? "" : "expired"));
    for (StepResult step : result.steps()) {
      rows.add(
          formatDriver(
              "stock",
              step.stock(),
              "%.2f".formatted(step.brokers().cores() + step.controllers().cores()),
              "%.0f".formatted(step.getRecordsPerCpuSecond())));
      if (step.lean().offeredRate() > 0) {
        rows.add(formatDriver("+lean", step.lean(), "", ""));
      }
    }
    appendRows(rows);
    if (result.steps().size() > 1) {
      appendLine(
          "highest rate with p99 under %.0f ms: %.0f/s"
              .formatted(
                  P99_LIMIT_MILLIS,
                  result.steps().stream()
                      .filter(step -> isSustained(step.stock()) && isSustained(step.lean()))
                      .mapToDouble(step -> step.stock().offeredRate() + step.lean().offeredRate())
                      .max()
                      .orElse(0)));
    }
  }

  private void appendMinutes(StepResult step) {
    double offeredRate = step.stock().offeredRate() + step.lean().offeredRate();
    List<MinuteSummary> minutes =
        MinuteSummary.summarizeMinutes(result.workload(), offeredRate, result.timeline());
    if (minutes.size() > 1 && offeredRate > 0) {
      appendLine(
          "%d minutes: at least %.3f%% acknowledged in each; lag of %d records after the first, %d after the last, at most %d"
              .formatted(
                  minutes.size(),
                  100
                      * minutes.stream()
                          .mapToDouble(MinuteSummary::acknowledgedFraction)
                          .min()
                          .orElseThrow(),
                  minutes.getFirst().lagRecords(),
                  minutes.getLast().lagRecords(),
                  minutes.stream().mapToLong(MinuteSummary::lagRecords).max().orElseThrow()));
    }
  }

  private static boolean isSustained(StepResult.DriverResult driver) {
    return driver.produce().p99() < P99_LIMIT_MILLIS
        && driver.shedCount() == 0
        && driver.expiredCount() == 0
        && driver.achievedRate() >= MIN_ACHIEVED_FRACTION * driver.offeredRate();
  }

  private static List<String> formatDriver(
      String name, StepResult.DriverResult driver, String cores, String recordsPerCpuSecond) {
    Latencies produce = driver.produce();
    Latencies endToEnd = driver.endToEnd();
    return List.of(
        name,
        "%.0f".formatted(driver.offeredRate()),
        "%.0f".formatted(driver.achievedRate()),
        "%.1f/%.1f/%.0f/%.0f"
            .formatted(produce.p50(), produce.p99(), produce.p999(), produce.max()),
        "%.1f/%.1f/%.0f%s"
            .formatted(
                endToEnd.p50(),
                endToEnd.p99(),
                endToEnd.max(),
                driver.hasOutstandingRecords() ? "+" : ""),
        cores,
        recordsPerCpuSecond,
        driver.shedCount() == 0 ? "" : Long.toString(driver.shedCount()),
        driver.expiredCount() == 0 ? "" : Long.toString(driver.expiredCount()));
  }

  private void appendUsage(StepResult step) {
    appendUsage("brokers", step.brokers());
    appendUsage("controllers", step.controllers());
    appendUsage("generators", step.generators());
    appendLine(
        "busiest machine: %.0f%% with brokers, %.0f%% with generators"
            .formatted(100 * step.machineBusyFraction(), 100 * step.generatorBusyFraction()));
    double recordCount = (double) step.messages().records();
    if (recordCount == 0 || step.messages().packets() == 0) {
      return;
    }
    // Only Quorumlog's brokers report their requests and syncs.
    if (step.messages().requests() == 0) {
      appendLine("per record: %.3f packets".formatted(step.messages().packets() / recordCount));
    } else {
      appendLine(
          "per record: %.3f requests, %.3f packets, %.4f syncs"
              .formatted(
                  step.messages().requests() / recordCount,
                  step.messages().packets() / recordCount,
                  step.messages().syncs() / recordCount));
    }
  }

  private void appendUsage(String role, ResourceUsage usage) {
    if (usage.processCount() > 0) {
      appendLine(
          "%s: %.2f cores (max %.2f), RSS %d MiB (max %d); %s"
              .formatted(
                  role,
                  usage.cores(),
                  usage.maxProcessCores(),
                  usage.meanResidentMib(),
                  usage.maxResidentMib(),
                  usage.coresByThreadName().entrySet().stream()
                      .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                      .limit(MAX_THREAD_NAME_COUNT)
                      .map(entry -> "%s %.2f".formatted(entry.getKey(), entry.getValue()))
                      .collect(Collectors.joining(", "))));
    }
  }

  /** Adds a row for each kind of fault that has {@code keyMeasure}. */
  private void appendFaults(String title, FaultMeasure keyMeasure, List<FaultMeasure> measures) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        Stream.concat(Stream.of(title), measures.stream().map(FaultMeasure::getTitle)).toList());
    result
        .getFaultSummary()
        .forEach(
            (kind, summaries) -> {
              if (summaries.containsKey(keyMeasure)) {
                String label =
                    kind
                        + " x"
                        + result.faults().stream()
                            .filter(fault -> fault.kind().equals(kind))
                            .count();
                rows.add(
                    Stream.concat(
                            Stream.of(label),
                            measures.stream().map(measure -> formatSummary(summaries.get(measure))))
                        .toList());
              }
            });
    if (rows.size() > 1) {
      appendRows(rows);
    }
  }

  static String formatSummary(FaultResult.@Nullable Summary summary) {
    if (summary == null) {
      return "-";
    }
    return summary.median() == summary.worst()
        ? "%.0f".formatted(summary.worst())
        : "%.0f/%.0f".formatted(summary.median(), summary.worst());
  }

  private long countEvents(Timeline.EventKind kind) {
    return result.events().stream().filter(event -> event.kind() == kind).count();
  }

  private void appendRows(List<List<String>> rows) {
    int[] widths = new int[rows.isEmpty() ? 0 : rows.getFirst().size()];
    Arrays.setAll(
        widths, column -> rows.stream().mapToInt(row -> row.get(column).length()).max().orElse(0));
    for (List<String> row : rows) {
      appendLine(
          IntStream.range(0, widths.length)
              .mapToObj(
                  column -> row.get(column) + " ".repeat(widths[column] - row.get(column).length()))
              .collect(Collectors.joining("  "))
              .stripTrailing());
    }
  }

  private void appendLine(String line) {
    text.append(line).append('\n');
  }
}
