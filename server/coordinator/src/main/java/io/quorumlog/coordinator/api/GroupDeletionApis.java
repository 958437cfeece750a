package io.quorumlog.coordinator.api;

import io.quorumlog.coordinator.group.Group;
import io.quorumlog.coordinator.partition.CoordinatorShard;
import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.PartitionSet;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.AuditLine;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseTables;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * DeleteGroups and OffsetDelete. Neither removes an offset that a member may be using. A request
 * that TCP delivers after its timeout must not remove a later commit either, so it first waits for
 * the end of its connection if the group has had a commit since that was last known to be open.
 */
public final class GroupDeletionApis {
  /** What writing a record costs in units of {@link SliceScheduler}. */
  private static final int DELETION_UNITS = 10;

  private final GroupRouter router;
  private final BatchRunner batches;
  private final MetadataView metadata;
  private final OlderConnections olderConnections;

  public GroupDeletionApis(
      GroupRouter router,
      BatchRunner batches,
      MetadataView metadata,
      OlderConnections olderConnections) {
    this.olderConnections = olderConnections;
    this.router = router;
    this.batches = batches;
    this.metadata = metadata;
  }

  public void deleteGroups(DeleteGroupsRequestData request, RequestContext context) {
    batches.<DeletableGroupResult>runForGroups(
        context,
        request.groupsNames(),
        (groupId, callback) -> {
          deleteGroup(
              groupId,
              context,
              error ->
                  callback.accept(
                      new DeletableGroupResult().setGroupId(groupId).setErrorCode(error.code())));
          return DELETION_UNITS;
        },
        results -> {
          var response = new DeleteGroupsResponseData();
          ResponseTables.fillByName(
              response.results(),
              results,
              DeletableGroupResult::groupId,
              DeletableGroupResult::setGroupId);
          return response;
        });
  }

  public void deleteOffsets(OffsetDeleteRequestData request, RequestContext context) {
    ClusterImage image = metadata.getImage();
    batches
        .worker()
        .runSizedTask(
            context,
            countEntries(request),
            () -> collectPartitions(request, image),
            partitions -> writeDeletion(request, context, image, partitions));
  }

  private static long countEntries(OffsetDeleteRequestData request) {
    return request.topics().stream().mapToLong(topic -> 1 + topic.partitions().size()).sum();
  }

  /** Returns the existing partitions that {@code request} names. */
  private static PartitionSet collectPartitions(
      OffsetDeleteRequestData request, ClusterImage image) {
    var builder = new PartitionSet.Builder();
    for (OffsetDeleteRequestTopic requested : request.topics()) {
      TopicImage topic = image.getTopic(requested.name());
      for (var partition : requested.partitions()) {
        if (topic != null && exists(topic, partition.partitionIndex())) {
          builder.addPartition(topic.getId(), partition.partitionIndex());
        }
      }
    }
    return builder.build();
  }

  private void writeDeletion(
      OffsetDeleteRequestData request,
      RequestContext context,
      ClusterImage image,
      PartitionSet requestedPartitions) {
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
      reportConfirmedRefusal(shard, Errors.NON_EMPTY_GROUP, sendError);
      return;
    }
    if (mayBeOvertaken(shard, groupId, context)) {
      olderConnections.repeatIfConnected(
          context, () -> writeDeletion(request, context, image, requestedPartitions));
      return;
    }
    Access access = context.getAccess();
    PartitionSet partitions =
        requestedPartitions.selectIndexes(
            (topicId, indexes) -> {
              String name = Objects.requireNonNull(image.getTopic(topicId)).getName();
              return !subscribedTopics.contains(name)
                      && access.isAllowed(AclOperation.READ, ResourceType.TOPIC, name)
                  ? indexes
                  : new int[0];
            });
    shard.writeRecord(
        new GroupRecord.DeleteOffsetsV2(groupId, partitions),
        context.containFailures(
            error -> {
              new AuditLine("delete_offsets", context).addField("group", groupId).logResult(error);
              if (error == Errors.NONE) {
                batches
                    .worker()
                    .sendSizedResponse(
                        context,
                        countEntries(request),
                        () -> createResponse(request, image, access, subscribedTopics));
              } else {
                sendError.accept(error);
              }
            }));
  }

  private static boolean exists(@Nullable TopicImage topic, int partitionIndex) {
    return topic != null && partitionIndex >= 0 && partitionIndex < topic.getPartitionCount();
  }

  private static Errors findError(
      @Nullable TopicImage topic, int partitionIndex, Errors topicError) {
    return exists(topic, partitionIndex) || topicError == Errors.TOPIC_AUTHORIZATION_FAILED
        ? topicError
        : Errors.UNKNOWN_TOPIC_OR_PARTITION;
  }

  private static OffsetDeleteResponseData createResponse(
      OffsetDeleteRequestData request,
      ClusterImage image,
      Access access,
      Set<String> subscribedTopics) {
    List<OffsetDeleteResponseTopic> topicResults = new ArrayList<>();
    for (OffsetDeleteRequestTopic requested : request.topics()) {
      TopicImage topic = image.getTopic(requested.name());
      Errors topicError =
          !access.isAllowedOnTopic(AclOperation.READ, requested.name())
              ? Errors.TOPIC_AUTHORIZATION_FAILED
              : subscribedTopics.contains(requested.name())
                  ? Errors.GROUP_SUBSCRIBED_TO_TOPIC
                  : Errors.NONE;
      var result = new OffsetDeleteResponseTopic().setName(requested.name());
      ResponseTables.fillByIndex(
          result.partitions(),
          requested.partitions().stream()
              .map(
                  partition ->
                      new OffsetDeleteResponsePartition()
                          .setPartitionIndex(partition.partitionIndex())
                          .setErrorCode(
                              findError(topic, partition.partitionIndex(), topicError).code()))
              .toList(),
          OffsetDeleteResponsePartition::partitionIndex,
          OffsetDeleteResponsePartition::setPartitionIndex);
      topicResults.add(result);
    }
    var response = new OffsetDeleteResponseData();
    ResponseTables.fillByName(
        response.topics(),
        topicResults,
        OffsetDeleteResponseTopic::name,
        OffsetDeleteResponseTopic::setName);
    return response;
  }

  private void deleteGroup(String groupId, RequestContext context, Consumer<Errors> callback) {
    if (!context.getAccess().isAllowedOnGroup(AclOperation.DELETE, groupId)) {
      callback.accept(Errors.GROUP_AUTHORIZATION_FAILED);
      return;
    }
    CoordinatorShard shard = findShardOfExistingGroup(groupId, callback);
    if (shard == null) {
      return;
    }
    Group group = shard.getGroup(groupId);
    if (group != null && group.hasMembers()) {
      reportConfirmedRefusal(shard, Errors.NON_EMPTY_GROUP, callback);
    } else if (mayBeOvertaken(shard, groupId, context)) {
      olderConnections.repeatIfConnected(context, () -> deleteGroup(groupId, context, callback));
    } else {
      shard.writeRecord(
          new GroupRecord.DeleteGroup(groupId),
          error -> {
            new AuditLine("delete_group", context).addField("group", groupId).logResult(error);
            callback.accept(error);
          });
    }
  }

  private static boolean mayBeOvertaken(
      CoordinatorShard shard, String groupId, RequestContext context) {
    return !context.isConnectionConfirmed()
        && shard.getCommitOrder().mayHaveCommitSince(groupId, context.getConnectionLiveNanos());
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
      reportConfirmedRefusal(shard, Errors.GROUP_ID_NOT_FOUND, errorCallback);
      return null;
    }
    return shard;
  }

  /** A deposed leader would not know that its successor has created or emptied a group. */
  private static void reportConfirmedRefusal(
      CoordinatorShard shard, Errors refusal, Consumer<Errors> callback) {
    shard.confirmLeadership(error -> callback.accept(error == Errors.NONE ? refusal : error));
  }
}
