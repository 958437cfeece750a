package io.quorumlog.verify.soak;

import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.Directories;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.launcher.Topology;
import io.quorumlog.node.NodeRole;
import io.quorumlog.operations.ClusterState;
import io.quorumlog.operations.Partition;
import io.quorumlog.verify.fault.ClusterHealth;
import io.quorumlog.verify.fault.RandomMoves;
import io.quorumlog.verify.load.ClientThreads;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.GroupProtocol;
import org.apache.kafka.common.TopicPartition;

/**
 * Loads a cluster. In each round it moves a partition, restarts a node, waits for recovery and
 * samples every node.
 */
final class SoakRun {
  static final int CONTROLLER_COUNT = 3;
  static final int BROKER_COUNT = 5;

  /** A restart would hide a leak, so two brokers and one controller are never restarted. */
  private static final List<Integer> RESTARTED_IDS =
      List.of(3, Topology.FIRST_CONTROLLER_ID + 1, 4, Topology.FIRST_CONTROLLER_ID + 2, 5);

  /**
   * Coprime with the checkpoint and retention intervals, so that the samples cover all their
   * phases.
   */
  private static final Duration ROUND_INTERVAL = Duration.ofSeconds(17);

  private static final Duration CHURN_INTERVAL = Duration.ofMillis(500);

  private enum RestartKind {
    GRACEFUL,
    CRASH,
    EMPTY_DISK
  }

  private final TemporaryCluster cluster;
  private final Path outputDirectory;
  private final ClientThreads threads = new ClientThreads();
  private final List<Sample> samples = new ArrayList<>();
  private int restartCount;

  SoakRun(TemporaryCluster cluster, Path outputDirectory) {
    this.cluster = cluster;
    this.outputDirectory = outputDirectory;
  }

  SoakReport runLoad(Duration duration) throws IOException, InterruptedException {
    var clients = new SoakClients(cluster.getBootstrapServers());
    try (Admin admin = clients.createAdmin()) {
      var steadyLoad = new SteadyLoad();
      steadyLoad.startClients(clients, admin, threads);
      var churnLoad = new ChurnLoad(clients, admin);
      for (GroupProtocol protocol : List.of(GroupProtocol.CLASSIC, GroupProtocol.CONSUMER)) {
        threads.startClient(() -> {}, CHURN_INTERVAL, () -> churnLoad.runCycle(protocol));
      }
      runRounds(admin, duration);
      threads.stopClients();
      return new SoakReport(
          steadyLoad.getAcknowledgedCount(),
          steadyLoad.getConsumedCount(),
          churnLoad.getCycleCount(),
          restartCount,
          Trend.computeTrends(samples, RESTARTED_IDS));
    } catch (ExecutionException e) {
      throw new StartupException("a client failed: " + e.getCause(), e);
    }
  }

  private void runRounds(Admin admin, Duration duration) throws IOException, InterruptedException {
    var health =
        new ClusterHealth(
            new TreeMap<>(
                cluster.getDirectory().readManifest().listNodes(NodeRole.BROKER).stream()
                    .collect(Collectors.toMap(NodeEntry::id, NodeEntry::getEndpoint))));
    var moves =
        new RandomMoves(
            admin,
            Arrays.stream(SoakTopic.values())
                .flatMap(topic -> topic.listPartitions().stream())
                .toList(),
            IntStream.rangeClosed(1, BROKER_COUNT).boxed().toList(),
            new Random(1));
    Map<TopicPartition, List<Integer>> initialReplicas =
        ClusterState.readState(admin).partitions().stream()
            .collect(Collectors.toMap(Partition::id, Partition::replicaIds));
    var sampler = new ResourceSampler(outputDirectory);
    Path sampleFile =
        Files.write(outputDirectory.resolve("samples.csv"), List.of(Sample.CSV_HEADER));
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < duration.toNanos() && !threads.hasFailedClient()) {
      TopicPartition movedPartition = moves.startMove(3);
      restartNextNode();
      if (!health.waitUntilHealthy()) {
        throw new StartupException("the cluster did not recover from restart " + restartCount);
      }
      // Each broker's share of the data must be the same at every sample.
      moves.startMove(movedPartition, Objects.requireNonNull(initialReplicas.get(movedPartition)));
      Thread.sleep(
          ROUND_INTERVAL.multipliedBy(restartCount).minusNanos(System.nanoTime() - startNanos));
      for (NodeEntry node : cluster.getDirectory().readManifest().nodes()) {
        samples.add(
            sampler.sampleNode(
                node, TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos)));
        Files.write(
            sampleFile, List.of(samples.getLast().formatCsvRow()), StandardOpenOption.APPEND);
      }
    }
  }

  private void restartNextNode() throws IOException, InterruptedException {
    NodeEntry node = cluster.getNode(RESTARTED_IDS.get(restartCount % RESTARTED_IDS.size()));
    RestartKind kind = RestartKind.values()[restartCount++ % RestartKind.values().length];
    System.err.printf(
        "%s restart %d: node %d, %s%n",
        Instant.now().truncatedTo(ChronoUnit.SECONDS), restartCount, node.id(), kind);
    if (kind == RestartKind.GRACEFUL) {
      cluster.getProcesses().stopNodes(List.of(node));
    } else {
      cluster.killNode(node.id());
    }
    if (kind == RestartKind.EMPTY_DISK) {
      Directories.deleteRecursively(Path.of(node.dataDir()));
    }
    cluster.getProcesses().spawnNodes(List.of(node));
  }
}
