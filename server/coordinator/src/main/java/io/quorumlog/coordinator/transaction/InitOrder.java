package io.quorumlog.coordinator.transaction;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Orders the InitProducerId requests of new instances by the age of their connections. TCP may
 * deliver a request that has timed out after its repetition on a new connection, which it would
 * fence. A request that is refused in error succeeds on the client's next connection.
 */
final class InitOrder {
  private static final int MAX_ID_COUNT = 256;

  /** The newest connection of each recent id, least recently used first. */
  private final SequencedMap<Integer, Long> openNanosByIdHash = new LinkedHashMap<>();

  /** No other id has been initialized on a connection that was opened later. */
  private long defaultOpenNanos;

  InitOrder(long takeoverNanos) {
    defaultOpenNanos = takeoverNanos;
  }

  /**
   * Returns false if {@code transactionalId} may have been initialized on a newer connection.
   *
   * @param isStored whether the id has an instance that could be fenced
   */
  boolean admitConnection(String transactionalId, boolean isStored, long connectionOpenNanos) {
    int idHash = transactionalId.hashCode();
    long newestNanos =
        openNanosByIdHash.getOrDefault(idHash, isStored ? defaultOpenNanos : connectionOpenNanos);
    openNanosByIdHash.putLast(idHash, Math.max(newestNanos, connectionOpenNanos));
    if (openNanosByIdHash.size() > MAX_ID_COUNT) {
      defaultOpenNanos = Math.max(defaultOpenNanos, openNanosByIdHash.pollFirstEntry().getValue());
    }
    return !isStored || connectionOpenNanos >= newestNanos;
  }
}
