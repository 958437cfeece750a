package io.quorumlog.coordinator.api;

import io.quorumlog.coordinator.consumer.ConsumerGroup;
import io.quorumlog.coordinator.consumer.ConsumerMessages;
import io.quorumlog.coordinator.group.GroupSummary;
import io.quorumlog.coordinator.partition.CoordinatorShard;
import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.RequestContext;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData.DescribedGroup;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;

/** ConsumerGroupHeartbeat and ConsumerGroupDescribe (KIP-848). */
public final class ConsumerGroupApis {
  private final GroupRouter router;

  public ConsumerGroupApis(GroupRouter router) {
    this.router = router;
  }

  public void handleHeartbeat(ConsumerGroupHeartbeatRequestData request, RequestContext context) {
    var refusal = ConsumerMessages.validateRequest(request);
    if (refusal != null) {
      context.sendResponse(refusal);
      return;
    }
    if (request.subscribedTopicNames() != null
        && !canDescribeAll(context.getAccess(), request.subscribedTopicNames().stream())) {
      context.sendResponse(
          ConsumerMessages.createError(
              Errors.TOPIC_AUTHORIZATION_FAILED,
              "no ACL allows describing one of the subscribed topics"));
      return;
    }
    CoordinatorShard shard = router.findShard(request.groupId());
    if (shard != null && router.exceedsGroupLimit(shard, request.groupId())) {
      context.sendResponse(
          ConsumerMessages.createError(
              Errors.POLICY_VIOLATION, "the coordinator has reached max.groups.per.broker"));
      return;
    }
    ConsumerGroup group = shard == null ? null : shard.openConsumerGroup(request.groupId());
    if (group != null) {
      group.handleHeartbeat(request, context);
    } else if (shard == null) {
      Errors error = router.getRoutingError(request.groupId());
      context.sendResponse(ConsumerMessages.createError(error, error.message()));
    } else {
      context.sendResponse(
          ConsumerMessages.createError(
              Errors.GROUP_ID_NOT_FOUND,
              "the group has members with group.protocol=classic; stop them before changing the protocol"));
    }
  }

  public void describeGroups(ConsumerGroupDescribeRequestData request, RequestContext context) {
    context.sendResponse(
        new ConsumerGroupDescribeResponseData()
            .setGroups(
                request.groupIds().stream()
                    .distinct()
                    .map(groupId -> describeGroupIfAllowed(groupId, request, context.getAccess()))
                    .toList()));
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
    int groupEpoch = shard.getStoredGeneration(groupId);
    return description
        .setGroupState(summary.stateName())
        .setGroupEpoch(groupEpoch)
        .setAssignmentEpoch(groupEpoch);
  }
}
