package io.quorumlog.tier;

import io.quorumlog.common.config.Settings;
import io.quorumlog.runtime.NodeRuntime;

/** The limits of the tier's heap. The transfers and the cache each get at most a tenth of it. */
public record TierMemory(int maxObjectBytes, int maxCacheBytes) {
  /** Takes that heap out of the budget, before the rest of the broker sizes its pools. */
  public static TierMemory reserveHeap(NodeRuntime runtime, Settings settings) {
    long shareBytes = runtime.getMaxHeapBytes() / 10;
    int transferCount = settings.get(TierSettings.TRANSFER_COUNT);
    var memory =
        new TierMemory(
            Math.clamp(shareBytes / transferCount, 1, settings.get(TierSettings.OBJECT_BYTES)),
            Math.clamp(shareBytes, 1, settings.get(TierSettings.CACHE_BYTES)));
    runtime.reserveHeap((long) transferCount * memory.maxObjectBytes + memory.maxCacheBytes);
    return memory;
  }
}
