package io.quorumlog.runtime.system;

import io.quorumlog.common.StartupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/**
 * Keeps a second process out of a data directory. The operating system releases the lock when its
 * holder dies.
 */
record DataDirectoryLock(FileChannel channel) {
  static final String FILE_NAME = ".lock";

  /**
   * Creates {@code directory} if it is absent, makes it private to its owner, and locks it.
   *
   * @throws StartupException if it cannot be created or written, or is locked
   */
  static DataDirectoryLock acquire(Path directory) {
    try {
      SystemDisk.createDirectoriesDurably(directory);
      // The metadata log holds the keys of SCRAM credentials.
      SecretFiles.restrictToOwner(directory);
      FileChannel channel =
          FileChannel.open(
              directory.resolve(FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      if (!tryLock(channel)) {
        channel.close();
        throw new StartupException(
            "data directory %s is locked: another node is using it".formatted(directory));
      }
      return new DataDirectoryLock(channel);
    } catch (IOException e) {
      throw new StartupException("cannot use data directory %s: %s".formatted(directory, e), e);
    }
  }

  void release() {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean tryLock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }
}
