package io.quorumlog.monitoring.dashboard;

import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.monitoring.dashboard.BrokerLoss.FencingDecision;
import io.quorumlog.raft.Voter;
import io.quorumlog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  /** Keeps what stays true of {@code peerFailovers} after their controllers have stopped. */
  void adoptFailovers(List<Failover> peerFailovers) {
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
        losses.addLast(newLosses.getLast());
        if (losses.size() > MAX_FAILOVER_COUNT) {
          losses.removeFirst();
        }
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
    if (lastLeaderId != Voter.NO_LEADER && leaderEpoch != lastLeaderEpoch) {
      completedFailovers.add(
          new Failover(
              "epoch-" + leaderEpoch,
              leaderId,
              leaderId == nodeId,
              convertToWallClock(startNanos),
              "Controller %d was elected".formatted(leaderId),
              "It leads epoch %d, after controller %d.".formatted(leaderEpoch, lastLeaderId),
              null,
              leaderLossNanos == null
                  ? List.of()
                  : List.of(new Failover.Phase("election", nanos - startNanos)),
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
