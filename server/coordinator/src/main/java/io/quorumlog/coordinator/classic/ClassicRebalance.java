package io.quorumlog.coordinator.classic;

import static io.quorumlog.coordinator.group.Group.NO_DEADLINE;

import io.quorumlog.coordinator.group.GroupHost;
import io.quorumlog.coordinator.state.ClassicMembership;
import io.quorumlog.coordinator.state.ClassicMembership.Phase;
import io.quorumlog.coordinator.state.ClassicMembership.Profile;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.HeapSizes;
import io.quorumlog.protocol.RequestContext;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rebalance state machine of a classic group. {@link ClassicJoin} decides how a JoinGroup
 * request enters it.
 *
 * <p>A rebalance writes two records. The first fixes the generation and its members before any
 * JoinGroup response, so no later coordinator can reuse the number. The second holds the assignment
 * and precedes every SyncGroup response.
 */
final class ClassicRebalance {
  private static final Logger LOG = LoggerFactory.getLogger(ClassicRebalance.class);

  /** What sending a response costs in units of {@link SliceScheduler}. */
  private static final int RESPONSE_UNITS = 10;

  private final ClassicGroup group;
  private final String groupId;
  private final GroupHost host;
  private final ClassicRoster roster;
  private String protocolType;
  private ClassicGeneration generation;
  private Phase phase;

  /** When members that have not sent the current phase's JoinGroup or SyncGroup are removed. */
  private long phaseDeadlineNanos = NO_DEADLINE;

  /** Until when the first rebalance waits for further members, or 0. */
  private long initialDelayEndNanos;

  /** Whether the record of {@link #generation}, or of its assignment, awaits its commit. */
  private boolean writingGeneration;

  private boolean writingAssignment;

  /**
   * The size of the last assignment. It stays charged during a rebalance, so that the next one
   * fits.
   */
  private long assignmentHeapBytes;

  /** Continues from {@code membership}, whose members are in {@code roster}. */
  ClassicRebalance(
      ClassicGroup group, GroupHost host, ClassicRoster roster, ClassicMembership membership) {
    this.group = group;
    this.host = host;
    this.roster = roster;
    groupId = group.getGroupId();
    protocolType = membership.protocolType();
    generation =
        new ClassicGeneration(
            membership.generation(), membership.protocolName(), membership.leaderId());
    phase = membership.phase();
    assignmentHeapBytes = estimateAssignmentBytes();
    if (phase == Phase.PREPARING_REBALANCE || phase == Phase.COMPLETING_REBALANCE) {
      startPhaseTimeout();
    }
  }

  Phase getPhase() {
    return phase;
  }

  String getProtocolType() {
    return protocolType;
  }

  String getGroupId() {
    return groupId;
  }

  long getAssignmentHeapBytes() {
    return assignmentHeapBytes;
  }

  ClassicGeneration getGeneration() {
    return generation;
  }

  /** Adds a member to the roster and to a rebalance. */
  void addMember(
      String memberId, String memberProtocolType, Profile profile, RequestContext context) {
    boolean delaysRebalance = phase == Phase.EMPTY || initialDelayEndNanos != 0;
    protocolType = memberProtocolType;
    roster.addMember(memberId, profile).parkJoin(context);
    long delayNanos = host.getLimits().initialRebalanceDelay().toNanos();
    if (delaysRebalance && delayNanos > 0) {
      initialDelayEndNanos = host.getLoop().getNanos() + delayNanos;
      group.requestTimer(initialDelayEndNanos);
    }
    requestRebalance("member " + memberId + " joined");
  }

  /**
   * Answers a member's parked JoinGroup request with the current generation, as soon as that is
   * committed.
   */
  void repeatJoinResponse(ClassicMember member) {
    if (!writingGeneration) {
      completeJoin(member, generation.createJoinResponse(protocolType, member, roster));
    }
  }

  /** Commits that a static member has a new member id, and then returns it to its assignment. */
  void commitReplacement(ClassicMember oldMember, ClassicMember member, boolean canSkipAssignment) {
    if (generation.isLeader(oldMember)) {
      generation = generation.withLeader(member.memberId);
    }
    // The leader must not compute an assignment that a stable group would ignore. A client that
    // predates KIP-814 is told that its former self leads.
    boolean isLeader = generation.isLeader(member);
    ClassicGeneration reported =
        isLeader && !canSkipAssignment ? generation.withLeader(oldMember.memberId) : generation;
    writeMembership(
        Phase.STABLE,
        () ->
            completeJoin(
                member,
                reported
                    .createJoinResponse(protocolType, member, roster)
                    .setSkipAssignment(isLeader && canSkipAssignment)));
  }

  /**
   * Starts a rebalance unless one is collecting members, and completes its join phase if all have
   * joined.
   */
  void requestRebalance(String reason) {
    if (phase != Phase.PREPARING_REBALANCE) {
      LOG.info(
          "Group {} rebalances after generation={}: {}",
          groupId,
          generation.generationId(),
          reason);
      phase = Phase.PREPARING_REBALANCE;
      writingGeneration = false;
      writingAssignment = false;
      answerMembers(
          ClassicMember::hasParkedRequest,
          member -> {
            member.failSync(Errors.REBALANCE_IN_PROGRESS);
            member.resumeSession();
          });
      startPhaseTimeout();
    }
    completeJoinPhaseIfReady();
  }

  void expireMembers(Predicate<ClassicMember> condition, String cause) {
    List<ClassicMember> expiredMembers = roster.selectMembers(condition);
    if (!expiredMembers.isEmpty()) {
      removeMembers(expiredMembers, cause, _ -> {});
    }
  }

  void removeMembers(List<ClassicMember> members, String cause, Consumer<Errors> callback) {
    for (ClassicMember member : members) {
      roster.removeMember(member);
      member.failParkedRequests(Errors.UNKNOWN_MEMBER_ID);
    }
    List<String> memberIds = members.stream().map(member -> member.memberId).toList();
    LOG.info(
        "Group {} removes {} members that {}, first {}",
        groupId,
        memberIds.size(),
        cause,
        memberIds.getFirst());
    if (!roster.isEmpty()) {
      group.writeChange(new GroupRecord.RemoveClassicMembers(groupId, memberIds), callback);
      requestRebalance("members were removed");
      return;
    }
    generation = new ClassicGeneration(generation.generationId() + 1, "", "");
    phase = Phase.EMPTY;
    assignmentHeapBytes = 0;
    phaseDeadlineNanos = NO_DEADLINE;
    initialDelayEndNanos = 0;
    group.writeChange(
        new GroupRecord.SetMembership(
            groupId, generation.createMembership(phase, protocolType, roster)),
        callback);
  }

  /** Returns whether the generation is committed and no later rebalance has begun. */
  boolean acceptsSync() {
    return phase != Phase.PREPARING_REBALANCE && !writingGeneration;
  }

  /** Answers a valid SyncGroup request once the leader's assignment is committed. */
  void syncMember(ClassicMember member, SyncGroupRequestData request, RequestContext context) {
    boolean providesAssignment =
        phase != Phase.STABLE && generation.isLeader(member) && !writingAssignment;
    if (providesAssignment && !admitAssignment(request)) {
      // The Java client treats GroupMemory.EXHAUSTED as fatal in this response.
      member.renewSession();
      context.sendResponse(ClassicResponses.createSyncError(Errors.COORDINATOR_NOT_AVAILABLE));
      return;
    }
    member.syncExpected = false;
    member.parkSync(context);
    if (phase == Phase.STABLE) {
      completeSync(member);
    } else if (providesAssignment) {
      writeAssignment(request);
    }
  }

  /** Acts on the deadlines at or before {@code nowNanos}, and returns the next one. */
  long expireDeadlines(long nowNanos) {
    if (initialDelayEndNanos != 0 && initialDelayEndNanos <= nowNanos) {
      initialDelayEndNanos = 0;
      completeJoinPhaseIfReady();
    }
    if (phaseDeadlineNanos <= nowNanos) {
      expirePhase();
    }
    return initialDelayEndNanos == 0
        ? phaseDeadlineNanos
        : Math.min(phaseDeadlineNanos, initialDelayEndNanos);
  }

  private void completeJoinPhaseIfReady() {
    if (phase == Phase.PREPARING_REBALANCE
        && initialDelayEndNanos == 0
        && roster.getMembers().stream().allMatch(ClassicMember::hasParkedJoin)) {
      startGeneration();
    }
  }

  /** Ends the join phase. At least one member has a parked JoinGroup request. */
  private void startGeneration() {
    List<ClassicMember> joinedMembers = roster.selectMembers(ClassicMember::hasParkedJoin);
    ClassicMember leader =
        joinedMembers.stream()
            .filter(generation::isLeader)
            .findFirst()
            .orElse(joinedMembers.getFirst());
    generation =
        new ClassicGeneration(
            generation.generationId() + 1, roster.selectProtocol(), leader.memberId);
    phase = Phase.COMPLETING_REBALANCE;
    phaseDeadlineNanos = NO_DEADLINE;
    initialDelayEndNanos = 0;
    for (ClassicMember member : roster.getMembers()) {
      DeletedTopicPositions.handleRevocation(member, host.getImage());
      member.assignment = new byte[0];
      member.syncExpected = member.hasParkedJoin();
    }
    writingGeneration = true;
    writeMembership(
        phase,
        () -> {
          writingGeneration = false;
          startPhaseTimeout();
          answerMembers(
              member -> member.hasParkedJoin() && acceptsSync(), this::repeatJoinResponse);
        });
  }

  private boolean admitAssignment(SyncGroupRequestData request) {
    long sizeBytes =
        request.assignments().stream()
            .mapToLong(entry -> HeapSizes.estimateClassicAssignment(entry.assignment()))
            .sum();
    return host.admitGrowth(groupId, sizeBytes - assignmentHeapBytes, roster.getMembers().size());
  }

  private long estimateAssignmentBytes() {
    return roster.getMembers().stream()
        .mapToLong(member -> HeapSizes.estimateClassicAssignment(member.assignment))
        .sum();
  }

  private void writeAssignment(SyncGroupRequestData request) {
    for (var entry : request.assignments()) {
      ClassicMember member = roster.getMember(entry.memberId());
      if (member != null) {
        member.assignment = entry.assignment();
      }
    }
    for (ClassicMember member : roster.getMembers()) {
      DeletedTopicPositions.handleAssignment(member, generation.protocolName(), host.getImage());
    }
    assignmentHeapBytes = estimateAssignmentBytes();
    writingAssignment = true;
    writeMembership(
        Phase.STABLE,
        () -> {
          writingAssignment = false;
          phase = Phase.STABLE;
          LOG.info(
              "Group {} is stable: generation={}, memberCount={}, protocol={}",
              groupId,
              generation.generationId(),
              roster.getMembers().size(),
              generation.protocolName());
          answerMembers(
              member -> member.hasParkedRequest() && phase == Phase.STABLE, this::completeSync);
        });
  }

  /**
   * Writes the membership, and runs {@code continuation} unless another rebalance has begun by the
   * commit.
   */
  private void writeMembership(Phase storedPhase, Runnable continuation) {
    int generationId = generation.generationId();
    group.writeChange(
        new GroupRecord.SetMembership(
            groupId, generation.createMembership(storedPhase, protocolType, roster)),
        error -> {
          if (error == Errors.NONE
              && generationId == generation.generationId()
              && phase != Phase.PREPARING_REBALANCE) {
            continuation.run();
          }
        });
  }

  /** Answers in slices, and so checks {@code isWaiting} again when it reaches a member. */
  private void answerMembers(Predicate<ClassicMember> isWaiting, Consumer<ClassicMember> answer) {
    host.getSlices()
        .<ClassicMember>processItems(
            roster.selectMembers(isWaiting),
            member -> {
              if (isWaiting.test(member)) {
                answer.accept(member);
              }
              return RESPONSE_UNITS;
            },
            () -> {});
  }

  private void expirePhase() {
    phaseDeadlineNanos = NO_DEADLINE;
    if (phase != Phase.PREPARING_REBALANCE) {
      expireMembers(
          member -> member.syncExpected, "sent no SyncGroup within the rebalance timeout");
      return;
    }
    // Only its session timeout removes a static member (KIP-345).
    expireMembers(
        member -> !member.hasParkedJoin() && !member.isStatic(),
        "sent no JoinGroup within the rebalance timeout");
    if (phase != Phase.PREPARING_REBALANCE) {
      return;
    }
    if (roster.getMembers().stream().anyMatch(ClassicMember::hasParkedJoin)) {
      startGeneration();
    } else {
      startPhaseTimeout();
    }
  }

  private void completeJoin(ClassicMember member, JoinGroupResponseData response) {
    member.completeJoin(response);
    member.resumeSession();
  }

  private void completeSync(ClassicMember member) {
    member.completeSync(generation.createSyncResponse(protocolType, member));
    member.resumeSession();
  }

  private void startPhaseTimeout() {
    phaseDeadlineNanos = host.getLoop().getNanos() + roster.getRebalanceTimeoutNanos();
    group.requestTimer(phaseDeadlineNanos);
  }
}
