package io.quorumlog.replication.partition;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.storage.BatchHeader;
import org.apache.kafka.common.protocol.Errors;

/**
 * Holds copies of produced batches while their producers' state is read from disk. A producer's
 * later batches take the same path until the first is appended, so they keep their order.
 */
public final class DiskSequenceChecks {
  /** Charged for each batch, so that the byte limit also bounds the count. */
  private static final int OVERHEAD_BYTES = 512;

  private final long maxHeldBytes;
  private long heldBytes;

  public DiskSequenceChecks(MemoryBudget budget) {
    this.maxHeldBytes = budget.getLimitBytes(MemoryBudget.Pool.DEFERRED_BATCHES) / 2;
  }

  void checkBatch(LeaderState leader, ByteBuf batch, Replica.AppendCallback callback) {
    if (heldBytes >= maxHeldBytes) {
      WaitingRequests.failAppend(callback, Errors.REQUEST_TIMED_OUT);
      return;
    }
    ByteBuf copy = Unpooled.copiedBuffer(batch);
    int chargedBytes = copy.readableBytes() + OVERHEAD_BYTES;
    heldBytes += chargedBytes;
    leader
        .getLog()
        .checkSequenceOnDisk(
            copy.getLong(BatchHeader.PRODUCER_ID),
            copy.getShort(BatchHeader.PRODUCER_EPOCH),
            copy.getInt(BatchHeader.BASE_SEQUENCE),
            BatchHeader.getLastSequence(copy, 0),
            callback.getDifferentBatchOffsets(),
            check -> {
              heldBytes -= chargedBytes;
              leader.resumeAppend(check, copy, callback);
            });
  }
}
