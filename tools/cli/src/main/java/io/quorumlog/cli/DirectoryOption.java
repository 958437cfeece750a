package io.quorumlog.cli;

import io.quorumlog.launcher.ClusterDirectory;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --dir} option that all cluster commands share. */
final class DirectoryOption {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "The cluster's directory (default: ${DEFAULT-VALUE}).")
  private Path path = Path.of("cluster-data");

  ClusterDirectory getDirectory() {
    return new ClusterDirectory(path);
  }
}
