package io.quorumlog.storage.engine;

import io.quorumlog.common.Timing;

/** Accounts for the producer state that the event loop holds, and decides what to evict. */
final class ProducerMemory {
  /** What a pass over the logs evicts. Each runs only if the passes before it did not suffice. */
  enum EvictionPass {
    IDLE_PRODUCERS,
    /** All but a producer's newest batch. Only a retry then needs a disk read. */
    OLDER_BATCHES,
    /** All producers of the logs that check no sequences, as followers do not. */
    FOLLOWED_LOGS,
    ALL_PRODUCERS
  }

  private final ProducerLimits limits;
  private final RunningClock clock;
  private final GrowthLimit growth;
  private long usedBytes;

  private EvictionPass pass = EvictionPass.IDLE_PRODUCERS;

  ProducerMemory(ProducerLimits limits, RunningClock clock) {
    this.limits = limits;
    this.clock = clock;
    this.growth = new GrowthLimit(limits.checkpointGrowthBytes(), limits.maxGrowthBytes());
  }

  GrowthLimit getGrowth() {
    return growth;
  }

  long getUsedBytes() {
    return usedBytes;
  }

  /** Records the effect of appends, which only a checkpoint can make evictable. */
  void addAppendedBytes(long changeBytes) {
    usedBytes += changeBytes;
    growth.addGrowth(changeBytes);
  }

  void addBytes(long changeBytes) {
    usedBytes += changeBytes;
  }

  boolean needsEviction() {
    return usedBytes > limits.cacheBytes();
  }

  EvictionPass getEvictionPass() {
    return pass;
  }

  /** Returns the time before which an idle producer has last written. */
  long getIdleCutoffMillis() {
    return clock.getMillis() - Timing.PRODUCER_RETRY_PERIOD_MILLIS;
  }

  /** Returns whether another pass over the logs must follow. */
  boolean finishEvictionPass() {
    pass =
        switch (needsEviction() ? pass : EvictionPass.ALL_PRODUCERS) {
          case IDLE_PRODUCERS -> EvictionPass.OLDER_BATCHES;
          case OLDER_BATCHES -> EvictionPass.FOLLOWED_LOGS;
          case FOLLOWED_LOGS -> EvictionPass.ALL_PRODUCERS;
          case ALL_PRODUCERS -> EvictionPass.IDLE_PRODUCERS;
        };
    return pass != EvictionPass.IDLE_PRODUCERS;
  }
}
