package io.quorumlog.storage.file;

import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.InodeErrors;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Recognizes the files that can be neither opened, renamed nor deleted because of their inodes. */
public final class DamagedInodes {
  private static final Logger LOG = LoggerFactory.getLogger(DamagedInodes.class);

  private DamagedInodes() {}

  /** Deletes the obsolete file {@code name}, but leaves one whose inode is damaged. Blocks. */
  public static void deleteUnlessDamaged(Disk disk, String name) throws IOException {
    try {
      disk.deleteFile(name);
    } catch (IOException e) {
      if (!InodeErrors.isInodeError(e) || !isRepairableFile(name)) {
        throw e;
      }
      LOG.warn(
          "Cannot delete an obsolete file, so check the file system before the next start: {}",
          e.getMessage());
    }
  }

  /** Returns false for WAL and tail files, which must be renamed if their batches are skipped. */
  static boolean isRepairableFile(String name) {
    return name.startsWith(FileNames.SEGMENT_PREFIX) || name.startsWith(FileNames.PRODUCERS_PREFIX);
  }
}
