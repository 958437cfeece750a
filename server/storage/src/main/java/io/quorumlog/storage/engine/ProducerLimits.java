package io.quorumlog.storage.engine;

import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.storage.StorageSettings;

/**
 * Divides the heap for producer state. The event loop holds at most {@code cacheBytes} plus {@code
 * maxGrowthBytes}, and the checkpoint worker at most {@code spillBytes} plus {@code
 * maxGrowthBytes}.
 *
 * @param cacheBytes above it, the event loop evicts producers that have been spilled
 * @param checkpointGrowthBytes the growth at which a checkpoint starts. New producers wait at twice
 *     that.
 * @param maxGrowthBytes the growth at which all appends wait for a checkpoint. It leaves room for a
 *     follower whose checkpoints are slower than its leader's.
 * @param spillBytes the size at which a checkpoint spills the state that it holds
 */
record ProducerLimits(
    long cacheBytes, long checkpointGrowthBytes, long maxGrowthBytes, long spillBytes) {

  /** All growth may be in one partition, whose producers one task then visits. */
  private static final long MAX_GROWTH_BYTES = 16 << 20;

  static ProducerLimits derive(Settings settings, MemoryBudget budget) {
    long poolBytes =
        Math.min(
            budget.getLimitBytes(MemoryBudget.Pool.PRODUCER_STATE),
            8L * settings.get(StorageSettings.CACHE_BYTES));
    long maxGrowthBytes = Math.min(MAX_GROWTH_BYTES, poolBytes / 3);
    return new ProducerLimits(
        poolBytes / 4,
        maxGrowthBytes / 5,
        maxGrowthBytes,
        Math.min(poolBytes / 16, settings.get(StorageSettings.CHECKPOINT_BYTES) / 8));
  }
}
