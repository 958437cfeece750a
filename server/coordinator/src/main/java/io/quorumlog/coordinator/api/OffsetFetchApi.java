package io.quorumlog.coordinator.api;

import io.quorumlog.coordinator.partition.CoordinatorShard;
import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.coordinator.state.CommittedOffset;
import io.quorumlog.coordinator.state.StoredGroup;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.KafkaUuids;
import io.quorumlog.protocol.RequestContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * OffsetFetch. The followers confirm each read, so a deposed leader never returns an offset that
 * has been overwritten. Repeated groups, topics and partitions are answered once, so a response
 * holds at most one copy of each committed offset's metadata.
 */
public final class OffsetFetchApi {
  private static final int FIRST_VERSION_WITH_GROUP_ERROR = 2;
  private static final int FIRST_BATCHED_VERSION = 8;

  private final GroupRouter router;
  private final MetadataView metadata;

  public OffsetFetchApi(GroupRouter router, MetadataView metadata) {
    this.router = router;
    this.metadata = metadata;
  }

  public void fetchOffsets(OffsetFetchRequestData request, RequestContext context) {
    short version = context.getApiVersion();
    Access access = context.getAccess();
    if (version >= FIRST_BATCHED_VERSION) {
      ResultCollector.<List<OffsetFetchRequestGroup>, OffsetFetchResponseGroup>collectResults(
          groupByKey(request.groups(), OffsetFetchRequestGroup::groupId),
          (entries, callback) ->
              fetchGroup(
                  entries, version, access, result -> callback.accept(adaptError(result, context))),
          groups -> context.sendResponse(new OffsetFetchResponseData().setGroups(groups)));
    } else {
      OffsetFetchRequestGroup group = convertToBatchedRequest(request);
      fetchGroup(
          List.of(group),
          version,
          access,
          result ->
              context.sendResponse(
                  convertFromBatchedResponse(group, adaptError(result, context), version)));
    }
  }

  /**
   * librdkafka does not repeat an OffsetFetch after a coordinator error, and then never reads its
   * partitions. KAFKA_STORAGE_ERROR makes it both find the coordinator again and retry.
   */
  private static OffsetFetchResponseGroup adaptError(
      OffsetFetchResponseGroup group, RequestContext context) {
    Errors error = Errors.forCode(group.errorCode());
    return (error == Errors.NOT_COORDINATOR || error == Errors.COORDINATOR_NOT_AVAILABLE)
            && ClientLibraries.isLibrdkafka(context)
        ? group.setErrorCode(Errors.KAFKA_STORAGE_ERROR.code())
        : group;
  }

  /** All {@code entries} have the same group id. */
  private void fetchGroup(
      List<OffsetFetchRequestGroup> entries,
      short version,
      Access access,
      Consumer<OffsetFetchResponseGroup> callback) {
    String groupId = entries.getFirst().groupId();
    var response = new OffsetFetchResponseGroup().setGroupId(groupId);
    if (!access.isAllowedOnGroup(AclOperation.DESCRIBE, groupId)) {
      callback.accept(response.setErrorCode(Errors.GROUP_AUTHORIZATION_FAILED.code()));
      return;
    }
    CoordinatorShard shard = router.findShard(groupId);
    if (shard == null) {
      callback.accept(response.setErrorCode(router.getRoutingError(groupId).code()));
      return;
    }
    shard.confirmLeadership(
        error -> {
          if (error == Errors.NONE) {
            StoredGroup group = shard.getStore().getGroup(groupId);
            response.setTopics(
                readTopics(group, listRequestedTopics(group, entries, access), version, access));
          }
          callback.accept(response.setErrorCode(error.code()));
        });
  }

  private List<OffsetFetchRequestTopics> listRequestedTopics(
      @Nullable StoredGroup group, List<OffsetFetchRequestGroup> entries, Access access) {
    List<OffsetFetchRequestTopics> topics = new ArrayList<>();
    if (entries.stream().anyMatch(entry -> entry.topics() == null)) {
      topics.addAll(listCommittedTopics(group, access));
    }
    entries.stream()
        .filter(entry -> entry.topics() != null)
        .forEach(entry -> topics.addAll(entry.topics()));
    return topics;
  }

  private List<OffsetFetchResponseTopics> readTopics(
      @Nullable StoredGroup group,
      List<OffsetFetchRequestTopics> topics,
      short version,
      Access access) {
    return groupByKey(
            topics, topic -> TopicReferences.usesTopicIds(version) ? topic.topicId() : topic.name())
        .stream()
        .map(entries -> readTopic(group, mergeTopicEntries(entries), version, access))
        .toList();
  }

  private static OffsetFetchRequestTopics mergeTopicEntries(
      List<OffsetFetchRequestTopics> entries) {
    return new OffsetFetchRequestTopics()
        .setName(entries.getFirst().name())
        .setTopicId(entries.getFirst().topicId())
        .setPartitionIndexes(
            entries.stream()
                .flatMap(entry -> entry.partitionIndexes().stream())
                .distinct()
                .toList());
  }

  /** Returns one list per key, in order of first occurrence. */
  private static <T> List<List<T>> groupByKey(List<T> entries, Function<T, Object> keyFunction) {
    Map<Object, List<T>> entriesByKey =
        entries.stream()
            .collect(Collectors.groupingBy(keyFunction, LinkedHashMap::new, Collectors.toList()));
    return List.copyOf(entriesByKey.values());
  }

  private List<OffsetFetchRequestTopics> listCommittedTopics(
      @Nullable StoredGroup group, Access access) {
    if (group == null) {
      return List.of();
    }
    List<OffsetFetchRequestTopics> topics = new ArrayList<>();
    for (UUID topicId : group.getTopicIds()) {
      TopicImage topic = metadata.getImage().getTopic(topicId);
      if (topic != null && access.isVisible(ResourceType.TOPIC, topic.getName())) {
        topics.add(
            new OffsetFetchRequestTopics()
                .setName(topic.getName())
                .setTopicId(KafkaUuids.convertToKafka(topicId))
                .setPartitionIndexes(
                    IntStream.of(group.listPartitionIndexes(topicId)).boxed().toList()));
      }
    }
    return topics;
  }

  private OffsetFetchResponseTopics readTopic(
      @Nullable StoredGroup group,
      OffsetFetchRequestTopics requested,
      short version,
      Access access) {
    TopicImage topic =
        TopicReferences.findTopic(
            metadata.getImage(), version, requested.name(), requested.topicId());
    Errors error =
        TopicReferences.isDenied(access, AclOperation.DESCRIBE, topic, version, requested.name())
            ? Errors.TOPIC_AUTHORIZATION_FAILED
            : topic == null && TopicReferences.usesTopicIds(version)
                ? Errors.UNKNOWN_TOPIC_ID
                : Errors.NONE;
    var response =
        new OffsetFetchResponseTopics().setName(requested.name()).setTopicId(requested.topicId());
    for (int partitionIndex : requested.partitionIndexes()) {
      CommittedOffset committed =
          group == null || topic == null || error != Errors.NONE
              ? CommittedOffset.NONE
              : group.getOffset(topic.getId(), partitionIndex);
      response
          .partitions()
          .add(
              new OffsetFetchResponsePartitions()
                  .setPartitionIndex(partitionIndex)
                  .setCommittedOffset(committed.offset())
                  .setCommittedLeaderEpoch(committed.leaderEpoch())
                  .setMetadata(committed.metadata())
                  .setErrorCode(error.code()));
    }
    return response;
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

  private OffsetFetchResponseData convertFromBatchedResponse(
      OffsetFetchRequestGroup request, OffsetFetchResponseGroup result, short version) {
    List<OffsetFetchResponseTopics> topics = result.topics();
    if (version < FIRST_VERSION_WITH_GROUP_ERROR && result.errorCode() != Errors.NONE.code()) {
      topics = readTopics(null, request.topics(), version, Access.UNRESTRICTED);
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
