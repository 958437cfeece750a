package io.quorumlog.controller.liveness;

import io.quorumlog.common.DelayHistory;
import io.quorumlog.controller.liveness.SlowMachineBudget.Verdict;
import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.controllerclient.message.PeerObservation;
import io.quorumlog.metadata.BrokerRegistration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.IntFunction;

/**
 * Decides which live brokers are slow, from the latencies and steal times in their heartbeats. It
 * does no I/O, and serves one leadership. docs/failure-detection.md states the same rule for
 * operators.
 */
public final class SlowBrokerDetector {
  /** A slow broker recovers once it has spent this much more time within the limits than not. */
  private static final long RECOVERY_NANOS = DelayHistory.WINDOW_NANOS;

  /**
   * A broker that has recently recovered needs this many times its previous onset time, so one
   * whose latency comes and goes ends up in its ISRs.
   */
  private static final int ONSET_GROWTH_FACTOR = 4;

  /**
   * A broker's start leaves every {@link DelayHistory} in this time, and a new active controller
   * learns whether slowness is widespread.
   */
  private static final long WARMUP_NANOS = 2 * DelayHistory.WINDOW_NANOS;

  /**
   * The steal time at which a broker counts as starved, and the lower one at which a slow broker
   * still does. Its latency is no guide, because that falls as soon as its leaderships have moved.
   */
  private static final int ONSET_STEAL_PERCENT = 60;

  private static final int RECOVERY_STEAL_PERCENT = 30;

  private static final class History {
    final DelayHistory latencies = new DelayHistory();

    /** For how long the latency has contradicted the broker's state. */
    long evidenceNanos;

    /** The onset time that applies until {@link #repetitionEndNanos}. */
    long repeatedOnsetNanos;

    long repetitionEndNanos = Long.MIN_VALUE;

    long walPosition;
    long writeLatencyNanos;

    /** Until when the broker counts as one that syncs writes. */
    long writeEndNanos = Long.MIN_VALUE;
  }

  private final long minLatencyNanos;
  private final long onsetNanos;
  private final Map<Integer, History> histories = new HashMap<>();
  private final SlowMachineBudget latencyBudget = new SlowMachineBudget("a high latency", 50);

  /** Starved machines are the worst outliers, so milder ones must not use up their budget. */
  private final SlowMachineBudget stealBudget = new SlowMachineBudget("much steal time", 20);

  private final long startNanos;
  private long lastUpdateNanos;

  /** No broker with less than {@code minLatencyNanos} is slow, and with 0 none is. */
  public SlowBrokerDetector(long minLatencyNanos, LivenessTimeouts timeouts, long nowNanos) {
    this.startNanos = nowNanos;
    this.lastUpdateNanos = nowNanos;
    // A broker that stops is fenced before it can become slow.
    this.onsetNanos = 2 * timeouts.sessionNanos();
    this.minLatencyNanos = minLatencyNanos;
  }

  /**
   * Returns the successor of {@code slowBrokerIds}.
   *
   * @param heartbeats those of the unfenced brokers, by broker id. The others keep their state.
   */
  public SortedSet<Integer> updateSlowBrokers(
      Collection<BrokerRegistration> brokers,
      Set<Integer> slowBrokerIds,
      Map<Integer, Heartbeat> heartbeats,
      long nowNanos) {
    if (minLatencyNanos == 0) {
      return new TreeSet<>();
    }
    SortedSet<Integer> updatedIds = new TreeSet<>(slowBrokerIds);
    Set<Integer> candidateIds = new TreeSet<>();
    Set<Integer> exceedingIds = new TreeSet<>();
    Set<Integer> starvedIds = new TreeSet<>();
    Map<Integer, Long> referenceLatencies = collectReferenceLatencies(heartbeats, nowNanos);
    long fleetLatencyNanos = selectRank(referenceLatencies.values(), heartbeats.size() / 2);
    // A long round has observed no more than a short one.
    long elapsedNanos = Math.min(nowNanos - lastUpdateNanos, onsetNanos / 2);
    lastUpdateNanos = nowNanos;
    for (Heartbeat heartbeat : heartbeats.values()) {
      int brokerId = heartbeat.brokerId();
      History history = getHistory(brokerId);
      boolean isSlow = slowBrokerIds.contains(brokerId);
      if (heartbeat.timing().stealPercent()
          >= (isSlow ? RECOVERY_STEAL_PERCENT : ONSET_STEAL_PERCENT)) {
        starvedIds.add(brokerId);
      }
      boolean exceedsLimit =
          starvedIds.contains(brokerId)
              || exceedsLimit(heartbeat, fleetLatencyNanos, referenceLatencies, nowNanos);
      if (isSlow) {
        history.evidenceNanos =
            Math.max(0, history.evidenceNanos + (exceedsLimit ? -elapsedNanos : elapsedNanos));
        if (history.evidenceNanos >= RECOVERY_NANOS) {
          updatedIds.remove(brokerId);
          recordRecovery(history, nowNanos);
        }
      } else {
        history.evidenceNanos = exceedsLimit ? history.evidenceNanos + elapsedNanos : 0;
        if (history.evidenceNanos > getOnsetNanos(history, nowNanos) && isWarm(heartbeat)) {
          candidateIds.add(brokerId);
        }
      }
      if (isSlow || exceedsLimit) {
        exceedingIds.add(brokerId);
      }
    }
    Set<Integer> outlierIds = new TreeSet<>(updatedIds);
    outlierIds.retainAll(heartbeats.keySet());
    outlierIds.addAll(candidateIds);
    Verdict latencyVerdict =
        latencyBudget.assessOutliers(brokers, outlierIds, exceedingIds, nowNanos);
    outlierIds.retainAll(starvedIds);
    Verdict stealVerdict = stealBudget.assessOutliers(brokers, outlierIds, starvedIds, nowNanos);
    IntFunction<Verdict> verdicts =
        brokerId -> starvedIds.contains(brokerId) ? stealVerdict : latencyVerdict;
    for (int brokerId : List.copyOf(updatedIds)) {
      if (verdicts.apply(brokerId) == Verdict.RELEASE_SLOW_BROKERS) {
        updatedIds.remove(brokerId);
        recordRecovery(getHistory(brokerId), nowNanos);
      }
    }
    for (int brokerId : candidateIds) {
      if (verdicts.apply(brokerId) == Verdict.ADD_SLOW_BROKERS
          && nowNanos - startNanos >= WARMUP_NANOS) {
        getHistory(brokerId).evidenceNanos = 0;
        updatedIds.add(brokerId);
      }
    }
    return updatedIds;
  }

  private History getHistory(int brokerId) {
    return histories.computeIfAbsent(brokerId, _ -> new History());
  }

  private long getOnsetNanos(History history, long nowNanos) {
    return nowNanos < history.repetitionEndNanos ? history.repeatedOnsetNanos : onsetNanos;
  }

  private void recordRecovery(History history, long nowNanos) {
    history.evidenceNanos = 0;
    history.repeatedOnsetNanos = ONSET_GROWTH_FACTOR * getOnsetNanos(history, nowNanos);
    history.repetitionEndNanos = nowNanos + SlowMachineBudget.MEMORY_NANOS;
  }

  /**
   * Returns the latency of each broker for comparisons. One that has recently exceeded the minimum
   * counts with its peak, because a shared cause rarely delays all brokers at the same instant.
   */
  private Map<Integer, Long> collectReferenceLatencies(
      Map<Integer, Heartbeat> heartbeats, long nowNanos) {
    Map<Integer, Long> latencies = new HashMap<>();
    heartbeats.forEach(
        (brokerId, heartbeat) -> {
          long latencyNanos = heartbeat.timing().latencyNanos();
          History history = getHistory(brokerId);
          if (heartbeat.walPosition() != history.walPosition) {
            history.walPosition = heartbeat.walPosition();
            history.writeEndNanos = nowNanos + DelayHistory.WINDOW_NANOS;
          }
          history.writeLatencyNanos = heartbeat.timing().writeLatencyNanos();
          history.latencies.recordDelay(
              nowNanos, latencyNanos >= minLatencyNanos ? latencyNanos : 0);
          latencies.put(
              brokerId, Math.max(latencyNanos, history.latencies.getMaxDelayNanos(nowNanos)));
        });
    return latencies;
  }

  private static boolean isWarm(Heartbeat heartbeat) {
    return heartbeat.timing().registeredNanos() >= WARMUP_NANOS;
  }

  /** Idle brokers measure no syncs, so the broker is also compared with its peers that write. */
  private boolean exceedsLimit(
      Heartbeat heartbeat,
      long fleetLatencyNanos,
      Map<Integer, Long> referenceLatencies,
      long nowNanos) {
    long latencyNanos = heartbeat.timing().latencyNanos();
    if (latencyNanos < minLatencyNanos) {
      return false;
    }
    List<Long> peerLatenciesNanos = new ArrayList<>();
    for (PeerObservation peer : heartbeat.peers()) {
      Long peerNanos = referenceLatencies.get(peer.brokerId());
      if (peerNanos == null) {
        continue;
      }
      History history = getHistory(peer.brokerId());
      if (nowNanos < history.writeEndNanos) {
        peerLatenciesNanos.add(Math.max(peerNanos, history.writeLatencyNanos));
      } else if (peerNanos >= minLatencyNanos) {
        peerLatenciesNanos.add(peerNanos);
      }
    }
    // The lower median, because half of a broker's peers can share one saturated machine.
    long peerLatencyNanos = selectRank(peerLatenciesNanos, (peerLatenciesNanos.size() - 1) / 2);
    return latencyNanos
        >= DelayHistory.TIMEOUT_PER_DELAY * Math.max(fleetLatencyNanos, peerLatencyNanos);
  }

  /** Returns 0 if {@code latenciesNanos} is empty. */
  private static long selectRank(Collection<Long> latenciesNanos, int rank) {
    return latenciesNanos.stream().sorted().skip(rank).findFirst().orElse(0L);
  }
}
