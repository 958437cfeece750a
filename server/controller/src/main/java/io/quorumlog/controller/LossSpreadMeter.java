package io.quorumlog.controller;

import io.quorumlog.common.NodeEvent;
import io.quorumlog.controller.liveness.BrokerContact;
import io.quorumlog.controllerclient.message.LivenessMessage;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.MetadataDelta;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Times how long the brokers take to apply the latest entry that deactivates a broker. Each
 * heartbeat says how long ago its sender did, so only durations cross between clocks.
 */
final class LossSpreadMeter {
  private static final Logger LOG = LoggerFactory.getLogger(LossSpreadMeter.class);

  /**
   * The time from the commit until the last peer of a lost broker, and the last broker, applied.
   */
  record Spread(long peersNanos, long allNanos) {}

  private record Loss(MetadataDelta delta, long commitNanos) {}

  private @Nullable Loss loss;

  /** Called with each committed change. */
  void handleDelta(MetadataDelta delta, long nowNanos) {
    if (delta.deactivatesBroker()) {
      loss = new Loss(delta, nowNanos);
    }
  }

  boolean isMeasuring() {
    return loss != null;
  }

  /**
   * Ends the measurement, and logs and returns it, if every active broker has applied the entry.
   */
  @Nullable Spread completeMeasurement(Map<Integer, BrokerContact> contacts, long nowNanos) {
    if (loss == null) {
      return null;
    }
    MetadataDelta delta = loss.delta();
    Map<Integer, Long> delaysById = new HashMap<>();
    for (BrokerRegistration broker : delta.image().getBrokers()) {
      if (broker.state() == BrokerRegistration.State.ACTIVE) {
        BrokerContact contact = contacts.get(broker.brokerId());
        if (contact == null || contact.heartbeat().appliedOffset() < delta.image().getEndOffset()) {
          return null;
        }
        LivenessMessage.Timing timing = contact.heartbeat().timing();
        long ageNanos = contact.silenceNanos() + timing.sendNanos() - timing.lossAppliedNanos();
        // A broker can apply an entry before this controller does.
        delaysById.put(broker.brokerId(), Math.max(0, nowNanos - ageNanos - loss.commitNanos()));
      }
    }
    loss = null;
    var spread =
        new Spread(
            findMaxDelayNanos(delaysById, collectPeerIds(delta)),
            findMaxDelayNanos(delaysById, delaysById.keySet()));
    LOG.info(
        NodeEvent.BROKER_CHANGE_SPREAD.getMarker(),
        "The brokers have applied the change at metadata offset {}: peers_ms={} all_ms={}",
        delta.image().getEndOffset(),
        TimeUnit.NANOSECONDS.toMillis(spread.peersNanos()),
        TimeUnit.NANOSECONDS.toMillis(spread.allNanos()));
    return spread;
  }

  private static long findMaxDelayNanos(Map<Integer, Long> delaysById, Set<Integer> brokerIds) {
    return brokerIds.stream().mapToLong(id -> delaysById.getOrDefault(id, 0L)).max().orElse(0);
  }

  private static Set<Integer> collectPeerIds(MetadataDelta delta) {
    Set<Integer> peerIds = new HashSet<>();
    delta.visitChangedGroups(
        (_, group) -> {
          for (int brokerId : group.state().replicas()) {
            peerIds.add(brokerId);
          }
        });
    return peerIds;
  }
}
