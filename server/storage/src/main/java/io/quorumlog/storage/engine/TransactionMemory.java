package io.quorumlog.storage.engine;

import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.storage.LogStore;

/**
 * Accounts for the open and aborted transactions of all logs. They cannot be spilled or forgotten,
 * so a leader refuses new ones once the aborted ones alone reach the limit, and makes them wait
 * while both together exceed it.
 */
final class TransactionMemory {
  /** The last chunk of a state snapshot holds all open transactions of its log. */
  static final int MAX_OPEN_COUNT_PER_LOG = 10_000;

  private final long limitBytes;
  private long openBytes;
  private long abortedBytes;

  TransactionMemory(MemoryBudget budget) {
    // The checkpoint worker holds a second copy.
    limitBytes = budget.getLimitBytes(MemoryBudget.Pool.PRODUCER_STATE) / 4;
  }

  void addBytes(long openChangeBytes, long abortedChangeBytes) {
    openBytes += openChangeBytes;
    abortedBytes += abortedChangeBytes;
  }

  int getLoadPercent() {
    // Aborted transactions alone never reach the maximum, at which new ones wait without an error.
    long usedBytes = openBytes + Math.min(abortedBytes, limitBytes);
    return (int)
        Math.min(LogStore.MAX_TRANSACTION_LOAD_PERCENT, 100 * usedBytes / Math.max(1, limitBytes));
  }

  boolean hasCapacity() {
    return abortedBytes < limitBytes && getLoadPercent() < LogStore.MAX_TRANSACTION_LOAD_PERCENT;
  }
}
