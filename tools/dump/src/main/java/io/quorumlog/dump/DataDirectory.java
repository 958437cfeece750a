package io.quorumlog.dump;

import io.quorumlog.common.StartupException;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.raft.log.StoredMetadataLog;
import io.quorumlog.replication.DivergedFile;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.system.ReadOnlyDisk;
import io.quorumlog.storage.engine.StoredLogs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Loads the parts of a node's data directory, and passes any damage to {@code onDamage}. */
record DataDirectory(Path path, Consumer<String> onDamage) {
  StoredMetadataLog readMetadataLog() throws IOException {
    StoredMetadataLog log = StoredMetadataLog.readLog(openDisk("metadata", "node"));
    if (log.damage() != null) {
      onDamage.accept("metadata log: " + log.damage());
    }
    return log;
  }

  StoredLogs openLogs() throws IOException {
    return new StoredLogs(openDisk("records", "broker"), onDamage);
  }

  /** Returns null if the broker has saved no diverged records. */
  @Nullable Disk findDivergedFiles() throws IOException {
    Disk disk = openDisk("records", "broker");
    return Files.isDirectory(path.resolve(DivergedFile.DIRECTORY))
        ? disk.openDirectory(DivergedFile.DIRECTORY)
        : null;
  }

  /** Returns the image after all readable entries. */
  ClusterImage readLatestImage() throws IOException {
    StoredMetadataLog log = readMetadataLog();
    return ClusterImages.replayLog(log, log.entries().getEndOffset());
  }

  private ReadOnlyDisk openDisk(String subdirectory, String owner) {
    if (!Files.isDirectory(path) || !Files.isReadable(path)) {
      throw new StartupException("%s is not a readable directory".formatted(path));
    }
    if (!Files.isDirectory(path.resolve(subdirectory))) {
      throw new StartupException(
          "%s is not a %s's data directory: it has no subdirectory named %s; pass the node's log.dirs, such as cluster-data/node-1/data"
              .formatted(path, owner, subdirectory));
    }
    return new ReadOnlyDisk(path);
  }
}
