package io.quorumlog.replication.partition;

import io.quorumlog.storage.LogStore;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Decides which transactions may open in further partitions while the memory for them is short. The
 * others wait, because an abort would turn their temporary memory into a lasting one.
 *
 * <p>If all waited, none would end. So they form a queue, of which the first is admitted at any
 * load below the maximum, and the lower the load, the more of those behind it. A transaction needs
 * all its brokers, so they must nearly agree on the order: it is the wall-clock period of arrival,
 * and then the producer id. A wrong clock costs only time.
 */
public final class TransactionThrottle {
  private static final int FULL_LOAD_PERCENT = 100;

  /** Each rise of the load by this much halves the share of the queue that is admitted. */
  private static final double HALVING_PERCENT = 8;

  private static final long ARRIVAL_PERIOD_MILLIS = 5000;
  private static final long SORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Exceeds the longest retry backoff of clients with default settings. */
  private static final long ACTIVE_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /** A transaction that has been inactive for less than this keeps its position. */
  private static final long EXPIRATION_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final int MAX_ENTRY_COUNT = 10_000;

  private static final class Entry {
    final long producerId;
    final int transactionNumber;
    final long arrivalPeriod;
    long lastRequestNanos;

    /** The share of the active entries that were ahead at the last sorting. */
    double precedingShare = 1;

    Entry(long producerId, int transactionNumber, long arrivalPeriod) {
      this.producerId = producerId;
      this.transactionNumber = transactionNumber;
      this.arrivalPeriod = arrivalPeriod;
    }
  }

  private final Map<Long, Entry> entriesByProducerId = new HashMap<>();
  private long lastSortNanos;

  /**
   * @param loadPercent the highest {@link LogStore#getTransactionLoadPercent} of the replicas
   */
  boolean admitTransaction(
      long producerId,
      int transactionNumber,
      int loadPercent,
      long nowNanos,
      long wallClockMillis) {
    if (loadPercent < FULL_LOAD_PERCENT) {
      return true;
    }
    Entry entry = entriesByProducerId.get(producerId);
    if (entry == null || entry.transactionNumber != transactionNumber) {
      entry = new Entry(producerId, transactionNumber, wallClockMillis / ARRIVAL_PERIOD_MILLIS);
      if (entriesByProducerId.size() < MAX_ENTRY_COUNT) {
        entriesByProducerId.put(producerId, entry);
      }
    }
    entry.lastRequestNanos = nowNanos;
    if (nowNanos - lastSortNanos >= SORT_INTERVAL_NANOS) {
      sortEntries(nowNanos);
    }
    return loadPercent < LogStore.MAX_TRANSACTION_LOAD_PERCENT
        && entry.precedingShare < Math.pow(2, (FULL_LOAD_PERCENT - loadPercent) / HALVING_PERCENT);
  }

  /** Takes a transaction whose marker has arrived out of the queue. */
  void removeTransaction(long producerId, int transactionNumber) {
    Entry entry = entriesByProducerId.isEmpty() ? null : entriesByProducerId.get(producerId);
    if (entry != null && entry.transactionNumber == transactionNumber) {
      entriesByProducerId.remove(producerId);
    }
  }

  private void sortEntries(long nowNanos) {
    lastSortNanos = nowNanos;
    entriesByProducerId
        .values()
        .removeIf(entry -> nowNanos - entry.lastRequestNanos >= EXPIRATION_NANOS);
    List<Entry> active =
        entriesByProducerId.values().stream()
            .filter(entry -> nowNanos - entry.lastRequestNanos < ACTIVE_NANOS)
            .sorted(
                Comparator.<Entry>comparingLong(entry -> entry.arrivalPeriod)
                    .thenComparingLong(entry -> entry.producerId))
            .toList();
    for (int index = 0; index < active.size(); index++) {
      active.get(index).precedingShare = (double) index / active.size();
    }
  }
}
