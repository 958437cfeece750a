package io.quorumlog.controllerclient.message;

import io.quorumlog.common.CatchUpProgress;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.ProcessDescription;
import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireCodec;
import java.util.List;

/**
 * A node's answer on a {@code NODE_HEALTH} connection.
 *
 * @param brokerEpoch 0 for a controller
 * @param refusesProducers whether it lacks the disk space to accept writes as a leader
 * @param refusesReplicatedBatches whether it would leave an ISR at the next write, for lack of
 *     space
 * @param canVote whether its vote as a witness counts
 * @param unconnectedWitnessIds the witnesses whose votes a controller cannot ask for, if the
 *     request {@linkplain Request#requiresSync requires a sync}
 */
public record HealthReport(
    long brokerEpoch,
    boolean refusesProducers,
    boolean refusesReplicatedBatches,
    boolean canVote,
    ProcessDescription process,
    @Since(value = FeatureLevels.CATCH_UP_FEEDBACK, ignorable = true) CatchUpProgress catchUp,
    @Since(value = FeatureLevels.REPORTS_WITNESS_CONNECTIONS, ignorable = true)
        List<Integer> unconnectedWitnessIds) {
  public static final WireCodec<HealthReport> CODEC = WireCodec.forType(HealthReport.class);

  public static HealthReport createForController(
      ProcessDescription process, List<Integer> unconnectedWitnessIds) {
    return new HealthReport(
        0, false, false, false, process, CatchUpProgress.NONE, unconnectedWitnessIds);
  }

  /**
   * The only request of a connection.
   *
   * @param requiresSync whether the node may answer only after it has synced a write to its disk. A
   *     broker must also obtain current metadata from the active controller
   */
  public record Request(boolean requiresSync) {
    public static final WireCodec<Request> CODEC = WireCodec.forType(Request.class);
  }
}
