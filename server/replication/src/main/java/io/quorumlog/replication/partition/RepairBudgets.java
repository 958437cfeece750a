package io.quorumlog.replication.partition;

import io.quorumlog.runtime.DiskReadBudget;
import io.quorumlog.runtime.EventLoop;

/**
 * Bounds the batches that the verifications and range repairs of all partitions hold, since one
 * damaged segment starts them for every partition at once. The budgets are separate so that two
 * brokers which repair from each other cannot wait for each other.
 *
 * @param scans for the reads that check this broker's own logs
 * @param requestedRanges for ranges from other replicas, until they are in a checkpoint
 * @param servedRanges for the reads that answer other replicas
 */
public record RepairBudgets(
    DiskReadBudget scans, DiskReadBudget requestedRanges, DiskReadBudget servedRanges) {
  /** The size limit of each read. A larger batch is read whole. */
  static final int READ_SIZE_BYTES = 1 << 20;

  private static final int BUDGET_BYTES = 4 * READ_SIZE_BYTES;

  public RepairBudgets(EventLoop loop) {
    this(
        new DiskReadBudget(loop, BUDGET_BYTES),
        new DiskReadBudget(loop, BUDGET_BYTES),
        new DiskReadBudget(loop, BUDGET_BYTES));
  }
}
