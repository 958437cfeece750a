package io.quorumlog.verify.soak;

import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.ClusterManifest.NodeEntry;
import io.quorumlog.launcher.JsonFiles;
import io.quorumlog.launcher.SettingOverrides;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.verify.OutputDirectories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code soak} command. */
@Command(
    name = "soak",
    description = {
      "Tests for leaks: runs a local cluster under retention, compaction, client and topic churn, reassignments and restarts.",
      "It checks that each node's heap, resident memory, file descriptors, threads and disk use stay flat. It needs Linux, 4 cores and 5 GB of temporary disk space."
    },
    exitCodeListHeading = "Exit status:%n",
    exitCodeList = {"0:Every resource was flat.", "1:A resource grew, or a client or node failed."})
public final class SoakCommand implements Callable<Integer> {
  /**
   * What grows for hours or days before it reaches a default limit must reach its limit within the
   * warm-up.
   */
  private static final Map<String, String> LOWERED_LIMITS =
      Map.of(
          "producer.id.expiration.ms",
          "120000",
          "offsets.retention.minutes",
          "2",
          "offsets.retention.check.interval.ms",
          "30000",
          "log.scrub.interval.ms",
          "60000",
          "metadata.log.max.entries.between.snapshots",
          "500");

  @Option(
      names = "--minutes",
      paramLabel = "N",
      description =
          "The duration. Below about 30, the warm-up counts as growth (default: ${DEFAULT-VALUE}).")
  private int durationMinutes = 60;

  @Mixin private SettingOverrides overrides = new SettingOverrides();

  @Option(
      names = "--out",
      paramLabel = "DIR",
      description =
          "A new or empty directory for the samples, heap histograms and node logs (default: a temporary one).")
  private @Nullable Path outputDirectory;

  @Option(names = "--json", description = "Prints the result as JSON.")
  private boolean printsJson;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (durationMinutes < 1) {
      throw new StartupException("--minutes must be at least 1, got " + durationMinutes);
    }
    Map<String, String> settings = overrides.applyTo(LOWERED_LIMITS);
    Path directory = OutputDirectories.createDirectory(outputDirectory, "soak");
    System.err.printf(
        "Running for %d minutes, with the output in %s.%n", durationMinutes, directory);
    try (var cluster =
        TemporaryCluster.start(SoakRun.CONTROLLER_COUNT, SoakRun.BROKER_COUNT, settings)) {
      try {
        SoakReport report =
            new SoakRun(cluster, directory).runLoad(Duration.ofMinutes(durationMinutes));
        System.out.println(printsJson ? JsonFiles.formatValue(report) : report.formatTable());
        return report.isFlat() ? 0 : 1;
      } finally {
        for (NodeEntry node : cluster.getDirectory().readManifest().nodes()) {
          Files.copy(
              cluster.getDirectory().getLogFile(node.id()),
              directory.resolve("node-%d.log".formatted(node.id())));
        }
      }
    }
  }
}
