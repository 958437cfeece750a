package io.quorumlog.controller.liveness;

import io.quorumlog.common.DelayHistory;
import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.controllerclient.message.PeerObservation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Decides which live brokers are slow, from the latencies in their heartbeats. It does no I/O, and
 * serves one leadership. docs/failure-detection.md states the same rule for operators.
 */
public final class SlowBrokerDetector {
  /**
   * The recovery time starts at {@link DelayHistory#WINDOW_NANOS}, and quadruples up to this each
   * time that a broker becomes slow again within this.
   */
  private static final long MAX_RECOVERY_NANOS = TimeUnit.MINUTES.toNanos(5);

  private static final class History {
    final DelayHistory latencies = new DelayHistory();

    /** The last time at which the latency agreed with the broker's state. */
    long lastConfirmedNanos;

    long recoveryNanos = DelayHistory.WINDOW_NANOS;

    /** Until when becoming slow counts as a repetition. */
    long repetitionEndNanos = Long.MIN_VALUE;

    long walPosition;
    long writeLatencyNanos;

    /** Until when the broker counts as one that syncs writes. */
    long writeEndNanos = Long.MIN_VALUE;

    History(long nowNanos) {
      this.lastConfirmedNanos = nowNanos;
    }
  }

  private final long minLatencyNanos;
  private final long onsetNanos;
  private final Map<Integer, History> histories = new HashMap<>();

  /** No broker with less than {@code minLatencyNanos} is slow, and with 0 none is. */
  public SlowBrokerDetector(long minLatencyNanos, LivenessTimeouts timeouts) {
    // A broker that stops is fenced before it can become slow.
    this.onsetNanos = 2 * timeouts.sessionNanos();
    this.minLatencyNanos = minLatencyNanos == 0 ? Long.MAX_VALUE : minLatencyNanos;
  }

  /**
   * Returns the successor of {@code slowBrokerIds}.
   *
   * @param heartbeats those of the unfenced brokers, by broker id. The others keep their state.
   */
  public SortedSet<Integer> updateSlowBrokers(
      Set<Integer> slowBrokerIds, Map<Integer, Heartbeat> heartbeats, long nowNanos) {
    SortedSet<Integer> updatedIds = new TreeSet<>(slowBrokerIds);
    Set<Integer> candidateIds = new TreeSet<>();
    int exceedingCount = 0;
    Map<Integer, Long> referenceLatencies = collectReferenceLatencies(heartbeats, nowNanos);
    long fleetLatencyNanos = selectRank(referenceLatencies.values(), heartbeats.size() / 2);
    histories.forEach(
        (brokerId, history) -> {
          if (!heartbeats.containsKey(brokerId)) {
            history.lastConfirmedNanos = nowNanos;
          }
        });
    for (Heartbeat heartbeat : heartbeats.values()) {
      History history = Objects.requireNonNull(histories.get(heartbeat.brokerId()));
      boolean isSlow = slowBrokerIds.contains(heartbeat.brokerId());
      boolean exceedsLimit =
          exceedsLimit(heartbeat, fleetLatencyNanos, referenceLatencies, nowNanos);
      exceedingCount += isSlow || exceedsLimit ? 1 : 0;
      if (exceedsLimit == isSlow) {
        history.lastConfirmedNanos = nowNanos;
      } else if (!isSlow
          && nowNanos - history.lastConfirmedNanos >= onsetNanos
          && isWarm(heartbeat)) {
        candidateIds.add(heartbeat.brokerId());
      } else if (isSlow && nowNanos - history.lastConfirmedNanos >= history.recoveryNanos) {
        updatedIds.remove(heartbeat.brokerId());
        history.lastConfirmedNanos = nowNanos;
        history.repetitionEndNanos = nowNanos + MAX_RECOVERY_NANOS;
      }
    }
    // The other brokers could not take over the work of more than a third.
    if (3 * exceedingCount <= heartbeats.size()) {
      for (int brokerId : candidateIds) {
        History history = Objects.requireNonNull(histories.get(brokerId));
        history.lastConfirmedNanos = nowNanos;
        history.recoveryNanos =
            nowNanos < history.repetitionEndNanos
                ? Math.min(4 * history.recoveryNanos, MAX_RECOVERY_NANOS)
                : DelayHistory.WINDOW_NANOS;
        updatedIds.add(brokerId);
      }
    }
    return updatedIds;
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
          History history = histories.computeIfAbsent(brokerId, _ -> new History(nowNanos));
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

  /** Returns whether the delays of the broker's start have left every {@link DelayHistory}. */
  private static boolean isWarm(Heartbeat heartbeat) {
    return heartbeat.timing().registeredNanos() >= 2 * DelayHistory.WINDOW_NANOS;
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
      History history = Objects.requireNonNull(histories.get(peer.brokerId()));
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
