package io.quorumlog.recovery;

import io.quorumlog.common.StartupException;
import io.quorumlog.raft.log.LogReplacement;
import io.quorumlog.raft.log.Snapshot;
import io.quorumlog.raft.log.StoredMetadataLog;
import io.quorumlog.runtime.Disk;
import java.io.IOException;
import java.util.UUID;

/** The result of a {@link MetadataRecovery}, from which the controllers start. */
public record RecoveredImage(UUID clusterId, Snapshot snapshot) {
  /**
   * Replaces the metadata log of a stopped node, and keeps a copy of the old one. May be repeated
   * after an interruption.
   *
   * @throws StartupException if the node belongs to another cluster, or has a later log
   */
  public void installImage(Disk dataDirectory) throws IOException {
    StoredMetadataLog log = StoredMetadataLog.readLog(dataDirectory);
    UUID storedId = NodeInventory.findClusterId(dataDirectory, log);
    if (storedId != null && !storedId.equals(clusterId)) {
      throw new StartupException(
          "%s belongs to cluster id %s, but the image to cluster id %s"
              .formatted(dataDirectory.getPath(), storedId, clusterId));
    }
    if (log.getLastEpoch() > snapshot.position().epoch()) {
      throw new StartupException(
          "%s has reached quorum epoch %d, beyond the image's epoch %d: the node has run since this recovery, or its inventory was not part of it. Nothing was changed"
              .formatted(dataDirectory.getPath(), log.getLastEpoch(), snapshot.position().epoch()));
    }
    LogReplacement.replaceLog(dataDirectory, clusterId, snapshot);
  }
}
