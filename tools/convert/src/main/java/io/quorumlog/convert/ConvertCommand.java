package io.quorumlog.convert;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.wire.StoredLevels;
import io.quorumlog.runtime.NodeIdentity;
import io.quorumlog.runtime.system.LockedDirectory;
import io.quorumlog.runtime.system.ReadOnlyDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Converts the data directories of stopped nodes. */
@Command(
    name = "convert",
    description =
        "Prepares a stopped node of a cluster below feature level 6 for this release. It can be repeated. See docs/upgrades.md.")
public final class ConvertCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DATA_DIR", arity = "1..*", description = "A node's log.dirs.")
  private List<Path> dataDirectories = List.of();

  @Option(
      names = "--confirm-stopped",
      description =
          "Required. States that every process of the cluster has ended, including those of unregistered and replaced brokers.")
  private boolean isStopConfirmed;

  @Override
  public Integer call() throws IOException {
    if (!isStopConfirmed) {
      throw new StartupException(
          "a broker that still runs below feature level %d can acknowledge writes that are then lost: check on their machines that all nodes have ended, including unregistered and replaced brokers, and pass --confirm-stopped"
              .formatted(FeatureLevels.MIN_SUPPORTED));
    }
    for (Path path : dataDirectories) {
      if (!Files.isDirectory(path) || NodeIdentity.readFrom(new ReadOnlyDisk(path)) == null) {
        throw new StartupException(
            "DATA_DIR=%s is not a node's data directory: it has no file named identity"
                .formatted(path));
      }
    }
    for (Path path : dataDirectories) {
      try (LockedDirectory directory = LockedDirectory.lockDirectory(path)) {
        for (String name : List.of("metadata", "records")) {
          if (Files.isDirectory(path.resolve(name))) {
            DirectoryConverter.convertDirectory(
                directory.disk().openDirectory(name), System.out::println);
          }
        }
        directory.disk().openFile(StoredLevels.STOP_CONFIRMATION_FILE_NAME).close();
        directory.disk().syncDirectory();
      }
      System.out.printf("%s is ready for this release%n", path);
    }
    return 0;
  }
}
