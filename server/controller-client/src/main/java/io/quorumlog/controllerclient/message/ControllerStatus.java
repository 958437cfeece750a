package io.quorumlog.controllerclient.message;

import io.quorumlog.common.wire.WireCodec;

/**
 * A controller's answer to heartbeats. It is also pushed to every broker when the leader changes.
 *
 * @param leaderId the quorum leader that the sender knows, or {@code Voter.NO_LEADER}. A controller
 *     names itself only once it has won the election.
 * @param commitOffset the end offset of the sender's committed image
 */
public record ControllerStatus(int leaderEpoch, int leaderId, long commitOffset) {
  public static final WireCodec<ControllerStatus> CODEC = WireCodec.forType(ControllerStatus.class);
}
