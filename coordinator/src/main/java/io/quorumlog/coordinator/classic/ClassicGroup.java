package io.quorumlog.coordinator.classic;

import io.quorumlog.coordinator.group.Group;
import io.quorumlog.coordinator.group.GroupHost;
import io.quorumlog.coordinator.group.GroupSummary;
import io.quorumlog.coordinator.state.ClassicMembership;
import io.quorumlog.coordinator.state.ClassicMembership.Phase;
import io.quorumlog.coordinator.state.ClassicMembership.Profile;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.protocol.RequestContext;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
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
public final class ClassicGroup extends Group {
  private static final Logger LOG = LoggerFactory.getLogger(ClassicGroup.class);

  private final ClassicRoster roster = new ClassicRoster();
  private final PendingMemberIds pendingMemberIds = new PendingMemberIds();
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

  private ClassicGroup(String groupId, GroupHost host, ClassicMembership membership) {
    super(groupId, host);
    protocolType = membership.protocolType();
    generation =
        new ClassicGeneration(
            membership.generation(), membership.protocolName(), membership.leaderId());
    phase = membership.phase();
  }

  /** Creates a group without members whose first generation follows {@code lastGeneration}. */
  public static ClassicGroup createEmpty(String groupId, GroupHost host, int lastGeneration) {
    return new ClassicGroup(
        groupId, host, new ClassicMembership(lastGeneration, Phase.EMPTY, "", "", "", List.of()));
  }

  /** Continues a group in its committed phase. Every deadline starts anew. */
  public static ClassicGroup restoreGroup(
      String groupId, GroupHost host, ClassicMembership membership) {
    ClassicGroup group = new ClassicGroup(groupId, host, membership);
    for (ClassicMembership.Member stored : membership.members()) {
      ClassicMember member = group.roster.addMember(stored.memberId(), stored.profile());
      member.assignment = stored.assignment();
      member.syncExpected = membership.phase() == Phase.COMPLETING_REBALANCE;
      group.renewSession(member);
    }
    if (membership.phase() != Phase.STABLE) {
      group.startPhaseTimeout();
    }
    return group;
  }

  /** Handles a JoinGroup request. The response may wait for the other members. */
  public void joinGroup(
      String memberId, String requestedProtocolType, Profile profile, RequestContext context) {
    new ClassicJoin(this, roster, pendingMemberIds, host, context)
        .admitMember(memberId, requestedProtocolType, profile);
    scheduleDeadline(pendingMemberIds.getFirstDeadlineNanos());
    releaseIfUnused();
  }

  /** Handles a SyncGroup request. The response may wait for the leader's assignment. */
  public void syncGroup(SyncGroupRequestData request, RequestContext context) {
    Errors error = validateSync(request);
    if (error != Errors.NONE) {
      context.sendResponse(ClassicResponses.createSyncError(error));
      return;
    }
    ClassicMember member = Objects.requireNonNull(roster.getMember(request.memberId()));
    member.syncExpected = false;
    member.parkSync(context);
    if (phase == Phase.STABLE) {
      completeSync(member);
    } else if (generation.isLeader(member) && !writingAssignment) {
      writeAssignment(request);
    }
  }

  /** Renews a member's session, and returns the error for its Heartbeat response. */
  public Errors handleHeartbeat(String memberId, @Nullable String instanceId, int generationId) {
    Errors error = validateGeneration(memberId, instanceId, generationId);
    if (error != Errors.NONE) {
      return error;
    }
    renewSession(Objects.requireNonNull(roster.getMember(memberId)));
    return phase == Phase.PREPARING_REBALANCE ? Errors.REBALANCE_IN_PROGRESS : Errors.NONE;
  }

  /**
   * Removes members, and reports the request's error and one error per identity once the removal is
   * committed.
   */
  public void leaveGroup(
      List<MemberIdentity> identities, BiConsumer<Errors, List<Errors>> callback) {
    List<Errors> memberErrors = new ArrayList<>();
    Set<ClassicMember> leavingMembers = new LinkedHashSet<>();
    for (MemberIdentity identity : identities) {
      // An administrator names a static member by its instance id alone.
      ClassicMember staticMember = roster.getStaticMember(identity.groupInstanceId());
      String memberId =
          identity.memberId().isEmpty() && staticMember != null
              ? staticMember.memberId
              : identity.memberId();
      Errors error = roster.validateMember(memberId, identity.groupInstanceId());
      if (error == Errors.NONE) {
        leavingMembers.add(Objects.requireNonNull(roster.getMember(memberId)));
      }
      memberErrors.add(pendingMemberIds.removeId(memberId) ? Errors.NONE : error);
    }
    if (leavingMembers.isEmpty()) {
      callback.accept(Errors.NONE, memberErrors);
      releaseIfUnused();
    } else {
      removeMembers(
          List.copyOf(leavingMembers), "left", error -> callback.accept(error, memberErrors));
    }
  }

  public DescribedGroup describeGroup() {
    return new DescribedGroup()
        .setGroupId(groupId)
        .setGroupState(phase.getStateName())
        .setProtocolType(protocolType)
        .setProtocolData(phase == Phase.STABLE ? generation.protocolName() : "")
        .setMembers(
            roster.getMembers().stream()
                .map(member -> generation.describeMember(member, phase))
                .toList());
  }

  @Override
  public GroupSummary getSummary() {
    return new GroupSummary(groupId, GroupSummary.CLASSIC_TYPE, protocolType, phase.getStateName());
  }

  @Override
  public int getGeneration() {
    return generation.generationId();
  }

  @Override
  public boolean hasMembers() {
    return !roster.isEmpty();
  }

  @Override
  public Errors validateCommit(String memberId, @Nullable String instanceId, int generationId) {
    Errors error = handleHeartbeat(memberId, instanceId, generationId);
    // Members commit before they rejoin. Afterwards they own nothing until the next assignment.
    if (error == Errors.NONE || error == Errors.REBALANCE_IN_PROGRESS) {
      return phase == Phase.COMPLETING_REBALANCE ? Errors.REBALANCE_IN_PROGRESS : Errors.NONE;
    }
    return error;
  }

  @Override
  public @Nullable Set<String> findSubscribedTopics() {
    Set<String> topics = new TreeSet<>();
    for (ClassicMember member : roster.getMembers()) {
      Set<String> memberTopics =
          ConsumerSubscriptions.parseTopics(
              protocolType, member.profile.protocols().getFirst().metadata());
      if (memberTopics == null) {
        return null;
      }
      topics.addAll(memberTopics);
    }
    return topics;
  }

  @Override
  protected boolean isInUse() {
    return hasMembers() || !pendingMemberIds.isEmpty();
  }

  @Override
  protected void failParkedRequests(Errors error) {
    roster.getMembers().forEach(member -> member.failParkedRequests(error));
  }

  @Override
  protected void expireDeadlines(long nowNanos) {
    pendingMemberIds.expireIds(nowNanos);
    expireMembers(
        member -> !member.hasParkedRequest() && member.getSessionDeadlineNanos() <= nowNanos,
        "reached the session timeout");
    if (initialDelayEndNanos != 0 && initialDelayEndNanos <= nowNanos) {
      initialDelayEndNanos = 0;
      completeJoinPhaseIfReady();
    }
    if (phaseDeadlineNanos <= nowNanos) {
      expirePhase();
    }
    long nextDeadlineNanos = Math.min(phaseDeadlineNanos, pendingMemberIds.getFirstDeadlineNanos());
    for (ClassicMember member : roster.selectMembers(member -> !member.hasParkedRequest())) {
      nextDeadlineNanos = Math.min(nextDeadlineNanos, member.getSessionDeadlineNanos());
    }
    scheduleDeadline(
        initialDelayEndNanos == 0
            ? nextDeadlineNanos
            : Math.min(nextDeadlineNanos, initialDelayEndNanos));
  }

  Phase getPhase() {
    return phase;
  }

  String getProtocolType() {
    return protocolType;
  }

  ClassicGeneration getCurrentGeneration() {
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
      initialDelayEndNanos = getNanos() + delayNanos;
      scheduleDeadline(initialDelayEndNanos);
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
      LOG.info("Group {} rebalances after generation={}: {}", groupId, getGeneration(), reason);
      phase = Phase.PREPARING_REBALANCE;
      writingGeneration = false;
      writingAssignment = false;
      for (ClassicMember member : roster.selectMembers(ClassicMember::hasParkedRequest)) {
        member.failSync(Errors.REBALANCE_IN_PROGRESS);
        renewSession(member);
      }
      startPhaseTimeout();
    }
    completeJoinPhaseIfReady();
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
        new ClassicGeneration(getGeneration() + 1, roster.selectProtocol(), leader.memberId);
    phase = Phase.COMPLETING_REBALANCE;
    phaseDeadlineNanos = NO_DEADLINE;
    initialDelayEndNanos = 0;
    for (ClassicMember member : roster.getMembers()) {
      member.assignment = new byte[0];
      member.syncExpected = member.hasParkedJoin();
    }
    writingGeneration = true;
    writeMembership(
        phase,
        () -> {
          writingGeneration = false;
          startPhaseTimeout();
          roster.selectMembers(ClassicMember::hasParkedJoin).forEach(this::repeatJoinResponse);
        });
  }

  private void writeAssignment(SyncGroupRequestData request) {
    for (var entry : request.assignments()) {
      ClassicMember member = roster.getMember(entry.memberId());
      if (member != null) {
        member.assignment = entry.assignment();
      }
    }
    writingAssignment = true;
    writeMembership(
        Phase.STABLE,
        () -> {
          writingAssignment = false;
          phase = Phase.STABLE;
          LOG.info(
              "Group {} is stable: generation={}, memberCount={}, protocol={}",
              groupId,
              getGeneration(),
              roster.getMembers().size(),
              generation.protocolName());
          roster.selectMembers(ClassicMember::hasParkedRequest).forEach(this::completeSync);
        });
  }

  /**
   * Writes the membership, and runs {@code continuation} unless another rebalance has begun by the
   * commit.
   */
  private void writeMembership(Phase storedPhase, Runnable continuation) {
    int generationId = getGeneration();
    writeRecord(
        new GroupRecord.SetMembership(
            groupId, generation.createMembership(storedPhase, protocolType, roster)),
        error -> {
          if (error == Errors.NONE
              && generationId == getGeneration()
              && phase != Phase.PREPARING_REBALANCE) {
            continuation.run();
          }
        });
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

  private void expireMembers(Predicate<ClassicMember> condition, String cause) {
    List<ClassicMember> expiredMembers = roster.selectMembers(condition);
    if (!expiredMembers.isEmpty()) {
      removeMembers(expiredMembers, cause, _ -> {});
    }
  }

  private void removeMembers(List<ClassicMember> members, String cause, Consumer<Errors> callback) {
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
    if (hasMembers()) {
      writeRecord(new GroupRecord.RemoveClassicMembers(groupId, memberIds), callback);
      requestRebalance("members were removed");
      return;
    }
    generation = new ClassicGeneration(getGeneration() + 1, "", "");
    phase = Phase.EMPTY;
    phaseDeadlineNanos = NO_DEADLINE;
    initialDelayEndNanos = 0;
    writeRecord(
        new GroupRecord.SetMembership(
            groupId, generation.createMembership(phase, protocolType, roster)),
        callback);
  }

  private Errors validateGeneration(
      String memberId, @Nullable String instanceId, int generationId) {
    Errors error = roster.validateMember(memberId, instanceId);
    return error == Errors.NONE && generationId != getGeneration()
        ? Errors.ILLEGAL_GENERATION
        : error;
  }

  private Errors validateSync(SyncGroupRequestData request) {
    Errors error =
        validateGeneration(request.memberId(), request.groupInstanceId(), request.generationId());
    if (error != Errors.NONE) {
      return error;
    }
    if (phase == Phase.PREPARING_REBALANCE || writingGeneration) {
      return Errors.REBALANCE_IN_PROGRESS;
    }
    if ((request.protocolType() != null && !request.protocolType().equals(protocolType))
        || (request.protocolName() != null
            && !request.protocolName().equals(generation.protocolName()))) {
      return Errors.INCONSISTENT_GROUP_PROTOCOL;
    }
    long assignmentBytes =
        request.assignments().stream().mapToLong(entry -> entry.assignment().length).sum();
    return assignmentBytes > host.getLimits().maxMetadataBytes()
        ? Errors.GROUP_MAX_SIZE_REACHED
        : Errors.NONE;
  }

  private void completeJoin(ClassicMember member, JoinGroupResponseData response) {
    member.completeJoin(response);
    renewSession(member);
  }

  private void completeSync(ClassicMember member) {
    member.completeSync(generation.createSyncResponse(protocolType, member));
    renewSession(member);
  }

  private void renewSession(ClassicMember member) {
    member.renewSession(getNanos());
    scheduleDeadline(member.getSessionDeadlineNanos());
  }

  private void startPhaseTimeout() {
    phaseDeadlineNanos = getNanos() + roster.getRebalanceTimeoutNanos();
    scheduleDeadline(phaseDeadlineNanos);
  }
}
