package io.quorumlog.protocol;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/**
 * The transactional producers that cannot be waiting for a fenced group coordinator, because they
 * have started or have been disconnected since the last fencing. Any other producer may be.
 */
final class CoordinatorCaches {
  /** Beyond this, the oldest producer is forgotten, and may be disconnected once more. */
  private static final int MAX_ENTRY_COUNT = 16_384;

  /**
   * Hashes of a new instance's transactional id, or of an id and one of its groups. A client
   * chooses the lengths of both.
   */
  private final SequencedSet<UUID> currentHashes = new LinkedHashSet<>();

  private long fencingCount;

  void recordFencing() {
    fencingCount++;
    currentHashes.clear();
  }

  void recordNewInstance(String transactionalId) {
    addHash(computeHash(transactionalId));
  }

  /**
   * Returns a check whether the producer, which adds {@code groupId} now, needs a disconnection. A
   * later fencing may follow its offset commit, and then also counts for the next transaction.
   */
  BooleanSupplier createStalenessCheck(String transactionalId, String groupId) {
    long initialFencingCount = fencingCount;
    return () -> {
      UUID groupHash = computeHash(transactionalId + '\0' + groupId);
      if (currentHashes.contains(computeHash(transactionalId))
          || currentHashes.contains(groupHash)) {
        return false;
      }
      if (fencingCount == initialFencingCount) {
        addHash(groupHash);
      }
      return true;
    };
  }

  private void addHash(UUID hash) {
    currentHashes.addLast(hash);
    if (currentHashes.size() > MAX_ENTRY_COUNT) {
      currentHashes.removeFirst();
    }
  }

  private static UUID computeHash(String text) {
    return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8));
  }
}
