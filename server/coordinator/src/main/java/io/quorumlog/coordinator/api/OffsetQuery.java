package io.quorumlog.coordinator.api;

import io.quorumlog.common.PartitionId;
import io.quorumlog.coordinator.state.CommittedOffset;
import io.quorumlog.coordinator.state.PartitionSet;
import io.quorumlog.coordinator.state.StoredGroup;
import io.quorumlog.coordinator.state.TopicOffsets;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.KafkaUuids;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;

/**
 * One group's part of an OffsetFetch request, with the state that answers it. It is immutable, so
 * any thread can create the response.
 *
 * @param entries the request's entries for the group
 * @param unstablePartitions those whose offset the client must ask for again
 */
record OffsetQuery(
    List<OffsetFetchRequestGroup> entries,
    short version,
    Access access,
    ClusterImage image,
    Errors groupError,
    List<TopicOffsets> offsets,
    PartitionSet unstablePartitions) {

  static boolean asksForAllTopics(List<OffsetFetchRequestGroup> entries) {
    return entries.stream().anyMatch(entry -> entry.topics() == null);
  }

  static int countRequestedEntries(List<OffsetFetchRequestGroup> entries) {
    return streamRequestedTopics(entries)
        .mapToInt(topic -> 1 + topic.partitionIndexes().size())
        .sum();
  }

  /**
   * Returns snapshots that include all topics in {@code entries}. It runs on the event loop, so it
   * iterates over the request or over {@code group}, whichever has fewer topics.
   */
  static List<TopicOffsets> takeRequestedSnapshots(
      List<OffsetFetchRequestGroup> entries, short version, ClusterImage image, StoredGroup group) {
    if (asksForAllTopics(entries)
        || entries.stream().mapToInt(entry -> entry.topics().size()).sum()
            >= group.getTopicIds().size()) {
      return group.takeSnapshots();
    }
    return group.takeSnapshots(
        streamRequestedTopics(entries)
            .map(topic -> TopicReferences.findTopic(image, version, topic.name(), topic.topicId()))
            .filter(Objects::nonNull)
            .map(TopicImage::getId)
            .toList());
  }

  /** Returns one list per key, in order of first occurrence. */
  static <T> List<List<T>> groupByKey(List<T> entries, Function<T, Object> keyFunction) {
    Map<Object, List<T>> entriesByKey =
        entries.stream()
            .collect(Collectors.groupingBy(keyFunction, LinkedHashMap::new, Collectors.toList()));
    return List.copyOf(entriesByKey.values());
  }

  OffsetFetchResponseGroup createResponse() {
    var response =
        new OffsetFetchResponseGroup()
            .setGroupId(entries.getFirst().groupId())
            .setErrorCode(groupError.code());
    return groupError == Errors.NONE
        ? response.setTopics(
            readTopics(
                offsets.stream().collect(Collectors.toMap(TopicOffsets::topicId, topic -> topic))))
        : response;
  }

  List<OffsetFetchResponseTopics> readTopics(Map<UUID, TopicOffsets> offsetsByTopic) {
    List<OffsetFetchRequestTopics> topics = new ArrayList<>();
    if (asksForAllTopics(entries)) {
      addCommittedTopics(topics);
    }
    streamRequestedTopics(entries).forEach(topics::add);
    return groupByKey(
            topics, topic -> TopicReferences.usesTopicIds(version) ? topic.topicId() : topic.name())
        .stream()
        .map(topicEntries -> readTopic(mergeTopicEntries(topicEntries), offsetsByTopic))
        .toList();
  }

  private static Stream<OffsetFetchRequestTopics> streamRequestedTopics(
      List<OffsetFetchRequestGroup> entries) {
    return entries.stream()
        .filter(entry -> entry.topics() != null)
        .flatMap(entry -> entry.topics().stream());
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

  private void addCommittedTopics(List<OffsetFetchRequestTopics> output) {
    for (TopicOffsets committed : offsets) {
      TopicImage topic = image.getTopic(committed.topicId());
      if (topic != null && access.isVisible(ResourceType.TOPIC, topic.getName())) {
        output.add(
            new OffsetFetchRequestTopics()
                .setName(topic.getName())
                .setTopicId(KafkaUuids.convertToKafka(topic.getId()))
                .setPartitionIndexes(IntStream.of(committed.partitionIndexes()).boxed().toList()));
      }
    }
  }

  private OffsetFetchResponseTopics readTopic(
      OffsetFetchRequestTopics requested, Map<UUID, TopicOffsets> offsetsByTopic) {
    TopicImage topic =
        TopicReferences.findTopic(image, version, requested.name(), requested.topicId());
    Errors error =
        TopicReferences.isDenied(access, AclOperation.DESCRIBE, topic, version, requested.name())
            ? Errors.TOPIC_AUTHORIZATION_FAILED
            : topic == null && TopicReferences.usesTopicIds(version)
                ? Errors.UNKNOWN_TOPIC_ID
                : Errors.NONE;
    TopicOffsets stored =
        topic == null || error != Errors.NONE ? null : offsetsByTopic.get(topic.getId());
    var response =
        new OffsetFetchResponseTopics().setName(requested.name()).setTopicId(requested.topicId());
    for (int partitionIndex : requested.partitionIndexes()) {
      boolean isUnstable =
          topic != null
              && error == Errors.NONE
              && unstablePartitions.contains(new PartitionId(topic.getId(), partitionIndex));
      CommittedOffset committed =
          stored == null || isUnstable ? CommittedOffset.NONE : stored.findOffset(partitionIndex);
      response
          .partitions()
          .add(
              new OffsetFetchResponsePartitions()
                  .setPartitionIndex(partitionIndex)
                  .setCommittedOffset(committed.offset())
                  .setCommittedLeaderEpoch(committed.leaderEpoch())
                  .setMetadata(committed.metadata())
                  .setErrorCode(isUnstable ? Errors.UNSTABLE_OFFSET_COMMIT.code() : error.code()));
    }
    return response;
  }
}
