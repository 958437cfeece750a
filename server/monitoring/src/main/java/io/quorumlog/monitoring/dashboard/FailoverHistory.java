package io.quorumlog.monitoring.dashboard;

import io.quorumlog.common.Timing;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.monitoring.dashboard.BrokerLoss.FencingDecision;
import io.quorumlog.raft.Voter;
import io.quorumlog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest failovers that this controller has seen or has learned from the others. Confined to
 * the monitoring loop; callers pass the time of each event.
 */
final class FailoverHistory {
  private static final int MAX_FAILOVER_COUNT = 100;

  /**
   * A longer gap between samples is a pause. Events that follow it this closely may have occurred
   * during it.
   */
  private static final long MAX_SAMPLE_GAP_NANOS = 2 * Timing.POLL_INTERVAL_NANOS;

  /** A controller that was paused or cut off dates a failover too late, and never too early. */
  private static final Comparator<Failover> MOST_ACCURATE_FIRST =
      Comparator.comparing((Failover failover) -> !failover.isObservedByActive())
          .thenComparingLong(Failover::startMillis);

  private final int nodeId;
  private final EventLoop loop;
  private final ArrayDeque<BrokerLoss> losses = new ArrayDeque<>();
  private final Map<Integer, FencingDecision> decisionsByBroker = new HashMap<>();

  /** This controller's elections, and the completed failovers that the others have reported. */
  private final List<Failover> completedFailovers = new ArrayList<>();

  private final Map<String, String> reasonsById = new HashMap<>();
  private int lastLeaderId = Voter.NO_LEADER;
  private int lastLeaderEpoch;
  private @Nullable Long leaderLossNanos;

  /** The metadata below this offset was committed before this process knew an active controller. */
  private long replayEndOffset = Long.MAX_VALUE;

  private @Nullable Long lastSampleNanos;
  private @Nullable Long lastPauseEndNanos;

  FailoverHistory(int nodeId, EventLoop loop) {
    this.nodeId = nodeId;
    this.loop = loop;
  }

  /** Returns the best account of each failover, here or in {@code peerFailovers}, newest first. */
  List<Failover> listFailovers(List<Failover> peerFailovers) {
    return Stream.of(
            losses.stream().map(BrokerLoss::describeFailover).toList(),
            completedFailovers,
            peerFailovers)
        .flatMap(List::stream)
        .collect(
            Collectors.toMap(
                Failover::id, failover -> failover, BinaryOperator.minBy(MOST_ACCURATE_FIRST)))
        .values()
        .stream()
        .map(
            failover ->
                failover.withReason(reasonsById.getOrDefault(failover.id(), failover.reason())))
        .sorted(
            Comparator.comparingLong(Failover::startMillis).reversed().thenComparing(Failover::id))
        .limit(MAX_FAILOVER_COUNT)
        .toList();
  }

  /**
   * Keeps the completed {@code peerFailovers} and follows the unfinished ones, because their
   * controllers may stop.
   */
  void adoptFailovers(List<Failover> peerFailovers, ClusterImage image) {
    for (Failover failover : peerFailovers) {
      if (failover.reason() != null) {
        reasonsById.putIfAbsent(failover.id(), failover.reason());
      }
    }
    List<Failover> latest = listFailovers(peerFailovers);
    reasonsById.keySet().retainAll(latest.stream().map(Failover::id).collect(Collectors.toSet()));
    completedFailovers.clear();
    latest.stream()
        .filter(failover -> failover.currentPhase() == null)
        .forEach(completedFailovers::add);
    if (image.getEndOffset() >= replayEndOffset) {
      resumeLosses(latest, image);
    }
  }

  /** Follows each broker's newest loss in {@code latest}, unless this controller already does. */
  private void resumeLosses(List<Failover> latest, ClusterImage image) {
    Set<Integer> visitedNodeIds = new HashSet<>();
    for (Failover failover : latest) {
      if (visitedNodeIds.add(failover.nodeId())
          && losses.stream().noneMatch(loss -> loss.getId().equals(failover.id()))) {
        BrokerLoss loss =
            BrokerLoss.resumeFailover(failover, image, loop.getNanos(), loop.getWallClockMillis());
        if (loss != null) {
          addLoss(loss);
        }
      }
    }
  }

  private void addLoss(BrokerLoss loss) {
    losses.addLast(loss);
    if (losses.size() > MAX_FAILOVER_COUNT) {
      losses.removeFirst();
    }
  }

  /** Records that this process runs. Called every {@link Timing#POLL_INTERVAL_NANOS}. */
  void recordSample(long nanos) {
    if (isSampleOverdue(nanos)) {
      lastPauseEndNanos = nanos;
    }
    lastSampleNanos = nanos;
  }

  /**
   * Returns whether a pause of this process may have falsified a duration from {@code startNanos}.
   */
  boolean wasPausedSince(long startNanos) {
    return isSampleOverdue(loop.getNanos())
        || (lastPauseEndNanos != null && startNanos - lastPauseEndNanos < MAX_SAMPLE_GAP_NANOS);
  }

  private boolean isSampleOverdue(long nanos) {
    return lastSampleNanos != null && nanos - lastSampleNanos > MAX_SAMPLE_GAP_NANOS;
  }

  /** Records how much metadata the active controller has applied. */
  void recordActiveOffset(long endOffset) {
    replayEndOffset = Math.min(replayEndOffset, endOffset);
  }

  void handleDecision(BrokerRegistration broker, String reason, long nanos) {
    // A decision is repeated until its batch has committed.
    decisionsByBroker.merge(
        broker.brokerId(),
        new FencingDecision(broker.brokerEpoch(), nanos, reason),
        (first, _) -> first);
  }

  /** Returns the losses that {@code delta} begins. */
  List<BrokerLoss> handleDelta(MetadataDelta delta, long nanos) {
    List<BrokerLoss> newLosses = new ArrayList<>();
    // A restarted controller replays old losses, whose times are unknown.
    for (int brokerId :
        delta.previousImage().getEndOffset() < replayEndOffset
            ? List.<Integer>of()
            : delta.changedBrokerIds()) {
      BrokerRegistration previous = delta.previousImage().getBroker(brokerId);
      BrokerRegistration current = delta.image().getBroker(brokerId);
      if (previous == null || current == null || previous.state() == current.state()) {
        continue;
      }
      FencingDecision decision = decisionsByBroker.remove(brokerId);
      if (previous.state() == State.ACTIVE) {
        boolean isFencing =
            current.state() == State.FENCED && current.brokerEpoch() == previous.brokerEpoch();
        losses.stream().filter(loss -> loss.getBrokerId() == brokerId).forEach(BrokerLoss::abandon);
        newLosses.add(
            new BrokerLoss(
                delta,
                brokerId,
                isFencing
                    ? BrokerLoss.Cause.FENCING
                    : current.state() == State.FENCED
                        ? BrokerLoss.Cause.RESTART
                        : BrokerLoss.Cause.SHUTDOWN,
                isFencing ? decision : null,
                nanos,
                convertToWallClock(nanos)));
        addLoss(newLosses.getLast());
      }
    }
    losses.forEach(loss -> loss.handleImage(delta.image(), nanos));
    return newLosses;
  }

  void handleLeaderChange(int leaderEpoch, int leaderId, long nanos) {
    decisionsByBroker.clear();
    long startNanos = Objects.requireNonNullElse(leaderLossNanos, nanos);
    if (leaderId == Voter.NO_LEADER) {
      leaderLossNanos = startNanos;
      return;
    }
    if (leaderId == nodeId) {
      recordActiveOffset(0);
    }
    boolean knowsPredecessor = lastLeaderId != Voter.NO_LEADER;
    // The first leader that a process learns of may be an old one, unless it is this controller.
    // The election of epoch 1 forms the cluster, and is no failover.
    if (knowsPredecessor ? leaderEpoch != lastLeaderEpoch : leaderId == nodeId && leaderEpoch > 1) {
      boolean isStartUnknown = !knowsPredecessor || wasPausedSince(startNanos);
      completedFailovers.add(
          new Failover(
              "epoch-" + leaderEpoch,
              leaderId,
              leaderId == nodeId && !isStartUnknown,
              convertToWallClock(startNanos),
              "Controller %d was elected".formatted(leaderId),
              knowsPredecessor
                  ? "It leads epoch %d, after controller %d.".formatted(leaderEpoch, lastLeaderId)
                  : "It leads epoch %d.".formatted(leaderEpoch),
              null,
              leaderLossNanos == null && knowsPredecessor
                  ? List.of()
                  : List.of(
                      new Failover.Phase("election", isStartUnknown ? null : nanos - startNanos)),
              null));
    }
    lastLeaderId = leaderId;
    lastLeaderEpoch = leaderEpoch;
    leaderLossNanos = null;
  }

  private long convertToWallClock(long nanos) {
    return loop.getWallClockMillis() - TimeUnit.NANOSECONDS.toMillis(loop.getNanos() - nanos);
  }
}
