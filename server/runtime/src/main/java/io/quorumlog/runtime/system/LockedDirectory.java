package io.quorumlog.runtime.system;

import io.quorumlog.common.DurationHistogram;
import io.quorumlog.common.StartupException;
import io.quorumlog.runtime.Disk;
import java.io.IOException;
import java.nio.file.Path;

/**
 * A data directory that an offline tool may change. No node starts on it until it is closed. The
 * tool may run as root, and its files then get the owner of the node's files.
 */
public record LockedDirectory(Disk disk, DataDirectoryLock lock, DirectoryOwner owner)
    implements AutoCloseable {
  /**
   * Locks the existing {@code directory}, and keeps its permissions.
   *
   * @throws StartupException if it is locked, or this user is neither root nor the node's user
   */
  public static LockedDirectory lockDirectory(Path directory) throws IOException {
    DirectoryOwner owner = DirectoryOwner.readOwner(directory);
    DataDirectoryLock lock = DataDirectoryLock.acquireExisting(directory);
    return new LockedDirectory(new SystemDisk(directory, new DurationHistogram()), lock, owner);
  }

  @Override
  public void close() throws IOException {
    try {
      owner.transferRootFiles();
    } finally {
      lock.release();
    }
  }
}
