package io.quorumlog.bench;

import io.quorumlog.bench.backlog.LatencyProbe;
import io.quorumlog.bench.backlog.ReplayTopic;
import io.quorumlog.bench.cluster.ClusterClient;
import io.quorumlog.bench.cluster.LocalCluster;
import io.quorumlog.bench.cluster.ProcessUsage;
import io.quorumlog.bench.report.Latencies;
import io.quorumlog.bench.workload.TopicSet;
import io.quorumlog.bench.workload.Workload;
import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.JsonFiles;
import io.quorumlog.node.NodeRole;
import io.quorumlog.runtime.system.PageCache;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures how fast one broker serves data that is in no cache, and what that costs writes. */
@Command(
    name = "replay",
    sortOptions = false,
    description =
        "Reads one broker's backlog with a cold page cache, alone and beside a producer, and checks every batch.")
final class ReplayCommand implements Callable<Integer> {
  private static final int CONSUMER_COUNT = 8;

  /** The default of {@code log.cache.bytes}. */
  private static final int BROKER_CACHE_BYTES = 512 << 20;

  @Mixin private WorkloadOverrides overrides = new WorkloadOverrides();

  @Option(
      names = "--backlog-mib",
      paramLabel = "MIB",
      description = "The size of the backlog (default: ${DEFAULT-VALUE}).")
  private int backlogMebibytes = 8192;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      required = true,
      description = "The directory for replay.json and for the cluster.")
  private Path outputDirectory = Path.of("");

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  /** The rates count all consumers. {@code produce} is null for a phase without the producer. */
  record Phase(
      String name,
      double megabytesPerSecond,
      double cpuSecondsPerGigabyte,
      @Nullable Latencies produce) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = Workload.readWorkload("replay", overrides.fields);
    if (backlogMebibytes < 1 || workload.brokers() != 1 || clusterOptions.isAttached()) {
      throw new StartupException(
          "bench replay needs a positive --backlog-mib and brokers=1, and accepts neither --dir nor --bootstrap-server");
    }
    var topics = new TopicSet("bench", 2, workload.partitionsPerTopic());
    try (LocalCluster cluster =
        Objects.requireNonNull(
            clusterOptions.openCluster(workload, Files.createDirectories(outputDirectory)))) {
      String servers = clusterOptions.getBootstrapServers(cluster);
      try (var client = new ClusterClient(servers);
          var administrator = new TopicAdministrator(servers, workload);
          var probe = new LatencyProbe(servers, topics.getNames().getLast(), workload);
          var threads = Executors.newCachedThreadPool()) {
        administrator.createTopics(topics.getTopics(), /* mayExist= */ true);
        TopicAdministrator.waitUntilWritable(topics, client);
        NodeEntry broker = cluster.readManifest().listNodes(NodeRole.BROKER).getFirst();
        var topic =
            new ReplayTopic(
                broker.getEndpoint(), topics.getNames().getFirst(), workload.partitionsPerTopic());
        topic.writeBatches(workload, (long) backlogMebibytes << 20);
        // Displaces the backlog from the broker's cache of recent batches.
        new ReplayTopic(
                broker.getEndpoint(), topics.getNames().getLast(), workload.partitionsPerTopic())
            .writeBatches(workload, BROKER_CACHE_BYTES);
        var run = new Run(broker.pid(), cluster.getDataDirectory(broker), topic, threads);
        JsonFiles.writeValue(
            outputDirectory.resolve("replay.json"), run.runPhases(workload, probe));
        return 0;
      } catch (ExecutionException | TimeoutException e) {
        throw new StartupException("the replay failed: " + e.getMessage(), e);
      }
    }
  }

  record Run(long pid, Path dataDirectory, ReplayTopic topic, ExecutorService threads) {
    List<Phase> runPhases(Workload workload, LatencyProbe probe)
        throws IOException, InterruptedException, ExecutionException {
      var one = List.of(topic.createReader(0, 1));
      var members =
          IntStream.range(0, CONSUMER_COUNT)
              .mapToObj(index -> topic.createReader(index, CONSUMER_COUNT))
              .toList();
      var groups =
          IntStream.range(0, CONSUMER_COUNT).mapToObj(_ -> topic.createReader(0, 1)).toList();
      var _ = measurePhase("warm-up", members, workload.warmupSeconds(), probe);
      int seconds = workload.durationSeconds();
      return List.of(
          measurePhase("producer alone", List.of(), seconds, probe),
          measurePhase("1 consumer", one, seconds, null),
          measurePhase("8 consumers", members, seconds, null),
          measurePhase("8 groups", groups, seconds, null),
          measurePhase("8 consumers", members, seconds, probe),
          measurePhase("8 groups", groups, seconds, probe));
    }

    /** Repeats the whole replay until it has taken {@code minSeconds}, without the evictions. */
    Phase measurePhase(
        String name, List<ReplayTopic.Reader> readers, int minSeconds, @Nullable LatencyProbe probe)
        throws IOException, InterruptedException, ExecutionException {
      long elapsedNanos = 0;
      long sizeBytes = 0;
      double cpuSeconds = 0;
      do {
        PageCache.evictFiles(dataDirectory);
        cpuSeconds -= readCpuSeconds();
        long startNanos = System.nanoTime();
        Future<Long> replay =
            readers.isEmpty()
                ? new CompletableFuture<Long>().completeOnTimeout(0L, minSeconds, TimeUnit.SECONDS)
                : threads.submit(() -> readAllBatches(readers));
        Future<Long> endNanos = threads.submit(() -> waitForEndNanos(replay));
        if (probe != null) {
          probe.sendRecordsDuring(replay);
        }
        sizeBytes += replay.get();
        elapsedNanos += endNanos.get() - startNanos;
        cpuSeconds += readCpuSeconds();
      } while (elapsedNanos < TimeUnit.SECONDS.toNanos(minSeconds));
      var phase =
          new Phase(
              name,
              sizeBytes * 1e3 / elapsedNanos,
              sizeBytes == 0 ? 0 : cpuSeconds * 1e9 / sizeBytes,
              probe == null ? null : probe.takeLatencies());
      printPhase(phase);
      return phase;
    }

    private static long waitForEndNanos(Future<?> work)
        throws InterruptedException, ExecutionException {
      work.get();
      return System.nanoTime();
    }

    private long readAllBatches(List<ReplayTopic.Reader> readers)
        throws InterruptedException, ExecutionException {
      List<Callable<Long>> tasks = new ArrayList<>();
      readers.forEach(reader -> tasks.add(reader::readAllBatches));
      long sizeBytes = 0;
      for (Future<Long> result : threads.invokeAll(tasks)) {
        sizeBytes += result.get();
      }
      return sizeBytes;
    }

    private double readCpuSeconds() {
      return ProcessUsage.readUsage(pid).orElseThrow().cpuSeconds();
    }

    private static void printPhase(Phase phase) {
      Latencies produce = phase.produce();
      System.out.printf(
          "%-14s %6.0f MB/s %5.2f CPU-s/GB%s%n",
          phase.name(),
          phase.megabytesPerSecond(),
          phase.cpuSecondsPerGigabyte(),
          produce == null
              ? ""
              : ", produce p50 %.1f ms, p99 %.1f ms".formatted(produce.p50(), produce.p99()));
    }
  }
}
