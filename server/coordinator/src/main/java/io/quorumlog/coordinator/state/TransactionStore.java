package io.quorumlog.coordinator.state;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.Since;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The committed transactional ids of one offsets partition. */
public final class TransactionStore {
  /** In order of {@link Entry#changeMillis}. */
  private final LinkedHashMap<String, Entry> entriesById = new LinkedHashMap<>();

  /** When this replica first saw each open transaction. It is not replicated. */
  private final Map<String, Long> startNanosById = new LinkedHashMap<>();

  /** The open transactions that are not in {@link #startNanosById} yet. */
  private final Set<String> untimedIds = new LinkedHashSet<>();

  /** The sum of the times in all {@link TransactionRecord.AgeTransactionalIds}. */
  private long clockMillis;

  private final ExpiredIds expiredIds = new ExpiredIds();
  private long heapBytes;
  private long openHeapBytes;

  /** An id's state, and the value of {@link #clockMillis} at its last change. */
  record Entry(StoredTransaction transaction, long changeMillis) {}

  /** This store's part of a checkpoint. */
  record Snapshot(
      long clockMillis,
      List<Entry> entries,
      @Since(value = FeatureLevels.TRANSACTION_RECOVERY, ignorable = true)
          List<ExpiredIds.Tombstone> tombstones) {}

  public @Nullable StoredTransaction getTransaction(String transactionalId) {
    Entry entry = entriesById.get(transactionalId);
    return entry == null ? null : entry.transaction();
  }

  public List<StoredTransaction> listTransactions() {
    return entriesById.values().stream().map(Entry::transaction).toList();
  }

  public ExpiredIds getExpiredIds() {
    return expiredIds;
  }

  public int getIdCount() {
    return entriesById.size();
  }

  public long getHeapBytes() {
    return heapBytes;
  }

  /** Returns the part of {@link #getHeapBytes} that belongs to ids with an open transaction. */
  public long getOpenHeapBytes() {
    return openHeapBytes;
  }

  /**
   * Takes {@code nowNanos} as the start of the transactions that have begun since the last call. A
   * follower thus continues a timeout without trusting any wall clock, and never ends it early.
   */
  public void recordStartTimes(long nowNanos) {
    untimedIds.forEach(transactionalId -> startNanosById.put(transactionalId, nowNanos));
    untimedIds.clear();
  }

  /**
   * Returns the start of each open transaction, oldest first, as of the last {@link
   * #recordStartTimes}.
   */
  public Map<String, Long> getStartNanosById() {
    return Collections.unmodifiableMap(startNanosById);
  }

  public void applyRecord(TransactionRecord record) {
    switch (record) {
      case TransactionRecord.SetTransaction(StoredTransaction transaction) ->
          putEntry(new Entry(transaction, clockMillis));
      case TransactionRecord.AddParticipants(String transactionalId, Participants added) -> {
        StoredTransaction transaction = getTransaction(transactionalId);
        if (transaction != null) {
          putEntry(new Entry(transaction.addParticipants(added), clockMillis));
        }
      }
      case TransactionRecord.AgeTransactionalIds(long elapsedMillis, long expirationMillis) -> {
        // A change was made at some time within its first period, which therefore does not count.
        removeIdleIds(clockMillis - expirationMillis);
        clockMillis += elapsedMillis;
      }
    }
  }

  Snapshot createSnapshot() {
    return new Snapshot(
        clockMillis, List.copyOf(entriesById.values()), expiredIds.listTombstones());
  }

  void restoreSnapshot(Snapshot snapshot) {
    clockMillis = snapshot.clockMillis();
    snapshot.entries().forEach(this::putEntry);
    snapshot.tombstones().forEach(expiredIds::putTombstone);
  }

  private void putEntry(Entry entry) {
    StoredTransaction transaction = entry.transaction();
    String transactionalId = transaction.transactionalId();
    StoredTransaction previous = getTransaction(transactionalId);
    entriesById.putLast(transactionalId, entry);
    long sizeBytes = HeapSizes.estimateTransaction(transaction);
    long previousBytes = HeapSizes.estimateTransaction(previous);
    heapBytes += sizeBytes - previousBytes;
    openHeapBytes += transaction.isOpen() ? sizeBytes : 0;
    openHeapBytes -= previous != null && previous.isOpen() ? previousBytes : 0;
    if (!transaction.isOpen()) {
      startNanosById.remove(transactionalId);
      untimedIds.remove(transactionalId);
    } else if (previous == null || !previous.isOpen()) {
      untimedIds.add(transactionalId);
    }
  }

  private void removeIdleIds(long maxChangeMillis) {
    for (Iterator<Entry> entries = entriesById.values().iterator(); entries.hasNext(); ) {
      Entry entry = entries.next();
      if (entry.changeMillis() > maxChangeMillis) {
        return;
      }
      if (!entry.transaction().isOpen()) {
        entries.remove();
        expiredIds.addTransaction(entry.transaction());
        heapBytes -= HeapSizes.estimateTransaction(entry.transaction());
      }
    }
  }
}
