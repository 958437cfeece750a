package io.quorumlog.coordinator.api;

import io.quorumlog.coordinator.classic.MemberIds;
import io.quorumlog.coordinator.consumer.ConsumerGroup;
import io.quorumlog.coordinator.consumer.ConsumerMessages;
import io.quorumlog.coordinator.group.Group;
import io.quorumlog.coordinator.group.GroupLimits;
import io.quorumlog.coordinator.group.GroupMemory;
import io.quorumlog.coordinator.group.GroupSummary;
import io.quorumlog.coordinator.partition.CoordinatorShard;
import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.coordinator.partition.PendingLeaves;
import io.quorumlog.coordinator.state.PartitionSet;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.RequestContext;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData.DescribedGroup;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** ConsumerGroupHeartbeat and ConsumerGroupDescribe (KIP-848). */
public final class ConsumerGroupApis {
  // The costs of a description, in units of SliceScheduler.
  private static final int MEMBER_ENTRY_COUNT = 5;
  private static final int PARTITIONS_PER_ENTRY = 10;

  /** Each record of a member repeats its names, and every replica applies it in one task. */
  private static final int MAX_SUBSCRIBED_TOPIC_COUNT = 25_000;

  private final GroupRouter router;
  private final BatchRunner batches;
  private final GroupLimits limits;

  /** The results of the work on a heartbeat that does not depend on its group. */
  private record PreparedHeartbeat(
      @Nullable ConsumerGroupHeartbeatResponseData refusal, @Nullable PartitionSet owned) {}

  public ConsumerGroupApis(GroupRouter router, BatchRunner batches, GroupLimits limits) {
    this.limits = limits;
    this.router = router;
    this.batches = batches;
  }

  public void handleHeartbeat(ConsumerGroupHeartbeatRequestData request, RequestContext context) {
    router.recordContact(request.groupId(), request.memberId());
    Access access = context.getAccess();
    batches
        .worker()
        .runSizedTask(
            context,
            ConsumerMessages.estimateWork(request),
            () ->
                new PreparedHeartbeat(
                    prepareRequest(request, access), ConsumerMessages.readOwnedPartitions(request)),
            prepared -> {
              if (prepared.refusal() != null) {
                context.sendResponse(prepared.refusal());
              } else {
                router.runGroupChange(
                    request.groupId(), () -> routeHeartbeat(request, prepared.owned(), context));
              }
            });
  }

  /** Returns the refusal of {@code request}, or else sorts its topics and returns null. */
  private static @Nullable ConsumerGroupHeartbeatResponseData prepareRequest(
      ConsumerGroupHeartbeatRequestData request, Access access) {
    var refusal = ConsumerMessages.validateRequest(request);
    if (refusal != null || request.subscribedTopicNames() == null) {
      return refusal;
    }
    request.setSubscribedTopicNames(List.copyOf(new TreeSet<>(request.subscribedTopicNames())));
    if (request.subscribedTopicNames().size() > MAX_SUBSCRIBED_TOPIC_COUNT) {
      return ConsumerMessages.createError(
          Errors.INVALID_REQUEST,
          "the member names %d topics, and the limit is %d: subscribe by pattern"
              .formatted(request.subscribedTopicNames().size(), MAX_SUBSCRIBED_TOPIC_COUNT));
    }
    return canDescribeAll(access, request.subscribedTopicNames().stream())
        ? null
        : ConsumerMessages.createError(
            Errors.TOPIC_AUTHORIZATION_FAILED,
            "no ACL allows describing one of the subscribed topics");
  }

  private void routeHeartbeat(
      ConsumerGroupHeartbeatRequestData request,
      @Nullable PartitionSet owned,
      RequestContext context) {
    Consumer<ConsumerGroupHeartbeatResponseData> responder =
        response -> {
          if (request.memberEpoch() < ConsumerMessages.JOIN_EPOCH) {
            recordFailedLeave(request, Errors.forCode(response.errorCode()));
          }
          batches
              .worker()
              .sendSizedResponse(context, ConsumerMessages.countEntries(response), () -> response);
        };
    CoordinatorShard shard = router.findShard(request.groupId());
    if (shard == null) {
      router.<ConsumerGroupHeartbeatResponseData>answerStableHeartbeat(
          request.groupId(),
          membership ->
              ConsumerMessages.createStableResponse(
                  membership, request, context, limits.consumerHeartbeatInterval()),
          error -> ConsumerMessages.createError(error, error.message()),
          context.containFailures(responder));
      return;
    }
    if (request.memberEpoch() == ConsumerMessages.JOIN_EPOCH
        && refusePredecessorJoin(shard.getGroup(request.groupId()), request, context)) {
      return;
    }
    ConsumerGroup group;
    try {
      group = openGroup(shard, request);
    } catch (ApiException e) {
      context.sendResponse(
          ConsumerMessages.createError(Errors.forException(e), String.valueOf(e.getMessage())));
      return;
    }
    group.handleHeartbeat(request, owned, context, responder);
  }

  private void recordFailedLeave(ConsumerGroupHeartbeatRequestData request, Errors error) {
    PendingLeaves pendingLeaves = router.findPendingLeaves(request.groupId());
    if (pendingLeaves != null && error == Errors.COORDINATOR_NOT_AVAILABLE) {
      pendingLeaves.addMembers(
          request.groupId(),
          List.of(
              new MemberIdentity()
                  .setMemberId(request.memberId())
                  .setGroupInstanceId(request.instanceId())));
    }
  }

  /**
   * Ends {@code request} and returns true if it might undo a later join of its sender, or replace
   * the sender's classic successor.
   */
  private static boolean refusePredecessorJoin(
      @Nullable Group group, ConsumerGroupHeartbeatRequestData request, RequestContext context) {
    if (group instanceof ConsumerGroup consumers
        && consumers.closeAbandonedJoin(request.memberId(), context)) {
      return true;
    }
    Group.InstanceOwner owner = group == null ? null : group.findClassicOwner(request.instanceId());
    if (owner == null) {
      return false;
    }
    if (!MemberIds.isSuccessorId(owner.memberId(), request.instanceId(), request.memberId())) {
      return MemberIds.closeOlderConnection(context, owner.joinConnectionNanos());
    }
    context.sendResponse(
        ConsumerMessages.createError(
            Errors.UNRELEASED_INSTANCE_ID,
            "another member with this instance id has replaced this one"));
    return true;
  }

  /** Throws the {@link ApiException} that refuses the request. */
  private ConsumerGroup openGroup(
      CoordinatorShard shard, ConsumerGroupHeartbeatRequestData request) {
    String groupId = request.groupId();
    if (request.memberEpoch() != ConsumerMessages.JOIN_EPOCH) {
      Group existing = shard.getGroup(groupId);
      if (existing instanceof ConsumerGroup group) {
        return group;
      }
      // After UNKNOWN_MEMBER_ID, a static member would join and replace its classic successor.
      boolean isReplaced = existing != null && existing.hasMember("", request.instanceId());
      throw (isReplaced ? Errors.FENCED_INSTANCE_ID : Errors.UNKNOWN_MEMBER_ID).exception();
    }
    if (router.exceedsGroupLimit(shard, groupId)) {
      throw Errors.POLICY_VIOLATION.exception("the coordinator has reached max.groups.per.broker");
    }
    router.retryPendingLeaves(groupId, request.memberId());
    if (!router.admitMember(shard, groupId, request.memberId(), request.instanceId())) {
      throw GroupMemory.EXHAUSTED.exception("the coordinator has no memory for further members");
    }
    shard.removeRebalancingPredecessor(groupId, request.instanceId());
    return shard.openConsumerGroup(groupId);
  }

  public void describeGroups(ConsumerGroupDescribeRequestData request, RequestContext context) {
    batches.<DescribedGroup>runForGroups(
        context,
        request.groupIds(),
        BatchRunner.createDescriptionOperation(
            context,
            router,
            groupId -> describeGroupIfAllowed(groupId, request, context.getAccess()),
            group -> group.members().stream().mapToInt(ConsumerGroupApis::countEntries).sum(),
            (groupId, error) ->
                new DescribedGroup().setGroupId(groupId).setErrorCode(error.code())),
        groups -> new ConsumerGroupDescribeResponseData().setGroups(groups));
  }

  private static int countEntries(ConsumerGroupDescribeResponseData.Member member) {
    return MEMBER_ENTRY_COUNT
        + member.subscribedTopicNames().size()
        + member.targetAssignment().topicPartitions().stream()
            .mapToInt(topic -> 1 + topic.partitions().size() / PARTITIONS_PER_ENTRY)
            .sum();
  }

  private DescribedGroup describeGroupIfAllowed(
      String groupId, ConsumerGroupDescribeRequestData request, Access access) {
    if (!access.isAllowedOnGroup(AclOperation.DESCRIBE, groupId)) {
      return new DescribedGroup()
          .setGroupId(groupId)
          .setErrorCode(Errors.GROUP_AUTHORIZATION_FAILED.code());
    }
    DescribedGroup description = describeGroup(groupId);
    if (!canDescribeAll(
        access, description.members().stream().flatMap(ConsumerGroupApis::listTopicNames))) {
      return new DescribedGroup()
          .setGroupId(groupId)
          .setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code())
          .setErrorMessage("the group has topics that no ACL allows describing");
    }
    return request.includeAuthorizedOperations()
        ? description.setAuthorizedOperations(
            access.computeAuthorizedOperations(ResourceType.GROUP, groupId))
        : description;
  }

  private static Stream<String> listTopicNames(ConsumerGroupDescribeResponseData.Member member) {
    return Stream.concat(
        member.subscribedTopicNames().stream(),
        Stream.of(member.assignment(), member.targetAssignment())
            .flatMap(assignment -> assignment.topicPartitions().stream())
            .map(ConsumerGroupDescribeResponseData.TopicPartitions::topicName));
  }

  private static boolean canDescribeAll(Access access, Stream<String> topicNames) {
    return topicNames.allMatch(name -> access.isAllowedOnTopic(AclOperation.DESCRIBE, name));
  }

  private DescribedGroup describeGroup(String groupId) {
    var description = new DescribedGroup().setGroupId(groupId);
    CoordinatorShard shard = router.findShard(groupId);
    if (shard == null) {
      return description.setErrorCode(router.getRoutingError(groupId).code());
    }
    if (shard.getGroup(groupId) instanceof ConsumerGroup group && group.hasMembers()) {
      return group.describeGroup();
    }
    GroupSummary summary = shard.summarizeGroup(groupId);
    if (summary == null || summary.groupType() != GroupSummary.Type.CONSUMER) {
      // Admin clients then try DescribeGroups.
      return description
          .setErrorCode(Errors.GROUP_ID_NOT_FOUND.code())
          .setErrorMessage("no consumer group has this id");
    }
    int groupEpoch = shard.getGeneration(groupId);
    return description
        .setGroupState(summary.stateName())
        .setGroupEpoch(groupEpoch)
        .setAssignmentEpoch(groupEpoch);
  }
}
