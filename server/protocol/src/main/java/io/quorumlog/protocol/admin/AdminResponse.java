package io.quorumlog.protocol.admin;

import io.quorumlog.common.wire.WireCodec;
import java.util.List;

/** The answer to an {@link AdminRequest}, in the order of its topics. */
public record AdminResponse(List<TopicResult> results) {
  public static final WireCodec<AdminResponse> CODEC = WireCodec.forType(AdminResponse.class);
}
