package io.quorumlog.runtime.system;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.quorumlog.common.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The user and group of the node that runs on the data directory {@code directory}. */
public record DirectoryOwner(Path directory, int userId, int groupId) {
  private static final int ROOT_USER_ID = 0;

  /**
   * Reads the owner of the file {@code identity}, because a node may use a volume of another user
   * through its group. Without that file, it is the owner of {@code directory}.
   *
   * @throws StartupException if the node could not use the files that this process creates
   */
  static DirectoryOwner readOwner(Path directory) throws IOException {
    Path identityFile = directory.resolve("identity");
    boolean hasIdentity = Files.exists(identityFile);
    Path reference = hasIdentity ? identityFile : directory;
    int userId = (int) Files.getAttribute(reference, "unix:uid");
    int processUserId = getProcessUserId();
    if (hasIdentity && processUserId != ROOT_USER_ID && processUserId != userId) {
      throw new StartupException(
          "the files in data directory %s belong to user %s: run this command as that user or as root"
              .formatted(directory, Files.getOwner(identityFile).getName()));
    }
    return new DirectoryOwner(
        directory.toRealPath(), userId, (int) Files.getAttribute(reference, "unix:gid"));
  }

  /** If this process runs as root, gives this owner all of root's files below the directory. */
  void transferRootFiles() throws IOException {
    if (getProcessUserId() != ROOT_USER_ID || userId == ROOT_USER_ID) {
      return;
    }
    List<Path> paths;
    try (Stream<Path> descendants = Files.walk(directory).skip(1)) {
      paths =
          descendants.filter(path -> !path.startsWith(directory.resolve("lost+found"))).toList();
    }
    for (Path path : paths) {
      if ((int) Files.getAttribute(path, "unix:uid", NOFOLLOW_LINKS) == ROOT_USER_ID) {
        Files.setAttribute(path, "unix:gid", groupId, NOFOLLOW_LINKS);
        Files.setAttribute(path, "unix:uid", userId, NOFOLLOW_LINKS);
      }
    }
  }

  private static int getProcessUserId() throws IOException {
    return (int) Files.getAttribute(Path.of("/proc/self"), "unix:uid");
  }
}
