package io.quorumlog.coordinator.classic;

import io.quorumlog.coordinator.group.Group;
import io.quorumlog.coordinator.group.GroupHost;
import io.quorumlog.coordinator.group.GroupSummary;
import io.quorumlog.coordinator.group.MemberSessions;
import io.quorumlog.coordinator.state.ClassicMembership;
import io.quorumlog.coordinator.state.ClassicMembership.Phase;
import io.quorumlog.coordinator.state.ClassicMembership.Profile;
import io.quorumlog.coordinator.state.ConsumerMembership;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.HeapSizes;
import io.quorumlog.coordinator.state.TopicOffsets;
import io.quorumlog.protocol.RequestContext;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A group that uses the classic protocol. It validates its members' requests, and {@link
 * ClassicRebalance} acts on them.
 */
public final class ClassicGroup extends Group implements ClassicProtocolHandler {
  private final MemberSessions sessions = new MemberSessions(this);
  private final ClassicRoster roster = new ClassicRoster(sessions);
  private final PendingMemberIds pendingMemberIds = new PendingMemberIds();
  private final ClassicRebalance rebalance;

  private ClassicGroup(String groupId, GroupHost host, ClassicMembership membership) {
    super(groupId, host);
    for (ClassicMembership.Member stored : membership.members()) {
      ClassicMember member = roster.addMember(stored.memberId(), stored.profile());
      member.assignment = stored.assignment();
      member.metadataOffset =
          stored.metadataOffset() == 0 ? host.getImage().getEndOffset() : stored.metadataOffset();
      member.topicIdsHash = stored.topicIdsHash();
      member.joinConnectionNanos = host.getLoop().getNanos();
      // A static member may have missed the rebalance, and then only its session timeout removes
      // it.
      member.syncExpected =
          membership.phase() == Phase.COMPLETING_REBALANCE
              && (!member.isStatic() || stored.memberId().equals(membership.leaderId()));
      member.restoreSession();
    }
    rebalance = new ClassicRebalance(this, host, roster, membership);
  }

  /** Creates a group without members whose first generation follows {@code lastGeneration}. */
  public static ClassicGroup createEmpty(String groupId, GroupHost host, int lastGeneration) {
    return new ClassicGroup(
        groupId, host, new ClassicMembership(lastGeneration, Phase.EMPTY, "", "", "", List.of()));
  }

  /** Continues a group in its committed phase. The rebalance timeout starts anew. */
  public static ClassicGroup restoreGroup(
      String groupId, GroupHost host, ClassicMembership membership) {
    return new ClassicGroup(groupId, host, membership);
  }

  @Override
  public void joinGroup(
      String memberId, String requestedProtocolType, Profile profile, RequestContext context) {
    new ClassicJoin(rebalance, roster, pendingMemberIds, host, context)
        .admitMember(memberId, requestedProtocolType, profile);
    scheduleDeadline(pendingMemberIds.getFirstDeadlineNanos());
    releaseIfUnused();
  }

  @Override
  public void syncGroup(SyncGroupRequestData request, RequestContext context) {
    Errors error = validateSync(request);
    if (error != Errors.NONE) {
      context.sendResponse(ClassicResponses.createSyncError(error));
      return;
    }
    rebalance.syncMember(
        Objects.requireNonNull(roster.getMember(request.memberId())), request, context);
    updateMemoryUsage();
  }

  @Override
  public Errors handleHeartbeat(String memberId, @Nullable String instanceId, int generationId) {
    Errors error = validateGeneration(memberId, instanceId, generationId);
    if (error != Errors.NONE) {
      return error;
    }
    Objects.requireNonNull(roster.getMember(memberId)).renewSession();
    return rebalance.getPhase() == Phase.PREPARING_REBALANCE
        ? Errors.REBALANCE_IN_PROGRESS
        : Errors.NONE;
  }

  @Override
  public void leaveGroup(
      List<MemberIdentity> identities, BiConsumer<Errors, List<Errors>> callback) {
    List<Errors> memberErrors = new ArrayList<>();
    Set<ClassicMember> leavingMembers = new LinkedHashSet<>();
    for (MemberIdentity identity : identities) {
      String memberId = roster.resolveMemberId(identity);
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
      rebalance.removeMembers(
          List.copyOf(leavingMembers), "left", error -> callback.accept(error, memberErrors));
    }
  }

  @Override
  public @Nullable InstanceOwner findClassicOwner(@Nullable String instanceId) {
    ClassicMember member = roster.getStaticMember(instanceId);
    return member == null ? null : new InstanceOwner(member.memberId, member.joinConnectionNanos);
  }

  /** Returns whether the members are consumers, and a rebalance is in progress. */
  public boolean isRebalancingConsumers() {
    return hasMembers()
        && rebalance.getPhase() != Phase.STABLE
        && rebalance.getProtocolType().equals(ConsumerMembership.PROTOCOL_TYPE);
  }

  public ClassicMembership captureMembership() {
    return rebalance
        .getGeneration()
        .createMembership(rebalance.getPhase(), rebalance.getProtocolType(), roster);
  }

  public DescribedGroup describeGroup() {
    return new DescribedGroup()
        .setGroupId(groupId)
        .setGroupState(rebalance.getPhase().getStateName())
        .setProtocolType(rebalance.getProtocolType())
        .setProtocolData(
            rebalance.getPhase() == Phase.STABLE ? rebalance.getGeneration().protocolName() : "")
        .setMembers(
            roster.getMembers().stream()
                .map(
                    member ->
                        rebalance.getGeneration().describeMember(member, rebalance.getPhase()))
                .toList());
  }

  @Override
  public GroupSummary getSummary() {
    return new GroupSummary(
        groupId,
        GroupSummary.Type.CLASSIC,
        rebalance.getProtocolType(),
        rebalance.getPhase().getStateName());
  }

  @Override
  public int getGeneration() {
    return rebalance.getGeneration().generationId();
  }

  @Override
  public boolean hasMembers() {
    return !roster.isEmpty();
  }

  @Override
  public boolean hasMember(String memberId, @Nullable String instanceId) {
    return roster.hasMember(memberId, instanceId);
  }

  @Override
  public Errors validateCommit(
      String memberId, @Nullable String instanceId, int generationId, List<TopicOffsets> offsets) {
    Errors error = handleHeartbeat(memberId, instanceId, generationId);
    // Members commit before they rejoin. Afterwards they own nothing until the next assignment.
    if (error != Errors.NONE && error != Errors.REBALANCE_IN_PROGRESS) {
      return error;
    }
    if (rebalance.getPhase() == Phase.COMPLETING_REBALANCE) {
      return Errors.REBALANCE_IN_PROGRESS;
    }
    ClassicMember member = Objects.requireNonNull(roster.getMember(memberId));
    if (DeletedTopicPositions.isCommitOutdated(member, offsets, host, groupId)) {
      // Only the loss of its membership makes a cooperative consumer drop its positions.
      rebalance.removeMembers(List.of(member), "committed offsets of a deleted topic", _ -> {});
      return Errors.UNKNOWN_MEMBER_ID;
    }
    return Errors.NONE;
  }

  @Override
  public @Nullable Set<String> findSubscribedTopics() {
    Set<String> topics = new TreeSet<>();
    for (ClassicMember member : roster.getMembers()) {
      Set<String> memberTopics =
          ConsumerSubscriptions.parseTopics(
              rebalance.getProtocolType(), member.profile.protocols().getFirst().metadata());
      if (memberTopics == null) {
        return null;
      }
      topics.addAll(memberTopics);
    }
    return topics;
  }

  @Override
  protected long estimateHeapBytes() {
    return HeapSizes.GROUP_BYTES
        + groupId.length()
        + rebalance.getProtocolType().length()
        + roster.getProfileHeapBytes()
        + rebalance.getAssignmentHeapBytes()
        + pendingMemberIds.estimateHeapBytes();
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
  public Map<String, Long> collectLastContactNanos() {
    return sessions.collectLastContactNanos();
  }

  @Override
  protected void expireDeadlines(long nowNanos) {
    pendingMemberIds.expireIds(nowNanos);
    rebalance.expireMembers(
        member -> sessions.hasExpired(member.memberId, nowNanos), "reached the session timeout");
    scheduleDeadline(
        Math.min(rebalance.expireDeadlines(nowNanos), pendingMemberIds.getFirstDeadlineNanos()));
    sessions.recordSilences(nowNanos);
  }

  void requestTimer(long deadlineNanos) {
    scheduleDeadline(deadlineNanos);
  }

  void writeChange(GroupRecord record, Consumer<Errors> callback) {
    writeRecord(record, callback);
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
    if (!rebalance.acceptsSync()) {
      return Errors.REBALANCE_IN_PROGRESS;
    }
    if ((request.protocolType() != null
            && !request.protocolType().equals(rebalance.getProtocolType()))
        || (request.protocolName() != null
            && !request.protocolName().equals(rebalance.getGeneration().protocolName()))) {
      return Errors.INCONSISTENT_GROUP_PROTOCOL;
    }
    long assignmentBytes =
        request.assignments().stream().mapToLong(entry -> entry.assignment().length).sum();
    return assignmentBytes > host.getLimits().maxMetadataBytes()
        ? Errors.GROUP_MAX_SIZE_REACHED
        : Errors.NONE;
  }
}
