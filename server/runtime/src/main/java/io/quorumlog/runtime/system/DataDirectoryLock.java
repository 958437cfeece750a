package io.quorumlog.runtime.system;

import io.quorumlog.common.StartupException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a second process out of a data directory. The operating system releases the lock when its
 * holder dies.
 */
public record DataDirectoryLock(FileChannel channel) {
  static final String FILE_NAME = ".lock";
  private static final Logger LOG = LoggerFactory.getLogger(DataDirectoryLock.class);

  /** Returns whether another process holds the lock. The check itself holds it for an instant. */
  public static boolean isLocked(Path directory) throws IOException {
    try (FileChannel channel =
        FileChannel.open(directory.resolve(FILE_NAME), StandardOpenOption.WRITE)) {
      return !tryLock(channel);
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /**
   * Creates {@code directory} if it is absent, and locks it.
   *
   * @throws StartupException if it cannot be created or written, or is locked
   */
  static DataDirectoryLock acquire(Path directory) {
    createDirectory(directory);
    return acquireExisting(directory);
  }

  /** Like {@link #acquire}, but neither creates {@code directory} nor changes its permissions. */
  static DataDirectoryLock acquireExisting(Path directory) {
    try {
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
      throw createFailure(directory, e);
    }
  }

  /**
   * Creates {@code directory} if it is absent, and makes it private, because the metadata log holds
   * the keys of SCRAM credentials. A volume that belongs to another user keeps its permissions:
   * this process has access through its group, and cannot change them.
   */
  static void createDirectory(Path directory) {
    try {
      SystemDisk.createDirectoriesDurably(directory);
    } catch (IOException e) {
      throw createFailure(directory, e);
    }
    try {
      SecretFiles.restrictToOwner(directory);
    } catch (IOException e) {
      LOG.info("Keeping the permissions of data directory {}: {}", directory, e.getMessage());
    }
  }

  private static StartupException createFailure(Path directory, IOException cause) {
    return new StartupException(
        "cannot use data directory %s: %s".formatted(directory, cause), cause);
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
