package io.quorumlog.controller.placement;

import io.quorumlog.common.BrokerIds;
import java.util.List;

/**
 * What placement knows about a broker. Brokers without a rack count as one rack.
 *
 * @param cell {@link BrokerConfigs#NO_CELL} only before {@link Cells#assignCells}
 * @param active whether it may receive replicas: it runs and is not cordoned
 */
public record BrokerLocation(int brokerId, String rack, String host, int cell, boolean active) {
  /**
   * Counts the nodes of {@code brokers}, each of which holds one replica of a partition at most.
   */
  static int countNodes(List<BrokerLocation> brokers) {
    return BrokerIds.countNodes(brokers.stream().map(BrokerLocation::brokerId).toList());
  }

  BrokerLocation asInactive() {
    return new BrokerLocation(brokerId, rack, host, cell, false);
  }

  BrokerLocation withCell(int newCell) {
    return new BrokerLocation(brokerId, rack, host, newCell, active);
  }
}
