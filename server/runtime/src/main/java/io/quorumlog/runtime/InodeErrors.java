package io.quorumlog.runtime;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.List;

/** Classifies the errors of a {@link Disk}'s operations on file names. */
public final class InodeErrors {
  /** The JDK reports EIO (glibc and musl), EBADMSG and EUCLEAN only as the text of strerror. */
  private static final List<String> ERROR_REASONS =
      List.of("Input/output error", "I/O error", "Bad message", "Structure needs cleaning");

  private InodeErrors() {}

  /** A failing device causes the same errors, which only {@link Disk#checkDevice} tells apart. */
  public static boolean isInodeError(IOException error) {
    return error instanceof FileSystemException failure
        && ERROR_REASONS.stream().anyMatch(String.valueOf(failure.getReason())::startsWith);
  }
}
