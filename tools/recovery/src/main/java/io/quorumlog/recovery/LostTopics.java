package io.quorumlog.recovery;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.NewPartition;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicDeletions;
import io.quorumlog.metadata.TopicImage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Restores the topics and partitions that have logs, but are not in the base image. */
final class LostTopics {
  private final ClusterImage base;
  private final Map<UUID, TopicImage> topicsById = new HashMap<>();
  private final Set<UUID> deletedTopicIds = new HashSet<>();
  private final SortedMap<UUID, Integer> partitionCountsByTopicId = new TreeMap<>();

  LostTopics(ClusterImage base) {
    this.base = base;
  }

  /**
   * Adds a log of the broker that has {@code image}, which {@code precedesBase} or diverges from
   * it.
   */
  void addLog(LogInventory log, ClusterImage image, boolean precedesBase) {
    UUID topicId = log.partitionId().topicId();
    if (base.getPartition(log.partitionId()) != null) {
      return;
    }
    TopicImage topic = image.getTopic(topicId);
    if (topic != null) {
      topicsById.merge(
          topicId,
          topic,
          BinaryOperator.maxBy(Comparator.comparingInt(TopicImage::getPartitionCount)));
      partitionCountsByTopicId.merge(topicId, topic.getPartitionCount(), Math::max);
      if (precedesBase
          && base.getTopic(topicId) == null
          && isDeletedAfter(topic, image.getEndOffset())) {
        deletedTopicIds.add(topicId);
      }
    }
    if (log.endOffset() > 0) {
      partitionCountsByTopicId.merge(topicId, log.partitionId().partitionIndex() + 1, Math::max);
    }
  }

  private boolean isDeletedAfter(TopicImage topic, long endOffset) {
    TopicDeletions deletions = base.getTopicDeletions();
    return deletions.omittedEndOffset() > endOffset
        || deletions.deletions().stream()
            .anyMatch(
                deletion ->
                    deletion.endOffset() > endOffset
                        && deletion.topicName().equals(topic.getName()));
  }

  /**
   * Returns {@code image} with the lost partitions, each assigned to the brokers that {@code
   * findHolders} returns.
   */
  ClusterImage restoreTopics(
      ClusterImage image,
      Function<PartitionId, Set<Integer>> findHolders,
      Consumer<String> onWarning) {
    ClusterImage result = image;
    partitionCountsByTopicId.keySet().removeAll(deletedTopicIds);
    for (var entry : partitionCountsByTopicId.entrySet()) {
      UUID topicId = entry.getKey();
      TopicImage existing = result.getTopic(topicId);
      int firstIndex = existing == null ? 0 : existing.getPartitionCount();
      List<Set<Integer>> holders =
          IntStream.range(firstIndex, entry.getValue())
              .mapToObj(index -> findHolders.apply(new PartitionId(topicId, index)))
              .toList();
      Set<Integer> defaultIds =
          holders.stream().max(Comparator.comparingInt(Set::size)).orElse(Set.of());
      if (defaultIds.isEmpty()) {
        continue;
      }
      List<MetadataRecord> records = new ArrayList<>();
      if (existing == null) {
        records.add(planCreation(result, topicId));
      }
      records.add(
          new MetadataRecord.AddPartitions(
              topicId,
              IntStream.range(0, holders.size())
                  .mapToObj(
                      index ->
                          planPartition(
                              topicId,
                              firstIndex + index,
                              holders.get(index).isEmpty() ? defaultIds : holders.get(index)))
                  .toList()));
      result = result.applyRecords(result.getEndOffset() + 1, records).image();
      onWarning.accept(
          "Restored partitions %d to %d of topic %s, which the latest metadata log lacks"
              .formatted(
                  firstIndex,
                  entry.getValue() - 1,
                  Objects.requireNonNull(result.getTopic(topicId)).getName()));
    }
    return result;
  }

  /** A topic whose settings are unknown keeps all its records. */
  private MetadataRecord planCreation(ClusterImage image, UUID topicId) {
    TopicImage topic = topicsById.get(topicId);
    return new MetadataRecord.CreateTopic(
        topicId,
        topic == null || image.getTopic(topic.getName()) != null
            ? "recovered-" + topicId
            : topic.getName(),
        topic == null
            ? new TreeMap<>(
                Map.of("cleanup.policy", "delete", "retention.ms", "-1", "retention.bytes", "-1"))
            : topic.getConfig().overrides());
  }

  private NewPartition planPartition(UUID topicId, int partitionIndex, Set<Integer> holderIds) {
    TopicImage topic = topicsById.get(topicId);
    int[] replicas =
        topic != null && partitionIndex < topic.getPartitionCount()
            ? topic.getPartition(partitionIndex).getOriginalReplicas()
            : holderIds.stream()
                .limit(PartitionState.MAX_REPLICA_COUNT)
                .mapToInt(Integer::intValue)
                .toArray();
    return new NewPartition(replicas, replicas[0], (1 << replicas.length) - 1);
  }
}
