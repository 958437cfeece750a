package io.quorumlog.bench;

import io.quorumlog.bench.cluster.ClusterKind;
import io.quorumlog.bench.cluster.LocalCluster;
import io.quorumlog.bench.workload.Workload;
import io.quorumlog.common.StartupException;
import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.Directories;
import io.quorumlog.launcher.FreePorts;
import io.quorumlog.launcher.SettingOverrides;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Selects the cluster under test. */
final class ClusterOptions {
  @Option(
      names = "--cluster",
      paramLabel = "KIND",
      description = "What to start: ${COMPLETION-CANDIDATES} (default: quorumlog).")
  private @Nullable ClusterKind kind;

  @Option(
      names = "--launcher",
      paramLabel = "PATH",
      description = "The bin/quorumlog of the checkout to measure (default: this one).")
  private @Nullable Path launcher;

  @Mixin private SettingOverrides overrides = new SettingOverrides();

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first port of the nodes that are started (default: free ports).")
  private @Nullable Integer basePort;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description =
          "Uses the running cluster in DIR. Its nodes on this machine are measured and receive the faults.")
  private @Nullable Path directory;

  @Option(
      names = "--bootstrap-server",
      paramLabel = "HOST:PORT,...",
      description = "Uses a running cluster, without measuring its processes.")
  private @Nullable String bootstrapServers;

  boolean isAttached() {
    return directory != null || bootstrapServers != null;
  }

  boolean hasLocalNodes() {
    return directory != null || bootstrapServers == null;
  }

  boolean startsKafka() {
    return kind != null && kind != ClusterKind.QUORUMLOG;
  }

  String getClusterName() {
    return isAttached()
        ? "a running cluster"
        : Objects.requireNonNullElse(kind, ClusterKind.QUORUMLOG).toString();
  }

  String getBootstrapServers(@Nullable LocalCluster cluster) {
    return bootstrapServers != null
        ? bootstrapServers
        : Objects.requireNonNull(cluster).readManifest().bootstrapServers();
  }

  /** Returns null if only a bootstrap server is known. */
  @Nullable LocalCluster openCluster(Workload workload, Path outputDirectory)
      throws IOException, InterruptedException {
    String launcherPath =
        launcher == null ? ClusterProcesses.getLauncherPath() : launcher.toRealPath().toString();
    if (isAttached()) {
      if (kind != null || basePort != null || !overrides.getValues().isEmpty()) {
        throw new StartupException(
            "--cluster, --base-port and --set cannot be combined with --dir or --bootstrap-server");
      }
      if (bootstrapServers != null && !bootstrapServers.matches("[^,]+:\\d+(,[^,]+:\\d+)*")) {
        throw new StartupException(
            "--bootstrap-server must have the form HOST:PORT,..., got " + bootstrapServers);
      }
      return directory == null
          ? null
          : LocalCluster.attachCluster(new ClusterDirectory(directory), launcherPath);
    }
    ClusterDirectory clusterDirectory = new ClusterDirectory(outputDirectory.resolve("cluster"));
    deletePreviousLogs(clusterDirectory);
    int port =
        basePort != null
            ? basePort
            : FreePorts.findBasePort(workload.controllers() + 2 * workload.brokers());
    return kind == null || kind == ClusterKind.QUORUMLOG
        ? LocalCluster.startQuorumlog(
            clusterDirectory, launcherPath, workload, port, overrides.getValues())
        : LocalCluster.startKafka(clusterDirectory, kind, workload, port, overrides.getValues());
  }

  /**
   * A finished run leaves a manifest and logs, but no data directory. Any other cluster is kept.
   */
  private static void deletePreviousLogs(ClusterDirectory directory) throws IOException {
    if (directory.containsCluster()) {
      if (directory.readManifest().nodes().stream()
          .anyMatch(node -> Files.exists(directory.getDataDirectory(node.id())))) {
        throw new StartupException(
            "%s holds a cluster with data: stop and delete it, or choose another --out"
                .formatted(directory.path()));
      }
      Directories.deleteRecursively(directory.path());
    }
  }
}
