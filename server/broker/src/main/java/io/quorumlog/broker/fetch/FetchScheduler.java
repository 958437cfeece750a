package io.quorumlog.broker.fetch;

import io.quorumlog.protocol.RequestContext;
import io.quorumlog.replication.Replicas;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Timer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Decides when woken fetches examine their sessions. Under light load they do so after the
 * available input. On a busy broker they do so together, shortly after the first commit of a
 * replication tick, so that a consumer gets one response for the acknowledgements of all followers.
 * After a run with many small responses, one tick is skipped: a response costs the broker and the
 * consumer far more than a record in it does.
 */
final class FetchScheduler {
  /** A run waits for further commits for the tick interval divided by this. */
  private static final int COMMIT_DELAY_DIVISOR = 8;

  /**
   * Each small response of a run postpones the next run by up to this time, about 15 times what it
   * costs the broker, the consumer and the network between them.
   */
  private static final long INTERVAL_PER_RESPONSE_NANOS = 2_000_000;

  /**
   * This many skip a tick of any length, because only a shortage of CPU time makes ticks so long,
   * and fetches are most of a busy broker's messages.
   */
  private static final int MANY_RESPONSE_COUNT = 12;

  /** The records of a larger response cost more than its round trip, so waiting saves little. */
  private static final int MAX_SMALL_RESPONSE_BYTES = 16 << 10;

  /** Bounds the responses of one loop iteration, which other input waits for. */
  private static final int FETCHES_PER_SLICE = 128;

  private final EventLoop loop;
  private final long maxIntervalNanos;
  private final Replicas replicas;
  private final ArrayDeque<PendingFetch> wokenFetches = new ArrayDeque<>();
  private final Runnable runTask = this::runWokenFetches;
  private long earliestRunNanos;
  private long lastRunNanos;
  private int smallResponseCount;
  private boolean skipsTicks;
  private @Nullable Timer timer;

  /** Whether the time of the next run is final. */
  private boolean runScheduled;

  FetchScheduler(EventLoop loop, Replicas replicas, long maxIntervalNanos) {
    this.loop = loop;
    this.replicas = replicas;
    this.maxIntervalNanos = maxIntervalNanos;
  }

  void enqueueFetch(PendingFetch fetch) {
    wokenFetches.add(fetch);
    if (!runScheduled) {
      scheduleFetches();
    }
  }

  private void scheduleFetches() {
    long tickNanos = replicas.getTickIntervalNanos();
    if (tickNanos == 0) {
      cancelTimer();
      runScheduled = true;
      loop.execute(runTask);
      return;
    }
    long commitDelayNanos = tickNanos / COMMIT_DELAY_DIVISOR;
    long remainingNanos = earliestRunNanos - loop.getNanos();
    if (remainingNanos <= commitDelayNanos) {
      runScheduled = true;
      scheduleRun(commitDelayNanos);
    } else if (timer == null) {
      // A long run would delay a tick, so it waits for the commits of the next one if there are
      // any.
      scheduleRun(remainingNanos + (skipsTicks ? tickNanos : 0));
    }
  }

  /** The request that follows a small response would wait for a tick, so it is read with that. */
  void recordResponse(FetchSession session, RequestContext context, FetchPass pass) {
    session.answeredRunNanos = lastRunNanos;
    boolean isSmall = pass.getRecordBytes() <= MAX_SMALL_RESPONSE_BYTES;
    smallResponseCount += isSmall ? 1 : 0;
    context.setInputPaced(isSmall && !pass.isUrgent());
  }

  /** Returns whether {@code session} has had its response of the current interval. */
  boolean isAnsweredInTick(FetchSession session) {
    return session.answeredRunNanos == lastRunNanos && loop.getNanos() < earliestRunNanos;
  }

  private void scheduleRun(long delayNanos) {
    cancelTimer();
    timer = loop.schedule(delayNanos, runTask);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void runWokenFetches() {
    cancelTimer();
    runScheduled = true;
    lastRunNanos = loop.getNanos();
    smallResponseCount = 0;
    runSlice(wokenFetches.size());
  }

  private void runSlice(int remainingCount) {
    for (int count = Math.min(remainingCount, FETCHES_PER_SLICE); count > 0; count--) {
      wokenFetches.remove().handleTick();
    }
    runScheduled = remainingCount > FETCHES_PER_SLICE;
    if (runScheduled) {
      loop.execute(() -> runSlice(remainingCount - FETCHES_PER_SLICE));
    } else {
      planNextRun();
      if (!wokenFetches.isEmpty()) {
        scheduleFetches();
      }
    }
  }

  private void planNextRun() {
    long tickNanos = replicas.getTickIntervalNanos();
    long intervalNanos = 2 * tickNanos;
    long justifiedNanos = smallResponseCount * INTERVAL_PER_RESPONSE_NANOS;
    skipsTicks =
        tickNanos > 0
            && intervalNanos <= maxIntervalNanos
            && (intervalNanos <= justifiedNanos || smallResponseCount >= MANY_RESPONSE_COUNT);
    if (skipsTicks) {
      // Other brokers choose the same multiples, so a consumer wakes once for all their responses.
      earliestRunNanos = (lastRunNanos / intervalNanos + 1) * intervalNanos;
    } else {
      // Less than a tick, so that a late run does not make all later ones late.
      earliestRunNanos = lastRunNanos + tickNanos * 3 / 4;
    }
  }
}
