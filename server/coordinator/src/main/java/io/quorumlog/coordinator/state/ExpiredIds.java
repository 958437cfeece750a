package io.quorumlog.coordinator.state;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last instance of each recently expired transactional id. That instance may resume (KIP-360),
 * while its predecessors stay fenced.
 */
public final class ExpiredIds {
  /** Limits the heap of one offsets partition's tombstones to about 100 KB. */
  private static final int MAX_TOMBSTONE_COUNT = 512;

  // The tombstones without and with Tombstone.wasReused, by id hash and in order of expiration.
  private final SequencedMap<UUID, Tombstone> singleUseTombstones = new LinkedHashMap<>();
  private final SequencedMap<UUID, Tombstone> reusedTombstones = new LinkedHashMap<>();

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
    UUID idHash = hashId(transactionalId);
    Tombstone reused = reusedTombstones.get(idHash);
    return reused != null ? reused : singleUseTombstones.get(idHash);
  }

  /** Returns whether a tombstone may have been removed to make room. */
  public boolean isFull() {
    return getTombstoneCount() == MAX_TOMBSTONE_COUNT;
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
    getTombstones(!tombstone.wasReused()).remove(tombstone.idHash());
    getTombstones(tombstone.wasReused()).putLast(tombstone.idHash(), tombstone);
    if (getTombstoneCount() > MAX_TOMBSTONE_COUNT) {
      // Each kind has half of the capacity for itself. So applications that use a new id for each
      // transaction do not displace idle producers, and a new tombstone is never removed.
      getTombstones(reusedTombstones.size() > MAX_TOMBSTONE_COUNT / 2).pollFirstEntry();
    }
  }

  /** Those of each kind are in order of expiration. */
  List<Tombstone> listTombstones() {
    return Stream.concat(singleUseTombstones.values().stream(), reusedTombstones.values().stream())
        .toList();
  }

  private SequencedMap<UUID, Tombstone> getTombstones(boolean wasReused) {
    return wasReused ? reusedTombstones : singleUseTombstones;
  }

  private int getTombstoneCount() {
    return singleUseTombstones.size() + reusedTombstones.size();
  }

  private static UUID hashId(String transactionalId) {
    return UUID.nameUUIDFromBytes(transactionalId.getBytes(StandardCharsets.UTF_8));
  }
}
