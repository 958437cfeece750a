package io.quorumlog.operations;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.protocol.admin.BrokerStatus;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the brokers that restart together. They are in one rack and share no partition, so each
 * partition loses one replica at most. A broker's load moves within its cell, so by default each
 * cell loses one broker at most, and the number of steps does not grow with the cluster.
 */
final class RestartBatches {
  private RestartBatches() {}

  /**
   * Returns at least one of {@code candidates}, from their first rack. The brokers of one node are
   * selected together, and count as one.
   *
   * @param maxBrokerCount if not null, replaces the limit of one broker per cell
   */
  static Set<Integer> selectBatch(List<BrokerStatus> candidates, @Nullable Integer maxBrokerCount) {
    String rack = Collections.min(candidates, Comparator.comparing(BrokerStatus::rack)).rack();
    Map<Integer, List<BrokerStatus>> brokersByNodeId =
        candidates.stream()
            .filter(broker -> broker.rack().equals(rack))
            .collect(
                Collectors.groupingBy(
                    broker -> BrokerIds.getNodeId(broker.brokerId()),
                    LinkedHashMap::new,
                    Collectors.toList()));
    Set<Integer> brokerIds = new TreeSet<>();
    Set<Integer> cellIds = new HashSet<>();
    for (List<BrokerStatus> node : brokersByNodeId.values()) {
      boolean isWithinLimit =
          maxBrokerCount == null
              ? node.stream().noneMatch(broker -> cellIds.contains(broker.cellId()))
              : BrokerIds.countNodes(brokerIds) < maxBrokerCount;
      if (isWithinLimit
          && node.stream().allMatch(broker -> Collections.disjoint(brokerIds, broker.peerIds()))) {
        for (BrokerStatus broker : node) {
          brokerIds.add(broker.brokerId());
          cellIds.add(broker.cellId());
        }
      }
    }
    return brokerIds;
  }
}
