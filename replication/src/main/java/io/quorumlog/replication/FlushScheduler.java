package io.quorumlog.replication;

import io.quorumlog.runtime.EventLoop;
import io.quorumlog.storage.LogStore;
import java.util.ArrayDeque;

/**
 * The load-adaptive tick that decides when the WAL is synced and peer links are flushed.
 *
 * <p>Under light load a tick runs as soon as the available input is handled. Under heavy load ticks
 * keep a minimum interval, and if syncs are shorter than that interval, the flush follows the sync:
 * one frame per peer then carries both the new batches and the acknowledgements.
 */
final class FlushScheduler {
  /** The interval grows linearly from zero to its maximum between these rates. */
  private static final double LIGHT_BATCHES_PER_SECOND = 1_000;

  private static final double HEAVY_BATCHES_PER_SECOND = 8_000;

  private final EventLoop loop;
  private final LogStore store;
  private final long maxIntervalNanos;
  private final ArrayDeque<PeerLink> linksToFlush = new ArrayDeque<>();
  private final Runnable tickTask = this::runTick;
  private long intervalNanos;
  private long lastTickNanos;
  private boolean tickScheduled;
  private boolean syncNeeded;
  private boolean flushAwaitsSync;
  private long syncStartNanos = LivenessClock.NEVER;
  private long lastSyncDurationNanos;
  private long batchCount;
  private long sampleStartNanos;
  private double batchesPerSecond;

  FlushScheduler(EventLoop loop, LogStore store, long maxIntervalNanos) {
    this.loop = loop;
    this.store = store;
    this.maxIntervalNanos = maxIntervalNanos;
    this.sampleStartNanos = loop.getNanos();
  }

  /** Counts one append to a log toward the load. */
  void countAppend() {
    batchCount++;
  }

  /** Derives the tick interval from the load since the previous call. */
  void adaptInterval() {
    long nowNanos = loop.getNanos();
    double sampleRate = batchCount * 1e9 / Math.max(1, nowNanos - sampleStartNanos);
    batchesPerSecond = (batchesPerSecond + sampleRate) / 2;
    batchCount = 0;
    sampleStartNanos = nowNanos;
    double load =
        (batchesPerSecond - LIGHT_BATCHES_PER_SECOND)
            / (HEAVY_BATCHES_PER_SECOND - LIGHT_BATCHES_PER_SECOND);
    intervalNanos = (long) (maxIntervalNanos * Math.clamp(load, 0.0, 1.0));
  }

  void requestSync() {
    syncNeeded = true;
    scheduleTick();
  }

  /** Flushes {@code link} with the next tick. The link calls this once per flush. */
  void enqueueLink(PeerLink link) {
    linksToFlush.add(link);
    scheduleTick();
  }

  /** Flushes the links after a sync, whose acknowledgements are on the path of every produce. */
  void handleSync() {
    if (syncStartNanos != LivenessClock.NEVER) {
      lastSyncDurationNanos = loop.getNanos() - syncStartNanos;
      syncStartNanos = LivenessClock.NEVER;
    }
    flushLinks();
  }

  private void scheduleTick() {
    if (tickScheduled) {
      return;
    }
    tickScheduled = true;
    long delayNanos = intervalNanos == 0 ? 0 : lastTickNanos + intervalNanos - loop.getNanos();
    if (delayNanos <= 0) {
      loop.execute(tickTask);
    } else {
      loop.schedule(delayNanos, tickTask);
    }
  }

  private void runTick() {
    tickScheduled = false;
    lastTickNanos = loop.getNanos();
    boolean startsSync = syncNeeded && store.getSyncedPosition() < store.getAppendedPosition();
    syncNeeded = false;
    if (startsSync) {
      if (syncStartNanos == LivenessClock.NEVER) {
        syncStartNanos = lastTickNanos;
      }
      store.requestSync();
    }
    if (startsSync && !flushAwaitsSync && lastSyncDurationNanos < intervalNanos) {
      // If this sync turns out to be slow, the next tick sends without it.
      flushAwaitsSync = true;
      scheduleTick();
    } else {
      flushLinks();
    }
  }

  private void flushLinks() {
    flushAwaitsSync = false;
    for (int remaining = linksToFlush.size(); remaining > 0; remaining--) {
      linksToFlush.remove().handleTick();
    }
  }
}
