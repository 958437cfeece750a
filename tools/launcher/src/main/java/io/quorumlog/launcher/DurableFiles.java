package io.quorumlog.launcher;

import static java.nio.file.StandardOpenOption.READ;

import io.quorumlog.runtime.system.SecretFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Writes the files without which a node cannot restart after a power loss. */
final class DurableFiles {
  private DurableFiles() {}

  /**
   * Returns the target of {@code file} if it is a symbolic link, which a replacement would break.
   */
  static Path resolveLink(Path file) throws IOException {
    return Files.isSymbolicLink(file) ? file.toRealPath() : file;
  }

  /** Replaces {@code file} atomically, and returns when its contents and its name are durable. */
  static void replaceFile(Path file, String contents) throws IOException {
    Path temporaryFile = Files.writeString(getTemporaryFile(file), contents);
    syncPath(temporaryFile);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    syncParent(file);
  }

  /** Like {@link #replaceFile}, for a file that only its owner can access at any time. */
  static void replacePrivateFile(Path file, String contents) throws IOException {
    Files.deleteIfExists(getTemporaryFile(file));
    SecretFiles.createPrivateFile(getTemporaryFile(file));
    replaceFile(file, contents);
  }

  private static Path getTemporaryFile(Path file) {
    return file.resolveSibling(file.getFileName() + ".tmp");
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
