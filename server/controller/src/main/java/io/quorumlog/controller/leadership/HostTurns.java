package io.quorumlog.controller.leadership;

import io.quorumlog.controller.leadership.Failback.Capacity;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/**
 * Limits how many brokers of a late host get a step in one {@link Failback} entry. Brokers that
 * return together run uncompiled code on the same cores, and all their leaderships at once exceed
 * what those can serve (journal/starved-machines.md).
 */
final class HostTurns {
  private static final int BROKERS_PER_TURN = 8;

  /** The brokers of one host share an instance. */
  private static final class Turns {
    int freeCount;

    Turns(int freeCount) {
      this.freeCount = freeCount;
    }
  }

  /** Has only the brokers of hosts on which some unfenced broker lacks spare capacity. */
  private final Map<Integer, Turns> turnsByBrokerId = new HashMap<>();

  HostTurns(ClusterImage image, IntFunction<Capacity> capacities) {
    Map<String, List<BrokerRegistration>> brokersByHost =
        image.getBrokers().stream()
            .filter(broker -> broker.state() != BrokerRegistration.State.FENCED)
            .collect(Collectors.groupingBy(broker -> broker.internalEndpoint().host()));
    for (List<BrokerRegistration> brokers : brokersByHost.values()) {
      if (brokers.stream()
          .anyMatch(broker -> capacities.apply(broker.brokerId()) != Capacity.HIGH)) {
        var turns = new Turns(Math.ceilDiv(brokers.size(), BROKERS_PER_TURN));
        brokers.forEach(broker -> turnsByBrokerId.put(broker.brokerId(), turns));
      }
    }
  }

  boolean hasTurn(int brokerId) {
    Turns turns = turnsByBrokerId.get(brokerId);
    return turns == null || turns.freeCount > 0;
  }

  void takeTurn(int brokerId) {
    Turns turns = turnsByBrokerId.get(brokerId);
    if (turns != null) {
      turns.freeCount--;
    }
  }
}
