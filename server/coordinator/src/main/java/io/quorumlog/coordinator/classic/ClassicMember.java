package io.quorumlog.coordinator.classic;

import io.quorumlog.coordinator.group.MemberSessions;
import io.quorumlog.coordinator.state.ClassicMembership.Profile;
import io.quorumlog.coordinator.state.ClassicMembership.Protocol;
import io.quorumlog.protocol.RequestContext;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One member of a classic group, with its session and its parked requests. */
final class ClassicMember {
  final String memberId;
  Profile profile;
  byte[] assignment = new byte[0];

  /** Whether the member has yet to send SyncGroup in the current generation. */
  boolean syncExpected;

  /** When the connection of the member's last JoinGroup was opened, at the latest. */
  long joinConnectionNanos;

  /** See {@link ClassicMembership.Member#metadataOffset}. */
  long metadataOffset;

  /** See {@link ClassicMembership.Member#topicIdsHash}. */
  long topicIdsHash;

  private final MemberSessions sessions;
  private boolean removed;
  private @Nullable RequestContext parkedJoin;
  private @Nullable RequestContext parkedSync;

  ClassicMember(String memberId, Profile profile, MemberSessions sessions) {
    this.sessions = sessions;
    this.memberId = memberId;
    this.profile = profile;
  }

  boolean isStatic() {
    return profile.instanceId() != null;
  }

  boolean hasParkedJoin() {
    return parkedJoin != null;
  }

  boolean hasParkedRequest() {
    return parkedJoin != null || parkedSync != null;
  }

  void restoreSession() {
    sessions.restoreSession(memberId, getSessionTimeoutNanos());
  }

  void renewSession() {
    if (!removed && !isWaiting()) {
      sessions.renewSession(memberId, getSessionTimeoutNanos());
    }
  }

  /**
   * Starts the session again after a parked request, unless the end of its connection already has.
   */
  void resumeSession() {
    if (!sessions.hasSession(memberId)) {
      renewSession();
    }
  }

  void endSession() {
    removed = true;
    sessions.removeSession(memberId);
  }

  /** Returns the member's metadata for {@code protocolName}, or null if it does not support it. */
  byte @Nullable [] findMetadata(String protocolName) {
    for (Protocol protocol : profile.protocols()) {
      if (protocol.name().equals(protocolName)) {
        return protocol.metadata();
      }
    }
    return null;
  }

  boolean hasSameProtocols(Profile other) {
    List<Protocol> protocols = profile.protocols();
    return protocols.size() == other.protocols().size()
        && IntStream.range(0, protocols.size())
            .allMatch(
                index ->
                    protocols.get(index).name().equals(other.protocols().get(index).name())
                        && Arrays.equals(
                            protocols.get(index).metadata(),
                            other.protocols().get(index).metadata()));
  }

  /**
   * Parks a JoinGroup request. One that it supersedes came from a connection that the client gave
   * up.
   */
  void parkJoin(RequestContext context) {
    failJoin(Errors.REBALANCE_IN_PROGRESS);
    parkedJoin = context;
    joinConnectionNanos = context.getConnectionOpenNanos();
    suspendSession(context);
  }

  void parkSync(RequestContext context) {
    failSync(Errors.REBALANCE_IN_PROGRESS);
    parkedSync = context;
    suspendSession(context);
  }

  /** Answers the parked JoinGroup request, if there is one. */
  void completeJoin(JoinGroupResponseData response) {
    RequestContext context = parkedJoin;
    parkedJoin = null;
    if (context != null) {
      context.sendResponse(response);
    }
  }

  /** Answers the parked SyncGroup request, if there is one. */
  void completeSync(SyncGroupResponseData response) {
    RequestContext context = parkedSync;
    parkedSync = null;
    if (context != null) {
      context.sendResponse(response);
    }
  }

  void failSync(Errors error) {
    completeSync(ClassicResponses.createSyncError(error));
  }

  void failParkedRequests(Errors error) {
    failJoin(error);
    failSync(error);
  }

  /** A member that waits for a response cannot send heartbeats, so its session does not expire. */
  private boolean isWaiting() {
    return (parkedJoin != null && parkedJoin.isConnected())
        || (parkedSync != null && parkedSync.isConnected());
  }

  private void suspendSession(RequestContext parkedRequest) {
    sessions.suspendSession(memberId);
    parkedRequest.setDisconnectListener(this::handleDisconnect);
    // The connection may have closed before the request was started.
    handleDisconnect();
  }

  /**
   * A closing consumer sends its LeaveGroup behind the parked request. A crashed one must still
   * count as joined, or the rebalance waits for its session timeout.
   */
  private void handleDisconnect() {
    if (parkedJoin != null && parkedJoin.blocksFinalLeaveGroup()) {
      failJoin(Errors.REBALANCE_IN_PROGRESS);
    }
    if (parkedSync != null && parkedSync.blocksFinalLeaveGroup()) {
      failSync(Errors.REBALANCE_IN_PROGRESS);
    }
    resumeSession();
  }

  private long getSessionTimeoutNanos() {
    return TimeUnit.MILLISECONDS.toNanos(profile.sessionTimeoutMillis());
  }

  private void failJoin(Errors error) {
    completeJoin(ClassicResponses.createJoinError(error, memberId));
  }
}
