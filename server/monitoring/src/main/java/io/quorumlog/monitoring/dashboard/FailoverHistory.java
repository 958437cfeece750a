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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest failovers since this controller started. Confined to the monitoring loop; callers pass
 * the time of each event.
 */
public final class FailoverHistory {
  /** Applies to broker losses and to elections separately. */
  private static final int MAX_FAILOVER_COUNT = 50;

  private final EventLoop loop;
  private final ArrayDeque<BrokerLoss> losses = new ArrayDeque<>();
  private final ArrayDeque<Failover> elections = new ArrayDeque<>();
  private final Map<Integer, FencingDecision> decisionsByBroker = new HashMap<>();
  private int lastLeaderId = Voter.NO_LEADER;
  private int lastLeaderEpoch;
  private @Nullable Long leaderLossNanos;

  FailoverHistory(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns the newest first. */
  public List<Failover> listFailovers() {
    long nowNanos = loop.getNanos();
    long nowMillis = loop.getWallClockMillis();
    return Stream.concat(
            losses.stream().map(loss -> loss.describeFailover(nowNanos, nowMillis)),
            elections.stream())
        .sorted(Comparator.comparingLong(Failover::startMillis).reversed())
        .toList();
  }

  void handleDecision(BrokerRegistration broker, String evidence, long nanos) {
    // A verdict is repeated until its batch has committed.
    decisionsByBroker.merge(
        broker.brokerId(),
        new FencingDecision(broker.brokerEpoch(), nanos, evidence),
        (first, _) -> first);
  }

  /** Returns the losses that {@code delta} begins. */
  List<BrokerLoss> handleDelta(MetadataDelta delta, long nanos) {
    List<BrokerLoss> newLosses = new ArrayList<>();
    // A restarted controller replays old losses, whose times are unknown.
    for (int brokerId :
        lastLeaderId == Voter.NO_LEADER ? List.<Integer>of() : delta.changedBrokerIds()) {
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
                    ? "was fenced"
                    : current.state() == State.FENCED ? "restarted" : "shut down",
                isFencing ? decision : null,
                nanos));
        addBounded(losses, newLosses.getLast());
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
    if (lastLeaderId != Voter.NO_LEADER && leaderEpoch != lastLeaderEpoch) {
      addBounded(
          elections,
          new Failover(
              loop.getWallClockMillis()
                  - TimeUnit.NANOSECONDS.toMillis(loop.getNanos() - startNanos),
              "Controller %d was elected".formatted(leaderId),
              "It leads epoch %d, after controller %d.".formatted(leaderEpoch, lastLeaderId),
              leaderLossNanos == null
                  ? List.of()
                  : List.of(new Failover.Phase("election", (nanos - startNanos) / 1e6)),
              null));
    }
    lastLeaderId = leaderId;
    lastLeaderEpoch = leaderEpoch;
    leaderLossNanos = null;
  }

  private static <T> void addBounded(ArrayDeque<T> entries, T entry) {
    entries.addLast(entry);
    if (entries.size() > MAX_FAILOVER_COUNT) {
      entries.removeFirst();
    }
  }
}
