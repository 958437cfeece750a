package io.quorumlog.recovery;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.NewPartition;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicDeletions;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.recovery.MetadataHistories.Head;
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

/**
 * Restores the topics and partitions that the base image lacks, if they have logs or another
 * history has them, and repeats the deletions that it lacks.
 */
final class LostTopics {
  private final MetadataHistories histories;

  /** Of the versions with the most partitions, the one with the highest log position. */
  private final Map<UUID, TopicImage> topicsById = new HashMap<>();

  private final SortedMap<UUID, Integer> partitionCountsByTopicId = new TreeMap<>();

  /** The brokers that have stored records of each topic. */
  private final Map<UUID, Set<Integer>> holderIdsByTopicId = new HashMap<>();

  /** The heads, by their node ids, that show a topic's deletion without listing its id. */
  private final Map<UUID, Set<Integer>> deletingHeadIdsByTopicId = new HashMap<>();

  LostTopics(MetadataHistories histories) {
    this.histories = histories;
  }

  /** Adds a log of the broker that has {@code image}, in descending order of log positions. */
  void addLog(int brokerId, LogInventory log, ClusterImage image) {
    UUID topicId = log.partitionId().topicId();
    if (log.endOffset() > 0) {
      holderIdsByTopicId.computeIfAbsent(topicId, _ -> new HashSet<>()).add(brokerId);
      partitionCountsByTopicId.merge(topicId, log.partitionId().partitionIndex() + 1, Math::max);
    }
    TopicImage topic = image.getTopic(topicId);
    if (topic == null) {
      return;
    }
    if (histories.getBase().image().getPartition(log.partitionId()) == null) {
      addTopic(topic);
    }
    for (Head head : histories.getHeads(brokerId)) {
      if (head.image().getTopic(topicId) == null
          && isDeletedAfter(head.image().getTopicDeletions(), topic, image.getEndOffset())) {
        deletingHeadIdsByTopicId.computeIfAbsent(topicId, _ -> new HashSet<>()).add(head.nodeId());
      }
    }
  }

  private void addTopic(TopicImage topic) {
    topicsById.merge(
        topic.getId(),
        topic,
        BinaryOperator.maxBy(Comparator.comparingInt(TopicImage::getPartitionCount)));
    partitionCountsByTopicId.merge(topic.getId(), topic.getPartitionCount(), Math::max);
  }

  private static boolean isDeletedAfter(
      TopicDeletions deletions, TopicImage topic, long endOffset) {
    return deletions.omittedEndOffset() > endOffset
        || deletions.findNamesDeletedAfter(endOffset).contains(topic.getName());
  }

  /**
   * Returns the deletions of the base image's topics that another history has deleted. Must be
   * called after the last {@link #addLog}, and before {@link #restoreTopics}.
   */
  List<MetadataRecord> planDeletions(Set<Integer> absentIds, Consumer<String> onWarning) {
    for (ClusterImage image : histories.listImages()) {
      for (TopicImage topic : image.getTopics()) {
        // A head may have no log of the topic, and is newer than a broker that has one.
        topicsById.computeIfPresent(
            topic.getId(),
            (_, known) -> known.getPartitionCount() > topic.getPartitionCount() ? known : topic);
        addTopic(topic);
      }
    }
    List<MetadataRecord> records = new ArrayList<>();
    for (UUID topicId : List.copyOf(partitionCountsByTopicId.keySet())) {
      if (isDeleted(topicId, absentIds)) {
        partitionCountsByTopicId.remove(topicId);
        TopicImage topic = histories.getBase().image().getTopic(topicId);
        if (topic != null) {
          records.add(new MetadataRecord.DeleteTopic(topicId));
          onWarning.accept(
              "Left out topic %s with id %s, whose deletion the latest metadata log lacks"
                  .formatted(topic.getName(), topicId));
        }
      }
    }
    return records;
  }

  /** A deletion is not repeated if the topic may have received records in another history. */
  private boolean isDeleted(UUID topicId, Set<Integer> absentIds) {
    Set<Integer> holderIds = holderIdsByTopicId.getOrDefault(topicId, Set.of());
    Set<Integer> deletingHeadIds = deletingHeadIdsByTopicId.getOrDefault(topicId, Set.of());
    return histories.getHeads().stream()
            .filter(head -> head.image().getTopic(topicId) == null)
            .filter(
                head ->
                    head.image().getTopicDeletions().containsTopic(topicId)
                        || deletingHeadIds.contains(head.nodeId()))
            .anyMatch(head -> holderIds.stream().allMatch(id -> histories.isInHistory(id, head)))
        && histories.listImages().stream()
            .map(image -> image.getTopic(topicId))
            .filter(Objects::nonNull)
            .noneMatch(topic -> hasReplicaOn(topic, absentIds));
  }

  private static boolean hasReplicaOn(TopicImage topic, Set<Integer> brokerIds) {
    return IntStream.range(0, topic.getPartitionCount())
        .anyMatch(index -> brokerIds.stream().anyMatch(id -> topic.hasReplica(index, id)));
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
      if (holders.isEmpty()) {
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
