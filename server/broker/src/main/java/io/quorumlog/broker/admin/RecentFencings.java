package io.quorumlog.broker.admin;

import io.quorumlog.common.Timing;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.MetadataDelta;
import io.quorumlog.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The brokers that Metadata responses to librdkafka still list, although they have just been fenced.
 * If one response both omits a broker and moves its partitions, that client can forget their new
 * leaders for up to a second. See journal/client-backoffs.md.
 */
final class RecentFencings {
  /** Covers the refresh that a crash causes, also if it waits behind Produce requests. */
  private static final long LISTING_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private record Fencing(BrokerRegistration broker, long appliedNanos) {}

  private final EventLoop loop;
  private final Map<Integer, Fencing> fencingsByBrokerId = new HashMap<>();

  /** A fencing that is applied before this time may be that of a silent broker. */
  private long suspensionEndNanos = Long.MIN_VALUE;

  RecentFencings(EventLoop loop) {
    this.loop = loop;
  }

  void applyDelta(MetadataDelta delta) {
    for (int brokerId : delta.changedBrokerIds()) {
      BrokerRegistration previous = delta.previousImage().getBroker(brokerId);
      BrokerRegistration current = delta.image().getBroker(brokerId);
      if (current == null || current.state() != State.FENCED) {
        fencingsByBrokerId.remove(brokerId);
      } else if (previous != null
          && previous.state() == State.ACTIVE
          && loop.getNanos() >= suspensionEndNanos) {
        fencingsByBrokerId.put(brokerId, new Fencing(previous, loop.getNanos()));
      }
    }
  }

  /**
   * Stops listing fenced brokers, because only its omission frees the clients of a silent one. The
   * announcement of the silence can precede the fencing's entry.
   */
  void handleSilence() {
    fencingsByBrokerId.clear();
    suspensionEndNanos = loop.getNanos() + Timing.QUERY_TIMEOUT_NANOS;
  }

  /** Returns {@code cluster} with these brokers in its list. Their replicas stay offline. */
  ClusterDescription addFencedBrokers(ClusterDescription cluster) {
    long nowNanos = loop.getNanos();
    fencingsByBrokerId.values().removeIf(entry -> nowNanos - entry.appliedNanos() > LISTING_NANOS);
    if (fencingsByBrokerId.isEmpty()) {
      return cluster;
    }
    List<BrokerRegistration> brokers = new ArrayList<>(cluster.liveBrokers());
    for (Fencing fencing : fencingsByBrokerId.values()) {
      if (fencing.broker().hasListener(cluster.listenerName())) {
        brokers.add(fencing.broker());
      }
    }
    brokers.sort(Comparator.comparingInt(BrokerRegistration::brokerId));
    return new ClusterDescription(
        cluster.listenerName(),
        cluster.clusterId(),
        cluster.controllerId(),
        List.copyOf(brokers),
        cluster.liveBrokerIds());
  }
}
