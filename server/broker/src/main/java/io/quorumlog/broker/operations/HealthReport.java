package io.quorumlog.broker.operations;

import io.quorumlog.common.wire.WireCodec;

/**
 * A broker's answer on a {@code BROKER_HEALTH} connection.
 *
 * @param refusesProducers whether it lacks the disk space to accept writes as a leader
 * @param refusesReplicatedBatches whether it would leave an ISR at the next write, for lack of
 *     space
 * @param canVote whether its vote as a witness counts
 */
public record HealthReport(
    long brokerEpoch, boolean refusesProducers, boolean refusesReplicatedBatches, boolean canVote) {
  public static final WireCodec<HealthReport> CODEC = WireCodec.forType(HealthReport.class);

  /**
   * The only request of a connection.
   *
   * @param requiresSync whether the broker may answer only after it has obtained current metadata
   *     from the active controller and has synced a write to its disk
   */
  public record Request(boolean requiresSync) {
    public static final WireCodec<Request> CODEC = WireCodec.forType(Request.class);
  }
}
