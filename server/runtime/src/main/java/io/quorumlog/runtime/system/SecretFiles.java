package io.quorumlog.runtime.system;

import io.quorumlog.common.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Keeps secrets in files that only their owner can access. */
public final class SecretFiles {
  private static final Set<PosixFilePermission> OWNER_PERMISSIONS =
      PosixFilePermissions.fromString("rwx------");

  private SecretFiles() {}

  /**
   * Returns the contents of {@code file}, which error messages call {@code description}.
   *
   * @throws StartupException if it is unreadable, or its group or others have access to it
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

  /** Throws a {@link StartupException} if the group or others have access to {@code file}. */
  public static void checkPrivate(Path file, String description) throws IOException {
    Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(file);
    if (!OWNER_PERMISSIONS.containsAll(permissions)) {
      throw new StartupException(
          "%s %s has the permissions %s, but only its owner may have access: run 'chmod 600 %s'"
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
