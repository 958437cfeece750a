package io.quorumlog.recovery;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.StartupException;
import io.quorumlog.common.wire.Since;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.MetadataSnapshots;
import io.quorumlog.raft.log.QuorumState;
import io.quorumlog.raft.log.Snapshot;
import io.quorumlog.raft.log.StoredMetadataLog;
import io.quorumlog.raft.observer.ClusterIdPin;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.NodeIdentity;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.engine.StoredLogs;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What {@link MetadataRecovery} needs from the data directory of one stopped node.
 *
 * @param clusterId null if the node has joined no cluster
 * @param quorumEpoch the highest Raft epoch that the node has seen
 * @param metadata the state after the node's readable committed entries
 * @param logs empty for a controller
 * @param settingChanges null if they are unknown
 */
public record NodeInventory(
    NodeIdentity identity,
    @Nullable UUID clusterId,
    int quorumEpoch,
    Snapshot metadata,
    List<LogInventory> logs,
    @Since(FeatureLevels.SETTING_CHANGES) @Nullable SettingChanges settingChanges) {

  /** Reads {@code dataDirectory} without changing it, and describes damage to {@code onDamage}. */
  public static NodeInventory readDirectory(Disk dataDirectory, Consumer<String> onDamage)
      throws IOException {
    NodeIdentity identity = NodeIdentity.readFrom(dataDirectory);
    if (identity == null) {
      throw new StartupException(
          "%s is not a node's data directory: it has no file named identity"
              .formatted(dataDirectory.getPath()));
    }
    StoredMetadataLog log = StoredMetadataLog.readLog(dataDirectory);
    if (log.damage() != null) {
      onDamage.accept("metadata log: " + log.damage());
    }
    boolean isBroker = identity.role() == NodeIdentity.Role.BROKER;
    // A broker stores only committed entries.
    long endOffset = isBroker ? log.entries().getEndOffset() : log.commitOffset();
    return new NodeInventory(
        identity,
        findClusterId(dataDirectory, log),
        log.getLastEpoch(),
        log.createSnapshot(
            endOffset, MetadataSnapshots.encode(ClusterImages.replayLog(log, endOffset))),
        isBroker ? readLogs(dataDirectory, onDamage) : List.of(),
        SettingChanges.scanLog(log, endOffset));
  }

  static @Nullable UUID findClusterId(Disk dataDirectory, StoredMetadataLog log)
      throws IOException {
    QuorumState state = log.state();
    return state == null || state.clusterId() == null
        ? ClusterIdPin.readClusterId(dataDirectory)
        : state.clusterId();
  }

  private static List<LogInventory> readLogs(Disk dataDirectory, Consumer<String> onDamage)
      throws IOException {
    try (var logs = new StoredLogs(dataDirectory, onDamage)) {
      return logs.listLogs().stream()
          .map(
              log ->
                  new LogInventory(
                      log.partitionId(),
                      log.caughtUpEpoch(),
                      logs.getEarliestOffset(log.partitionId()),
                      log.endOffset(),
                      logs.listEpochEnds(log.partitionId()),
                      logs.hasDamagedWal() || log.damage() != PartitionLog.Damage.NONE))
          .toList();
    }
  }

  ClusterImage decodeImage() {
    return ClusterImages.decodeSnapshot(metadata);
  }
}
