package io.quorumlog.bench;

import io.quorumlog.bench.backlog.BulkLoad;
import io.quorumlog.bench.cluster.ClusterClient;
import io.quorumlog.bench.cluster.ClusterView;
import io.quorumlog.bench.cluster.LocalCluster;
import io.quorumlog.bench.cluster.ProcessUsage;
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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures the highest rate at which a cluster stores and delivers large batches. */
@Command(
    name = "bulk",
    sortOptions = false,
    description =
        "Writes large batches in a closed loop to find the highest rate, while groups check every batch.")
final class BulkCommand implements Callable<Integer> {
  private static final double MIN_PRINTED_CORES = 0.05;

  @Mixin private WorkloadOverrides overrides = new WorkloadOverrides();

  @Option(
      names = "--out",
      paramLabel = "DIR",
      required = true,
      description = "The directory for bulk.json and for the cluster.")
  private Path outputDirectory = Path.of("");

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  /**
   * The CPU time is that of all brokers, and a gigabyte is one that producers have sent.
   *
   * @param writtenBytesPerStoredByte 0 on tmpfs
   * @param coresByThreadName the average of one broker
   */
  record Result(
      double acknowledgedMegabytesPerSecond,
      double deliveredMegabytesPerSecond,
      Latencies produce,
      double cpuSecondsPerGigabyte,
      double writtenBytesPerStoredByte,
      Map<String, Double> coresByThreadName) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = Workload.readWorkload("bulk", overrides.fields);
    if (workload.topics() != 1 || clusterOptions.isAttached()) {
      throw new StartupException(
          "bench bulk needs topics=1, and accepts neither --dir nor --bootstrap-server");
    }
    var topics = new TopicSet("bench", 1, workload.partitionsPerTopic());
    try (LocalCluster cluster =
        Objects.requireNonNull(
            clusterOptions.openCluster(workload, Files.createDirectories(outputDirectory)))) {
      String servers = clusterOptions.getBootstrapServers(cluster);
      ExecutorService threads = Executors.newCachedThreadPool();
      try (var client = new ClusterClient(servers);
          var administrator = new TopicAdministrator(servers, workload)) {
        administrator.createTopics(topics.getTopics(), /* mayExist= */ true);
        TopicAdministrator.waitUntilWritable(topics, client);
        var load = new BulkLoad(workload, topics.getNames().getFirst());
        load.startClients(
            ClusterView.fromMetadata(client.fetchMetadata(topics.getNames())), threads);
        TimeUnit.SECONDS.sleep(workload.warmupSeconds());
        Result result =
            measureLoad(load, workload, cluster.readManifest().listNodes(NodeRole.BROKER));
        load.finishClients();
        JsonFiles.writeValue(outputDirectory.resolve("bulk.json"), result);
        printResult(result);
        return 0;
      } catch (ExecutionException | TimeoutException e) {
        throw new StartupException("the load failed: " + e, e);
      } finally {
        threads.shutdownNow();
      }
    }
  }

  private static Result measureLoad(BulkLoad load, Workload workload, List<NodeEntry> brokers)
      throws IOException, InterruptedException {
    List<ProcessUsage> startUsages = readUsages(brokers);
    long writtenBytes = -sumWrittenBytes(brokers);
    long acknowledgedBytes = -load.getAcknowledgedBytes();
    long deliveredBytes = -load.getDeliveredBytes();
    var _ = load.takeLatencies();
    long startNanos = System.nanoTime();
    TimeUnit.SECONDS.sleep(workload.durationSeconds());
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    acknowledgedBytes += load.getAcknowledgedBytes();
    deliveredBytes += load.getDeliveredBytes();
    writtenBytes += sumWrittenBytes(brokers);
    List<ProcessUsage> endUsages = readUsages(brokers);
    double cpuSeconds = 0;
    Map<String, Double> coresByThreadName = new TreeMap<>();
    for (int index = 0; index < brokers.size(); index++) {
      ProcessUsage usage = endUsages.get(index).subtractUsage(startUsages.get(index));
      cpuSeconds += usage.cpuSeconds();
      usage
          .cpuSecondsByThreadName()
          .forEach(
              (name, threadSeconds) ->
                  coresByThreadName.merge(
                      name, threadSeconds / seconds / brokers.size(), Double::sum));
    }
    return new Result(
        acknowledgedBytes / seconds / 1e6,
        deliveredBytes / seconds / 1e6,
        load.takeLatencies(),
        cpuSeconds * 1e9 / acknowledgedBytes,
        (double) writtenBytes / acknowledgedBytes / workload.replicationFactor(),
        coresByThreadName);
  }

  private static List<ProcessUsage> readUsages(List<NodeEntry> brokers) {
    return brokers.stream()
        .map(
            broker ->
                ProcessUsage.readUsage(broker.pid())
                    .orElseThrow(
                        () -> new StartupException("broker %d has exited".formatted(broker.id()))))
        .toList();
  }

  private static long sumWrittenBytes(List<NodeEntry> brokers) throws IOException {
    long writtenBytes = 0;
    for (NodeEntry broker : brokers) {
      writtenBytes += ProcessUsage.readWrittenBytes(broker.pid());
    }
    return writtenBytes;
  }

  private static void printResult(Result result) {
    System.out.printf(
        "acknowledged %.0f MB/s, delivered %.0f MB/s, p50 %.1f ms, p99 %.1f ms, %.2f CPU-s/GB, %.2f written per stored byte%n",
        result.acknowledgedMegabytesPerSecond(),
        result.deliveredMegabytesPerSecond(),
        result.produce().p50(),
        result.produce().p99(),
        result.cpuSecondsPerGigabyte(),
        result.writtenBytesPerStoredByte());
    System.out.println(
        result.coresByThreadName().entrySet().stream()
            .filter(entry -> entry.getValue() >= MIN_PRINTED_CORES)
            .map(entry -> "%s %.2f".formatted(entry.getKey(), entry.getValue()))
            .collect(Collectors.joining(", ", "cores per broker: ", "")));
  }
}
