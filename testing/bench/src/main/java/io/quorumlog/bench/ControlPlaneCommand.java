package io.quorumlog.bench;

import io.quorumlog.bench.cluster.LocalCluster;
import io.quorumlog.bench.fleet.SimulatedFleet;
import io.quorumlog.bench.report.SampleTable;
import io.quorumlog.bench.workload.Workload;
import io.quorumlog.common.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Measures the control plane of a cluster that has no client load. */
@Command(
    name = "control-plane",
    sortOptions = false,
    description =
        "Measures start-up, idle cost, failover, restart and overload of the control plane.")
final class ControlPlaneCommand implements Callable<Integer> {
  /** The parts of a run. docs/development/benchmark.md describes each. */
  enum Phase {
    IDLE,
    KILL_BROKER,
    KILL_CONTROLLER,
    KILL_RACK,
    REQUEST_OVERLOAD,
    TOPIC_OVERLOAD,
    HISTORY,
    RESTART_ALL,
    SNAPSHOT_ALL;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  @Option(
      names = {"-w", "--workload"},
      paramLabel = "NAME|FILE",
      description =
          "The cluster and its topics, and in durationSeconds the length of the idle and overload phases and of a rack's outage (default: ${DEFAULT-VALUE}).")
  private String workloadName = "standard";

  @Mixin private WorkloadOverrides overrides = new WorkloadOverrides();

  @Option(
      names = "--phases",
      paramLabel = "PHASE",
      split = ",",
      defaultValue = "idle,kill-broker,kill-controller",
      description = "What to run, in order: ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
  List<Phase> phases = List.of();

  @Option(
      names = "--repeat",
      paramLabel = "N",
      description = "The kills in each kill phase (default: ${DEFAULT-VALUE}).")
  int repeatCount = 5;

  @Option(
      names = "--simulated-brokers",
      paramLabel = "N",
      description =
          "Adds brokers that exist only for the controllers, each with as many partitions as a real one.")
  int simulatedBrokerCount;

  @Option(
      names = "--request-rate",
      paramLabel = "N",
      description = "The requests per second of request-overload (default: ${DEFAULT-VALUE}).")
  int requestsPerSecond = 160_000;

  @Option(
      names = "--history-records",
      paramLabel = "N",
      description = "The metadata records that history writes (default: ${DEFAULT-VALUE}).")
  long historyRecordCount = 10_000_000;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      required = true,
      description = "The directory for control-plane.json, and for the cluster that is started.")
  private Path outputDirectory = Path.of("");

  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = Workload.readWorkload(workloadName, overrides.fields);
    validateOptions(workload);
    Files.createDirectories(outputDirectory);
    SampleTable samples = new SampleTable();
    try (LocalCluster cluster =
            Objects.requireNonNull(clusterOptions.openCluster(workload, outputDirectory));
        ControlPlaneRun run = new ControlPlaneRun(this, workload, cluster, samples)) {
      return run.runPhases() ? 0 : 1;
    } catch (TimeoutException e) {
      throw new StartupException("the run ended early: " + e.getMessage(), e);
    } finally {
      samples.publishSamples(outputDirectory.resolve("control-plane.json"));
    }
  }

  private void validateOptions(Workload workload) {
    if (repeatCount < 1 || requestsPerSecond < 1 || historyRecordCount < 1) {
      throw new StartupException(
          "--repeat, --request-rate and --history-records must be at least 1");
    }
    if (phases.contains(Phase.KILL_RACK) && simulatedBrokerCount < SimulatedFleet.RACK_COUNT) {
      throw new StartupException("the phase kill-rack needs at least 3 --simulated-brokers");
    }
    if (!clusterOptions.hasLocalNodes() || clusterOptions.startsKafka()) {
      throw new StartupException(
          "control-plane needs Quorumlog nodes on this machine: omit --cluster and --bootstrap-server");
    }
    if (simulatedBrokerCount != 0
        && (simulatedBrokerCount < workload.replicationFactor() || clusterOptions.isAttached())) {
      throw new StartupException(
          "--simulated-brokers must be at least replicationFactor=%d, and cannot be combined with --dir, whose cluster would keep their registrations"
              .formatted(workload.replicationFactor()));
    }
  }
}
