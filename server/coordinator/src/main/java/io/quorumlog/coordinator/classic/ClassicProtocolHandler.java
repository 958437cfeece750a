package io.quorumlog.coordinator.classic;

import io.quorumlog.coordinator.state.ClassicMembership.Profile;
import io.quorumlog.protocol.RequestContext;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Serves the members of one group that use the classic protocol. */
public interface ClassicProtocolHandler {
  /** Handles a JoinGroup request. The response may wait for the other members. */
  void joinGroup(String memberId, String protocolType, Profile profile, RequestContext context);

  /** Handles a SyncGroup request. The response may wait for the assignment. */
  void syncGroup(SyncGroupRequestData request, RequestContext context);

  /** Renews a member's session, and returns the error for its Heartbeat response. */
  Errors handleHeartbeat(String memberId, @Nullable String instanceId, int generationId);
}
