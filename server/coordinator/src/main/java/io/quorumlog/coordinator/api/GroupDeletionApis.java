package io.quorumlog.coordinator.api;

import io.quorumlog.common.PartitionId;
import io.quorumlog.coordinator.group.Group;
import io.quorumlog.coordinator.partition.CoordinatorShard;
import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseTables;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponsePartition;
import org.apache.kafka.common.message.OffsetDeleteResponseData.OffsetDeleteResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** DeleteGroups and OffsetDelete. Neither removes an offset that a member may be using. */
public final class GroupDeletionApis {
  private final GroupRouter router;
  private final MetadataView metadata;

  public GroupDeletionApis(GroupRouter router, MetadataView metadata) {
    this.router = router;
    this.metadata = metadata;
  }

  public void deleteGroups(DeleteGroupsRequestData request, RequestContext context) {
    ResultCollector.<String, DeletableGroupResult>collectResults(
        request.groupsNames().stream().distinct().toList(),
        (groupId, callback) ->
            deleteGroup(
                groupId,
                context.getAccess(),
                error ->
                    callback.accept(
                        new DeletableGroupResult().setGroupId(groupId).setErrorCode(error.code()))),
        results -> {
          var response = new DeleteGroupsResponseData();
          ResponseTables.fillByName(
              response.results(),
              results,
              DeletableGroupResult::groupId,
              DeletableGroupResult::setGroupId);

          context.sendResponse(response);
        });
  }

  public void deleteOffsets(OffsetDeleteRequestData request, RequestContext context) {
    String groupId = request.groupId();
    Consumer<Errors> sendError =
        error -> context.sendResponse(new OffsetDeleteResponseData().setErrorCode(error.code()));
    CoordinatorShard shard = findShardOfExistingGroup(groupId, sendError);
    if (shard == null) {
      return;
    }
    Group group = shard.getGroup(groupId);
    Set<String> subscribedTopics = group == null ? Set.of() : group.findSubscribedTopics();
    if (subscribedTopics == null) {
      sendError.accept(Errors.NON_EMPTY_GROUP);
      return;
    }
    List<PartitionId> partitions = new ArrayList<>();
    List<OffsetDeleteResponseTopic> topicResults = new ArrayList<>();
    for (OffsetDeleteRequestTopic topic : request.topics()) {
      topicResults.add(collectPartitions(topic, context.getAccess(), subscribedTopics, partitions));
    }
    var response = new OffsetDeleteResponseData();
    ResponseTables.fillByName(
        response.topics(),
        topicResults,
        OffsetDeleteResponseTopic::name,
        OffsetDeleteResponseTopic::setName);

    shard.writeRecord(
        new GroupRecord.DeleteOffsets(groupId, partitions),
        error -> {
          if (error == Errors.NONE) {
            context.sendResponse(response);
          } else {
            sendError.accept(error);
          }
        });
  }

  /**
   * Adds the deletable partitions of {@code requested} to {@code output}, and returns the result of
   * each partition.
   */
  private OffsetDeleteResponseTopic collectPartitions(
      OffsetDeleteRequestTopic requested,
      Access access,
      Set<String> subscribedTopics,
      List<PartitionId> output) {
    TopicImage topic = metadata.getImage().getTopic(requested.name());
    var result = new OffsetDeleteResponseTopic().setName(requested.name());
    List<OffsetDeleteResponsePartition> partitionResults = new ArrayList<>();
    for (var partition : requested.partitions()) {
      int partitionIndex = partition.partitionIndex();
      Errors error = Errors.NONE;
      if (!access.isAllowedOnTopic(AclOperation.READ, requested.name())) {
        error = Errors.TOPIC_AUTHORIZATION_FAILED;
      } else if (topic == null
          || partitionIndex < 0
          || partitionIndex >= topic.getPartitionCount()) {
        error = Errors.UNKNOWN_TOPIC_OR_PARTITION;
      } else if (subscribedTopics.contains(requested.name())) {
        error = Errors.GROUP_SUBSCRIBED_TO_TOPIC;
      } else {
        output.add(new PartitionId(topic.getId(), partitionIndex));
      }
      partitionResults.add(
          new OffsetDeleteResponsePartition()
              .setPartitionIndex(partitionIndex)
              .setErrorCode(error.code()));
    }
    ResponseTables.fillByIndex(
        result.partitions(),
        partitionResults,
        OffsetDeleteResponsePartition::partitionIndex,
        OffsetDeleteResponsePartition::setPartitionIndex);
    return result;
  }

  private void deleteGroup(String groupId, Access access, Consumer<Errors> callback) {
    if (!access.isAllowedOnGroup(AclOperation.DELETE, groupId)) {
      callback.accept(Errors.GROUP_AUTHORIZATION_FAILED);
      return;
    }
    CoordinatorShard shard = findShardOfExistingGroup(groupId, callback);
    if (shard == null) {
      return;
    }
    Group group = shard.getGroup(groupId);
    if (group != null && group.hasMembers()) {
      callback.accept(Errors.NON_EMPTY_GROUP);
    } else {
      shard.writeRecord(new GroupRecord.DeleteGroup(groupId), callback);
    }
  }

  /** Returns null after it has arranged for {@code errorCallback} to receive the reason. */
  private @Nullable CoordinatorShard findShardOfExistingGroup(
      String groupId, Consumer<Errors> errorCallback) {
    CoordinatorShard shard = router.findShard(groupId);
    if (shard == null) {
      errorCallback.accept(router.getRoutingError(groupId));
      return null;
    }
    if (shard.summarizeGroup(groupId) == null) {
      // A deposed leader would not know a group that its successor created.
      shard.confirmLeadership(
          error -> errorCallback.accept(error == Errors.NONE ? Errors.GROUP_ID_NOT_FOUND : error));
      return null;
    }
    return shard;
  }
}
