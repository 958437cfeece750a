package io.quorumlog.coordinator.consumer;

import io.quorumlog.coordinator.classic.ClassicProtocolHandler;
import io.quorumlog.coordinator.classic.ClassicResponses;
import io.quorumlog.coordinator.classic.MemberIds;
import io.quorumlog.coordinator.group.GroupHost;
import io.quorumlog.coordinator.group.GroupMemory;
import io.quorumlog.coordinator.state.ClassicMembership;
import io.quorumlog.coordinator.state.ConsumerMembership;
import io.quorumlog.coordinator.state.ConsumerMembership.Member;
import io.quorumlog.coordinator.state.ConsumerMembership.Progress;
import io.quorumlog.coordinator.state.HeapSizes;
import io.quorumlog.coordinator.state.PartitionSet;
import io.quorumlog.protocol.RequestContext;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Serves the members of a consumer group that use the classic protocol (KIP-848). Each goes through
 * a rebalance alone, as a follower: Heartbeat tells it to join when it has a step to take,
 * JoinGroup takes that step, and SyncGroup returns the result. Its generation is its member epoch.
 */
record ClassicMembers(
    ConsumerGroup group,
    GroupHost host,
    ConsumerRoster roster,
    TargetAssignment target,
    MemberLifecycle lifecycle)
    implements ClassicProtocolHandler {

  @Override
  public void joinGroup(
      String memberId,
      String protocolType,
      ClassicMembership.Profile profile,
      RequestContext context) {
    String replacedId = memberId.isEmpty() ? roster.findStaticMemberId(profile.instanceId()) : null;
    if (replacedId != null
        && MemberIds.closeOlderConnection(context, lifecycle.getJoinConnectionNanos(replacedId))) {
      return;
    }
    JoinGroupResponseData response = applyJoin(memberId, protocolType, profile, context);
    group.commitChanges(
        error ->
            context.sendResponse(
                error == Errors.NONE
                    ? response
                    : ClassicResponses.createJoinError(error, memberId)));
  }

  @Override
  public void syncGroup(SyncGroupRequestData request, RequestContext context) {
    Errors error =
        validateGeneration(request.memberId(), request.groupInstanceId(), request.generationId());
    if (error != Errors.NONE) {
      context.sendResponse(ClassicResponses.createSyncError(error));
      return;
    }
    Member member = roster.getExistingMember(request.memberId());
    lifecycle.renewSession(member);
    var response =
        new SyncGroupResponseData()
            .setProtocolType(ConsumerMembership.PROTOCOL_TYPE)
            .setProtocolName(getProtocolName(request.memberId()))
            .setAssignment(
                ClassicFormats.encodeAssignment(member.progress().assigned(), host.getImage()));
    group.commitChanges(
        writeError ->
            context.sendResponse(
                writeError == Errors.NONE
                    ? response
                    : ClassicResponses.createSyncError(writeError)));
  }

  @Override
  public Errors handleHeartbeat(String memberId, @Nullable String instanceId, int generationId) {
    Errors error = validateGeneration(memberId, instanceId, generationId);
    if (error != Errors.NONE) {
      return error;
    }
    target.followTopics();
    Member member = roster.getExistingMember(memberId);
    lifecycle.renewSession(member);
    boolean mustJoin =
        !member.progress().revoking().isEmpty()
            || !advanceProgress(member, null).equals(member.progress());
    if (mustJoin) {
      lifecycle.startRebalanceTimeout(member);
    }
    group.commitChanges(_ -> {});
    return mustJoin ? Errors.REBALANCE_IN_PROGRESS : Errors.NONE;
  }

  private String createMemberId(ClassicMembership.Profile profile, @Nullable Member predecessor) {
    String instanceId = profile.instanceId();
    return instanceId != null
            && predecessor != null
            && !roster.isClassic(predecessor.memberId())
            && predecessor.progress().memberEpoch() != ConsumerMessages.STATIC_LEAVE_EPOCH
        ? MemberIds.createSuccessorId(
            instanceId, predecessor.memberId(), host.getLoop().getRandom())
        : MemberIds.createMemberId(profile, host.getLoop().getRandom());
  }

  private JoinGroupResponseData applyJoin(
      String requestedId,
      String protocolType,
      ClassicMembership.Profile profile,
      RequestContext context) {
    String previousId =
        requestedId.isEmpty() ? roster.findStaticMemberId(profile.instanceId()) : requestedId;
    Member previous = previousId == null ? null : roster.getMember(previousId);
    Errors error =
        protocolType.equals(ConsumerMembership.PROTOCOL_TYPE)
            ? validateJoin(requestedId, profile, previous)
            : Errors.INCONSISTENT_GROUP_PROTOCOL;
    if (error != Errors.NONE) {
      return ClassicResponses.createJoinError(error, requestedId);
    }
    // The metadata is now known to be within its size limit.
    ClassicFormats.Join join = ClassicFormats.parseJoin(profile, host.getImage());
    if (join == null) {
      return ClassicResponses.createJoinError(Errors.INCONSISTENT_GROUP_PROTOCOL, requestedId);
    }
    String memberId = requestedId;
    if (requestedId.isEmpty()) {
      memberId = createMemberId(profile, previous);
      if (MemberIds.requiresSecondJoin(profile, context)) {
        return ClassicResponses.createJoinError(Errors.MEMBER_ID_REQUIRED, memberId);
      }
    }
    ClassicMembership.Profile previousProfile =
        previous == null ? null : roster.getClassicProfiles().get(previous.memberId());
    if (!target.admitMemberGrowth(
        HeapSizes.estimateClassicProfile(profile)
            - (previousProfile == null ? 0 : HeapSizes.estimateClassicProfile(previousProfile)),
        previous != null)) {
      return ClassicResponses.createJoinError(GroupMemory.EXHAUSTED, requestedId);
    }
    error =
        (previous == null || requestedId.isEmpty())
            ? lifecycle.addMember(memberId, join.profile(), previous, context)
            : lifecycle.updateProfile(previous, join.profile());
    if (error != Errors.NONE) {
      return ClassicResponses.createJoinError(error, requestedId);
    }
    roster.putClassicProfile(memberId, profile);
    Member member = roster.getExistingMember(memberId);
    member = lifecycle.setProgress(member, advanceProgress(member, join.owned()));
    return new JoinGroupResponseData()
        .setMemberId(memberId)
        .setGenerationId(member.progress().memberEpoch())
        .setProtocolType(protocolType)
        .setProtocolName(getProtocolName(memberId));
  }

  /** The classic members must be able to continue as a classic group, so its limits apply. */
  private Errors validateJoin(
      String requestedId, ClassicMembership.Profile profile, @Nullable Member previous) {
    if (!requestedId.isEmpty() && (previous != null || profile.instanceId() != null)) {
      Errors error = roster.validateMember(requestedId, profile.instanceId());
      if (error != Errors.NONE) {
        return error;
      }
      if (!roster.isClassic(requestedId)
          || !Objects.equals(
              profile.instanceId(), roster.getExistingMember(requestedId).profile().instanceId())) {
        return Errors.UNKNOWN_MEMBER_ID;
      }
    }
    Set<String> commonNames = collectProtocolNames(profile);
    long metadataBytes = sumMetadataBytes(profile);
    for (var other : roster.getClassicProfiles().entrySet()) {
      if (previous == null || !other.getKey().equals(previous.memberId())) {
        commonNames.retainAll(collectProtocolNames(other.getValue()));
        metadataBytes += sumMetadataBytes(other.getValue());
      }
    }
    if (commonNames.isEmpty()) {
      return Errors.INCONSISTENT_GROUP_PROTOCOL;
    }
    return metadataBytes > host.getLimits().maxMetadataBytes()
        ? Errors.GROUP_MAX_SIZE_REACHED
        : Errors.NONE;
  }

  private Errors validateGeneration(
      String memberId, @Nullable String instanceId, int generationId) {
    Errors error = roster.validateMember(memberId, instanceId);
    if (error != Errors.NONE) {
      return error;
    }
    if (!roster.isClassic(memberId)) {
      return Errors.UNKNOWN_MEMBER_ID;
    }
    return generationId == roster.getExistingMember(memberId).progress().memberEpoch()
        ? Errors.NONE
        : Errors.ILLEGAL_GENERATION;
  }

  private Progress advanceProgress(Member member, @Nullable PartitionSet owned) {
    return Reconciliation.advanceProgress(
        member, target.getGroupEpoch(), owned, roster::selectUnowned);
  }

  private String getProtocolName(String memberId) {
    return Objects.requireNonNull(roster.getClassicProfiles().get(memberId))
        .protocols()
        .getFirst()
        .name();
  }

  private static Set<String> collectProtocolNames(ClassicMembership.Profile profile) {
    return profile.protocols().stream()
        .map(ClassicMembership.Protocol::name)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private static long sumMetadataBytes(ClassicMembership.Profile profile) {
    return profile.protocols().stream()
        .mapToLong(protocol -> protocol.name().length() + protocol.metadata().length)
        .sum();
  }
}
