package io.quorumlog.controllerclient.message;

import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.common.wire.WireTag;
import java.util.List;
import java.util.UUID;

/** A message to a controller's {@code HEARTBEAT} service. */
public sealed interface LivenessMessage {
  WireCodec<LivenessMessage> CODEC = WireCodec.forType(LivenessMessage.class);

  /**
   * A broker process's periodic report. The controller answers some with a {@link
   * ControllerStatus}.
   *
   * @param appliedOffset the end offset of the broker's metadata image
   * @param requestsUnfencing whether that image shows this incarnation fenced, and it is not
   *     stopping
   * @param stalled whether the main event loop or a WAL sync has exceeded the stall timeout
   * @param isMetadataWriteStalled whether a write of the metadata log has exceeded that timeout
   * @param isDiskNearlyFull whether the broker refuses producers for lack of disk space
   */
  @WireTag(1)
  record Heartbeat(
      int brokerId,
      UUID incarnationId,
      long appliedOffset,
      long walPosition,
      boolean requestsUnfencing,
      boolean stalled,
      boolean isMetadataWriteStalled,
      boolean isDiskNearlyFull,
      Timing timing,
      List<PeerObservation> peers,
      long maxHeapBytes)
      implements LivenessMessage {}

  /**
   * The durations in a {@link Heartbeat}.
   *
   * @param sendNanos the time of sending, on the broker's clock
   * @param lossAppliedNanos when, on that clock, it applied the latest entry that deactivates a
   *     broker, or 0
   * @param intervalNanos the next heartbeat to the same controller is due after this long
   * @param registeredNanos how long ago the process applied its registration, or 0
   * @param sampleAgeNanos how long ago the main event loop made the peer observations
   * @param workDelayNanos the longest recent delay of the process, its main event loop or a WAL
   *     sync, including one that has not ended
   * @param latencyNanos what its network, disk and pauses typically add to a write
   * @param writeLatencyNanos what its network and disk added to its latest writes, however few
   * @param stealPercent the share of its machine's CPU time that the hypervisor has withheld in the
   *     last seconds
   */
  record Timing(
      long sendNanos,
      long lossAppliedNanos,
      long intervalNanos,
      long registeredNanos,
      long sampleAgeNanos,
      long workDelayNanos,
      long latencyNanos,
      long writeLatencyNanos,
      @Since(value = 8, ignorable = true) int stealPercent) {}

  /**
   * The active controller's query about the processes whose heartbeats it lacks. A standby answers
   * with a {@link StandbyReport}.
   *
   * @param queryNanos the time of sending, on the active controller's clock
   */
  @WireTag(2)
  record Query(long queryNanos, List<UUID> incarnationIds) implements LivenessMessage {}

  /**
   * Shows that the broker's process ran, without a stall, after {@link ControllerStatus#nonce} was
   * sent.
   */
  @WireTag(3)
  record Echo(long nonce) implements LivenessMessage {}
}
