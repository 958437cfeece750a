package io.quorumlog.coordinator.api;

import io.quorumlog.coordinator.classic.ClassicGroup;
import io.quorumlog.coordinator.group.GroupSummary;
import io.quorumlog.coordinator.partition.CoordinatorShard;
import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.RequestContext;
import java.util.List;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData.ListedGroup;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;

/**
 * DescribeGroups and ListGroups. They report the leader's current view, rebalances in progress
 * included.
 */
public final class GroupDescriptionApis {
  /** Earlier versions describe a missing group as dead, without an error (KIP-1043). */
  private static final int FIRST_VERSION_WITH_NOT_FOUND_ERROR = 6;

  private final GroupRouter router;

  public GroupDescriptionApis(GroupRouter router) {
    this.router = router;
  }

  public void describeGroups(DescribeGroupsRequestData request, RequestContext context) {
    context.sendResponse(
        new DescribeGroupsResponseData()
            .setGroups(
                request.groups().stream()
                    .distinct()
                    .map(groupId -> describeGroupIfAllowed(groupId, request, context))
                    .toList()));
  }

  public void listGroups(ListGroupsRequestData request, RequestContext context) {
    var response = new ListGroupsResponseData();
    List<CoordinatorShard> shards = router.listShards();
    if (shards == null) {
      context.sendResponse(response.setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code()));
      return;
    }
    Access access = context.getAccess();
    boolean listsAllGroups = access.hasClusterRight(AclOperation.DESCRIBE);
    for (CoordinatorShard shard : shards) {
      for (GroupSummary group : shard.listGroups()) {
        if ((listsAllGroups || access.isVisible(ResourceType.GROUP, group.groupId()))
            && matchesFilter(request.statesFilter(), group.stateName())
            && matchesFilter(request.typesFilter(), group.groupType().getWireName())) {
          response
              .groups()
              .add(
                  new ListedGroup()
                      .setGroupId(group.groupId())
                      .setProtocolType(group.protocolType())
                      .setGroupState(group.stateName())
                      .setGroupType(group.groupType().getWireName()));
        }
      }
    }
    context.sendResponse(response);
  }

  private DescribedGroup describeGroupIfAllowed(
      String groupId, DescribeGroupsRequestData request, RequestContext context) {
    Access access = context.getAccess();
    if (!access.isAllowedOnGroup(AclOperation.DESCRIBE, groupId)) {
      return new DescribedGroup()
          .setGroupId(groupId)
          .setErrorCode(Errors.GROUP_AUTHORIZATION_FAILED.code());
    }
    DescribedGroup description = describeGroup(groupId, context.getApiVersion());
    return request.includeAuthorizedOperations()
        ? description.setAuthorizedOperations(
            access.computeAuthorizedOperations(ResourceType.GROUP, groupId))
        : description;
  }

  private DescribedGroup describeGroup(String groupId, short version) {
    var description = new DescribedGroup().setGroupId(groupId);
    CoordinatorShard shard = router.findShard(groupId);
    if (shard == null) {
      return description.setErrorCode(router.getRoutingError(groupId).code());
    }
    if (shard.getGroup(groupId) instanceof ClassicGroup group && group.hasMembers()) {
      return group.describeGroup();
    }
    GroupSummary summary = shard.summarizeGroup(groupId);
    if (summary != null && summary.groupType() == GroupSummary.Type.CLASSIC) {
      return description.setGroupState(summary.stateName()).setProtocolType(summary.protocolType());
    }
    if (version >= FIRST_VERSION_WITH_NOT_FOUND_ERROR) {
      description
          .setErrorCode(Errors.GROUP_ID_NOT_FOUND.code())
          .setErrorMessage("no classic group has this id");
    }
    return description.setGroupState("Dead");
  }

  private static boolean matchesFilter(List<String> filter, String value) {
    return filter.isEmpty() || filter.stream().anyMatch(value::equalsIgnoreCase);
  }
}
