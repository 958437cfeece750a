package io.quorumlog.coordinator.consumer;

import static io.quorumlog.coordinator.consumer.ConsumerMessages.JOIN_EPOCH;
import static io.quorumlog.coordinator.consumer.ConsumerMessages.LEAVE_EPOCH;
import static io.quorumlog.coordinator.consumer.ConsumerMessages.STATIC_LEAVE_EPOCH;
import static io.quorumlog.coordinator.consumer.ConsumerMessages.createError;

import io.quorumlog.common.Uuids;
import io.quorumlog.coordinator.group.Group;
import io.quorumlog.coordinator.group.GroupHost;
import io.quorumlog.coordinator.group.GroupMemory;
import io.quorumlog.coordinator.group.MemberSessions;
import io.quorumlog.coordinator.state.ClassicMembership;
import io.quorumlog.coordinator.state.ConsumerMembership.Member;
import io.quorumlog.coordinator.state.ConsumerMembership.Profile;
import io.quorumlog.coordinator.state.ConsumerMembership.Progress;
import io.quorumlog.coordinator.state.HeapSizes;
import io.quorumlog.coordinator.state.MemberPositions;
import io.quorumlog.coordinator.state.PartitionSet;
import io.quorumlog.protocol.RequestContext;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Takes the members of a consumer group from their first heartbeat until they leave or time out. It
 * changes the roster, and {@link ConsumerGroup} writes the changes.
 */
final class MemberLifecycle {
  /**
   * The heartbeat interval of a member that waits for its target, or for others to give up its
   * partitions.
   */
  private static final int RECONCILING_INTERVAL_MILLIS = 200;

  private final GroupHost host;
  private final ConsumerRoster roster;
  private final TargetAssignment target;
  private final MemberSessions sessions;
  private final PositionChanges positions;
  private final LongConsumer deadlineScheduler;
  private final AssignmentHolds holds;
  private final Map<String, Long> revocationDeadlinesNanos = new HashMap<>();

  private final UnreportedPartitions unreported;

  /** When the connection was opened on which each member joined, at the latest. */
  private final Map<String, Long> joinConnectionsNanos = new HashMap<>();

  /** Whether a member may have been removed since the last join. */
  private boolean wasRemoved = true;

  MemberLifecycle(
      GroupHost host,
      ConsumerRoster roster,
      TargetAssignment target,
      MemberSessions sessions,
      PositionChanges positions,
      LongConsumer deadlineScheduler) {
    this.host = host;
    this.roster = roster;
    this.target = target;
    this.sessions = sessions;
    this.positions = positions;
    this.deadlineScheduler = deadlineScheduler;
    holds = new AssignmentHolds(host.getLimits().consumerAssignmentHold());
    unreported = new UnreportedPartitions(host);
  }

  void restoreMember(Member member) {
    unreported.restoreMember(member.memberId());
    joinConnectionsNanos.put(member.memberId(), host.getLoop().getNanos());
    sessions.restoreSession(member.memberId(), getSessionTimeoutNanos(member));
    updateRevocationDeadline(member);
  }

  /** Returns the response, which may be sent once the roster's changes are committed. */
  ConsumerGroupHeartbeatResponseData applyHeartbeat(
      ConsumerGroupHeartbeatRequestData request,
      @Nullable PartitionSet owned,
      RequestContext context) {
    return request.memberEpoch() == JOIN_EPOCH
        ? joinMember(request, context)
        : continueMember(request, owned, context);
  }

  /** Returns whether {@code member} has reached its session or its rebalance timeout. */
  boolean hasExpired(Member member, long nowNanos) {
    return sessions.hasExpired(member.memberId(), nowNanos)
        || revocationDeadlinesNanos.getOrDefault(member.memberId(), Group.NO_DEADLINE) <= nowNanos;
  }

  /** Returns the partitions that {@code member} is still adopting. */
  PartitionSet getUnreportedPartitions(Member member) {
    return unreported.getPartitions(member);
  }

  long getJoinConnectionNanos(String memberId) {
    return Objects.requireNonNull(joinConnectionsNanos.get(memberId));
  }

  long getFirstRevocationDeadlineNanos() {
    return revocationDeadlinesNanos.values().stream().min(Long::compare).orElse(Group.NO_DEADLINE);
  }

  void removeMember(Member member) {
    recordLostPartitions(member, Progress.INITIAL);
    roster.removeMember(member);
    target.handleRemoval(member);
    wasRemoved = true;
    unreported.removeMember(member.memberId());
    joinConnectionsNanos.remove(member.memberId());
    sessions.removeSession(member.memberId());
    holds.removeHold(member.memberId());
    revocationDeadlinesNanos.remove(member.memberId());
  }

  private ConsumerGroupHeartbeatResponseData joinMember(
      ConsumerGroupHeartbeatRequestData request, RequestContext context) {
    // Only version 0 lets the coordinator choose the id (KIP-1082).
    String memberId =
        request.memberId().isEmpty()
            ? Uuids.createRandomUuid(host.getLoop().getRandom()).toString()
            : request.memberId();
    Member previous = roster.getMember(memberId);
    if (previous != null
        && !Objects.equals(previous.profile().instanceId(), request.instanceId())) {
      return createError(
          Errors.FENCED_INSTANCE_ID, "this member id belongs to another instance id");
    }
    String predecessorId = roster.findStaticMemberId(request.instanceId());
    if (previous == null && predecessorId != null) {
      previous = roster.getExistingMember(predecessorId);
      // A static member that uses the classic protocol stops without leaving.
      if (previous.progress().memberEpoch() != STATIC_LEAVE_EPOCH
          && !roster.isClassic(predecessorId)) {
        return createError(
            Errors.UNRELEASED_INSTANCE_ID, "another member uses this instance id and has not left");
      }
    }
    Errors error =
        addMember(memberId, ConsumerMessages.createProfile(request, context), previous, context);
    return error == Errors.NONE
        ? reconcileMember(memberId, request, PartitionSet.EMPTY)
        : createCapacityError(error);
  }

  /**
   * Adds a member that consumes nothing yet, in the position of {@code previous} if there is one.
   *
   * @return the error of {@link #admitProfile}
   */
  Errors addMember(
      String memberId, Profile profile, @Nullable Member previous, RequestContext context) {
    Member member =
        previous == null
            ? new Member(memberId, profile, Progress.INITIAL, PartitionSet.EMPTY)
            : new Member(memberId, profile, previous.progress(), previous.target());
    Errors error = admitProfile(member, previous);
    if (error != Errors.NONE) {
      return error;
    }
    if (previous != null) {
      // A member that keeps its id also keeps its recorded silence, until this resets it.
      sessions.suspendSession(previous.memberId());
      removeMember(previous);
    }
    joinConnectionsNanos.put(memberId, context.getConnectionOpenNanos());
    int previousEpoch = target.getGroupEpoch();
    roster.putMember(member);
    target.handleMemberChange("member " + memberId + " joined");
    // A new epoch fences the commits of an earlier member with this id.
    if (target.getGroupEpoch() == previousEpoch && wasRemoved) {
      target.raiseEpoch();
    }
    wasRemoved = false;
    member = roster.getExistingMember(memberId);
    roster.putMember(member.withProgress(Reconciliation.resetProgress(member, JOIN_EPOCH)));
    return Errors.NONE;
  }

  /** Returns the error of {@link #admitProfile}. */
  Errors updateProfile(Member member, Profile profile) {
    if (!profile.equals(member.profile())) {
      Member updated = new Member(member.memberId(), profile, member.progress(), member.target());
      Errors error = admitProfile(updated, member);
      if (error != Errors.NONE) {
        return error;
      }
      roster.putMember(updated);
    }
    if (profile.subscription().equals(member.profile().subscription())) {
      target.followTopics();
    } else {
      target.handleMemberChange("member " + member.memberId() + " changed its subscription");
    }
    return Errors.NONE;
  }

  /** Stores a member's progress, and renews its session. */
  Member setProgress(Member previous, Progress progress) {
    Member member = previous.withProgress(progress);
    recordLostPartitions(previous, progress);
    roster.putMember(member);
    if (!progress.revoking().equals(previous.progress().revoking())) {
      revocationDeadlinesNanos.remove(member.memberId());
    }
    renewSession(member);
    updateRevocationDeadline(member);
    return member;
  }

  void renewSession(Member member) {
    sessions.renewSession(member.memberId(), getSessionTimeoutNanos(member));
  }

  /**
   * Removes the member after its rebalance timeout, unless it is revoking nothing at its next step.
   */
  void startRebalanceTimeout(Member member) {
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(member.profile().rebalanceTimeoutMillis());
    deadlineScheduler.accept(
        revocationDeadlinesNanos.computeIfAbsent(
            member.memberId(), _ -> host.getLoop().getNanos() + timeoutNanos));
  }

  private ConsumerGroupHeartbeatResponseData continueMember(
      ConsumerGroupHeartbeatRequestData request,
      @Nullable PartitionSet owned,
      RequestContext context) {
    Errors error = roster.validateMember(request.memberId(), request.instanceId());
    if (error != Errors.NONE) {
      return createError(error, error.message());
    }
    if (roster.isClassic(request.memberId())) {
      return createError(Errors.UNKNOWN_MEMBER_ID, "this member uses the classic protocol");
    }
    Member member = roster.getExistingMember(request.memberId());
    if (request.memberEpoch() < JOIN_EPOCH) {
      return leaveMember(member, request.memberEpoch());
    }
    if (!Reconciliation.isEpochValid(member.progress(), request.memberEpoch(), owned)) {
      return createError(
          Errors.FENCED_MEMBER_EPOCH,
          "memberEpoch=%d, expected %d"
              .formatted(request.memberEpoch(), member.progress().memberEpoch()));
    }
    error =
        updateProfile(member, ConsumerMessages.updateProfile(member.profile(), request, context));
    if (error == Errors.NONE) {
      return reconcileMember(member.memberId(), request, owned);
    }
    renewSession(member);
    return createCapacityError(error);
  }

  private ConsumerGroupHeartbeatResponseData leaveMember(Member member, int requestEpoch) {
    if (requestEpoch == LEAVE_EPOCH) {
      removeMember(member);
      target.handleMemberChange("member " + member.memberId() + " left");
    } else {
      setProgress(member, Reconciliation.resetProgress(member, STATIC_LEAVE_EPOCH));
      holds.removeHold(member.memberId());
    }
    // A consumer that has left joins again only in a poll.
    positions.applyChange(
        new MemberPositions.Change(
            member.memberId(), MemberPositions.Event.LEFT, PartitionSet.EMPTY));
    return new ConsumerGroupHeartbeatResponseData()
        .setMemberId(member.memberId())
        .setMemberEpoch(requestEpoch);
  }

  private ConsumerGroupHeartbeatResponseData reconcileMember(
      String memberId, ConsumerGroupHeartbeatRequestData request, @Nullable PartitionSet owned) {
    Member previous = roster.getExistingMember(memberId);
    if (owned != null) {
      unreported.recordReport(previous, owned);
    } else if (!previous.progress().assigned().equals(previous.target())
        && unreported.takeReportRequest(memberId)) {
      renewSession(previous);
      // After this error, consumers send all fields.
      return createError(
          Errors.COORDINATOR_NOT_AVAILABLE,
          "the coordinator has changed: send the owned partitions");
    }
    // A member reports only once that it has given up partitions, so that report is never deferred.
    boolean isHeld =
        (holds.continueHold(memberId, owned != null, host.getLoop().getNanos())
                || mayBeAdoptingPartitions(previous, request))
            && previous.progress().revoking().isEmpty();
    Progress progress =
        isHeld
            ? previous.progress()
            : Reconciliation.advanceProgress(
                previous, target.getGroupEpoch(), owned, roster::selectUnowned);
    if (gainsPartitionWithoutOffset(previous.progress(), progress, request)) {
      holds.startHold(memberId, host.getLoop().getNanos());
    }
    if (!progress.assigned().equals(previous.progress().assigned())) {
      unreported.addPartitions(
          previous, progress.assigned().subtract(previous.progress().assigned()));
    }
    Member member = setProgress(previous, progress);
    long intervalMillis =
        Math.min(
            host.getLimits().consumerHeartbeatInterval().toMillis(),
            Reconciliation.isConverged(member, target.getGroupEpoch()) && !target.isPending()
                ? Integer.MAX_VALUE
                : RECONCILING_INTERVAL_MILLIS);
    var response =
        new ConsumerGroupHeartbeatResponseData()
            .setMemberId(memberId)
            .setMemberEpoch(progress.memberEpoch())
            .setHeartbeatIntervalMs((int) intervalMillis);
    if (ConsumerMessages.isFullRequest(request)
        || request.memberEpoch() != progress.memberEpoch()
        || !progress.assigned().equals(previous.progress().assigned())) {
      response.setAssignment(ConsumerMessages.createAssignment(progress.assigned()));
    }
    return response;
  }

  private void recordLostPartitions(Member previous, Progress next) {
    if (!next.equals(previous.progress()) && !roster.isClassic(previous.memberId())) {
      positions.recordLoss(
          previous.memberId(),
          previous.progress().collectHeldPartitions().subtract(next.collectHeldPartitions()));
    }
  }

  /** A request with an earlier epoch shows that the member has missed its new partitions. */
  private boolean mayBeAdoptingPartitions(
      Member member, ConsumerGroupHeartbeatRequestData request) {
    return request.memberEpoch() != JOIN_EPOCH
        && request.memberEpoch() == member.progress().memberEpoch()
        && unreported.isReportPending(member);
  }

  private boolean gainsPartitionWithoutOffset(
      Progress previous, Progress next, ConsumerGroupHeartbeatRequestData request) {
    PartitionSet known =
        request.memberEpoch() == JOIN_EPOCH ? PartitionSet.EMPTY : previous.assigned();
    return !next.assigned().equals(known)
        && !host.hasCommittedOffsets(request.groupId(), next.assigned().subtract(known));
  }

  /** The time to give up partitions runs from the first heartbeat that asked for them. */
  private void updateRevocationDeadline(Member member) {
    if (member.progress().revoking().isEmpty()) {
      revocationDeadlinesNanos.remove(member.memberId());
    } else {
      startRebalanceTimeout(member);
    }
  }

  private long getSessionTimeoutNanos(Member member) {
    ClassicMembership.Profile classic = roster.getClassicProfiles().get(member.memberId());
    return classic == null
        ? host.getLimits().consumerSessionTimeout().toNanos()
        : TimeUnit.MILLISECONDS.toNanos(classic.sessionTimeoutMillis());
  }

  /**
   * Returns GROUP_MAX_SIZE_REACHED beyond the group's limits, and {@link GroupMemory#EXHAUSTED}
   * beyond the broker's.
   */
  private Errors admitProfile(Member candidate, @Nullable Member replaced) {
    if (!roster.hasCapacity(candidate, replaced, host.getLimits())) {
      return Errors.GROUP_MAX_SIZE_REACHED;
    }
    long growthBytes =
        HeapSizes.estimateConsumerProfile(candidate.memberId(), candidate.profile())
            + roster.computeTopicListGrowth(candidate, replaced, HeapSizes::estimateTopicList)
            - (replaced == null
                ? 0
                : HeapSizes.estimateConsumerProfile(replaced.memberId(), replaced.profile()));
    return target.admitMemberGrowth(growthBytes, replaced != null)
        ? Errors.NONE
        : GroupMemory.EXHAUSTED;
  }

  private ConsumerGroupHeartbeatResponseData createCapacityError(Errors error) {
    if (error == GroupMemory.EXHAUSTED) {
      return createError(error, "the coordinator has no memory for this subscription");
    }
    return createError(
        Errors.GROUP_MAX_SIZE_REACHED,
        "the group is limited to %d members, %d bytes of subscriptions, and %d topic names over all members"
            .formatted(
                host.getLimits().maxMemberCount(),
                host.getLimits().maxMetadataBytes(),
                ConsumerRoster.MAX_SUBSCRIPTION_SIZE));
  }
}
