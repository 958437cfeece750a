package io.quorumlog.replication.tick;

import io.quorumlog.common.DurationHistogram;
import io.quorumlog.replication.Replicas;
import io.quorumlog.replication.WriteStage;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Timer;
import io.quorumlog.storage.LogStore;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The load-adaptive tick that decides when batches are sent to peers and when the WAL is synced.
 *
 * <p>A tick sends the new batches, waits briefly for those of the peers, and then syncs them all.
 * With spare CPU time it runs as soon as the available input is handled, and does not wait. Under
 * pressure ticks fall on the multiples of an interval on the {@link TickClock}. Peers thus tick
 * together, so a write waits for one tick instead of one on the leader and one on the follower.
 */
public final class FlushScheduler {

  /** Keeps a rounding or an adjustment of the clock from putting the input after its tick. */
  private static final long INPUT_LEAD_NANOS = 100_000;

  private final EventLoop loop;
  private final LogStore store;
  private final TickInterval interval;
  private final TickClock clock;
  private final ArrayDeque<Runnable> linkFlushes = new ArrayDeque<>();
  private final Trigger tickTrigger = new Trigger(this::runTick);
  private final Trigger flushTrigger = new Trigger(this::flushAndSync);
  private final Trigger syncTrigger = new Trigger(this::startSync);

  private final Map<WriteStage, DurationHistogram> stageDurations = new EnumMap<>(WriteStage.class);
  private long firstFlushRequestNanos;

  /** The multiple of the interval at which the last tick was due. */
  private long tickStartNanos;

  /** The links that have delivered a frame in this tick, and in the one before. */
  private int activeLinkCount;

  private int previousActiveLinkCount;

  /** The higher count of the last two ticks, because a peer may have twice the interval. */
  private int expectedLinkCount;

  public FlushScheduler(EventLoop loop, LogStore store, TickInterval interval, TickClock clock) {
    this.loop = loop;
    this.store = store;
    this.interval = interval;
    this.clock = clock;
  }

  /** Syncs the WAL with the next tick. */
  public void requestSync() {
    if (!tickTrigger.isPending() || interval.getNanos() == 0) {
      scheduleTick();
    }
  }

  /** Counts an append toward the load. A full batch does not wait for the tick. */
  public void recordAppend(int batchBytes) {
    interval.countAppend();
    if (batchBytes >= Replicas.MIN_FULL_BATCH_BYTES && interval.getNanos() > 0) {
      flushTrigger.runWithin(0);
    }
  }

  /** Shortens the ticks, including the pending one, because a local replica has a new leader. */
  public void handleLeaderChange() {
    interval.handleLeaderChange(loop.getNanos());
    flushTrigger.runWithin(0);
    scheduleTick();
  }

  /** Runs {@code flush} with the next tick. A link calls this once per flush. */
  public void enqueueFlush(Runnable flush) {
    if (linkFlushes.isEmpty()) {
      firstFlushRequestNanos = loop.getNanos();
    }
    linkFlushes.add(flush);
    requestSync();
  }

  /**
   * Schedules the sync for a frame that a link has delivered. A late frame gets a sync of its own,
   * because waiting for the next tick would add a whole interval to the slowest writes. A link's
   * further frames in one unstretched interval wait for the next tick.
   *
   * @param lastCountedTickNanos what this method last returned to the link
   */
  public long handlePeerFrame(long lastCountedTickNanos) {
    long nowNanos = clock.getNanos();
    long startNanos = interval.roundDown(nowNanos);
    long peerStartNanos = interval.roundDownUnstretched(nowNanos);
    if (interval.getNanos() == 0 || peerStartNanos == lastCountedTickNanos) {
      requestSync();
      return lastCountedTickNanos;
    }
    if (peerStartNanos != startNanos) {
      syncTrigger.runWithin(interval.getSyncDelayNanos());
    } else if (startNanos == tickStartNanos) {
      activeLinkCount++;
      scheduleSync();
    } else {
      beginTick(startNanos);
      activeLinkCount++;
      tickTrigger.runWithin(0);
    }
    return peerStartNanos;
  }

  /**
   * Returns when input for a tick is next due, on the loop's clock, or 0 if nothing waits for
   * ticks.
   */
  public long getNextInputNanos() {
    if (interval.getNanos() == 0) {
      return 0;
    }
    long nowNanos = clock.getNanos() + INPUT_LEAD_NANOS;
    long stepNanos = interval.getInputStepNanos();
    return loop.getNanos() + stepNanos - Math.floorMod(nowNanos, stepNanos);
  }

  /** Returns how short of CPU time this broker is, from 0 to 5. */
  public int getPressureGrade() {
    return interval.getPressureGrade();
  }

  /** Records how long a peer took to acknowledge a frame. */
  public void recordAckLatency(long latencyNanos) {
    interval.recordAckLatency(latencyNanos);
  }

  public void recordStage(WriteStage stage, long durationNanos) {
    stageDurations.computeIfAbsent(stage, _ -> new DurationHistogram()).recordNanos(durationNanos);
  }

  public Map<WriteStage, DurationHistogram> getStageDurations() {
    return Map.copyOf(stageDurations);
  }

  private void scheduleTick() {
    long nowNanos = clock.getNanos();
    tickTrigger.runWithin(interval.roundDown(nowNanos) + interval.getNanos() - nowNanos);
  }

  private void beginTick(long startNanos) {
    tickStartNanos = startNanos;
    expectedLinkCount = Math.max(activeLinkCount, previousActiveLinkCount);
    previousActiveLinkCount = activeLinkCount;
    activeLinkCount = 0;
  }

  private void runTick() {
    long startNanos = interval.roundDown(clock.getNanos());
    if (startNanos != tickStartNanos) {
      beginTick(startNanos);
    }
    flushLinks();
    if (interval.getNanos() == 0) {
      startSync();
    } else {
      scheduleSync();
      if (store.getSyncedPosition() < store.getAppendedPosition()) {
        // Deferred requests are read just before the next tick, too late to request it.
        requestSync();
      }
    }
  }

  private void flushLinks() {
    if (!linkFlushes.isEmpty()) {
      recordStage(WriteStage.TICK, loop.getNanos() - firstFlushRequestNanos);
    }
    for (int remaining = linkFlushes.size(); remaining > 0; remaining--) {
      linkFlushes.remove().run();
    }
  }

  private void flushAndSync() {
    flushLinks();
    startSync();
  }

  private void scheduleSync() {
    if (activeLinkCount >= expectedLinkCount) {
      syncTrigger.runWithin(0);
    } else if (activeLinkCount == 0) {
      syncTrigger.runWithin(interval.getLeaderSyncDelayNanos());
    } else {
      syncTrigger.runWithin(interval.getSyncDelayNanos());
    }
  }

  private void startSync() {
    if (store.getSyncedPosition() < store.getAppendedPosition()) {
      store.requestSync();
    }
  }

  /** Runs an action once for all the requests that precede it. */
  private final class Trigger {
    private final Runnable task;
    private @Nullable Timer timer;
    private long deadlineNanos;
    private boolean queued;

    Trigger(Runnable action) {
      task =
          () -> {
            timer = null;
            queued = false;
            action.run();
          };
    }

    boolean isPending() {
      return queued || timer != null;
    }

    /** Without a delay, runs after the available input. An earlier deadline stays. */
    void runWithin(long delayNanos) {
      long nowNanos = loop.getNanos();
      if (queued || (timer != null && deadlineNanos <= nowNanos + delayNanos)) {
        return;
      }
      if (timer != null) {
        timer.cancel();
      }
      deadlineNanos = nowNanos + delayNanos;
      if (delayNanos <= 0) {
        queued = true;
        loop.execute(task);
      } else {
        timer = loop.schedule(delayNanos, task);
      }
    }
  }
}
