package io.quorumlog.controllerclient.message;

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
   * @param warmingUp whether the process started so recently that long pauses are expected
   * @param stalled whether the main event loop or a WAL sync has exceeded the stall timeout, or the
   *     process is starved of CPU time and its partitions can do without it
   * @param workDelayNanos for how long the main event loop or a WAL sync has made no progress
   */
  @WireTag(1)
  record Heartbeat(
      int brokerId,
      UUID incarnationId,
      long appliedOffset,
      long walPosition,
      boolean requestsUnfencing,
      boolean warmingUp,
      boolean stalled,
      long workDelayNanos,
      int[] reachablePeerIds,
      int[] unreachablePeerIds)
      implements LivenessMessage {}

  /** The active controller's query to a standby, which answers with a {@link SilenceReport}. */
  @WireTag(2)
  record QuerySilence(List<UUID> incarnationIds) implements LivenessMessage {}
}
