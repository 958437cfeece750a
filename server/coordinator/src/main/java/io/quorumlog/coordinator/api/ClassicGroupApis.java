package io.quorumlog.coordinator.api;

import io.quorumlog.coordinator.classic.ClassicGroup;
import io.quorumlog.coordinator.classic.ClassicProtocolHandler;
import io.quorumlog.coordinator.classic.ClassicResponses;
import io.quorumlog.coordinator.consumer.ConsumerGroup;
import io.quorumlog.coordinator.consumer.ConsumerMessages;
import io.quorumlog.coordinator.group.Group;
import io.quorumlog.coordinator.group.GroupLimits;
import io.quorumlog.coordinator.group.GroupMemory;
import io.quorumlog.coordinator.partition.CoordinatorShard;
import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.coordinator.partition.PendingLeaves;
import io.quorumlog.coordinator.state.ClassicMembership;
import io.quorumlog.coordinator.state.ConsumerMembership;
import io.quorumlog.coordinator.state.Membership;
import io.quorumlog.coordinator.state.MixedMembership;
import io.quorumlog.protocol.RequestContext;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupResponseData.MemberResponse;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** JoinGroup, SyncGroup, Heartbeat and LeaveGroup. */
public final class ClassicGroupApis {
  private static final int FIRST_BATCHED_LEAVE_VERSION = 3;

  /** A client offers one protocol per assignor, and each is work in every rebalance. */
  private static final int MAX_PROTOCOL_COUNT = 100;

  private final GroupRouter router;
  private final BatchRunner batches;
  private final GroupLimits limits;

  public ClassicGroupApis(GroupRouter router, BatchRunner batches, GroupLimits limits) {
    this.router = router;
    this.batches = batches;
    this.limits = limits;
  }

  public void joinGroup(JoinGroupRequestData request, RequestContext context) {
    router.recordContact(request.groupId(), request.memberId());
    router.runGroupChange(request.groupId(), () -> applyJoin(request, context));
  }

  private void applyJoin(JoinGroupRequestData request, RequestContext context) {
    Errors error = validateJoin(request);
    if (error == Errors.NONE) {
      error = routeJoin(request, context);
    }
    if (error != Errors.NONE) {
      context.sendResponse(ClassicResponses.createJoinError(error, request.memberId()));
    }
  }

  public void syncGroup(SyncGroupRequestData request, RequestContext context) {
    router.runGroupChange(request.groupId(), () -> applySync(request, context));
  }

  private void applySync(SyncGroupRequestData request, RequestContext context) {
    ClassicProtocolHandler group = findHandler(request.groupId());
    if (group == null) {
      context.sendResponse(ClassicResponses.createSyncError(getLookupError(request.groupId())));
    } else {
      group.syncGroup(request, context);
    }
  }

  public void handleHeartbeat(HeartbeatRequestData request, RequestContext context) {
    router.recordContact(request.groupId(), request.memberId());
    if (request.groupId().isEmpty() || router.findShard(request.groupId()) != null) {
      router.runGroupChange(request.groupId(), () -> applyHeartbeat(request, context));
      return;
    }
    router.<HeartbeatResponseData>answerStableHeartbeat(
        request.groupId(),
        membership -> hasStableMember(membership, request) ? new HeartbeatResponseData() : null,
        error -> new HeartbeatResponseData().setErrorCode(error.code()),
        context.containFailures(context::sendResponse));
  }

  private static boolean hasStableMember(Membership membership, HeartbeatRequestData request) {
    return switch (membership) {
      case ClassicMembership classic ->
          classic.hasStableMember(request.memberId(), request.generationId());
      case MixedMembership mixed ->
          mixed.classicProfiles().containsKey(request.memberId())
              && ConsumerMessages.findStableMember(
                      mixed.consumers(), request.memberId(), request.generationId())
                  != null;
      case ConsumerMembership _ -> false;
    };
  }

  private void applyHeartbeat(HeartbeatRequestData request, RequestContext context) {
    ClassicProtocolHandler group = findHandler(request.groupId());
    Errors error =
        group == null
            ? getLookupError(request.groupId())
            : group.handleHeartbeat(
                request.memberId(), request.groupInstanceId(), request.generationId());
    context.sendResponse(new HeartbeatResponseData().setErrorCode(error.code()));
  }

  public void leaveGroup(LeaveGroupRequestData request, RequestContext context) {
    router.runGroupChange(request.groupId(), () -> applyLeave(request, context));
  }

  private void applyLeave(LeaveGroupRequestData request, RequestContext context) {
    List<MemberIdentity> identities =
        context.getApiVersion() >= FIRST_BATCHED_LEAVE_VERSION
            ? request.members()
            : List.of(new MemberIdentity().setMemberId(request.memberId()));
    PendingLeaves pendingLeaves = router.findPendingLeaves(request.groupId());
    if (pendingLeaves != null) {
      pendingLeaves.addMembers(request.groupId(), identities);
    }
    // Administrators also remove the members of consumer groups with this request.
    Group group = router.findGroup(request.groupId());
    if (group != null) {
      group.leaveGroup(
          identities,
          (error, memberErrors) -> {
            if (pendingLeaves != null && error == Errors.NONE) {
              identities.forEach(
                  identity -> pendingLeaves.removeMember(request.groupId(), identity.memberId()));
            }
            context.runContained(() -> sendLeaveResponse(context, identities, error, memberErrors));
          });
      return;
    }
    Errors error = getLookupError(request.groupId());
    sendLeaveResponse(
        context,
        identities,
        error == Errors.UNKNOWN_MEMBER_ID ? Errors.NONE : error,
        Collections.nCopies(identities.size(), error));
  }

  private void sendLeaveResponse(
      RequestContext context,
      List<MemberIdentity> identities,
      Errors error,
      List<Errors> memberErrors) {
    short version = context.getApiVersion();
    batches
        .worker()
        .sendSizedResponse(
            context,
            identities.size(),
            () -> createLeaveResponse(version, identities, error, memberErrors));
  }

  private static LeaveGroupResponseData createLeaveResponse(
      short version, List<MemberIdentity> identities, Errors error, List<Errors> memberErrors) {
    var response = new LeaveGroupResponseData().setErrorCode(error.code());
    if (error == Errors.NONE && version < FIRST_BATCHED_LEAVE_VERSION) {
      response.setErrorCode(memberErrors.getFirst().code());
    } else if (error == Errors.NONE) {
      for (int index = 0; index < identities.size(); index++) {
        MemberIdentity identity = identities.get(index);
        response
            .members()
            .add(
                new MemberResponse()
                    .setMemberId(identity.memberId())
                    .setGroupInstanceId(identity.groupInstanceId())
                    .setErrorCode(memberErrors.get(index).code()));
      }
    }
    return response;
  }

  /** Returns NONE if a group has taken over the request. */
  private Errors routeJoin(JoinGroupRequestData request, RequestContext context) {
    CoordinatorShard shard = router.findShard(request.groupId());
    if (shard == null) {
      return router.getRoutingError(request.groupId());
    }
    if (router.exceedsGroupLimit(shard, request.groupId())) {
      return Errors.POLICY_VIOLATION;
    }
    router.retryPendingLeaves(request.groupId(), request.memberId());
    if (!router.admitMember(
        shard, request.groupId(), request.memberId(), request.groupInstanceId())) {
      return GroupMemory.EXHAUSTED;
    }
    ClassicProtocolHandler group = getHandler(shard.openGroupForClassicMember(request.groupId()));
    group.joinGroup(
        request.memberId(), request.protocolType(), createProfile(request, context), context);
    return Errors.NONE;
  }

  private Errors validateJoin(JoinGroupRequestData request) {
    if (request.groupId().isEmpty()) {
      return Errors.INVALID_GROUP_ID;
    }
    if (request.sessionTimeoutMs() < limits.minSessionTimeout().toMillis()
        || request.sessionTimeoutMs() > limits.maxSessionTimeout().toMillis()) {
      return Errors.INVALID_SESSION_TIMEOUT;
    }
    return request.protocolType().isEmpty()
            || request.protocols().isEmpty()
            || request.protocols().size() > MAX_PROTOCOL_COUNT
        ? Errors.INCONSISTENT_GROUP_PROTOCOL
        : Errors.NONE;
  }

  private static ClassicMembership.Profile createProfile(
      JoinGroupRequestData request, RequestContext context) {
    // A protocol that is listed twice must count once in the vote.
    Map<String, ClassicMembership.Protocol> protocolsByName = new LinkedHashMap<>();
    request
        .protocols()
        .forEach(
            protocol ->
                protocolsByName.putIfAbsent(
                    protocol.name(),
                    new ClassicMembership.Protocol(protocol.name(), protocol.metadata())));
    // Version 0 has no rebalance timeout.
    int rebalanceTimeoutMillis =
        request.rebalanceTimeoutMs() > 0
            ? request.rebalanceTimeoutMs()
            : request.sessionTimeoutMs();
    return new ClassicMembership.Profile(
        request.groupInstanceId(),
        context.getClientId(),
        context.getClientHost(),
        request.sessionTimeoutMs(),
        rebalanceTimeoutMillis,
        List.copyOf(protocolsByName.values()));
  }

  private @Nullable ClassicProtocolHandler findHandler(String groupId) {
    Group group = router.findGroup(groupId);
    return group == null ? null : getHandler(group);
  }

  private static ClassicProtocolHandler getHandler(Group group) {
    return group instanceof ConsumerGroup consumerGroup
        ? consumerGroup.getClassicMembers()
        : (ClassicGroup) group;
  }

  /** Returns why {@link #findHandler} found nothing. */
  private Errors getLookupError(String groupId) {
    if (groupId.isEmpty()) {
      return Errors.INVALID_GROUP_ID;
    }
    return router.findShard(groupId) == null
        ? router.getRoutingError(groupId)
        : Errors.UNKNOWN_MEMBER_ID;
  }
}
