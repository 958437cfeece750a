package io.quorumlog.storage.file;

import io.quorumlog.runtime.Disk;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Recognizes the files that can be neither opened, renamed nor deleted because of their inodes. */
public final class DamagedInodes {
  /**
   * The JDK reports EIO (glibc and musl), EBADMSG and EUCLEAN only as the text of strerror, after
   * the path.
   */
  private static final List<String> ERROR_REASONS =
      List.of("Input/output error", "I/O error", "Bad message", "Structure needs cleaning");

  private static final Logger LOG = LoggerFactory.getLogger(DamagedInodes.class);

  private DamagedInodes() {}

  /** Deletes the obsolete file {@code name}, but leaves one whose inode is damaged. Blocks. */
  public static void deleteUnlessDamaged(Disk disk, String name) throws IOException {
    try {
      disk.deleteFile(name);
    } catch (IOException e) {
      if (!isInodeError(e) || !isRepairableFile(name)) {
        throw e;
      }
      LOG.warn(
          "Cannot delete an obsolete file, so check the file system before the next start: {}",
          e.getMessage());
    }
  }

  /** A failing device causes the same errors, which only {@link Disk#checkDevice} tells apart. */
  static boolean isInodeError(IOException error) {
    return ERROR_REASONS.stream()
        .anyMatch(reason -> String.valueOf(error.getMessage()).contains(": " + reason));
  }

  /** Returns false for WAL and tail files, which must be renamed if their batches are skipped. */
  static boolean isRepairableFile(String name) {
    return name.startsWith(FileNames.SEGMENT_PREFIX) || name.startsWith(FileNames.PRODUCERS_PREFIX);
  }
}
