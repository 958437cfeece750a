package io.quorumlog.bench;

import io.quorumlog.bench.backlog.BacklogResult;
import io.quorumlog.bench.cluster.LocalCluster;
import io.quorumlog.bench.report.BenchResult;
import io.quorumlog.bench.workload.Workload;
import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs one benchmark, or one shard of it. */
@Command(
    name = "bench",
    sortOptions = false,
    subcommands = {
      ApisCommand.class,
      BulkCommand.class,
      ControlPlaneCommand.class,
      InjectCommand.class,
      KafkaCommand.class,
      MergeCommand.class,
      ReplayCommand.class,
      StressCommand.class,
      TierCommand.class,
      TransactionsCommand.class
    },
    description =
        "Measures latency, CPU per record and failover under an open-loop load, and checks every record.")
public final class BenchCommand implements Callable<Integer> {
  @Mixin private RunOptions runOptions = new RunOptions();
  @Mixin private ClusterOptions clusterOptions = new ClusterOptions();

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description =
          "The directory for the results, and for the cluster that is started (default: a temporary one).")
  private @Nullable Path outputDirectory;

  @Option(
      names = "--first-faults",
      description =
          "Gives each fault its own run, so that no node or client has seen a fault before.")
  private boolean isolatesFaults;

  @Spec private CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Workload workload = runOptions.readWorkload();
    runOptions.validateOptions(clusterOptions, workload);
    Path directory =
        outputDirectory != null
            ? Files.createDirectories(outputDirectory)
            : Files.createTempDirectory("quorumlog-bench-");
    if (isolatesFaults) {
      if (runOptions.faultKinds.isEmpty() || clusterOptions.isAttached()) {
        throw new StartupException(
            "--first-faults needs --faults, and cannot be combined with --dir or --bootstrap-server");
      }
      return new FirstFaultRuns(spec.commandLine().getParseResult(), directory)
          .runFaults(runOptions.faultKinds, runOptions.repeatCount);
    }
    BenchRun run;
    BenchResult result;
    try (LocalCluster cluster = clusterOptions.openCluster(workload, directory)) {
      run = new BenchRun(workload, runOptions, cluster, clusterOptions);
      result = run.runBenchmark();
      BacklogResult backlog = run.getBacklogResult();
      if (backlog != null) {
        JsonFiles.writeValue(directory.resolve("backlog.json"), backlog);
        System.out.print(backlog.renderTable());
      }
    } catch (KafkaException e) {
      throw new StartupException(
          "a Kafka client failed: %s%s"
              .formatted(
                  e.getMessage(), e.getCause() == null ? "" : ": " + e.getCause().getMessage()),
          e);
    }
    int exitStatus = result.publishResult(directory);
    run.deleteObsoleteTopics();
    return exitStatus;
  }
}
