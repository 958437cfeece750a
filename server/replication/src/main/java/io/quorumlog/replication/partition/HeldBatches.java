package io.quorumlog.replication.partition;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.runtime.MemoryBudget;
import org.jspecify.annotations.Nullable;

/** Bounds the copies of produced batches that wait for a check before their append. */
public final class HeldBatches {
  /** Charged for each batch, so that the byte limit also bounds the count. */
  private static final int OVERHEAD_BYTES = 512;

  private final long maxHeldBytes;
  private long heldBytes;

  public HeldBatches(MemoryBudget budget) {
    this.maxHeldBytes = budget.getLimitBytes(MemoryBudget.Pool.DEFERRED_BATCHES) / 2;
  }

  /** Returns a copy of {@code batch}, or null at the limit. */
  @Nullable ByteBuf holdBatch(ByteBuf batch) {
    if (heldBytes >= maxHeldBytes) {
      return null;
    }
    heldBytes += batch.readableBytes() + OVERHEAD_BYTES;
    return Unpooled.copiedBuffer(batch);
  }

  /** Ends the charge for {@code copy}, which stays readable. */
  void releaseBatch(ByteBuf copy) {
    heldBytes -= copy.writerIndex() + OVERHEAD_BYTES;
  }
}
