package io.quorumlog.bench;

import io.quorumlog.bench.backlog.ReplayTopic;
import io.quorumlog.bench.cluster.ClusterClient;
import io.quorumlog.bench.cluster.LocalCluster;
import io.quorumlog.bench.fault.RecoveryWaiter;
import io.quorumlog.bench.workload.Workload;
import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.Directories;
import io.quorumlog.launcher.JsonFiles;
import io.quorumlog.node.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ReplicaInfo;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures a rebuild and a replay of a tiered topic. One broker leads all its partitions. */
@Command(
    name = "tier",
    sortOptions = false,
    description =
        "Rebuilds a broker at growing sizes of a tiered topic, then reads and checks every batch. Name the object store with --set.")
final class TierCommand implements Callable<Integer> {
  private static final String TOPIC_NAME = "bench";
  private static final int CONSUMER_COUNT = 8;
  private static final long OBJECT_BYTES = 16 << 20;
  private static final Duration EVICTION_TIMEOUT = Duration.ofMinutes(10);

  @Mixin private WorkloadOverrides overrides = new WorkloadOverrides();

  @Option(
      names = "--backlog-mib",
      paramLabel = "MIB",
      split = ",",
      defaultValue = "1536,5632",
      description = "The topic's growing sizes (default: ${DEFAULT-VALUE}).")
  private List<Integer> backlogMebibytes = List.of();

  @Option(
      names = "--out",
      paramLabel = "DIR",
      required = true,
      description = "The directory for tier.json and for the cluster.")
  private Path outputDirectory = Path.of("");

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  /** {@code seconds} run from the start of the emptied broker until it is in every ISR. */
  record Rebuild(long totalBytes, long localBytes, double seconds) {}

  record Result(List<Rebuild> rebuilds, List<ReplayCommand.Phase> replays) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = Workload.readWorkload("tier", overrides.fields);
    if (backlogMebibytes.getFirst() < 1 || workload.brokers() < 3 || clusterOptions.isAttached()) {
      throw new StartupException(
          "bench tier needs a positive --backlog-mib and at least 3 brokers, and accepts neither --dir nor --bootstrap-server");
    }
    try (LocalCluster cluster =
            Objects.requireNonNull(
                clusterOptions.openCluster(workload, Files.createDirectories(outputDirectory)));
        Admin admin =
            Admin.create(
                Map.of("bootstrap.servers", clusterOptions.getBootstrapServers(cluster)))) {
      JsonFiles.writeValue(
          outputDirectory.resolve("tier.json"), runPhases(workload, cluster, admin));
      return 0;
    } catch (ExecutionException | TimeoutException e) {
      throw new StartupException("the benchmark failed: " + e.getMessage(), e);
    }
  }

  private Result runPhases(Workload workload, LocalCluster cluster, Admin admin)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    List<NodeEntry> brokers = cluster.readManifest().listNodes(NodeRole.BROKER);
    NodeEntry leader = brokers.getFirst();
    List<Integer> replicaIds = brokers.stream().map(NodeEntry::id).toList();
    Map<Integer, List<Integer>> assignments =
        IntStream.range(0, workload.partitionsPerTopic())
            .boxed()
            .collect(Collectors.toMap(index -> index, _ -> replicaIds));
    admin
        .createTopics(
            List.of(new NewTopic(TOPIC_NAME, assignments).configs(workload.topicConfig())))
        .all()
        .get();
    var topic = new ReplayTopic(leader.getEndpoint(), TOPIC_NAME, workload.partitionsPerTopic());
    try (var client = new ClusterClient(clusterOptions.getBootstrapServers(cluster));
        var threads = Executors.newCachedThreadPool()) {
      List<Rebuild> rebuilds = new ArrayList<>();
      long writtenBytes = 0;
      for (long mebibytes : backlogMebibytes) {
        new RecoveryWaiter(client).waitForFullIsrs(List.of(TOPIC_NAME));
        topic.writeBatches(workload, (mebibytes << 20) - writtenBytes);
        writtenBytes = mebibytes << 20;
        long localBytes = waitForEviction(workload, admin, leader.id());
        var rebuild = new Rebuild(writtenBytes, localBytes, measureRebuild(cluster, client));
        System.out.printf(
            "%6d MB retained, %6d MB local: in every ISR after %.1f s%n",
            rebuild.totalBytes() / 1_000_000, localBytes / 1_000_000, rebuild.seconds());
        rebuilds.add(rebuild);
      }
      var run =
          new ReplayCommand.Run(leader.pid(), cluster.getDataDirectory(leader), topic, threads);
      List<ReplayTopic.Reader> members =
          IntStream.range(0, CONSUMER_COUNT)
              .mapToObj(index -> topic.createReader(index, CONSUMER_COUNT))
              .toList();
      var _ = run.measurePhase("warm-up", members, workload.warmupSeconds(), null);
      int seconds = workload.durationSeconds();
      return new Result(
          rebuilds,
          List.of(
              run.measurePhase(
                  "1 partition",
                  List.of(topic.createReader(0, workload.partitionsPerTopic())),
                  0,
                  null),
              run.measurePhase("1 consumer", List.of(topic.createReader(0, 1)), seconds, null),
              run.measurePhase("8 consumers", members, seconds, null)));
    }
  }

  /** Returns the leader's local bytes, once no partition of a tiered topic has a full object. */
  private static long waitForEviction(Workload workload, Admin admin, int leaderId)
      throws InterruptedException, ExecutionException, TimeoutException {
    long deadlineNanos = System.nanoTime() + EVICTION_TIMEOUT.toNanos();
    while (System.nanoTime() < deadlineNanos) {
      LongSummaryStatistics sizes =
          admin.describeLogDirs(List.of(leaderId)).allDescriptions().get().values().stream()
              .flatMap(directories -> directories.values().stream())
              .flatMap(directory -> directory.replicaInfos().values().stream())
              .mapToLong(ReplicaInfo::size)
              .summaryStatistics();
      if (sizes.getMax() <= OBJECT_BYTES
          || !Boolean.parseBoolean(workload.topicConfig().get("remote.storage.enable"))) {
        return sizes.getSum();
      }
      Thread.sleep(200);
    }
    throw new TimeoutException(
        "a partition still has more than %d local bytes".formatted(OBJECT_BYTES));
  }

  private static double measureRebuild(LocalCluster cluster, ClusterClient client)
      throws IOException, InterruptedException, TimeoutException {
    NodeEntry broker = cluster.readManifest().listNodes(NodeRole.BROKER).getLast();
    cluster.getProcesses().stopNodes(List.of(broker));
    Directories.deleteRecursively(cluster.getDataDirectory(broker));
    Files.createDirectory(cluster.getDataDirectory(broker));
    long startNanos = System.nanoTime();
    cluster.getProcesses().spawnNodes(List.of(broker));
    new RecoveryWaiter(client).waitForFullIsrs(List.of(TOPIC_NAME));
    return (System.nanoTime() - startNanos) / 1e9;
  }
}
