package io.quorumlog.bench;

import io.quorumlog.bench.cluster.ClusterClient;
import io.quorumlog.bench.cluster.LocalCluster;
import io.quorumlog.bench.stress.StressLoad;
import io.quorumlog.bench.stress.StressRun;
import io.quorumlog.bench.stress.StressTarget;
import io.quorumlog.bench.workload.TopicSet;
import io.quorumlog.bench.workload.Workload;
import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the stress loads on a new cluster that has a workload's topics and groups. */
@Command(
    name = "stress",
    sortOptions = false,
    description =
        "Runs heavy everyday loads and the largest request of every API beside an unrelated producer. Fails if a node exits or a broker is fenced.")
final class StressCommand implements Callable<Integer> {
  @Option(
      names = {"-w", "--workload"},
      paramLabel = "NAME|FILE",
      description = "The brokers, topics and groups (default: ${DEFAULT-VALUE}).")
  private String workloadName = "many-partitions";

  @Mixin private WorkloadOverrides overrides = new WorkloadOverrides();

  @Option(
      names = "--loads",
      paramLabel = "REGEX",
      description = "Runs only the loads whose name matches (default: all).")
  private Pattern loadPattern = Pattern.compile(".*");

  @Option(
      names = "--scale",
      paramLabel = "FACTOR",
      description = "Multiplies the size of each load (default: ${DEFAULT-VALUE}).")
  private double scale = 1;

  @Option(
      names = "--max-latency-ms",
      paramLabel = "MS",
      description = "Also fails if the unrelated producer waits longer (default: no limit).")
  private double maxLatencyMillis = Double.POSITIVE_INFINITY;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      required = true,
      description = "The directory for stress.json and for the cluster.")
  private Path outputDirectory = Path.of("");

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = Workload.readWorkload(workloadName, overrides.fields);
    if (!(scale > 0) || clusterOptions.isAttached() || clusterOptions.startsKafka()) {
      throw new StartupException(
          "bench stress needs a positive --scale, and starts a Quorumlog cluster of its own");
    }
    List<StressLoad> loads = StressRun.selectLoads(loadPattern);
    var topics = new TopicSet("bench", workload.topics(), workload.partitionsPerTopic());
    try (LocalCluster cluster =
        Objects.requireNonNull(
            clusterOptions.openCluster(workload, Files.createDirectories(outputDirectory)))) {
      String servers = clusterOptions.getBootstrapServers(cluster);
      try (var client = new ClusterClient(servers);
          var administrator = new TopicAdministrator(servers, workload);
          var target = new StressTarget(cluster, client, topics, workload, scale)) {
        administrator.createTopics(topics.getTopics());
        TopicAdministrator.waitUntilWritable(topics, client);
        List<StressRun.Result> results = StressRun.runLoads(target, loads, maxLatencyMillis);
        JsonFiles.writeValue(outputDirectory.resolve("stress.json"), results);
        return results.stream().anyMatch(result -> !result.failures().isEmpty()) ? 1 : 0;
      }
    } catch (ExecutionException | TimeoutException e) {
      throw new StartupException("cannot create the topics and groups: " + e.getMessage(), e);
    }
  }
}
