package io.quorumlog.controllerclient.message;

import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.runtime.Service;

/**
 * The first frame to a controller's {@code RELAY} service. The controller passes all later frames,
 * in both directions, between this connection and {@code service} on the node {@code nodeId}.
 */
public record RelayRequest(int nodeId, Service service) {
  public static final WireCodec<RelayRequest> CODEC = WireCodec.forType(RelayRequest.class);
}
