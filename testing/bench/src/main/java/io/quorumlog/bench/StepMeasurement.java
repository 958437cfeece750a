package io.quorumlog.bench;

import io.quorumlog.bench.cluster.LocalCluster;
import io.quorumlog.bench.cluster.MachineUsage;
import io.quorumlog.bench.cluster.MessageCounts;
import io.quorumlog.bench.cluster.ProcessUsage;
import io.quorumlog.bench.fault.RecoveryWaiter;
import io.quorumlog.bench.load.Traffic;
import io.quorumlog.bench.report.Latencies;
import io.quorumlog.bench.report.ResourceUsage;
import io.quorumlog.bench.report.StepResult;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.node.NodeRole;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The counters of the load and of the processes at the start of a measured step. */
final class StepMeasurement {
  static final Duration LAST_DRAIN_TIMEOUT = Duration.ofSeconds(30);

  private final Traffic stock;
  private final Traffic lean;
  private final List<NodeEntry> nodes;
  private final Map<Long, ProcessUsage> initialUsage;
  private final MachineUsage initialMachineUsage;

  private final long startNanos;
  private final Counts initialStockCounts;
  private final Counts initialLeanCounts;

  private record Counts(long acknowledged, long shed, long expired) {
    Counts(Traffic traffic) {
      this(
          traffic.produceLatencies.getTotalCount(),
          traffic.shedder.getShedCount(),
          traffic.checker.getExpiredCount());
    }

    Counts subtractCounts(Counts other) {
      return new Counts(
          acknowledged - other.acknowledged, shed - other.shed, expired - other.expired);
    }
  }

  StepMeasurement(Traffic stock, Traffic lean, @Nullable LocalCluster cluster) throws IOException {

    this.stock = stock;
    this.lean = lean;
    nodes = cluster == null ? List.of() : cluster.readManifest().nodes();
    initialUsage = readUsage();
    initialMachineUsage = MachineUsage.readUsage();
    startNanos = System.nanoTime();
    initialStockCounts = new Counts(stock);
    initialLeanCounts = new Counts(lean);
    for (Traffic traffic : List.of(stock, lean)) {
      traffic.produceLatencies.closeWindow();
      traffic.endToEndLatencies.closeWindow();
    }
  }

  /** Ends a step that no other follows at a fixed time, and whose start time is not reported. */
  StepResult finishStep() throws InterruptedException, IOException {
    return finishStep(0, LAST_DRAIN_TIMEOUT);
  }

  /**
   * Ends the step. Its latencies include the outstanding records that complete within {@code
   * drainTimeout}, and the result says if others remain, so a stall at its end is not hidden.
   */
  StepResult finishStep(double startSeconds, Duration drainTimeout)
      throws IOException, InterruptedException {
    long drainDeadlineNanos = System.nanoTime() + drainTimeout.toNanos();
    Map<Long, ProcessUsage> usage = readUsage();
    double machineBusyFraction = MachineUsage.readUsage().getBusyFractionSince(initialMachineUsage);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    Counts stockCounts = new Counts(stock).subtractCounts(initialStockCounts);
    Counts leanCounts = new Counts(lean).subtractCounts(initialLeanCounts);
    boolean hasBrokers = !listPids(NodeRole.BROKER).isEmpty();

    var stockRecords = stock.checker.capturePendingRecords();
    var leanRecords = lean.checker.capturePendingRecords();
    boolean isStockComplete = RecoveryWaiter.tryWaitForRecords(stockRecords, drainDeadlineNanos);
    boolean isLeanComplete = RecoveryWaiter.tryWaitForRecords(leanRecords, drainDeadlineNanos);
    return new StepResult(
        startSeconds,
        seconds,
        createDriverResult(stock, stockCounts, seconds, isStockComplete),
        createDriverResult(lean, leanCounts, seconds, isLeanComplete),
        sumUsage(listPids(NodeRole.BROKER), usage, seconds),
        sumUsage(listPids(NodeRole.CONTROLLER), usage, seconds),
        sumUsage(List.of(ProcessHandle.current().pid()), usage, seconds),
        MessageCounts.NONE,
        hasBrokers ? machineBusyFraction : 0,
        stock.producerCount > 0 ? machineBusyFraction : 0);
  }

  private static StepResult.DriverResult createDriverResult(
      Traffic traffic, Counts counts, double seconds, boolean isComplete) {
    return new StepResult.DriverResult(
        traffic.getRecordsPerSecond(),
        counts.acknowledged / seconds,
        Latencies.fromHistogram(traffic.produceLatencies.closeWindow().histogram()),
        Latencies.fromHistogram(traffic.endToEndLatencies.closeWindow().histogram()),
        counts.shed,
        counts.expired,
        !isComplete);
  }

  private List<Long> listPids(NodeRole role) {
    return nodes.stream().filter(node -> node.role() == role).map(NodeEntry::pid).toList();
  }

  private Map<Long, ProcessUsage> readUsage() {
    Map<Long, ProcessUsage> usage = new HashMap<>();
    Stream.concat(nodes.stream().map(NodeEntry::pid), Stream.of(ProcessHandle.current().pid()))
        .forEach(pid -> ProcessUsage.readUsage(pid).ifPresent(sample -> usage.put(pid, sample)));
    return usage;
  }

  /** Omits a process that did not run for the whole step. */
  private ResourceUsage sumUsage(
      List<Long> pids, Map<Long, ProcessUsage> finalUsage, double seconds) {
    List<ProcessUsage> differences = new ArrayList<>();
    for (long pid : pids) {
      ProcessUsage first = initialUsage.get(pid);
      ProcessUsage last = finalUsage.get(pid);
      if (first != null && last != null) {
        differences.add(last.subtractUsage(first));
      }
    }
    return ResourceUsage.sumUsage(differences, seconds);
  }
}
