package io.quorumlog.controllerclient.message;

import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.runtime.Service;
import java.util.UUID;

/**
 * The only message of {@link Service#PAUSE_REPORT}. It names the process for which the end of the
 * connection reports a pause, and is repeated as a keep-alive.
 */
public record PauseReportOrigin(UUID incarnationId) {
  public static final WireCodec<PauseReportOrigin> CODEC =
      WireCodec.forType(PauseReportOrigin.class);
}
