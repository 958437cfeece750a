package io.quorumlog.controller.leadership;

import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataDelta;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The brokers that have applied an entry of this controller's leader epoch. A broker that holds
 * entries which the controllers have lost halts instead.
 *
 * <p>This is kept only in memory, because a rollback of the controllers would restore a stored set.
 */
public final class ConsistentObservers {
  private final long takeoverOffset;
  private final long takeoverBrokerEpoch;
  private final Map<Integer, Long> firstOffsetsByBrokerId = new HashMap<>();
  private final Set<Integer> brokerIds = new HashSet<>();

  public ConsistentObservers(ClusterImage takeoverImage) {
    this.takeoverOffset = takeoverImage.getEndOffset();
    this.takeoverBrokerEpoch = takeoverImage.getLastBrokerEpoch();
  }

  /** Adds the brokers that have registered since the takeover, and have applied that entry. */
  public void handleDelta(MetadataDelta delta) {
    for (int brokerId : delta.changedBrokerIds()) {
      BrokerRegistration broker = delta.image().getBroker(brokerId);
      if (broker != null
          && broker.state() == BrokerRegistration.State.ACTIVE
          && broker.brokerEpoch() > takeoverBrokerEpoch) {
        brokerIds.add(brokerId);
      }
    }
  }

  /** Adds the active brokers whose applied offsets have advanced since the takeover. */
  public void recordHeartbeats(ClusterImage image, Iterable<Heartbeat> heartbeats) {
    for (Heartbeat heartbeat : heartbeats) {
      BrokerRegistration broker = image.getBroker(heartbeat.brokerId());
      if (broker == null
          || broker.state() != BrokerRegistration.State.ACTIVE
          || !broker.incarnationId().equals(heartbeat.incarnationId())) {
        continue;
      }
      // A high offset alone may be that of lost entries.
      long firstOffset =
          firstOffsetsByBrokerId.computeIfAbsent(broker.brokerId(), _ -> heartbeat.appliedOffset());
      if (heartbeat.appliedOffset() > Math.max(firstOffset, takeoverOffset)) {
        brokerIds.add(broker.brokerId());
      }
    }
  }

  public boolean containsBroker(int brokerId) {
    return brokerIds.contains(brokerId);
  }
}
