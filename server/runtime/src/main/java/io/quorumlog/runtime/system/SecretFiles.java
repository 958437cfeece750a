package io.quorumlog.runtime.system;

import io.quorumlog.common.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Keeps secrets from the other users of a machine. */
public final class SecretFiles {
  private static final Set<PosixFilePermission> OWNER_PERMISSIONS =
      PosixFilePermissions.fromString("rwx------");

  /** Container platforms mount a secret for a group, because its owner is root. */
  private static final Set<PosixFilePermission> ALLOWED_PERMISSIONS =
      PosixFilePermissions.fromString("rwxr-----");

  private SecretFiles() {}

  /**
   * Returns the contents of {@code file}, which error messages call {@code description}.
   *
   * @throws StartupException if it is unreadable, or fails {@link #checkPrivate}
   */
  public static byte[] readPrivateFile(Path file, String description) {
    try {
      checkPrivate(file, description);
      try (var input = Files.newInputStream(file)) {
        return input.readAllBytes();
      }
    } catch (IOException e) {
      throw new StartupException("cannot read %s %s: %s".formatted(description, file, e), e);
    }
  }

  /** Throws a {@link StartupException} if {@code file} allows more than reading by its group. */
  public static void checkPrivate(Path file, String description) throws IOException {
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(file);
    if (!ALLOWED_PERMISSIONS.containsAll(permissions)) {
      throw new StartupException(
          "%s %s has the permissions %s, but only its owner and, for reading, its group may have access: run 'chmod 600 %s'"
              .formatted(description, file, PosixFilePermissions.toString(permissions), file));
    }
  }

  /** Creates the empty {@code file} with mode 0600, and fails if it exists. */
  public static Path createPrivateFile(Path file) throws IOException {
    return Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  /** Removes the permissions of the group and of others from {@code path}. */
  public static void restrictToOwner(Path path) throws IOException {
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(path);
    if (permissions.retainAll(OWNER_PERMISSIONS)) {
      Files.setPosixFilePermissions(path, permissions);
    }
  }
}
