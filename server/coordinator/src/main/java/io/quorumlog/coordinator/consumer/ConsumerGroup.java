package io.quorumlog.coordinator.consumer;

import static io.quorumlog.coordinator.consumer.ConsumerMessages.createError;

import io.quorumlog.coordinator.group.Group;
import io.quorumlog.coordinator.group.GroupHost;
import io.quorumlog.coordinator.group.GroupSummary;
import io.quorumlog.coordinator.group.MemberSessions;
import io.quorumlog.coordinator.state.ConsumerMembership;
import io.quorumlog.coordinator.state.ConsumerMembership.Member;
import io.quorumlog.coordinator.state.ConsumerMembership.Progress;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.TopicOffsets;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.protocol.RequestContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData.DescribedGroup;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A group that uses the consumer protocol. A heartbeat writes at most one record, and is answered
 * once the state that it saw is committed.
 */
public final class ConsumerGroup extends Group {

  private final ConsumerRoster roster;
  private final MemberSessions sessions = new MemberSessions(this);
  private final TargetAssignment target;
  private final MemberLifecycle lifecycle;

  private ConsumerGroup(String groupId, GroupHost host, ConsumerMembership membership) {
    super(groupId, host);
    roster = new ConsumerRoster(membership.members());
    target = new TargetAssignment(groupId, host, roster, membership.generation());
    lifecycle = new MemberLifecycle(host, roster, target, sessions, this::scheduleDeadline);
  }

  /** Continues a group from its committed state. The time to give up partitions starts anew. */
  public static ConsumerGroup restoreGroup(
      String groupId, GroupHost host, ConsumerMembership membership) {
    ConsumerGroup group = new ConsumerGroup(groupId, host, membership);
    membership.members().forEach(group.lifecycle::restoreMember);
    return group;
  }

  /** Handles a request that {@link ConsumerMessages#validateRequest} has accepted. */
  public void handleHeartbeat(ConsumerGroupHeartbeatRequestData request, RequestContext context) {
    ConsumerGroupHeartbeatResponseData response = lifecycle.applyHeartbeat(request, context);
    writeChanges();
    waitForWrites(
        error ->
            context.sendResponse(
                error == Errors.NONE ? response : createError(error, error.message())));
    releaseIfUnused();
  }

  public DescribedGroup describeGroup() {
    return new DescribedGroup()
        .setGroupId(groupId)
        .setGroupState(getSummary().stateName())
        .setGroupEpoch(target.getGroupEpoch())
        .setAssignmentEpoch(target.getGroupEpoch())
        .setAssignorName(SubscribedTopics.selectAssignor(roster.getMembers()).getName())
        .setMembers(
            roster.getMembers().stream()
                .map(member -> ConsumerMessages.describeMember(member, host.getImage()))
                .toList());
  }

  @Override
  public GroupSummary getSummary() {
    boolean isStable =
        roster.getMembers().stream()
            .allMatch(member -> Reconciliation.isConverged(member, target.getGroupEpoch()));
    return new GroupSummary(
        groupId,
        GroupSummary.Type.CONSUMER,
        ConsumerMembership.PROTOCOL_TYPE,
        isStable ? "Stable" : "Reconciling");
  }

  @Override
  public int getGeneration() {
    return target.getGroupEpoch();
  }

  @Override
  public boolean hasMembers() {
    return !roster.getMembers().isEmpty();
  }

  @Override
  public Errors validateCommit(
      String memberId, @Nullable String instanceId, int memberEpoch, List<TopicOffsets> offsets) {
    Member member = roster.getMember(memberId);
    if (member == null) {
      return Errors.UNKNOWN_MEMBER_ID;
    }
    // A commit may cross a heartbeat that raises the epoch. It is safe unless the member has given
    // up one of its partitions since.
    Progress progress = member.progress();
    boolean isValid =
        memberEpoch == progress.memberEpoch()
            || (memberEpoch < progress.memberEpoch()
                && (memberEpoch >= progress.minCommitEpoch()
                    || roster.hasHeldSince(memberId, memberEpoch, offsets)));
    return isValid ? Errors.NONE : Errors.STALE_MEMBER_EPOCH;
  }

  @Override
  public void leaveGroup(
      List<MemberIdentity> identities, BiConsumer<Errors, List<Errors>> callback) {
    int previousMemberCount = roster.getMembers().size();
    List<Errors> memberErrors = new ArrayList<>();
    for (MemberIdentity identity : identities) {
      String memberId = roster.resolveMemberId(identity);
      Errors error = roster.validateMember(memberId, identity.groupInstanceId());
      if (error == Errors.NONE) {
        lifecycle.removeMember(roster.getExistingMember(memberId));
      }
      memberErrors.add(error);
    }
    if (roster.getMembers().size() < previousMemberCount) {
      target.startEpoch("an administrator removed members");
      writeChanges();
    }
    waitForWrites(error -> callback.accept(error, memberErrors));
  }

  @Override
  public Set<String> findSubscribedTopics() {
    ClusterImage image = host.getImage();
    return SubscribedTopics.resolveTopics(roster.getMembers(), image, host.getAuthorizer())
        .partitionCounts()
        .keySet()
        .stream()
        .map(topicId -> Objects.requireNonNull(image.getTopic(topicId)).getName())
        .collect(Collectors.toSet());
  }

  @Override
  protected void expireDeadlines(long nowNanos) {
    List<Member> expiredMembers =
        roster.getMembers().stream()
            .filter(member -> lifecycle.hasExpired(member, nowNanos))
            .toList();
    if (!expiredMembers.isEmpty()) {
      expiredMembers.forEach(lifecycle::removeMember);
      target.startEpoch(
          "%d members reached their session or rebalance timeout, first %s"
              .formatted(expiredMembers.size(), expiredMembers.getFirst().memberId()));
      writeChanges();
    }
    scheduleDeadline(lifecycle.getFirstRevocationDeadlineNanos());
    sessions.recordSilences(nowNanos);
  }

  private void writeChanges() {
    GroupRecord record = roster.takeChanges(groupId, target.getGroupEpoch());
    if (record != null) {
      writeRecord(record, _ -> {});
    }
  }
}
