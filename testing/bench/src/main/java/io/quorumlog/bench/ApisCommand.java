package io.quorumlog.bench;

import io.quorumlog.bench.api.ApiCalls;
import io.quorumlog.bench.api.ApiTimer;
import io.quorumlog.bench.cluster.ClusterClient;
import io.quorumlog.bench.cluster.ClusterView;
import io.quorumlog.bench.cluster.LocalCluster;
import io.quorumlog.bench.workload.TopicSet;
import io.quorumlog.bench.workload.Workload;
import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.admin.Admin;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times the client calls on a new cluster that has a workload's topics and groups, but no load. */
@Command(
    name = "apis",
    sortOptions = false,
    description = "Times metadata, offset, group and admin calls on a new cluster without load.")
final class ApisCommand implements Callable<Integer> {
  @Option(
      names = {"-w", "--workload"},
      paramLabel = "NAME|FILE",
      description = "The brokers, topics and groups (default: ${DEFAULT-VALUE}).")
  private String workloadName = "many-partitions";

  @Mixin private WorkloadOverrides overrides = new WorkloadOverrides();

  @Option(
      names = "--repeat",
      paramLabel = "N",
      description = "How often each call is made (default: ${DEFAULT-VALUE}).")
  private int repeatCount = 15;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      required = true,
      description = "The directory for apis.json and for the cluster.")
  private Path outputDirectory = Path.of("");

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = Workload.readWorkload(workloadName, overrides.fields);
    int groupCount = workload.topics() * workload.groupsPerTopic();
    if (repeatCount < 1 || repeatCount > groupCount || clusterOptions.isAttached()) {
      throw new StartupException(
          "bench apis needs --repeat between 1 and the number of groups, %d, and accepts neither --dir nor --bootstrap-server"
              .formatted(groupCount));
    }
    var topics = new TopicSet("bench", workload.topics(), workload.partitionsPerTopic());
    try (LocalCluster cluster =
        clusterOptions.openCluster(workload, Files.createDirectories(outputDirectory))) {
      String servers = clusterOptions.getBootstrapServers(cluster);
      try (var client = new ClusterClient(servers);
          var administrator = new TopicAdministrator(servers, workload);
          Admin admin = Admin.create(Map.<String, Object>of("bootstrap.servers", servers))) {
        administrator.createTopics(topics.getTopics(), /* mayExist= */ true);
        TopicAdministrator.waitUntilWritable(topics, client);
        return timeCalls(new ApiCalls(servers, admin, client, topics, groupCount));
      }
    } catch (ExecutionException | TimeoutException e) {
      throw new StartupException("cannot create the topics and groups: " + e.getMessage(), e);
    }
  }

  private int timeCalls(ApiCalls calls)
      throws IOException, InterruptedException, ExecutionException {
    calls.createGroups();
    ClusterView view = ClusterView.fromMetadata(calls.client().fetchMetadata(List.of()));
    try (var timer = new ApiTimer(view.brokers().values(), repeatCount)) {
      calls.timeCalls(timer);
      JsonFiles.writeValue(outputDirectory.resolve("apis.json"), timer.getResults());
      return timer.getResults().stream().anyMatch(result -> result.error() != null) ? 1 : 0;
    }
  }
}
