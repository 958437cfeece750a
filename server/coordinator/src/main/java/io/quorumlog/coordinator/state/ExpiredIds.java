package io.quorumlog.coordinator.state;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The last instance of each recently expired transactional id. That instance may resume (KIP-360),
 * while its predecessors stay fenced.
 */
public final class ExpiredIds {
  /** Limits the heap of one offsets partition's tombstones to about 100 KB. */
  private static final int MAX_TOMBSTONE_COUNT = 512;

  /** In order of expiration. */
  private final SequencedMap<UUID, Tombstone> tombstonesByIdHash = new LinkedHashMap<>();

  /** The number of tombstones with {@link Tombstone#wasReused}. */
  private int reusedCount;

  /**
   * Has the components of a {@link StoredTransaction} that identify its instance.
   *
   * @param wasReused whether the id has had more than one transaction
   */
  public record Tombstone(
      UUID idHash,
      ProducerIdentity producer,
      @Nullable ProducerIdentity previousProducer,
      @Nullable Integer uncleanLeaderEpoch,
      boolean wasReused) {}

  /** Returns the tombstone of the id's last expiration, even if the id has a state again. */
  public @Nullable Tombstone findTombstone(String transactionalId) {
    return tombstonesByIdHash.get(hashId(transactionalId));
  }

  /** Returns whether a tombstone may have been removed to make room. */
  public boolean isFull() {
    return tombstonesByIdHash.size() == MAX_TOMBSTONE_COUNT;
  }

  void addTransaction(StoredTransaction expired) {
    putTombstone(
        new Tombstone(
            hashId(expired.transactionalId()),
            expired.producer(),
            expired.previousProducer(),
            expired.uncleanLeaderEpoch(),
            expired.transactionNumber() > 1));
  }

  void putTombstone(Tombstone tombstone) {
    Tombstone replaced = tombstonesByIdHash.putLast(tombstone.idHash(), tombstone);
    reusedCount += tombstone.wasReused() ? 1 : 0;
    reusedCount -= replaced != null && replaced.wasReused() ? 1 : 0;
    if (tombstonesByIdHash.size() > MAX_TOMBSTONE_COUNT) {
      // Each kind has half of the capacity for itself. So applications that use a new id for each
      // transaction do not displace idle producers, and a new tombstone is never removed.
      boolean removesReused = reusedCount > MAX_TOMBSTONE_COUNT / 2;
      tombstonesByIdHash.remove(
          tombstonesByIdHash.values().stream()
              .filter(other -> other.wasReused() == removesReused)
              .findFirst()
              .orElseThrow()
              .idHash());
      reusedCount -= removesReused ? 1 : 0;
    }
  }

  List<Tombstone> listTombstones() {
    return List.copyOf(tombstonesByIdHash.values());
  }

  private static UUID hashId(String transactionalId) {
    return UUID.nameUUIDFromBytes(transactionalId.getBytes(StandardCharsets.UTF_8));
  }
}
