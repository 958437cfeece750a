package io.quorumlog.coordinator.classic;

import io.quorumlog.coordinator.group.GroupHost;
import io.quorumlog.coordinator.group.GroupMemory;
import io.quorumlog.coordinator.state.ClassicMembership.Phase;
import io.quorumlog.coordinator.state.ClassicMembership.Profile;
import io.quorumlog.coordinator.state.ConsumerMembership;
import io.quorumlog.coordinator.state.HeapSizes;
import io.quorumlog.protocol.RequestContext;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one JoinGroup request is refused, adds a member, replaces a static one or starts
 * a rebalance.
 */
record ClassicJoin(
    ClassicRebalance rebalance,
    ClassicRoster roster,
    PendingMemberIds pendingMemberIds,
    GroupHost host,
    RequestContext context) {
  private static final int FIRST_VERSION_WITH_SKIP_ASSIGNMENT = 9;

  void admitMember(String memberId, String protocolType, Profile profile) {
    boolean isPending = profile.instanceId() == null && pendingMemberIds.containsId(memberId);
    ClassicMember member =
        memberId.isEmpty()
            ? roster.getStaticMember(profile.instanceId())
            : roster.getMember(memberId);
    Errors error =
        memberId.isEmpty() || isPending
            ? Errors.NONE
            : roster.validateMember(memberId, profile.instanceId());
    if (error == Errors.NONE) {
      error = validateProfile(protocolType, profile, member);
    }
    if (error != Errors.NONE) {
      context.sendResponse(ClassicResponses.createJoinError(error, memberId));
    } else if (isPending) {
      pendingMemberIds.removeId(memberId);
      rebalance.addMember(memberId, protocolType, profile, context);
    } else if (member == null) {
      admitNewMember(protocolType, profile);
    } else if (memberId.isEmpty()) {
      replaceStaticMember(member, profile);
    } else {
      rejoinMember(member, profile);
    }
  }

  private Errors validateProfile(
      String protocolType, Profile profile, @Nullable ClassicMember member) {
    if (member != null && !Objects.equals(member.profile.instanceId(), profile.instanceId())) {
      return Errors.UNKNOWN_MEMBER_ID;
    }
    if (!roster.isEmpty() && !protocolType.equals(rebalance.getProtocolType())) {
      return Errors.INCONSISTENT_GROUP_PROTOCOL;
    }
    Errors error = roster.validateAdmission(profile, member, host.getLimits());
    long growthBytes =
        HeapSizes.estimateClassicProfile(profile)
            - (member == null ? 0 : HeapSizes.estimateClassicProfile(member.profile));
    return error != Errors.NONE
            || host.admitGrowth(rebalance.getGroupId(), growthBytes, member == null ? 0 : 1)
        ? error
        : GroupMemory.EXHAUSTED;
  }

  private void admitNewMember(String protocolType, Profile profile) {
    String memberId = MemberIds.createMemberId(profile, host.getLoop().getRandom());
    if (!MemberIds.requiresSecondJoin(profile, context)) {
      rebalance.addMember(memberId, protocolType, profile, context);
      return;
    }
    // A client that retries a timed-out request would otherwise leave a member behind each time.
    long deadlineNanos =
        host.getLoop().getNanos() + TimeUnit.MILLISECONDS.toNanos(profile.sessionTimeoutMillis());
    pendingMemberIds.addId(memberId, deadlineNanos, host.getLimits().maxMemberCount());
    context.sendResponse(ClassicResponses.createJoinError(Errors.MEMBER_ID_REQUIRED, memberId));
  }

  private void rejoinMember(ClassicMember member, Profile profile) {
    // The leader rejoins a stable group when it sees a reason to reassign, such as new partitions.
    // Any other unchanged request is a retry after a lost response.
    boolean isRetry =
        member.hasSameProtocols(profile)
            && (rebalance.getPhase() == Phase.COMPLETING_REBALANCE
                || (rebalance.getPhase() == Phase.STABLE
                    && !rebalance.getGeneration().isLeader(member)));
    member.parkJoin(context);
    if (isRetry) {
      rebalance.repeatJoinResponse(member);
    } else {
      roster.updateProfile(member, profile);
      rebalance.requestRebalance("member " + member.memberId + " rejoined");
    }
  }

  /** A restarted static member takes over its predecessor's assignment, and fences it (KIP-345). */
  private void replaceStaticMember(ClassicMember oldMember, Profile profile) {
    if (MemberIds.closeOlderConnection(context, oldMember.joinConnectionNanos)) {
      return;
    }
    roster.removeMember(oldMember);
    oldMember.failParkedRequests(Errors.FENCED_INSTANCE_ID);
    ClassicMember member =
        roster.addMember(MemberIds.createMemberId(profile, host.getLoop().getRandom()), profile);
    member.assignment = oldMember.assignment;
    DeletedTopicPositions.recordCurrentTopics(member, host.getImage());
    member.parkJoin(context);
    if (rebalance.getPhase() == Phase.STABLE && isAssignmentValid(oldMember, member)) {
      rebalance.commitReplacement(
          oldMember, member, context.getApiVersion() >= FIRST_VERSION_WITH_SKIP_ASSIGNMENT);
    } else {
      rebalance.requestRebalance("static member " + profile.instanceId() + " restarted");
    }
  }

  /**
   * Compares topics and not whole metadata, which differs after every restart in the owned
   * partitions. A cooperative member that has given up partitions must join again to pass them on,
   * and its successor does not know that.
   */
  private boolean isAssignmentValid(ClassicMember oldMember, ClassicMember member) {
    String protocolName = rebalance.getGeneration().protocolName();
    byte[] oldMetadata = oldMember.findMetadata(protocolName);
    boolean wasRevoking =
        oldMetadata != null
            && rebalance.getProtocolType().equals(ConsumerMembership.PROTOCOL_TYPE)
            && ConsumerSubscriptions.revokesPartitions(oldMetadata, oldMember.assignment);
    return !wasRevoking
        && roster.selectProtocol().equals(protocolName)
        && Objects.equals(
            ConsumerSubscriptions.parseTopics(rebalance.getProtocolType(), oldMetadata),
            ConsumerSubscriptions.parseTopics(
                rebalance.getProtocolType(), member.findMetadata(protocolName)));
  }
}
