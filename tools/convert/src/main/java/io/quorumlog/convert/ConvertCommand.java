package io.quorumlog.convert;

import io.quorumlog.common.StartupException;
import io.quorumlog.runtime.NodeIdentity;
import io.quorumlog.runtime.system.LockedDirectory;
import io.quorumlog.runtime.system.ReadOnlyDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Converts the data directories of stopped nodes. */
@Command(
    name = "convert",
    description =
        "Rewrites a stopped node's files of feature levels before 5, which the node no longer reads. It can be repeated. See CHANGELOG.md.")
public final class ConvertCommand implements Callable<Integer> {
  @Parameters(paramLabel = "DATA_DIR", arity = "1..*", description = "A node's log.dirs.")
  private List<Path> dataDirectories = List.of();

  @Override
  public Integer call() throws IOException {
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
      }
      System.out.printf("%s is ready for this release%n", path);
    }
    return 0;
  }
}
