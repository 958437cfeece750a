package io.quorumlog.controllerclient;

import java.util.UUID;

/**
 * An earlier process of a broker. If {@code recoveredWalPosition} is at least a known {@code
 * finalWalPosition}, the data directory holds everything that this process acknowledged.
 *
 * @param finalWalPosition its last synced WAL position, or {@link #UNKNOWN_POSITION}
 * @param recoveredWalPosition the WAL position that the next process found at start-up, before it
 *     wrote anything
 */
public record EndedIncarnation(
    UUID incarnationId, long finalWalPosition, long recoveredWalPosition) {
  public static final long UNKNOWN_POSITION = -1;
}
