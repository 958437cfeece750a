package io.quorumlog.controllerclient.message;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.WireCodec;
import java.util.List;

/**
 * A controller's query to a broker's {@code BROKER_PROBE} service. Without partitions it only
 * checks which process listens, and is answered without the broker's main event loop.
 *
 * @param metadataOffset the broker describes the replicas after its image has reached this offset
 */
public record ProbeRequest(long metadataOffset, List<PartitionId> partitionIds) {
  public static final WireCodec<ProbeRequest> CODEC = WireCodec.forType(ProbeRequest.class);
}
