package io.quorumlog.coordinator.group;

import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Decides which of a broker's large transactions may add participants while their memory is short.
 * A waiting transaction keeps its participants, so if all waited, none would end.
 *
 * <p>A transaction joins the queue when it would leave less than a fifth of the capacity free. The
 * first in the queue may use that reserve, and each further one must leave more free than its
 * predecessor, up to half of the capacity. Small transactions do not queue.
 */
final class TransactionQueue {
  /** The most participants that a small transaction has. */
  static final int MAX_SMALL_PARTICIPANT_COUNT = 16;

  /** The share of the capacity that must stay free, by the number of preceding transactions. */
  private static final int[] RESERVE_PERCENTS = {2, 20, 25, 30, 35, 40, 45, 50};

  private static final int MAX_TRANSACTION_PERCENT = 95;

  /** Exceeds the longest retry backoff of clients with default settings. */
  private static final long EXPIRATION_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** In order of arrival. */
  private final Map<String, Long> lastRequestNanosById = new LinkedHashMap<>();

  /** The entries, except the first, whose last request was refused. */
  private final Set<String> waitingIds = new HashSet<>();

  /**
   * Returns the most that one transaction may take of {@code capacityBytes}. It is less than the
   * first in the queue may use, so that it fails rather than waits while small ones are open.
   */
  static long computeMaxTransactionBytes(long capacityBytes) {
    return capacityBytes / 100 * MAX_TRANSACTION_PERCENT;
  }

  /**
   * @param freeBytes what the growth would leave of {@code capacityBytes}
   * @param capacityBytes the memory that open transactions use or may use
   */
  boolean admitGrowth(String transactionalId, long freeBytes, long capacityBytes, long nowNanos) {
    int rank = findRank(transactionalId, nowNanos);
    if (lastRequestNanosById.containsKey(transactionalId)
        || freeBytes < computeReserveBytes(capacityBytes, Math.max(1, rank))) {
      lastRequestNanosById.put(transactionalId, nowNanos);
    }
    boolean isAdmitted = freeBytes >= computeReserveBytes(capacityBytes, rank);
    if (isAdmitted || rank == 0) {
      waitingIds.remove(transactionalId);
    } else {
      waitingIds.add(transactionalId);
    }
    return isAdmitted;
  }

  /** Returns whether the transaction waits for others in the queue. */
  boolean isWaiting(String transactionalId, long nowNanos) {
    return waitingIds.contains(transactionalId)
        && nowNanos - lastRequestNanosById.getOrDefault(transactionalId, nowNanos)
            < EXPIRATION_NANOS;
  }

  void removeTransaction(String transactionalId) {
    lastRequestNanosById.remove(transactionalId);
    waitingIds.remove(transactionalId);
  }

  /** Counts the preceding entries, up to the last rank, and removes the expired ones among them. */
  private int findRank(String transactionalId, long nowNanos) {
    int rank = 0;
    Iterator<Map.Entry<String, Long>> entries = lastRequestNanosById.entrySet().iterator();
    while (rank < RESERVE_PERCENTS.length - 1 && entries.hasNext()) {
      Map.Entry<String, Long> entry = entries.next();
      if (entry.getKey().equals(transactionalId)) {
        break;
      } else if (nowNanos - entry.getValue() >= EXPIRATION_NANOS) {
        waitingIds.remove(entry.getKey());
        entries.remove();
      } else {
        rank++;
      }
    }
    return rank;
  }

  private static long computeReserveBytes(long capacityBytes, int rank) {
    return Math.max(0, capacityBytes) / 100 * RESERVE_PERCENTS[rank];
  }
}
