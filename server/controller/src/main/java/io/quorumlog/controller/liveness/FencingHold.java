package io.quorumlog.controller.liveness;

import io.quorumlog.controller.liveness.FencingDecision.Failure;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.PauseAwareClock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * Decides how long failures wait before their fencing. For one tick they wait together for missing
 * reports and echoes, so that the brokers of one machine or rack share a batch. After that, each
 * waits only for the echoes of its own peers, and the others are fenced meanwhile.
 */
final class FencingHold {
  /** Second entries for this many brokers take about a tick (journal/time-at-full-size.md). */
  private static final int FAILURES_PER_HOLD_TICK = 8;

  private static final int MAX_HOLD_TICK_COUNT = 8;

  private static final class HeldFailure {
    final long startNanos;
    Failure failure;
    boolean awaitsEcho;

    /** When the wait for echoes ends. It follows the size of the largest batch since the start. */
    long deadlineNanos;

    HeldFailure(Failure failure, long startNanos) {
      this.failure = failure;
      this.startNanos = startNanos;
    }
  }

  private final EventLoop loop;
  private final PauseAwareClock clock;
  private final SurvivalCheck survivalCheck;
  private final long tickNanos;
  private final Runnable evaluationTrigger;
  private final List<HeldFailure> heldFailures = new ArrayList<>();
  private Map<UUID, HeldFailure> heldByIncarnationId = new HashMap<>();

  /** Batches are half a tick apart. */
  private long nextBatchNanos = PauseAwareClock.NEVER;

  /** {@code evaluationTrigger} runs when a hold may have ended between two ticks. */
  FencingHold(
      EventLoop loop,
      PauseAwareClock clock,
      SurvivalCheck survivalCheck,
      long tickNanos,
      Runnable evaluationTrigger) {
    this.loop = loop;
    this.clock = clock;
    this.survivalCheck = survivalCheck;
    this.tickNanos = tickNanos;
    this.evaluationTrigger = evaluationTrigger;
  }

  boolean isEmpty() {
    return heldFailures.isEmpty();
  }

  boolean containsProcess(UUID incarnationId) {
    return heldByIncarnationId.containsKey(incarnationId);
  }

  void clearFailures() {
    heldFailures.clear();
    heldByIncarnationId.clear();
  }

  /**
   * Holds exactly {@code failures} from now on.
   *
   * @param submittedCount the number of further failures, whose fencing has yet to commit
   */
  void setFailures(List<Failure> failures, int submittedCount) {
    long nowNanos = clock.getNanos();
    int tickCount =
        Math.min(
            1 + (failures.size() + submittedCount) / FAILURES_PER_HOLD_TICK, MAX_HOLD_TICK_COUNT);
    Map<UUID, HeldFailure> previous = heldByIncarnationId;
    heldByIncarnationId = new HashMap<>();
    heldFailures.clear();
    boolean hasNewFailure = false;
    for (Failure failure : failures) {
      HeldFailure held = previous.get(failure.broker().incarnationId());
      if (held == null) {
        held = new HeldFailure(failure, nowNanos);
        hasNewFailure = true;
      }
      held.failure = failure;
      held.deadlineNanos = Math.max(held.deadlineNanos, held.startNanos + tickCount * tickNanos);
      heldFailures.add(held);
      heldByIncarnationId.put(failure.broker().incarnationId(), held);
    }
    if (hasNewFailure) {
      loop.schedule(tickNanos, evaluationTrigger);
      if (nowNanos < nextBatchNanos) {
        loop.schedule(nextBatchNanos - nowNanos, evaluationTrigger);
      }
    }
  }

  /**
   * Removes and returns the failures to fence now.
   *
   * @param awaitsReports whether reports on any broker that has just disconnected are still due
   */
  List<Failure> takeDueFailures(boolean awaitsReports, ClusterImage image) {
    long nowNanos = clock.getNanos();
    if (heldFailures.isEmpty() || nowNanos < nextBatchNanos) {
      return List.of();
    }
    boolean isIncomplete = awaitsReports;
    long firstStartNanos = nowNanos;
    for (HeldFailure held : heldFailures) {
      held.awaitsEcho = nowNanos < held.deadlineNanos && awaitsEcho(held, image);
      isIncomplete |= held.awaitsEcho;
      firstStartNanos = Math.min(firstStartNanos, held.startNanos);
    }
    if (isIncomplete && nowNanos - firstStartNanos < tickNanos) {
      return List.of();
    }
    List<Failure> dueFailures = new ArrayList<>();
    List<HeldFailure> candidates = List.copyOf(heldFailures);
    heldFailures.clear();
    for (HeldFailure held : candidates) {
      if (held.awaitsEcho) {
        heldFailures.add(held);
      } else {
        dueFailures.add(held.failure);
        heldByIncarnationId.remove(held.failure.broker().incarnationId());
        nextBatchNanos = nowNanos + tickNanos / 2;
      }
    }
    if (!dueFailures.isEmpty() && !heldFailures.isEmpty()) {
      loop.schedule(tickNanos / 2, evaluationTrigger);
    }
    return dueFailures;
  }

  /**
   * The peers whose echoes are late on a saturated machine have late heartbeats too, so the longer
   * wait of a large batch includes silent ones, unless they have failed.
   */
  private boolean awaitsEcho(HeldFailure held, ClusterImage image) {
    boolean isBatchLarge = held.deadlineNanos - held.startNanos > tickNanos;
    return survivalCheck.awaitsEcho(
        held.failure.broker(),
        image,
        peer ->
            isBatchLarge
                && peer.state() != BrokerRegistration.State.FENCED
                && !containsProcess(peer.incarnationId()));
  }
}
