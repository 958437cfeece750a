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
 * <p>The capacity is the limit plus a reserve, which is a fifth of it. The queue starts only when a
 * transaction would exceed the limit. The first in the queue may use the reserve, and each further
 * one must leave more free than its predecessor, up to half of the capacity. While the queue makes
 * no progress, whatever fits the limit is admitted. Small transactions do not queue.
 */
final class TransactionQueue {
  /** The most participants that a small transaction has. */
  static final int MAX_SMALL_PARTICIPANT_COUNT = 16;

  /** The share of the capacity that must stay free, by the number of preceding transactions. */
  private static final int[] RESERVE_PERCENTS = {2, 20, 25, 30, 35, 40, 45, 50};

  /** After this time without progress, the first transactions may be waiting for the later ones. */
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Exceeds the longest retry backoff of clients with default settings. */
  private static final long EXPIRATION_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** In order of arrival. */
  private final Map<String, Long> lastRequestNanosById = new LinkedHashMap<>();

  /** The entries, except the first, whose last request was refused. */
  private final Set<String> waitingIds = new HashSet<>();

  /** When the first entry has last grown, an admitted one was verified, or a large one ended. */
  private long lastProgressNanos;

  /** Returns the reserve above {@code limitBytes}, which open transactions use or may use. */
  static long computeOverdraftBytes(long limitBytes) {
    return Math.max(0, limitBytes) * RESERVE_PERCENTS[1] / (100 - RESERVE_PERCENTS[1]);
  }

  /**
   * @param freeBytes what the growth would leave of {@code capacityBytes}
   * @param capacityBytes the memory that open transactions use or may use
   */
  boolean admitGrowth(String transactionalId, long freeBytes, long capacityBytes, long nowNanos) {
    int rank = findRank(transactionalId, nowNanos);
    if (nowNanos - lastProgressNanos >= STALL_NANOS) {
      rank = Math.min(rank, 1);
    }
    if (lastRequestNanosById.containsKey(transactionalId)
        || freeBytes < computeReserveBytes(capacityBytes, Math.max(1, rank))) {
      lastRequestNanosById.put(transactionalId, nowNanos);
    }
    boolean isAdmitted = freeBytes >= computeReserveBytes(capacityBytes, rank);
    if (isAdmitted && rank == 0) {
      lastProgressNanos = nowNanos;
    }
    if (isAdmitted || rank == 0) {
      waitingIds.remove(transactionalId);
    } else {
      waitingIds.add(transactionalId);
    }
    return isAdmitted;
  }

  /** An admitted entry that is still writing, perhaps behind a leader's throttle, is no stall. */
  void recordVerification(String transactionalId, long nowNanos) {
    if (containsTransaction(transactionalId) && !waitingIds.contains(transactionalId)) {
      lastProgressNanos = nowNanos;
    }
  }

  /** Returns whether the transaction waits for others in the queue. */
  boolean isWaiting(String transactionalId, long nowNanos) {
    return waitingIds.contains(transactionalId)
        && nowNanos - lastRequestNanosById.getOrDefault(transactionalId, nowNanos)
            < EXPIRATION_NANOS;
  }

  boolean containsTransaction(String transactionalId) {
    return lastRequestNanosById.containsKey(transactionalId);
  }

  /** Removes a large transaction that adds no further participants. */
  void removeTransaction(String transactionalId, long nowNanos) {
    lastProgressNanos = nowNanos;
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
