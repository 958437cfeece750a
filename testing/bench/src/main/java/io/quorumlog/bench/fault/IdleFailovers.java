package io.quorumlog.bench.fault;

import io.quorumlog.bench.cluster.ClusterView;
import io.quorumlog.bench.cluster.LocalCluster;
import io.quorumlog.bench.report.FaultMeasure;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.Signal;
import io.quorumlog.node.NodeRole;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeoutException;

/** Times the failover of a cluster that has no load. */
public final class IdleFailovers {
  /** Lets the brokers that the failover does not affect apply and log it too. */
  private static final Duration OUTAGE = Duration.ofSeconds(1);

  private IdleFailovers() {}

  /**
   * Kills {@code node}, and measures a broker's writable time on the partitions of {@code view}, or
   * a controller's next metadata change.
   */
  public static Map<FaultMeasure, Double> killNode(
      LocalCluster cluster, ClusterView view, NodeEntry node)
      throws IOException, InterruptedException, TimeoutException {
    Set<Integer> targetIds = Set.of(node.id());
    boolean isBroker = node.role() == NodeRole.BROKER;
    NodeEventLog events = new NodeEventLog(cluster.listLogFiles());
    long signalNanos;
    double recoveryMillis;
    try (Probe probe =
        isBroker
            ? new WritabilityProbe(view.selectPartitionsOn(targetIds), targetIds)
            : new MetadataChangeProbe(
                view.listBrokersExcept(targetIds), view.listTopicNames().getFirst())) {
      probe.awaitConnections();
      signalNanos = cluster.getProcesses().signalNodes(List.of(node), Signal.KILL);
      probe.startProbing();
      recoveryMillis = probe.awaitRecovery(signalNanos);
    }
    Thread.sleep(OUTAGE);
    Map<FaultMeasure, Double> measurements =
        events.measureStages(NodeEventLog.FAILOVER, signalNanos);
    measurements.put(
        isBroker ? FaultMeasure.WRITABLE_MS : FaultMeasure.METADATA_CHANGE_MS, recoveryMillis);
    return measurements;
  }
}
