package io.quorumlog.bench;

import io.quorumlog.bench.cluster.ClusterClient;
import io.quorumlog.bench.cluster.LocalCluster;
import io.quorumlog.bench.cluster.ProcessUsage;
import io.quorumlog.bench.load.TransactionLoad;
import io.quorumlog.bench.report.Latencies;
import io.quorumlog.bench.workload.TopicSet;
import io.quorumlog.bench.workload.Workload;
import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.JsonFiles;
import io.quorumlog.node.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures transactions of stock producers on a new cluster that has a workload's topics. */
@Command(
    name = "transactions",
    sortOptions = false,
    description =
        "Measures the latency and CPU time of transactions under an open-loop load, and checks every record.")
final class TransactionsCommand implements Callable<Integer> {
  @Option(
      names = {"-w", "--workload"},
      paramLabel = "NAME|FILE",
      description = "The nodes, topics, producers and durations (default: ${DEFAULT-VALUE}).")
  private String workloadName = "standard";

  @Mixin private WorkloadOverrides overrides = new WorkloadOverrides();

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Transactions per second, of all producers (default: ${DEFAULT-VALUE}).")
  private int transactionsPerSecond = 200;

  @Option(
      names = "--records",
      paramLabel = "N",
      description =
          "The records of a transaction, on random partitions of one topic. It also commits one offset (default: ${DEFAULT-VALUE}).")
  private int recordCount = 4;

  @Option(
      names = "--kill-broker",
      description =
          "Kills a broker halfway through the measurement, and adds a producer without transactions for comparison.")
  private boolean killsBroker;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      required = true,
      description = "The directory for transactions.json and for the cluster.")
  private Path outputDirectory = Path.of("");

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  /**
   * Latencies count from a transaction's scheduled start.
   *
   * @param commit until its commit is acknowledged
   * @param delivery until a {@code read_committed} consumer has one of its records
   * @param plainWrite until a record outside a transaction is acknowledged, with --kill-broker
   */
  record Result(
      double commitsPerSecond,
      double commitsPerCpuSecond,
      Latencies commit,
      Latencies delivery,
      @Nullable Latencies plainWrite,
      List<String> violations) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = Workload.readWorkload(workloadName, overrides.fields);
    if (transactionsPerSecond < 1 || recordCount < 1 || clusterOptions.isAttached()) {
      throw new StartupException(
          "bench transactions needs a positive --rate and --records, and accepts neither --dir nor --bootstrap-server");
    }
    var topics = new TopicSet("bench", workload.topics(), workload.partitionsPerTopic());
    Result result;
    try (LocalCluster cluster =
        Objects.requireNonNull(
            clusterOptions.openCluster(workload, Files.createDirectories(outputDirectory)))) {
      String servers = clusterOptions.getBootstrapServers(cluster);
      try (var client = new ClusterClient(servers);
          var administrator = new TopicAdministrator(servers, workload)) {
        administrator.createTopics(topics.getTopics(), /* mayExist= */ true);
        TopicAdministrator.waitUntilWritable(topics, client);
      } catch (TimeoutException e) {
        throw new StartupException("cannot create the topics: " + e.getMessage(), e);
      }
      result =
          measureLoad(
              cluster,
              workload,
              new TransactionLoad(servers, workload, topics, transactionsPerSecond, recordCount));
    }
    JsonFiles.writeValue(outputDirectory.resolve("transactions.json"), result);
    printLatencies("commit", result.commit());
    printLatencies("delivery", result.delivery());
    if (result.plainWrite() != null) {
      printLatencies("plain", result.plainWrite());
    }
    System.out.printf(
        "%.0f commits/s, %.0f commits per CPU-second of all nodes%n",
        result.commitsPerSecond(), result.commitsPerCpuSecond());
    System.out.println(result.violations().isEmpty() ? "PASSED" : "FAILED: " + result.violations());
    return result.violations().isEmpty() ? 0 : 1;
  }

  private Result measureLoad(LocalCluster cluster, Workload workload, TransactionLoad load)
      throws InterruptedException {
    List<NodeEntry> nodes = cluster.readManifest().nodes();
    Duration halfDuration = Duration.ofSeconds(workload.durationSeconds()).dividedBy(2);
    load.startClients();
    if (killsBroker) {
      load.startPlainProducer();
    }
    Thread.sleep(Duration.ofSeconds(workload.warmupSeconds()));
    load.startMeasurement();
    double cpuSeconds = -readCpuSeconds(nodes);
    Thread.sleep(halfDuration);
    if (killsBroker) {
      List<NodeEntry> killed =
          List.of(cluster.readManifest().listNodes(NodeRole.BROKER).getFirst());
      cpuSeconds += readCpuSeconds(killed);
      cluster.getProcesses().killNodes(killed);
    }
    Thread.sleep(halfDuration);
    cpuSeconds += readCpuSeconds(nodes);
    long commitCount = load.getCommitCount();
    List<String> violations = load.stopClients();
    double commitsPerSecond = (double) commitCount / workload.durationSeconds();
    if (commitsPerSecond < 0.9 * transactionsPerSecond) {
      violations.add(
          "only %.0f of %d transactions per second were committed"
              .formatted(commitsPerSecond, transactionsPerSecond));
    }
    return new Result(
        commitsPerSecond,
        commitCount / cpuSeconds,
        Latencies.fromHistogram(load.getCommitMicros()),
        Latencies.fromHistogram(load.getDeliveryMicros()),
        killsBroker ? Latencies.fromHistogram(load.getPlainWriteMicros()) : null,
        violations);
  }

  private static double readCpuSeconds(List<NodeEntry> nodes) {
    return nodes.stream()
        .flatMap(node -> ProcessUsage.readUsage(node.pid()).stream())
        .mapToDouble(ProcessUsage::cpuSeconds)
        .sum();
  }

  private static void printLatencies(String name, Latencies latencies) {
    System.out.printf(
        "%-8s p50 %.1f ms, p99 %.1f ms, max %.1f ms%n",
        name, latencies.p50(), latencies.p99(), latencies.max());
  }
}
