package io.quorumlog.storage.engine;

import io.quorumlog.runtime.MemoryBudget;

/**
 * Accounts for the open and aborted transactions of all logs. They cannot be spilled or forgotten,
 * so a leader refuses new ones at the limit.
 */
final class TransactionMemory {
  /** The last chunk of a state snapshot holds all open transactions of its log. */
  static final int MAX_OPEN_COUNT_PER_LOG = 10_000;

  private final long limitBytes;
  private long usedBytes;

  TransactionMemory(MemoryBudget budget) {
    // The checkpoint worker holds a second copy.
    limitBytes = budget.getLimitBytes(MemoryBudget.Pool.PRODUCER_STATE) / 4;
  }

  void addBytes(long changeBytes) {
    usedBytes += changeBytes;
  }

  boolean hasCapacity() {
    return usedBytes < limitBytes;
  }
}
