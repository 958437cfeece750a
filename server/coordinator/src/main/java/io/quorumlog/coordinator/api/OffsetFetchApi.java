package io.quorumlog.coordinator.api;

import io.quorumlog.coordinator.consumer.ConsumerGroup;
import io.quorumlog.coordinator.partition.CommittedGroups;
import io.quorumlog.coordinator.partition.CoordinatorShard;
import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.coordinator.state.PartitionSet;
import io.quorumlog.coordinator.state.StoredGroup;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.ListResponse;
import io.quorumlog.protocol.RequestContext;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * OffsetFetch. The followers confirm each read, so a deposed leader never returns an offset that
 * has been overwritten. Repeated groups, topics and partitions are answered once, so a response
 * holds at most one copy of each committed offset's metadata.
 */
public final class OffsetFetchApi {
  private static final int FIRST_VERSION_WITH_GROUP_ERROR = 2;
  private static final int FIRST_BATCHED_VERSION = 8;

  /** What confirming a read costs in units of {@link SliceScheduler}. */
  private static final int QUERY_UNITS = 5;

  private final GroupRouter router;
  private final BatchRunner batches;
  private final MetadataView metadata;
  private final MetadataBarrier metadataBarrier;

  public OffsetFetchApi(
      GroupRouter router,
      BatchRunner batches,
      MetadataView metadata,
      MetadataBarrier metadataBarrier) {
    this.metadataBarrier = metadataBarrier;
    this.router = router;
    this.batches = batches;
    this.metadata = metadata;
  }

  public void fetchOffsets(OffsetFetchRequestData request, RequestContext context) {
    context.allowPipelining();
    metadataBarrier.runWithCurrentMetadata(
        () -> context.runContained(() -> readOffsets(request, context)));
  }

  private void readOffsets(OffsetFetchRequestData request, RequestContext context) {
    short version = context.getApiVersion();
    int entryCount =
        request.groups().size() + (request.topics() == null ? 0 : request.topics().size());
    batches
        .worker()
        .runSizedTask(
            context,
            entryCount,
            () ->
                OffsetQuery.groupByKey(
                    version >= FIRST_BATCHED_VERSION
                        ? request.groups()
                        : List.of(convertToBatchedRequest(request)),
                    OffsetFetchRequestGroup::groupId),
            groups ->
                batches.<List<OffsetFetchRequestGroup>, OffsetQuery>runListBatch(
                    context,
                    groups,
                    (entries, callback) ->
                        startQuery(entries, request.requireStable(), context, callback),
                    queries ->
                        version >= FIRST_BATCHED_VERSION
                            ? new ListResponse<>(
                                queries.stream().map(OffsetQuery::createResponse),
                                results -> new OffsetFetchResponseData().setGroups(results))
                            : ListResponse.of(convertFromBatchedResponse(queries.getFirst()))));
  }

  /**
   * librdkafka does not repeat an OffsetFetch after a coordinator error, and then never reads its
   * partitions. KAFKA_STORAGE_ERROR makes it both find the coordinator again and retry. Older Java
   * clients and Sarama treat COORDINATOR_NOT_AVAILABLE as fatal.
   */
  private static Errors adaptError(Errors error, RequestContext context) {
    if (error != Errors.NOT_COORDINATOR && error != Errors.COORDINATOR_NOT_AVAILABLE) {
      return error;
    }
    return context.getClientBehavior().retriesOffsetFetch()
        ? Errors.NOT_COORDINATOR
        : Errors.KAFKA_STORAGE_ERROR;
  }

  /** All {@code entries} have the same group id. Returns the expected size of its response. */
  private int startQuery(
      List<OffsetFetchRequestGroup> entries,
      boolean requiresStable,
      RequestContext context,
      Consumer<OffsetQuery> callback) {
    String groupId = entries.getFirst().groupId();
    Access access = context.getAccess();
    BiConsumer<Errors, @Nullable StoredGroup> completion =
        (error, group) ->
            callback.accept(
                new OffsetQuery(
                    entries,
                    context.getApiVersion(),
                    access,
                    metadata.getImage(),
                    adaptError(error, context),
                    group == null
                        ? List.of()
                        : OffsetQuery.takeRequestedSnapshots(
                            entries, context.getApiVersion(), metadata.getImage(), group),
                    group != null && requiresStable
                        ? group.collectUnstablePartitions()
                        : PartitionSet.EMPTY));
    int entryCount = QUERY_UNITS + OffsetQuery.countRequestedEntries(entries);
    CommittedGroups shard = router.findCommittedGroups(groupId);
    if (!access.isAllowedOnGroup(AclOperation.DESCRIBE, groupId)) {
      completion.accept(Errors.GROUP_AUTHORIZATION_FAILED, null);
    } else if (shard == null) {
      completion.accept(router.getRoutingError(groupId), null);
    } else {
      recordMemberFetch(entries.getFirst(), context);
      StoredGroup known = shard.getStore().getGroup(groupId);
      entryCount +=
          known == null || !OffsetQuery.asksForAllTopics(entries) ? 0 : known.countOffsets();
      shard.confirmLeadership(
          context.containFailures(
              error -> completion.accept(error, shard.getStore().getGroup(groupId))));
    }
    return entryCount;
  }

  private void recordMemberFetch(OffsetFetchRequestGroup request, RequestContext context) {
    if (request.memberId() == null
        || request.memberId().isEmpty()
        || request.topics() == null
        || !context.getClientBehavior().namesMemberInOffsetFetch()) {
      return;
    }
    CoordinatorShard shard = router.findShard(request.groupId());
    if (shard != null
        && shard.getGroup(request.groupId()) instanceof ConsumerGroup group
        && context.getAccess().isAllowedOnGroup(AclOperation.READ, request.groupId())) {
      var partitions = new PartitionSet.Builder();
      for (OffsetFetchRequestTopics requested : request.topics()) {
        TopicImage topic =
            TopicReferences.findTopic(
                metadata.getImage(),
                context.getApiVersion(),
                requested.name(),
                requested.topicId());
        if (topic != null && !requested.partitionIndexes().isEmpty()) {
          partitions.addPartitions(topic.getId(), requested.partitionIndexes());
        }
      }
      group.recordOffsetFetch(request.memberId(), partitions.build());
    }
  }

  private static OffsetFetchRequestGroup convertToBatchedRequest(OffsetFetchRequestData request) {
    return new OffsetFetchRequestGroup()
        .setGroupId(request.groupId())
        .setTopics(
            request.topics() == null
                ? null
                : request.topics().stream()
                    .map(
                        topic ->
                            new OffsetFetchRequestTopics()
                                .setName(topic.name())
                                .setPartitionIndexes(topic.partitionIndexes()))
                    .toList());
  }

  private static OffsetFetchResponseData convertFromBatchedResponse(OffsetQuery query) {
    OffsetFetchResponseGroup result = query.createResponse();
    List<OffsetFetchResponseTopics> topics = result.topics();
    if (query.version() < FIRST_VERSION_WITH_GROUP_ERROR
        && result.errorCode() != Errors.NONE.code()) {
      topics = query.readTopics(Map.of());
      topics.forEach(
          topic ->
              topic.partitions().forEach(partition -> partition.setErrorCode(result.errorCode())));
    }
    var response = new OffsetFetchResponseData().setErrorCode(result.errorCode());
    for (OffsetFetchResponseTopics topic : topics) {
      response
          .topics()
          .add(
              new OffsetFetchResponseTopic()
                  .setName(topic.name())
                  .setPartitions(
                      topic.partitions().stream().map(OffsetFetchApi::convertPartition).toList()));
    }
    return response;
  }

  private static OffsetFetchResponsePartition convertPartition(
      OffsetFetchResponsePartitions partition) {
    return new OffsetFetchResponsePartition()
        .setPartitionIndex(partition.partitionIndex())
        .setCommittedOffset(partition.committedOffset())
        .setCommittedLeaderEpoch(partition.committedLeaderEpoch())
        .setMetadata(partition.metadata())
        .setErrorCode(partition.errorCode());
  }
}
