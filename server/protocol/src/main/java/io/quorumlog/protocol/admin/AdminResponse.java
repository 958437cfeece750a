package io.quorumlog.protocol.admin;

import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireCodec;
import java.util.List;

/**
 * The answer to an {@link AdminRequest}, in the order of its topics.
 *
 * @param throttleMillis 0 unless the request has a {@link MutationQuota}
 */
public record AdminResponse(List<TopicResult> results, @Since(8) int throttleMillis) {
  public static final WireCodec<AdminResponse> CODEC = WireCodec.forType(AdminResponse.class);

  public AdminResponse(List<TopicResult> results) {
    this(results, 0);
  }
}
