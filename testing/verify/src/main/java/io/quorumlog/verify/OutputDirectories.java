package io.quorumlog.verify;

import io.quorumlog.common.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates the directory that an {@code --out} option names. */
public final class OutputDirectories {
  private OutputDirectories() {}

  /** Returns {@code path}, which must be new or empty, or a temporary directory if it is null. */
  public static Path createDirectory(@Nullable Path path, String commandName) throws IOException {
    Path directory =
        path == null
            ? Files.createTempDirectory("quorumlog-" + commandName + "-")
            : Files.createDirectories(path);
    try (Stream<Path> entries = Files.list(directory)) {
      if (entries.findAny().isPresent()) {
        throw new StartupException("--out %s is not empty".formatted(directory));
      }
    }
    return directory;
  }
}
