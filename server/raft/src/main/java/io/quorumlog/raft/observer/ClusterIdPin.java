package io.quorumlog.raft.observer;

import io.quorumlog.common.StartupException;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.runtime.Disk;
import io.quorumlog.runtime.VersionedFile;
import java.io.IOException;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The cluster of a broker's partition data. It is stored outside the metadata directory, because a
 * broker that lost that directory and joined another cluster would delete all its logs.
 */
public record ClusterIdPin(UUID clusterId) {
  private static final VersionedFile<ClusterIdPin> FILE =
      new VersionedFile<>("cluster-id", 1, WireCodec.forType(ClusterIdPin.class));

  /**
   * Returns the cluster id of the data directory, or null if it has none. A missing or damaged pin
   * is restored from {@code metadataClusterId}. Blocks.
   *
   * @throws StartupException if the metadata log and the data belong to different clusters
   */
  static @Nullable UUID recoverClusterId(Disk disk, @Nullable UUID metadataClusterId) {
    try {
      ClusterIdPin pin = readPin(disk);
      if (pin == null) {
        return metadataClusterId == null ? null : writeClusterId(disk, metadataClusterId);
      }
      if (metadataClusterId != null && !metadataClusterId.equals(pin.clusterId)) {
        throw new StartupException(
            "data directory %s belongs to cluster id %s, but its metadata directory belongs to cluster id %s"
                .formatted(disk.getPath(), pin.clusterId, metadataClusterId));
      }
      return pin.clusterId;
    } catch (IOException e) {
      throw new StartupException(
          "cannot load the cluster id of data directory %s: %s"
              .formatted(disk.getPath(), e.getMessage()),
          e);
    }
  }

  /** Stores {@code clusterId} durably and returns it. Blocks. */
  static UUID writeClusterId(Disk disk, UUID clusterId) throws IOException {
    FILE.write(disk, new ClusterIdPin(clusterId));
    return clusterId;
  }

  /** Returns the stored cluster id, or null if it is missing or damaged. Blocks. */
  public static @Nullable UUID readClusterId(Disk disk) throws IOException {
    ClusterIdPin pin = readPin(disk);
    return pin == null ? null : pin.clusterId;
  }

  private static @Nullable ClusterIdPin readPin(Disk disk) throws IOException {
    try {
      return FILE.read(disk);
    } catch (MalformedMessageException e) {
      return null;
    }
  }
}
