package io.quorumlog.node.warmup;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One of a fixed number of directories that the processes of a user lock for their warm-ups. That
 * bounds both the concurrent warm-ups and the files that killed processes leave.
 */
final class WarmupSlot implements AutoCloseable {
  private final Path directory;
  private final FileChannel lockFile;

  private WarmupSlot(Path directory, FileChannel lockFile) {
    this.directory = directory;
    this.lockFile = lockFile;
  }

  /** Returns null if other processes hold all {@code slotCount} slots. */
  static @Nullable WarmupSlot tryAcquire(Path parentDirectory, int slotCount) throws IOException {
    Path userDirectory = createUserDirectory(parentDirectory);
    for (int index = 0; index < slotCount; index++) {
      FileChannel lockFile =
          FileChannel.open(
              userDirectory.resolve(index + ".lock"),
              StandardOpenOption.CREATE,
              StandardOpenOption.WRITE);
      WarmupSlot slot = null;
      try {
        if (lockFile.tryLock() != null) {
          Path directory = userDirectory.resolve(Integer.toString(index));
          deleteRecursively(directory);
          slot = new WarmupSlot(Files.createDirectory(directory), lockFile);
          return slot;
        }
      } finally {
        if (slot == null) {
          lockFile.close();
        }
      }
    }
    return null;
  }

  /** Returns a directory that was empty when the slot was acquired. */
  Path getDirectory() {
    return directory;
  }

  @Override
  public void close() throws IOException {
    try (lockFile) {
      deleteRecursively(directory);
    }
  }

  private static Path createUserDirectory(Path parentDirectory) throws IOException {
    int userId = (int) new UnixSystem().getUid();
    Path directory = parentDirectory.resolve("jit-warmup-quorumlog-" + userId);
    try {
      Files.createDirectory(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    } catch (FileAlreadyExistsException e) {
      // Any user can create a file with this name.
      if (!Files.isDirectory(directory, LinkOption.NOFOLLOW_LINKS)
          || (int) Files.getAttribute(directory, "unix:uid", LinkOption.NOFOLLOW_LINKS) != userId) {
        throw new IOException("%s is not a directory of userId=%d".formatted(directory, userId), e);
      }
    }
    return directory;
  }

  private static void deleteRecursively(Path directory) throws IOException {
    if (Files.exists(directory)) {
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }
}
