package io.quorumlog.controllerclient.message;

import io.quorumlog.common.Endpoint;
import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.common.wire.WireTag;
import io.quorumlog.controllerclient.IsrGroupProposal;
import io.quorumlog.controllerclient.IsrProposal;
import io.quorumlog.controllerclient.QuorumStatus;
import io.quorumlog.raft.VoterChange;
import java.util.List;

/** The active controller's answer to a {@link ControllerRequest}. */
public sealed interface ControllerResponse {
  /**
   * A response on the wire.
   *
   * @param commitOffset an image with this end offset includes the effects of the request
   */
  record Envelope(long requestId, long commitOffset, ControllerResponse response) {
    public static final WireCodec<Envelope> CODEC = WireCodec.forType(Envelope.class);
  }

  /** The request succeeded and has no result. */
  @WireTag(1)
  record Completed() implements ControllerResponse {}

  /** The receiver is not the active controller, or its queue is full. The sender retries. */
  @WireTag(2)
  record Unavailable() implements ControllerResponse {}

  /** The request can never succeed. */
  @WireTag(3)
  record Rejected(String reason) implements ControllerResponse {}

  /** The registration named another previous epoch than {@code currentBrokerEpoch}. */
  @WireTag(4)
  record StaleRegistration(long currentBrokerEpoch) implements ControllerResponse {}

  /** An unfenced process at {@code internalEndpoint} holds the broker id. */
  @WireTag(5)
  record BrokerIdInUse(Endpoint internalEndpoint) implements ControllerResponse {}

  /** One outcome for each ISR proposal, in order. */
  @WireTag(6)
  record IsrOutcomes(List<IsrProposal.Outcome> outcomes) implements ControllerResponse {}

  /** One element for each {@link IsrGroupProposal.Partitions} of the request, in order. */
  @WireTag(22)
  @Since(9)
  record IsrGroupOutcomes(List<IsrGroupProposal.Outcomes> outcomes) implements ControllerResponse {}

  /** The encoded response to an administrative request. */
  @WireTag(7)
  record AdminResult(byte[] response) implements ControllerResponse {}

  /** The progress of voters and observers. */
  @WireTag(8)
  record QuorumResult(QuorumStatus status) implements ControllerResponse {}

  /** The outcome of an attempt to add or remove a voter. */
  @WireTag(20)
  record VoterChangeResult(VoterChange.Result result) implements ControllerResponse {}
}
