package io.quorumlog.storage.engine;

import io.quorumlog.common.Timing;

/** Accounts for the producer state that the event loop holds, and decides what to evict. */
final class ProducerMemory {
  private final ProducerLimits limits;
  private final RunningClock clock;
  private final GrowthLimit growth;
  private long usedBytes;

  /** Whether evicting the idle producers did not suffice after the last checkpoint. */
  private boolean evictsActiveProducers;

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

  /** Returns the time before which a producer must have last written to be evicted. */
  long getEvictionCutoffMillis() {
    return evictsActiveProducers
        ? Long.MAX_VALUE
        : clock.getMillis() - Timing.PRODUCER_RETRY_PERIOD_MILLIS;
  }

  /** Returns whether a second pass over the logs must follow, which spares no spilled producer. */
  boolean finishEvictionPass() {
    evictsActiveProducers = !evictsActiveProducers && needsEviction();
    return evictsActiveProducers;
  }
}
