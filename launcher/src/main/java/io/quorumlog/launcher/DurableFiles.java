package io.quorumlog.launcher;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Writes the files without which a node cannot restart after a power loss. */
final class DurableFiles {
  private DurableFiles() {}

  /** Replaces {@code file} atomically, and returns when its contents and its name are durable. */
  static void replaceFile(Path file, String contents) throws IOException {
    Path temporaryFile =
        Files.writeString(file.resolveSibling(file.getFileName() + ".tmp"), contents);
    syncPath(temporaryFile);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    syncParent(file);
  }

  /** Durably creates {@code directory} and its missing ancestors. */
  static void createDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      Files.createDirectories(directory);
      syncParent(directory);
    }
  }

  private static void syncParent(Path path) throws IOException {
    Path parent = path.toAbsolutePath().getParent();
    if (parent != null && Files.isReadable(parent)) {
      syncPath(parent);
    }
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, READ)) {
      channel.force(true);
    }
  }
}
