package io.quorumlog.controller.placement;

/**
 * What placement knows about a broker. Brokers without a rack count as one rack.
 *
 * @param cell {@link BrokerConfigs#NO_CELL} only before {@link Cells#assignCells}
 * @param active whether it may receive replicas: it runs and is not cordoned
 */
public record BrokerLocation(int brokerId, String rack, String host, int cell, boolean active) {
  BrokerLocation withCell(int newCell) {
    return new BrokerLocation(brokerId, rack, host, newCell, active);
  }
}
