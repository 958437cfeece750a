package io.quorumlog.storage.file;

import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.runtime.Disk;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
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
      if (!isInodeError(e)) {
        throw e;
      }
      LOG.warn(
          "Cannot delete an obsolete file, so check the file system before the next start: {}",
          e.getMessage());
    }
  }

  /**
   * Returns the error with which the inode of {@code name} fails one lookup, or null if it is
   * intact or absent. The error may be temporary, so it must not make the caller give up any data.
   * Blocks.
   */
  public static @Nullable IOException findLookupError(Disk disk, String name) throws IOException {
    try {
      disk.containsFile(name);
      return null;
    } catch (IOException e) {
      if (!isInodeError(e)) {
        throw e;
      }
      return e;
    }
  }

  /**
   * Reports a failed lookup of {@code name}, which has a second copy, as {@link
   * io.quorumlog.runtime.VersionedFile#read} reports a bad sector. Blocks.
   */
  public static void checkCopy(Disk disk, String name) throws IOException {
    IOException error = findLookupError(disk, name);
    if (error != null) {
      throw new MalformedMessageException("cannot open " + error.getMessage(), error);
    }
  }

  /** A failing device causes the same errors, which only {@link Disk#checkDevice} tells apart. */
  static boolean isInodeError(IOException error) {
    return ERROR_REASONS.stream()
        .anyMatch(reason -> String.valueOf(error.getMessage()).contains(": " + reason));
  }
}
