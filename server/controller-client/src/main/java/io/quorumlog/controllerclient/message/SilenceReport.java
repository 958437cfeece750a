package io.quorumlog.controllerclient.message;

import io.quorumlog.common.wire.WireCodec;
import java.util.Map;
import java.util.UUID;

/**
 * A standby controller's view of broker liveness.
 *
 * @param silenceNanosByIncarnationId the time since the last heartbeat of each queried incarnation
 * @param heardBrokerCount the number of brokers whose heartbeats currently arrive
 * @param isFleetStable whether the standby has heard most brokers throughout the warm-up timeout
 */
public record SilenceReport(
    Map<UUID, Long> silenceNanosByIncarnationId, int heardBrokerCount, boolean isFleetStable) {
  public static final WireCodec<SilenceReport> CODEC = WireCodec.forType(SilenceReport.class);
}
