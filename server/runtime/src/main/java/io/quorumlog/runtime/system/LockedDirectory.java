package io.quorumlog.runtime.system;

import io.quorumlog.common.DurationHistogram;
import io.quorumlog.runtime.Disk;
import java.nio.file.Path;

/** A data directory that an offline tool may change. No node starts on it until it is closed. */
public record LockedDirectory(Disk disk, DataDirectoryLock lock) implements AutoCloseable {
  public static LockedDirectory lockDirectory(Path directory) {
    DataDirectoryLock lock = DataDirectoryLock.acquire(directory);
    return new LockedDirectory(new SystemDisk(directory, new DurationHistogram()), lock);
  }

  @Override
  public void close() {
    lock.release();
  }
}
