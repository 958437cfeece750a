package io.quorumlog.storage.file;

import io.quorumlog.runtime.Disk;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the WAL and tail files whose batches were not copied because of a bad sector. */
public final class UnreadableFiles {
  public static final String PREFIX = "unreadable-";

  private static final Logger LOG = LoggerFactory.getLogger(UnreadableFiles.class);

  private UnreadableFiles() {}

  /** Renames the obsolete file {@code name}, so that it is neither reused nor deleted. Blocks. */
  public static void retainFile(Disk disk, String name) throws IOException {
    disk.renameFile(name, PREFIX + name);
    disk.syncDirectory();
    LOG.warn(
        "Keeping {}/{}, which may hold the only copy of some batches: a restart reads it again. Delete it once all partitions are repaired",
        disk.getPath(),
        PREFIX + name);
  }
}
