package io.quorumlog.launcher;

import io.quorumlog.common.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Records in which cluster directory a node has last started. A copy of that directory inherits the
 * record, and so finds the original with which it must not share a data directory.
 */
final class NodeOrigin {
  private NodeOrigin() {}

  static void recordOrigin(ClusterDirectory directory, int nodeId) throws IOException {
    String path = directory.path().toRealPath().toString();
    Path file = getFile(directory, nodeId);
    // An unchanged record is not written, so that a node starts on a full disk.
    if (!Files.exists(file) || !Files.readString(file).equals(path)) {
      Files.writeString(file, path);
    }
  }

  /**
   * @throws StartupException if {@code directory} is a copy, and the node's {@code log.dirs} leads
   *     to data of the original, by an outside path or a symbolic link
   */
  static void checkOwnData(ClusterDirectory directory, int nodeId) throws IOException {
    Path file = getFile(directory, nodeId);
    String originPath = Files.exists(file) ? Files.readString(file) : "";
    if (originPath.isEmpty()) {
      return;
    }
    var origin = new ClusterDirectory(Path.of(originPath));
    if (!Files.isReadable(origin.getConfigFile(nodeId))
        || Files.isSameFile(origin.path(), directory.path())) {
      return;
    }
    for (Path dataDirectory : directory.listDataDirectories(nodeId).values()) {
      for (Path originalDirectory : origin.listDataDirectories(nodeId).values()) {
        if (Files.exists(dataDirectory)
            && Files.exists(originalDirectory)
            && Files.isSameFile(dataDirectory, originalDirectory)) {
          throw new StartupException(
              "%s is a copy of %s, whose node %d uses the same data directory %s: copy that too, and set log.dirs in %s to the copy"
                  .formatted(
                      directory.path(),
                      origin.path(),
                      nodeId,
                      dataDirectory.toRealPath(),
                      directory.getConfigFile(nodeId)));
        }
      }
    }
  }

  private static Path getFile(ClusterDirectory directory, int nodeId) {
    return directory.getNodeDirectory(nodeId).resolve("origin");
  }
}
