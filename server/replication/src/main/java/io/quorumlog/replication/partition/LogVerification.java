package io.quorumlog.replication.partition;

import io.quorumlog.runtime.DiskReadBudget;
import io.quorumlog.storage.OffsetRange;
import io.quorumlog.storage.ReadableLog;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Reads a log from disk, which verifies its checksums. */
final class LogVerification {
  private final DiskReadBudget budget;
  private final ReadableLog log;
  private final long endOffset;
  private final long stopOffset;
  private final BooleanSupplier stillNeeded;
  private final LongConsumer callback;

  private LogVerification(
      DiskReadBudget budget,
      ReadableLog log,
      long stopOffset,
      BooleanSupplier stillNeeded,
      LongConsumer callback) {
    this.budget = budget;
    this.log = log;
    this.endOffset = log.getEndOffset();
    this.stopOffset = Math.min(stopOffset, endOffset);
    this.stillNeeded = stillNeeded;
    this.callback = callback;
  }

  /** Reports whether all of {@code log} was readable, unless {@code stillNeeded} becomes false. */
  static void verifyLog(
      RepairBudgets budgets,
      ReadableLog log,
      BooleanSupplier stillNeeded,
      Consumer<Boolean> callback) {
    long endOffset = log.getEndOffset();
    findReadableEnd(
        budgets, log, OffsetRange.ALL, stillNeeded, offset -> callback.accept(offset >= endOffset));
  }

  /**
   * Reports the offset at which a read of {@code range} fails, or else at least its end or the
   * present end offset, unless {@code stillNeeded} becomes false.
   */
  static void findReadableEnd(
      RepairBudgets budgets,
      ReadableLog log,
      OffsetRange range,
      BooleanSupplier stillNeeded,
      LongConsumer callback) {
    new LogVerification(budgets.scans(), log, range.endOffset(), stillNeeded, callback)
        .readFrom(range.startOffset());
  }

  private void readFrom(long offset) {
    long fromOffset = Math.max(offset, log.getStartOffset());
    if (fromOffset >= Math.min(stopOffset, log.getEndOffset())) {
      callback.accept(fromOffset);
      return;
    }
    int limitBytes = log.computeReadLimitBytes(fromOffset, RepairBudgets.READ_SIZE_BYTES);
    budget.reserveBytes(limitBytes, () -> startRead(fromOffset, limitBytes));
  }

  private void startRead(long fromOffset, int limitBytes) {
    if (!stillNeeded.getAsBoolean()) {
      budget.releaseBytes(limitBytes);
      return;
    }
    if (fromOffset < log.getStartOffset() || fromOffset >= log.getEndOffset()) {
      budget.releaseBytes(limitBytes);
      readFrom(fromOffset);
      return;
    }
    log.readFromDisk(
        fromOffset,
        endOffset,
        limitBytes,
        slice -> {
          budget.releaseBytes(limitBytes);
          if (slice != null) {
            slice.release();
          }
          if (!stillNeeded.getAsBoolean()) {
            return;
          }
          if (slice == null || slice.getSizeBytes() == 0) {
            callback.accept(fromOffset);
          } else {
            readFrom(slice.getEndOffset());
          }
        });
  }
}
