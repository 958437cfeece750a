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

  /**
   * Renames the obsolete file {@code name}, so that it is neither reused nor deleted. One with a
   * damaged inode keeps its name, and the next start tries again. Blocks.
   */
  public static void retainFile(Disk disk, String name) throws IOException {
    IOException lookupError = DamagedInodes.findLookupError(disk, name);
    if (lookupError != null) {
      LOG.warn(
          "A file that may hold the only copy of some batches has a damaged inode, so check the file system before the next start: {}",
          lookupError.getMessage());
      return;
    }
    disk.renameFile(name, PREFIX + name);
    disk.syncDirectory();
    LOG.warn(
        "Keeping {}/{}, which may hold the only copy of some batches: a restart reads it again. Delete it once all partitions are repaired",
        disk.getPath(),
        PREFIX + name);
  }
}
