package io.quorumlog.replication.partition;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.replication.BatchQueueLimit;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.MemoryBudget;
import org.jspecify.annotations.Nullable;

/** Bounds the copies of produced batches that wait for a check before their append. */
public final class HeldBatches {
  /** Charged for each batch, so that the byte limit also bounds the count. */
  private static final int OVERHEAD_BYTES = 512;

  private final BatchQueueLimit limit;

  public HeldBatches(MemoryBudget budget) {
    this.limit = new BatchQueueLimit(budget.getLimitBytes(MemoryBudget.Pool.DEFERRED_BATCHES) / 2);
  }

  /** Returns a copy of {@code batch}, or null at the limit. */
  @Nullable ByteBuf holdBatch(ByteBuf batch, Replica.AppendCallback append) {
    if (!limit.admitBatch(append)) {
      return null;
    }
    limit.addBytes(batch.readableBytes() + OVERHEAD_BYTES);
    return Unpooled.copiedBuffer(batch);
  }

  /** Ends the charge for {@code copy}, which stays readable. */
  void releaseBatch(ByteBuf copy) {
    limit.addBytes(-(copy.writerIndex() + OVERHEAD_BYTES));
  }
}
