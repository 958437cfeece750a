package io.quorumlog.controllerclient.message;

import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.controllerclient.LocalReplicas;
import java.util.List;
import java.util.UUID;

/**
 * The answer to a {@link ProbeRequest}.
 *
 * @param positions one for each requested partition, in order, or none if the broker is not
 *     registered or did not reach the metadata offset in time
 */
public record ProbeResponse(UUID incarnationId, List<LocalReplicas.ReplicaPosition> positions) {
  public static final WireCodec<ProbeResponse> CODEC = WireCodec.forType(ProbeResponse.class);
}
