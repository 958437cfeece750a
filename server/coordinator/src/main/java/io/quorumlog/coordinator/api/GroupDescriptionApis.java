package io.quorumlog.coordinator.api;

import io.quorumlog.coordinator.classic.ClassicGroup;
import io.quorumlog.coordinator.group.GroupSummary;
import io.quorumlog.coordinator.partition.CoordinatorShard;
import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.ListResponse;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.runtime.SliceScheduler;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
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
 * included, once the followers have confirmed that it still leads.
 */
public final class GroupDescriptionApis {
  /** Earlier versions describe a missing group as dead, without an error (KIP-1043). */
  private static final int FIRST_VERSION_WITH_NOT_FOUND_ERROR = 6;

  /** Copying this many bytes is one unit of {@link SliceScheduler}. */
  private static final int BYTES_PER_ENTRY = 500;

  /** The heap of a {@link GroupSummary} and its list element. */
  private static final long SUMMARY_HEAP_BYTES = 32;

  private final GroupRouter router;
  private final BatchRunner batches;
  private final MetadataBarrier metadataBarrier;

  public GroupDescriptionApis(
      GroupRouter router, BatchRunner batches, MetadataBarrier metadataBarrier) {
    this.metadataBarrier = metadataBarrier;
    this.router = router;
    this.batches = batches;
  }

  public void describeGroups(DescribeGroupsRequestData request, RequestContext context) {
    batches.<DescribedGroup>runForGroups(
        context,
        request.groups(),
        BatchRunner.createDescriptionOperation(
            context,
            router,
            groupId -> describeGroupIfAllowed(groupId, request, context),
            group -> group.members().stream().mapToInt(GroupDescriptionApis::countEntries).sum(),
            (groupId, error) ->
                new DescribedGroup().setGroupId(groupId).setErrorCode(error.code())),
        groups -> new DescribeGroupsResponseData().setGroups(groups));
  }

  public void listGroups(ListGroupsRequestData request, RequestContext context) {
    // With stale metadata, a new coordinator would omit the groups that it has taken over.
    metadataBarrier.runWithCurrentMetadata(
        () -> context.runContained(() -> collectGroups(request, context)));
  }

  private void collectGroups(ListGroupsRequestData request, RequestContext context) {
    List<CoordinatorShard> shards = router.listShards();
    if (shards == null) {
      context.sendResponse(createLoadingResponse());
      return;
    }
    List<GroupSummary> groups = new ArrayList<>();
    Iterator<CoordinatorShard> remainingShards = shards.iterator();
    BooleanSupplier slice =
        () -> {
          int endCount = groups.size() + SliceScheduler.UNITS_PER_SLICE;
          while (remainingShards.hasNext() && groups.size() < endCount) {
            CoordinatorShard shard = remainingShards.next();
            if (shard.isClosed()) {
              context.sendResponse(createLoadingResponse());
              return true;
            }
            int previousCount = groups.size();
            groups.addAll(shard.listGroups());
            if (!context.chargeMemory(SUMMARY_HEAP_BYTES * (groups.size() - previousCount))) {
              return true;
            }
          }
          if (remainingShards.hasNext()) {
            context.suspendReading();
            return false;
          }
          sendConfirmedList(request, context, shards, groups);
          return true;
        };
    batches.runContainedSlices(context, slice);
  }

  private void sendConfirmedList(
      ListGroupsRequestData request,
      RequestContext context,
      List<CoordinatorShard> shards,
      List<GroupSummary> groups) {
    Access access = context.getAccess();
    CoordinatorShard.confirmLeaderships(
        shards,
        context.containFailures(
            confirmed -> {
              if (confirmed) {
                batches
                    .worker()
                    .sendSizedList(
                        context,
                        groups.size()
                            + request.statesFilter().size()
                            + request.typesFilter().size(),
                        () -> createListResponse(request, groups, access));
              } else {
                context.sendResponse(createLoadingResponse());
              }
            }));
  }

  private static ListGroupsResponseData createLoadingResponse() {
    return new ListGroupsResponseData().setErrorCode(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
  }

  private static ListResponse<?> createListResponse(
      ListGroupsRequestData request, List<GroupSummary> groups, Access access) {
    boolean listsAllGroups = access.hasClusterRight(AclOperation.DESCRIBE);
    Predicate<String> stateFilter = createFilter(request.statesFilter());
    Predicate<String> typeFilter = createFilter(request.typesFilter());
    return new ListResponse<>(
        groups.stream()
            .filter(
                group ->
                    (listsAllGroups || access.isVisible(ResourceType.GROUP, group.groupId()))
                        && stateFilter.test(group.stateName())
                        && typeFilter.test(group.groupType().getWireName()))
            .map(
                group ->
                    new ListedGroup()
                        .setGroupId(group.groupId())
                        .setProtocolType(group.protocolType())
                        .setGroupState(group.stateName())
                        .setGroupType(group.groupType().getWireName())),
        entries -> new ListGroupsResponseData().setGroups(entries),
        error -> ListResponse.of(new ListGroupsResponseData().setErrorCode(error.error().code())));
  }

  private static int countEntries(DescribeGroupsResponseData.DescribedGroupMember member) {
    return 1
        + (member.memberMetadata().length + member.memberAssignment().length) / BYTES_PER_ENTRY;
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

  /** An empty list matches everything. */
  private static Predicate<String> createFilter(List<String> values) {
    Set<String> matches = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    matches.addAll(values);
    return value -> matches.isEmpty() || matches.contains(value);
  }
}
