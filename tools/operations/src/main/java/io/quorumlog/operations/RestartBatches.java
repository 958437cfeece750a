package io.quorumlog.operations;

import io.quorumlog.protocol.admin.BrokerStatus;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the brokers that restart together. They are in one rack and share no partition, so each
 * partition loses one replica at most. A broker's load moves within its cell, so by default each
 * cell loses one broker at most, and the number of steps does not grow with the cluster.
 */
final class RestartBatches {
  private RestartBatches() {}

  /**
   * Returns at least one of {@code candidates}, from their first rack.
   *
   * @param maxBrokerCount if not null, replaces the limit of one broker per cell
   */
  static Set<Integer> selectBatch(List<BrokerStatus> candidates, @Nullable Integer maxBrokerCount) {
    String rack = Collections.min(candidates, Comparator.comparing(BrokerStatus::rack)).rack();
    Set<Integer> brokerIds = new TreeSet<>();
    Set<Integer> cellIds = new HashSet<>();
    for (BrokerStatus broker : candidates) {
      boolean isWithinLimit =
          maxBrokerCount == null
              ? !cellIds.contains(broker.cellId())
              : brokerIds.size() < maxBrokerCount;
      if (isWithinLimit
          && broker.rack().equals(rack)
          && Collections.disjoint(brokerIds, broker.peerIds())) {
        brokerIds.add(broker.brokerId());
        cellIds.add(broker.cellId());
      }
    }
    return brokerIds;
  }
}
