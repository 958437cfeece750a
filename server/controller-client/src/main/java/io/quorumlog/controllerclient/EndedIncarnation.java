package io.quorumlog.controllerclient;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.Since;
import java.util.UUID;

/**
 * An earlier process of a broker. If {@code recoveredWalPosition} is at least a known {@code
 * finalWalPosition}, the data directory holds everything that this process acknowledged.
 *
 * @param finalWalPosition its last synced WAL position, or {@link #UNKNOWN_POSITION}
 * @param recoveredWalPosition the WAL position that the next process found at start-up, before it
 *     wrote anything
 * @param ranOnOtherDisk whether the data directory is a copy of the one on which it ran
 */
public record EndedIncarnation(
    UUID incarnationId,
    long finalWalPosition,
    long recoveredWalPosition,
    @Since(value = FeatureLevels.DISK_FINGERPRINTS, ignorable = true) boolean ranOnOtherDisk) {
  public static final long UNKNOWN_POSITION = -1;

  /** Stands for a process that has started on this data directory, and failed to store its id. */
  public static final UUID UNRECORDED_INCARNATION_ID = new UUID(0, 1);

  /** Describes a process that ran on this data directory. */
  public EndedIncarnation(UUID incarnationId, long finalWalPosition, long recoveredWalPosition) {
    this(incarnationId, finalWalPosition, recoveredWalPosition, /* ranOnOtherDisk= */ false);
  }

  EndedIncarnation withOtherDisk() {
    return new EndedIncarnation(
        incarnationId, finalWalPosition, recoveredWalPosition, /* ranOnOtherDisk= */ true);
  }
}
