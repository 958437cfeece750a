package io.quorumlog.monitoring.dashboard;

import io.quorumlog.common.wire.WireCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one controller tells the others for their dashboards.
 *
 * @param aliveBrokerIds the brokers from which it receives heartbeats
 * @param failovers null if they equal those of the previous report on this connection
 */
record ControllerReport(
    int nodeId,
    boolean isActive,
    long metadataOffset,
    List<Integer> aliveBrokerIds,
    @Nullable List<Failover> failovers) {
  static final WireCodec<ControllerReport> CODEC = WireCodec.forType(ControllerReport.class);

  ControllerReport withFailovers(@Nullable List<Failover> newFailovers) {
    return new ControllerReport(nodeId, isActive, metadataOffset, aliveBrokerIds, newFailovers);
  }
}
