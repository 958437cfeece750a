package io.quorumlog.controllerclient.message;

import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * A standby controller's answer to a {@link LivenessMessage.Query}. The standby repeats it, with
 * new observations, whenever a heartbeat connection closes.
 *
 * @param queryNanos copied from the query
 * @param observations one for each queried incarnation id
 * @param heartbeats the latest heartbeat of each queried process that the standby observes alive
 * @param maxHeapBytes the standby's own heap limit
 */
public record StandbyReport(
    long queryNanos,
    Map<UUID, Observation> observations,
    List<Heartbeat> heartbeats,
    long maxHeapBytes) {
  public static final WireCodec<StandbyReport> CODEC = WireCodec.forType(StandbyReport.class);
}
