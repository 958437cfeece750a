package io.quorumlog.controller.liveness;

import io.quorumlog.metadata.BrokerRegistration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the heartbeats of the unfenced brokers say about the fleet at one moment. */
final class FleetSurvey {
  private final int brokerCount;
  private final List<BrokerContact> heardContacts = new ArrayList<>();

  /**
   * For each broker id, the heard peers that cannot reach it minus those that can. Computed on
   * first use.
   */
  private @Nullable Map<Integer, Integer> unreachableBalances;

  FleetSurvey(List<BrokerRegistration> unfencedBrokers, HeartbeatServer heartbeats) {
    brokerCount = unfencedBrokers.size();
    for (BrokerRegistration broker : unfencedBrokers) {
      BrokerContact contact = heartbeats.getContact(broker.incarnationId());
      if (contact != null && contact.heard()) {
        heardContacts.add(contact);
      }
    }
  }

  boolean isMajorityHeard() {
    return brokerCount == 0 || 2 * heardContacts.size() > brokerCount;
  }

  boolean isHalfHealthy() {
    return 2 * heardContacts.stream().filter(BrokerContact::isHealthy).count() >= brokerCount;
  }

  /** Returns whether most heard peers of {@code brokerId} cannot reach it. */
  boolean isUnreachableForPeers(int brokerId) {
    return getUnreachableBalance(brokerId) > 0;
  }

  /** Returns whether most heard peers of {@code brokerId} have just heard it. */
  boolean isHeardByPeers(int brokerId) {
    return getUnreachableBalance(brokerId) < 0;
  }

  private int getUnreachableBalance(int brokerId) {
    if (unreachableBalances == null) {
      unreachableBalances = new HashMap<>();
      for (BrokerContact contact : heardContacts) {
        for (int peerId : contact.heartbeat().unreachablePeerIds()) {
          unreachableBalances.merge(peerId, 1, Integer::sum);
        }
        for (int peerId : contact.heartbeat().reachablePeerIds()) {
          unreachableBalances.merge(peerId, -1, Integer::sum);
        }
      }
    }
    return unreachableBalances.getOrDefault(brokerId, 0);
  }
}
