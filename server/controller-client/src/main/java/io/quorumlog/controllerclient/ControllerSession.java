package io.quorumlog.controllerclient;

import io.quorumlog.controllerclient.message.ControllerResponse;
import io.quorumlog.raft.VoterChange;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** This broker process's session with the controller quorum. */
public interface ControllerSession {
  long UNREGISTERED = -1;

  /** Starts registration and heartbeats, which report on {@code localReplicas}. */
  void start(LocalReplicas localReplicas);

  /**
   * Returns the broker epoch of this incarnation once its registration is in the applied image, and
   * {@link #UNREGISTERED} before. It is derived from the image, so it is current in every metadata
   * listener.
   */
  long getBrokerEpoch();

  /**
   * Returns the end offset of the local metadata log at start-up, or 0 if that log had not caught
   * up since it was empty or damaged.
   */
  long getRecoveredMetadataOffset();

  /** Returns whether a controller that knows a quorum leader has answered a heartbeat recently. */
  boolean isQuorumReachable();

  /**
   * Returns the standby through which this broker reaches {@code controllerId}, if that is the
   * active controller and the link to it has failed. Otherwise returns {@code controllerId}.
   */
  default int getNextHopId(int controllerId) {
    return controllerId;
  }

  /**
   * Returns the wall clocks, in milliseconds, of the last majority of controllers that answered
   * heartbeats.
   */
  default LongStream estimateControllerClocks() {
    return LongStream.empty();
  }

  /** Returns how many of {@link #estimateControllerClocks} are a majority of all controllers. */
  default int getClockMajorityCount() {
    return 1;
  }

  /**
   * Sends a heartbeat at once, because a replication link has closed. The controller fences a
   * crashed broker only after a peer has confirmed the crash.
   */
  void reportPeerLoss();

  /** {@code listener} receives the ids of fenced brokers whose connections have stayed open. */
  default void setSilenceListener(Consumer<List<Integer>> listener) {}

  /**
   * Proposes ISR changes, and repeats the request across controller failovers until an active
   * controller answers. The new states arrive through the metadata log.
   *
   * @param callback receives one outcome for each proposal, in order
   */
  void proposeIsrChanges(List<IsrProposal> proposals, Consumer<List<IsrProposal.Outcome>> callback);

  /** Asks for the next metadata before other brokers, because writes wait for a lost peer. */
  void prioritizeFetch();

  /**
   * Runs an administrative request on the active controller, and repeats it across failovers, so it
   * must be idempotent. The callback runs after the local image includes the result.
   *
   * @param callback receives the encoded response, or null if {@code timeoutNanos} elapsed and the
   *     outcome is unknown
   */
  void sendAdminRequest(byte[] request, long timeoutNanos, Consumer<byte @Nullable []> callback);

  /** Makes one attempt to add or remove a voter, and reports null after {@code timeoutNanos}. */
  void changeVoters(
      VoterChange change, long timeoutNanos, Consumer<VoterChange.@Nullable Result> callback);

  /**
   * Reports {@code Completed}, {@code Rejected} with the reason, or {@code Unavailable} after
   * {@code timeoutNanos}.
   */
  void raiseFeatureLevel(
      int level, boolean validateOnly, long timeoutNanos, Consumer<ControllerResponse> callback);

  /** Describes the quorum as its leader sees it, or reports null after {@code timeoutNanos}. */
  void describeQuorum(long timeoutNanos, Consumer<@Nullable QuorumStatus> callback);

  /**
   * Waits until the local image includes everything that was committed before the call, and the
   * outcome of any broker failure that the controller is deciding. Calls are coalesced.
   *
   * @param callback receives false if {@code timeoutNanos} elapsed first or no quorum is reachable
   */
  void waitForCurrentMetadata(long timeoutNanos, Consumer<Boolean> callback);

  /**
   * Asks the controller to move this broker's leaderships and ISR memberships, and calls back once
   * that is applied locally or has timed out.
   */
  void requestControlledShutdown(Runnable onComplete);
}
