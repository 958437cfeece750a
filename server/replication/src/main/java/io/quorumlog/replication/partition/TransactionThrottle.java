package io.quorumlog.replication.partition;

import io.quorumlog.storage.LogStore;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.TimeUnit;

/**
 * Decides which transactions may open in further partitions while the memory for them is short. The
 * others wait, because an abort would turn their temporary memory into a lasting one.
 *
 * <p>If all waited, none would end. So each transaction has a pseudo-random rank, which is the same
 * on every broker, and the higher the load, the lower must be the rank. The lowest that has had to
 * wait is admitted at any load below the maximum.
 */
public final class TransactionThrottle {
  private static final int FULL_LOAD_PERCENT = 100;

  /** Each rise of the load by this much halves the share of the ranks that are admitted. */
  private static final double HALVING_PERCENT = 8;

  /** Exceeds the longest retry backoff of clients with default settings. */
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private long periodStartNanos;

  /** The lowest rank that the load has excluded in the current period, or 1. */
  private double lowestExcludedRank = 1;

  /** That of the previous period, or -1. */
  private double exemptRank = -1;

  /**
   * @param loadPercent the highest {@link LogStore#getTransactionLoadPercent} of the replicas
   */
  boolean admitTransaction(long producerId, int transactionNumber, int loadPercent, long nowNanos) {
    if (loadPercent < FULL_LOAD_PERCENT) {
      return true;
    }
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      periodStartNanos = nowNanos;
      exemptRank = lowestExcludedRank < 1 ? lowestExcludedRank : -1;
      lowestExcludedRank = 1;
    }
    double rank = computeRank(producerId, transactionNumber);
    boolean isExcluded = rank >= Math.pow(2, (FULL_LOAD_PERCENT - loadPercent) / HALVING_PERCENT);
    boolean isAdmitted =
        loadPercent < LogStore.MAX_TRANSACTION_LOAD_PERCENT && (!isExcluded || rank <= exemptRank);
    if (isExcluded) {
      lowestExcludedRank = Math.min(lowestExcludedRank, rank);
    }
    return isAdmitted;
  }

  /** Returns a number from 0 to below 1. */
  private static double computeRank(long producerId, int transactionNumber) {
    return (HashCommon.murmurHash3(HashCommon.murmurHash3(producerId) + transactionNumber) >>> 11)
        * 0x1p-53;
  }
}
