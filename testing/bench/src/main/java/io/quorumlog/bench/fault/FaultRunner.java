package io.quorumlog.bench.fault;

import io.quorumlog.bench.cluster.ClusterClient;
import io.quorumlog.bench.cluster.ClusterView;
import io.quorumlog.bench.cluster.LocalCluster;
import io.quorumlog.bench.load.StockDriver;
import io.quorumlog.bench.load.Traffic;
import io.quorumlog.bench.report.FaultMeasure;
import io.quorumlog.bench.report.FaultResult;
import io.quorumlog.bench.report.Timeline;
import io.quorumlog.common.Endpoint;
import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.NodeProbe;
import io.quorumlog.launcher.Signal;
import io.quorumlog.node.NodeRole;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Injects one fault at a time, undoes it, and returns its measurements when the recovery is
 * complete.
 */
public final class FaultRunner {
  private final LocalCluster cluster;
  private final StockDriver stockDriver;
  private final Traffic stock;
  private final Traffic lean;
  private final Timeline timeline;
  private final Set<String> probedTopicNames = new HashSet<>();
  private final Random random;
  private ClusterView view;

  /** The probes write only to the topics of {@code stock} and {@code lean}. */
  public FaultRunner(
      LocalCluster cluster,
      StockDriver stockDriver,
      Traffic stock,
      Traffic lean,
      Timeline timeline,
      ClusterView view,
      Random random) {
    this.cluster = cluster;
    this.stockDriver = stockDriver;
    this.stock = stock;
    this.lean = lean;
    this.timeline = timeline;
    probedTopicNames.addAll(stock.topics.getNames());
    probedTopicNames.addAll(lean.topics.getNames());
    this.view = view;
    this.random = random;
  }

  public FaultResult runFault(FaultKind kind, @Nullable Duration minimumOutage)
      throws IOException, InterruptedException, TimeoutException {
    List<NodeEntry> targets;
    try (ClusterClient client = new ClusterClient(List.copyOf(view.brokers().values()))) {
      targets =
          kind.drawTargets(cluster.readManifest(), client.describeQuorum().leaderId(), random);
    }
    try (var processFault = new ProcessFault(cluster.getProcesses(), targets, kind.signal);
        Fault fault = new Fault(kind, targets, processFault)) {
      fault.injectFault(Objects.requireNonNullElse(minimumOutage, kind.getDefaultOutage()));
      fault.undoFault();
      return new FaultResult(
          kind.toString(),
          targets.stream().map(NodeEntry::id).toList(),
          fault.measurements.getValues(),
          null,
          new FaultResult.Span(
              fault.startSeconds,
              fault.undoSeconds,
              timeline.getSeconds(),
              targets.stream().anyMatch(node -> node.role() == NodeRole.BROKER)));
    }
  }

  private MetadataChangeProbe createChangeProbe(List<Endpoint> brokers) {
    return new MetadataChangeProbe(brokers, stock.topics.getNames().getFirst());
  }

  private static double getMillisSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e6;
  }

  /** One fault, from its signal to the end of its recovery. */
  private final class Fault implements Closeable {
    private final FaultKind kind;
    private final List<NodeEntry> targets;
    private final Set<Integer> targetIds;
    private final ClusterView affected;
    private final List<Endpoint> survivors;
    private final ClusterClient client;
    private final ProcessFault processFault;
    private final FaultMeasurements measurements;
    private double startSeconds;
    private double undoSeconds;

    Fault(FaultKind kind, List<NodeEntry> targets, ProcessFault processFault) {
      this.processFault = processFault;
      this.kind = kind;
      this.targets = targets;
      targetIds =
          targets.stream().map(NodeEntry::id).collect(Collectors.toCollection(TreeSet::new));
      affected = view.selectPartitionsOn(targetIds);
      measurements = new FaultMeasurements(stock, lean, affected);
      survivors = view.listBrokersExcept(targetIds);
      if (survivors.isEmpty()) {
        throw new StartupException("the fault %s would leave no broker".formatted(kind));
      }
      client = new ClusterClient(survivors);
    }

    void injectFault(Duration minimumOutage)
        throws IOException, InterruptedException, TimeoutException {
      // A broker that shuts down gracefully still acknowledges writes, so only the stall describes
      // it.
      boolean losesReplicas = kind.signal != Signal.TERM && !affected.partitions().isEmpty();
      ClusterView probed =
          affected.selectPartitions(
              (name, _) -> losesReplicas && probedTopicNames.contains(name.topic()));
      NodeEventLog events = new NodeEventLog(cluster.listLogFiles());
      // The changes would add their own commits to the failover of a broker.
      boolean timesChange =
          !kind.isQuorumLost()
              && targets.stream().anyMatch(node -> node.role() == NodeRole.CONTROLLER);
      long signalNanos;
      try (Probe writability = new WritabilityProbe(probed, targetIds);
          Probe rerouting = createReroutingProbe();
          Probe change = timesChange ? createChangeProbe(survivors) : null) {
        writability.awaitConnections();
        if (change != null) {
          change.awaitConnections();
        }
        measurements.beginOutage();
        startSeconds = timeline.getSeconds();
        timeline.addEvent(Timeline.EventKind.FAULT, kind + " " + targetIds);
        signalNanos = processFault.injectFault();
        writability.startProbing();
        if (rerouting != null) {
          rerouting.startProbing();
        }
        if (change != null) {
          change.startProbing();
          measurements.recordMaximum(
              FaultMeasure.METADATA_CHANGE_MS, change.awaitRecovery(signalNanos));
        }
        if (!probed.partitions().isEmpty()) {
          measurements.recordMaximum(
              FaultMeasure.WRITABLE_MS, writability.awaitRecovery(signalNanos));
        }
        if (rerouting != null) {
          measurements.recordMaximum(
              FaultMeasure.REROUTED_MS, rerouting.awaitRecovery(signalNanos));
        }
      }
      if (kind.signal != Signal.STOP) {
        RecoveryWaiter.waitUntil(
            "the nodes had exited",
            () -> targets.stream().noneMatch(cluster.getProcesses()::isRunning));
        RecoveryWaiter.waitForRecords(stock);
        RecoveryWaiter.waitForRecords(lean);
      }
      Thread.sleep(minimumOutage.minusNanos(System.nanoTime() - signalNanos));
      measurements.endOutage();
      events.measureStages(NodeEventLog.FAILOVER, signalNanos).forEach(measurements::recordMaximum);
      measurements.recordMaximum(
          FaultMeasure.ISR_CHANGES,
          view.countIsrChanges(ClusterView.fromMetadata(client.fetchMetadata(null))));
    }

    /**
     * Returns null unless a crashed broker led a stock partition: nothing else makes every producer
     * refresh.
     */
    private @Nullable Probe createReroutingProbe() {
      // A producer that rarely writes to a broker may have no connection whose loss it could
      // notice.
      if (stock.getRecordsPerSecond() < (double) stock.producerCount * view.brokers().size()) {
        return null;
      }
      return affected.partitions().entrySet().stream()
          .filter(
              entry ->
                  kind.signal == Signal.KILL
                      && targetIds.contains(entry.getValue().leaderId())
                      && stock.topics.getNames().contains(entry.getKey().topic()))
          .findFirst()
          .map(entry -> new ReroutingProbe(stockDriver, entry.getKey(), targetIds))
          .orElse(null);
    }

    void undoFault() throws IOException, InterruptedException, TimeoutException {
      NodeEventLog events = new NodeEventLog(cluster.listLogFiles());
      undoSeconds = timeline.getSeconds();
      timeline.addEvent(Timeline.EventKind.UNDO, kind + " " + targetIds);
      long undoNanos = System.nanoTime();
      processFault.undoFault();
      if (kind.isQuorumLost()) {
        try (Probe change = createChangeProbe(survivors)) {
          change.startProbing();
          measurements.recordMaximum(
              FaultMeasure.METADATA_CHANGE_MS, change.awaitRecovery(undoNanos));
        }
      }
      RecoveryWaiter waiter = new RecoveryWaiter(client);
      if (!affected.partitions().isEmpty()) {
        waiter.waitForFullIsrs(affected.listTopicNames());
        measurements.recordMaximum(FaultMeasure.FULL_ISR_MS, getMillisSince(undoNanos));
        waiter.waitForPreferredLeaders(affected.listTopicNames());
      }
      RecoveryWaiter.waitUntil(
          "the nodes answered", () -> targets.stream().allMatch(NodeProbe::isAnswering));
      waiter.waitForVoters();
      measurements.recordMaximum(FaultMeasure.RECOVERY_MS, getMillisSince(undoNanos));
      RecoveryWaiter.waitForRecords(stock);
      measurements.endRecovery();
      events.measureStages(NodeEventLog.RETURN, undoNanos).forEach(measurements::recordMaximum);

      ClusterView recovered = ClusterView.fromMetadata(client.fetchMetadata(null));
      measurements.recordMaximum(
          FaultMeasure.LEADER_EPOCH_CHANGES, view.countLeaderEpochChanges(recovered));
      view = recovered;
    }

    @Override
    public void close() throws IOException {
      client.close();
    }
  }
}
