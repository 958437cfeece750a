package io.quorumlog.controllerclient.message;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.raft.Voter;
import java.util.List;

/**
 * A controller's answer to a heartbeat, or its request for one. It requests one from every broker
 * when it wins an election, and from each broker that the active controller asks about.
 *
 * @param leaderId the quorum leader that the sender knows, or {@code Voter.NO_LEADER}. A controller
 *     names itself only once it has won the election.
 * @param commitOffset the end offset of the sender's committed image
 * @param heartbeatSendNanos copied from the heartbeat that this answers, or 0
 * @param wallClockMillis the sender's clock, against which a broker without peers checks its own
 * @param isSoleVoter whether the sender's log names no other voter
 * @param silentBrokerIds fenced brokers whose connections have stayed open. The active controller
 *     reports each once.
 * @param nonce if it is not 0, the broker answers with a {@link LivenessMessage.Echo}
 * @param backlogNanos how long the oldest work of the active controller has been waiting
 */
public record ControllerStatus(
    int leaderEpoch,
    int leaderId,
    long commitOffset,
    boolean requestsHeartbeat,
    long heartbeatSendNanos,
    long wallClockMillis,
    boolean isSoleVoter,
    List<Integer> silentBrokerIds,
    long nonce,
    @Since(value = FeatureLevels.REPORTS_BACKLOG, ignorable = true) long backlogNanos) {
  public static final WireCodec<ControllerStatus> CODEC = WireCodec.forType(ControllerStatus.class);

  public ControllerStatus withoutLeader() {
    return new ControllerStatus(
        leaderEpoch,
        Voter.NO_LEADER,
        commitOffset,
        requestsHeartbeat,
        heartbeatSendNanos,
        wallClockMillis,
        isSoleVoter,
        silentBrokerIds,
        nonce,
        backlogNanos);
  }
}
