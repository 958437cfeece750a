package io.quorumlog.coordinator.consumer;

import static io.quorumlog.coordinator.consumer.ConsumerMessages.createError;

import io.quorumlog.common.PartitionId;
import io.quorumlog.coordinator.classic.ClassicProtocolHandler;
import io.quorumlog.coordinator.classic.MemberIds;
import io.quorumlog.coordinator.group.Group;
import io.quorumlog.coordinator.group.GroupHost;
import io.quorumlog.coordinator.group.GroupSummary;
import io.quorumlog.coordinator.group.MemberSessions;
import io.quorumlog.coordinator.state.ClassicMembership;
import io.quorumlog.coordinator.state.ConsumerMembership;
import io.quorumlog.coordinator.state.ConsumerMembership.Member;
import io.quorumlog.coordinator.state.ConsumerMembership.Progress;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.MemberPositions;
import io.quorumlog.coordinator.state.MixedMembership;
import io.quorumlog.coordinator.state.PartitionSet;
import io.quorumlog.coordinator.state.TopicOffsets;
import io.quorumlog.protocol.RequestContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData.DescribedGroup;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * A group that uses the consumer protocol. A heartbeat writes at most one record, and is answered
 * once the state that it saw is committed. During a change of protocol, some members use the
 * classic one.
 */
public final class ConsumerGroup extends Group {

  private final ConsumerRoster roster;
  private final MemberSessions sessions = new MemberSessions(this);
  private final TargetAssignment target;
  private final PositionChanges positions;
  private final MemberLifecycle lifecycle;

  private ConsumerGroup(
      String groupId, GroupHost host, AssignmentService assignments, MixedMembership membership) {
    super(groupId, host);
    roster = new ConsumerRoster(membership);
    target = new TargetAssignment(this, host, assignments, roster, membership.generation());
    positions = new PositionChanges(groupId, host);
    lifecycle =
        new MemberLifecycle(host, roster, target, sessions, positions, this::scheduleDeadline);
  }

  /** Continues a group from its committed state. The time to give up partitions starts anew. */
  public static ConsumerGroup restoreGroup(
      String groupId, GroupHost host, AssignmentService assignments, MixedMembership membership) {
    ConsumerGroup group = new ConsumerGroup(groupId, host, assignments, membership);
    membership.consumers().members().forEach(group.lifecycle::restoreMember);
    return group;
  }

  /**
   * Continues a classic group, whose members keep their partitions.
   *
   * @throws ApiException if the group is rebalancing, or its members are not plain consumers
   */
  public static ConsumerGroup convertClassicGroup(
      String groupId, GroupHost host, AssignmentService assignments, ClassicMembership classic) {
    MixedMembership membership = ClassicFormats.convertToConsumerGroup(classic, host.getImage());
    ConsumerGroup group = restoreGroup(groupId, host, assignments, membership);
    group.writeRecord(new GroupRecord.SetMembership(groupId, membership), _ -> {});
    return group;
  }

  /** Handles a request that {@link ConsumerMessages#validateRequest} has accepted. */
  public void handleHeartbeat(
      ConsumerGroupHeartbeatRequestData request,
      @Nullable PartitionSet owned,
      RequestContext context,
      Consumer<ConsumerGroupHeartbeatResponseData> callback) {
    ConsumerGroupHeartbeatResponseData response = lifecycle.applyHeartbeat(request, owned, context);
    commitChanges(
        error ->
            callback.accept(error == Errors.NONE ? response : createError(error, error.message())));
  }

  /**
   * Closes the connection of a join, and returns true, if {@code memberId} has joined on a newer
   * one. That join would release the partitions that the member consumes.
   */
  public boolean closeAbandonedJoin(String memberId, RequestContext context) {
    return roster.getMember(memberId) != null
        && MemberIds.closeOlderConnection(context, lifecycle.getJoinConnectionNanos(memberId));
  }

  public ClassicProtocolHandler getClassicMembers() {
    return new ClassicMembers(this, host, roster, target, lifecycle);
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
                .map(
                    member ->
                        ConsumerMessages.describeMember(
                            member, roster.isClassic(member.memberId()), host.getImage()))
                .toList());
  }

  @Override
  public GroupSummary getSummary() {
    return new GroupSummary(
        groupId,
        GroupSummary.Type.CONSUMER,
        ConsumerMembership.PROTOCOL_TYPE,
        target.isPending() ? "Assigning" : isConverged() ? "Stable" : "Reconciling");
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
  public boolean hasMember(String memberId, @Nullable String instanceId) {
    return roster.hasMember(memberId, instanceId);
  }

  @Override
  public @Nullable InstanceOwner findClassicOwner(@Nullable String instanceId) {
    String memberId = roster.findStaticMemberId(instanceId);
    return memberId != null && roster.isClassic(memberId)
        ? new InstanceOwner(memberId, lifecycle.getJoinConnectionNanos(memberId))
        : null;
  }

  @Override
  public Errors validateCommit(
      String memberId, @Nullable String instanceId, int memberEpoch, List<TopicOffsets> offsets) {
    Member member = roster.getMember(memberId);
    if (member == null) {
      // After UNKNOWN_MEMBER_ID, a replaced classic member would join and replace its successor.
      // Any other id may be that of a successor that has not joined yet, which must not be fenced.
      return MemberIds.isIssuedForInstance(memberId, instanceId)
          ? roster.validateMember(memberId, instanceId)
          : Errors.UNKNOWN_MEMBER_ID;
    }
    // A commit may cross a heartbeat that raises the epoch. It is safe unless the member has given
    // up one of its partitions since.
    Progress progress = member.progress();
    boolean isValid =
        memberEpoch == progress.memberEpoch()
            || (memberEpoch < progress.memberEpoch()
                && (memberEpoch >= progress.minCommitEpoch()
                    || roster.hasHeldSince(memberId, memberEpoch, offsets)));
    if (isValid) {
      return mayCommitDeletedTopic(progress, offsets) ? Errors.UNKNOWN_MEMBER_ID : Errors.NONE;
    }
    return roster.isClassic(memberId) ? Errors.ILLEGAL_GENERATION : Errors.STALE_MEMBER_EPOCH;
  }

  /**
   * A consumer's background thread adopts new epochs while its application still processes records
   * of partitions that it has lost, so the current epoch does not prove ownership. Nor does
   * ownership prove a current position, as {@link MemberPositions} explains.
   */
  @Override
  public Errors validateTransactionalCommit(
      String memberId,
      @Nullable String instanceId,
      int memberEpoch,
      List<TopicOffsets> offsets,
      MemberPositions.TransactionId transaction) {
    Errors error = validateCommit(memberId, instanceId, memberEpoch, offsets);
    if (error != Errors.NONE || roster.isClassic(memberId)) {
      return error;
    }
    Member member = roster.getExistingMember(memberId);
    MemberPositions.History history = host.getMemberPositions().getHistory(groupId, memberId);
    PartitionSet adopted =
        member
            .progress()
            .collectHeldPartitions()
            .subtract(lifecycle.getUnreportedPartitions(member).subtract(history.fetched()));
    var regained = new PartitionSet.Builder();
    // A request is repeated if its refusal was lost.
    boolean isOutdated = transaction.equals(history.refusedTransaction());
    PartitionSet recentlyLost = history.recentLosses().partitions();
    boolean hasInterimCommit =
        !recentlyLost.isEmpty() && positions.hasInterimCommit(history.recentLosses());
    for (TopicOffsets topic : offsets) {
      if (SubscribedTopics.maySubscribeTo(member, host.getImage().getTopic(topic.topicId()))) {
        for (int rowIndex = 0; rowIndex < topic.partitionIndexes().length; rowIndex++) {
          var partition = new PartitionId(topic.topicId(), topic.partitionIndexes()[rowIndex]);
          if (!adopted.contains(partition)) {
            return Errors.STALE_MEMBER_EPOCH;
          }
          // These may be the offsets of records that were polled before the loss.
          isOutdated |= hasInterimCommit && recentlyLost.contains(partition);
          if (!history.lost().contains(partition)) {
            continue;
          }
          regained.addPartition(partition.topicId(), partition.partitionIndex());
          // A member without a known fetch may seek by itself, or omit its id from OffsetFetch as
          // librdkafka does, so only lack of progress counts.
          if (history.hasFetched()
              || topic.offsets()[rowIndex]
                  <= host.getCommittedOffset(groupId, partition).offset()) {
            isOutdated = true;
          }
        }
      }
    }
    PartitionSet checked = regained.build();
    if (!checked.isEmpty() || !recentlyLost.isEmpty() || history.refusedTransaction() != null) {
      positions.applyChange(
          new MemberPositions.Change(
              memberId,
              MemberPositions.Event.CHECKED,
              checked,
              isOutdated ? transaction : null,
              0));
      positions.writeChanges();
    }
    return isOutdated ? Errors.STALE_MEMBER_EPOCH : Errors.NONE;
  }

  /** Notes that an OffsetFetch request with {@code memberId} asks for {@code partitions}. */
  public void recordOffsetFetch(String memberId, PartitionSet partitions) {
    Member member = roster.getMember(memberId);
    if (member != null) {
      positions.applyChange(
          new MemberPositions.Change(
              memberId,
              MemberPositions.Event.FETCHED,
              member.progress().collectHeldPartitions().intersect(partitions)));
      positions.writeChanges();
    }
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
      target.handleMemberChange("members were removed by a LeaveGroup request");
    }
    commitChanges(error -> callback.accept(error, memberErrors));
  }

  /** The targets show what the regular expressions match, once they are up to date. */
  @Override
  public @Nullable Set<String> findSubscribedTopics() {
    if (roster.hasRegexSubscriber() && !target.isVerified()) {
      return null;
    }
    Set<String> topicNames = new HashSet<>();
    roster.streamTopicNames().forEach(topicNames::add);
    for (Member member : roster.getMembers()) {
      if (member.profile().subscription().regexOwner() != null) {
        member.target().indexesByTopic().keySet().stream()
            .map(host.getImage()::getTopic)
            .filter(Objects::nonNull)
            .forEach(topic -> topicNames.add(topic.getName()));
      }
    }
    return topicNames;
  }

  @Override
  public Map<String, Long> collectLastContactNanos() {
    return sessions.collectLastContactNanos();
  }

  @Override
  protected void expireDeadlines(long nowNanos) {
    List<Member> expiredMembers =
        roster.getMembers().stream()
            .filter(member -> lifecycle.hasExpired(member, nowNanos))
            .toList();
    if (!expiredMembers.isEmpty()) {
      expiredMembers.forEach(lifecycle::removeMember);
      target.handleMemberChange(
          "%d members reached their session or rebalance timeout, first %s"
              .formatted(expiredMembers.size(), expiredMembers.getFirst().memberId()));
    }
    scheduleDeadline(
        Math.min(lifecycle.getFirstRevocationDeadlineNanos(), target.expireDeadline(nowNanos)));
    sessions.recordSilences(nowNanos);
    commitChanges(_ -> {});
  }

  void requestTimer(long deadlineNanos) {
    scheduleDeadline(deadlineNanos);
  }

  /** Makes and writes a change that no request waits for, unless this object has been replaced. */
  void applyChange(Runnable change) {
    if (!isClosed()) {
      change.run();
      commitChanges(_ -> {});
    }
  }

  /** Writes the roster's changes, and reports once they and all earlier ones are committed. */
  void commitChanges(Consumer<Errors> callback) {
    // A loss precedes its membership record, so that no coordinator has only the latter.
    positions.writeChanges();
    GroupRecord record = roster.takeChanges(groupId, target.getGroupEpoch());
    Runnable memoryRelease = target.reserveMemory();
    if (record == null) {
      memoryRelease.run();
    } else {
      writeRecord(record, _ -> memoryRelease.run());
    }
    // A classic group has one generation for all members, so they first have to reach it.
    if (hasMembers()
        && roster.getClassicProfiles().size() == roster.getMembers().size()
        && !target.isPending()
        && isConverged()) {
      host.convertToClassicGroup(
          this,
          ClassicFormats.convertToClassicGroup(roster, target.getGroupEpoch(), host.getImage()));
    }
    waitForWrites(callback);
    releaseIfUnused();
  }

  private boolean isConverged() {
    return roster.getMembers().stream()
        .allMatch(member -> Reconciliation.isConverged(member, target.getGroupEpoch()));
  }

  /**
   * Returns whether a member that still holds a deleted topic commits to one that it does not hold.
   * A commit by name has then been resolved to the deleted topic's successor.
   */
  private boolean mayCommitDeletedTopic(Progress progress, List<TopicOffsets> offsets) {
    Set<UUID> heldTopicIds = progress.collectHeldPartitions().indexesByTopic().keySet();
    return offsets.stream().anyMatch(topic -> !heldTopicIds.contains(topic.topicId()))
        && heldTopicIds.stream().anyMatch(topicId -> host.getImage().getTopic(topicId) == null);
  }
}
