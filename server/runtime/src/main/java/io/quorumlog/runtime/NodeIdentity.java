package io.quorumlog.runtime;

import io.quorumlog.common.StartupException;
import io.quorumlog.common.Uuids;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.common.wire.WireTag;
import java.io.IOException;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Binds a data directory to one node.
 *
 * @param directoryId chosen when the directory is first used, so a new value exposes an emptied
 *     disk
 */
public record NodeIdentity(Role role, int nodeId, UUID directoryId) {
  /** The kind of node. */
  public enum Role {
    @WireTag(0)
    CONTROLLER,
    @WireTag(1)
    BROKER
  }

  private static final String FILE_NAME = "identity";
  private static final VersionedFile<NodeIdentity> FILE =
      new VersionedFile<>(FILE_NAME, 1, WireCodec.forType(NodeIdentity.class));

  /**
   * Reads the identity of {@code disk}, or stores a new one if it has none.
   *
   * @throws StartupException if the directory belongs to another node or its identity is unreadable
   */
  public static NodeIdentity loadOrCreate(
      Disk disk, Role role, int nodeId, RandomGenerator random) {
    NodeIdentity identity;
    try {
      identity = FILE.read(disk);
      if (identity == null) {
        identity = new NodeIdentity(role, nodeId, Uuids.createRandomUuid(random));
        FILE.write(disk, identity);
      }
    } catch (IOException | MalformedMessageException e) {
      throw createLoadFailure(disk, e);
    }
    if (identity.role != role || identity.nodeId != nodeId) {
      throw new StartupException(
          "data directory %s belongs to %s with node.id=%d, not to %s with node.id=%d"
              .formatted(disk.getPath(), identity.role, identity.nodeId, role, nodeId));
    }
    return identity;
  }

  /** Returns the identity of {@code disk}, or null if it has none. Blocks. */
  public static @Nullable NodeIdentity readFrom(Disk disk) throws IOException {
    return FILE.read(disk);
  }

  /**
   * Returns the fingerprint of the data directory {@code disk}. Blocks.
   *
   * @throws StartupException if the identity of {@code disk} is unreadable
   */
  public static DiskFingerprint readFingerprint(Disk disk) {
    try {
      NodeIdentity identity = FILE.read(disk);
      return new DiskFingerprint(
          identity == null ? "" : identity.directoryId + "_" + disk.getFileIdentity(FILE_NAME),
          disk.listVolumeIds());
    } catch (IOException | MalformedMessageException e) {
      throw createLoadFailure(disk, e);
    }
  }

  private static StartupException createLoadFailure(Disk disk, Exception cause) {
    return new StartupException(
        "cannot load the identity of data directory %s: %s"
            .formatted(disk.getPath(), cause.getMessage()),
        cause);
  }
}
