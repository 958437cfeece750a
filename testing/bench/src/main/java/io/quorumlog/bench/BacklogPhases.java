package io.quorumlog.bench;

import io.quorumlog.bench.backlog.Backlog;
import io.quorumlog.bench.backlog.BacklogResult;
import io.quorumlog.bench.cluster.ClusterClient;
import io.quorumlog.bench.cluster.ClusterView;
import io.quorumlog.bench.cluster.LocalCluster;
import io.quorumlog.bench.cluster.ProcessUsage;
import io.quorumlog.bench.fault.RecoveryWaiter;
import io.quorumlog.bench.load.Traffic;
import io.quorumlog.bench.report.StepResult;
import io.quorumlog.bench.workload.Workload;
import io.quorumlog.launcher.BrokerConnection;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.Directories;
import io.quorumlog.node.NodeRole;
import io.quorumlog.runtime.system.PageCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;

/** Measures the live load during a backlog read and a replica rebuild, and times a restart. */
record BacklogPhases(
    Backlog backlog, LocalCluster cluster, ClusterClient client, Traffic stock, Traffic lean) {
  /** Lets the latencies that a phase's preparation caused leave the next measurement. */
  private static final Duration SETTLING_TIME = Duration.ofSeconds(3);

  /** What Kafka's storage tool writes, without which its broker does not start. */
  private static final Set<String> FORMAT_FILES = Set.of("meta.properties", "bootstrap.checkpoint");

  BacklogResult runPhases(StepResult normal)
      throws IOException, InterruptedException, TimeoutException {
    List<String> topicNames = ClusterView.fromMetadata(client.fetchMetadata(null)).listTopicNames();
    StepResult read = measureRead();

    double restartSeconds = measureRestart();
    RecoveryWaiter waiter = new RecoveryWaiter(client);
    waiter.waitForFullIsrs(topicNames);
    waiter.waitForPreferredLeaders(topicNames);
    long residentBytes =
        ProcessUsage.readUsage(getBroker().pid()).map(ProcessUsage::residentBytes).orElse(0L);

    Workload workload = stock.workload;
    long liveBytes =
        (stock.produceLatencies.getTotalCount() + lean.produceLatencies.getTotalCount())
            * (workload.minRecordBytes() + workload.maxRecordBytes())
            / 2;
    return new BacklogResult(
        backlog.getSizeBytes(),
        normal,
        read,
        restartSeconds,
        residentBytes >> 20,
        workload.replicationFactor() > 1 ? measureRebuild(topicNames) : null,
        (backlog.getSizeBytes() + liveBytes) * workload.replicationFactor() / workload.brokers());
  }

  /** Stops all brokers but the rebuilt one, which must hold every partition, and reads from it. */
  static void readFromRebuiltBroker(Backlog backlog, LocalCluster cluster)
      throws IOException, InterruptedException {
    List<NodeEntry> brokers = cluster.readManifest().listNodes(NodeRole.BROKER);
    for (NodeEntry broker : brokers.subList(0, brokers.size() - 1)) {
      cluster.getProcesses().stopNodes(List.of(broker));
    }
    backlog.readRecords();
  }

  private StepResult measureRead() throws IOException, InterruptedException {
    evictPageCache();
    Thread.sleep(SETTLING_TIME);
    var measurement = new StepMeasurement(stock, lean, cluster);
    backlog.readRecords();
    return measurement.finishStep();
  }

  private double measureRestart() throws IOException, InterruptedException, TimeoutException {
    NodeEntry broker = getBroker();
    cluster.getProcesses().killNodes(List.of(broker));
    PageCache.evictFiles(cluster.getDataDirectory(broker));
    long startNanos = System.nanoTime();
    cluster.getProcesses().spawnNodes(List.of(broker));
    try (var connection = new BrokerConnection(broker.getEndpoint(), Duration.ofSeconds(5))) {
      RecoveryWaiter.waitUntil(
          "the restarted broker answered",
          () -> connection.fetchMetadata(List.of()).brokers().find(broker.id()) != null);
    }
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private StepResult measureRebuild(List<String> topicNames)
      throws IOException, InterruptedException, TimeoutException {
    NodeEntry broker = getBroker();
    cluster.getProcesses().stopNodes(List.of(broker));
    try (Stream<Path> entries = Files.list(cluster.getDataDirectory(broker))) {
      for (Path entry : entries.toList()) {
        if (!FORMAT_FILES.contains(entry.getFileName().toString())) {
          Directories.deleteRecursively(entry);
        }
      }
    }
    evictPageCache();
    RecoveryWaiter.waitForRecords(stock);
    Thread.sleep(SETTLING_TIME);
    cluster.getProcesses().spawnNodes(List.of(broker));
    var measurement = new StepMeasurement(stock, lean, cluster);
    new RecoveryWaiter(client).waitForFullIsrs(topicNames);
    return measurement.finishStep();
  }

  private void evictPageCache() throws IOException, InterruptedException {
    for (NodeEntry broker : cluster.readManifest().listNodes(NodeRole.BROKER)) {
      PageCache.evictFiles(cluster.getDataDirectory(broker));
    }
  }

  private NodeEntry getBroker() {
    return cluster.readManifest().listNodes(NodeRole.BROKER).getLast();
  }
}
