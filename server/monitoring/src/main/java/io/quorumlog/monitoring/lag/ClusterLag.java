package io.quorumlog.monitoring.lag;

import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.monitoring.lag.BrokerReport.GroupOffsets;
import io.quorumlog.monitoring.lag.BrokerReport.LedPartition;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The lag of every group in every topic for which it has committed offsets.
 *
 * @param groups in descending order of lag
 * @param endOffsetSumsByTopic only for topics whose partitions were all reported, so that a sum
 *     never decreases
 * @param incompleteBrokerCount the unfenced brokers that gave no complete report, whose groups may
 *     be missing
 */
public record ClusterLag(
    List<GroupLag> groups, Map<String, Long> endOffsetSumsByTopic, int incompleteBrokerCount) {
  /**
   * One group in one topic.
   *
   * @param lag the offsets between the committed ones, or the log starts if those are higher, and
   *     the high watermarks
   * @param unknownPartitionCount the partitions that are left out, because no leader reported them
   */
  public record GroupLag(
      String groupId, String topic, long lag, long maxPartitionLag, int unknownPartitionCount) {}

  static ClusterLag combineReports(
      ClusterImage image, List<BrokerReport> reports, int polledBrokerCount) {
    // During a leader change two brokers can report the same partition or group.
    Map<UUID, Map<Integer, LedPartition>> partitionsByTopic = mergePartitions(reports);
    Map<List<String>, GroupLag> lagsByKey = new HashMap<>();
    for (BrokerReport report : reports) {
      for (GroupOffsets group : report.groups()) {
        TopicImage topic = image.getTopic(group.topicId());
        if (topic != null) {
          lagsByKey.merge(
              List.of(group.groupId(), topic.getName()),
              computeLag(
                  group,
                  topic.getName(),
                  partitionsByTopic.getOrDefault(group.topicId(), Map.of())),
              (first, second) -> first.lag() <= second.lag() ? first : second);
        }
      }
    }

    return new ClusterLag(
        lagsByKey.values().stream()
            .sorted(
                Comparator.comparingLong(GroupLag::lag)
                    .reversed()
                    .thenComparing(GroupLag::groupId)
                    .thenComparing(GroupLag::topic))
            .toList(),
        sumEndOffsets(image, partitionsByTopic),
        polledBrokerCount - (int) reports.stream().filter(BrokerReport::isComplete).count());
  }

  private static GroupLag computeLag(
      GroupOffsets group, String topicName, Map<Integer, LedPartition> partitions) {
    long totalLag = 0;
    long maxLag = 0;
    int unknownCount = 0;
    for (int rowIndex = 0; rowIndex < group.offsets().length; rowIndex++) {
      LedPartition partition = partitions.get(group.partitionIndexes()[rowIndex]);
      if (partition == null) {
        unknownCount++;
      } else {
        long lag =
            Math.max(
                0,
                partition.highWatermark()
                    - Math.max(group.offsets()[rowIndex], partition.startOffset()));
        totalLag += lag;
        maxLag = Math.max(maxLag, lag);
      }
    }
    return new GroupLag(group.groupId(), topicName, totalLag, maxLag, unknownCount);
  }

  private static Map<UUID, Map<Integer, LedPartition>> mergePartitions(List<BrokerReport> reports) {
    Map<UUID, Map<Integer, LedPartition>> partitionsByTopic = new HashMap<>();
    for (BrokerReport report : reports) {
      for (LedPartition partition : report.partitions()) {
        partitionsByTopic
            .computeIfAbsent(partition.partitionId().topicId(), _ -> new HashMap<>())
            .merge(
                partition.partitionId().partitionIndex(),
                partition,
                (first, second) ->
                    first.highWatermark() >= second.highWatermark() ? first : second);
      }
    }
    return partitionsByTopic;
  }

  private static Map<String, Long> sumEndOffsets(
      ClusterImage image, Map<UUID, Map<Integer, LedPartition>> partitionsByTopic) {
    Map<String, Long> endOffsetSums = new TreeMap<>();
    partitionsByTopic.forEach(
        (topicId, partitions) -> {
          TopicImage topic = image.getTopic(topicId);
          if (topic != null && partitions.size() == topic.getPartitionCount()) {
            endOffsetSums.put(
                topic.getName(),
                partitions.values().stream().mapToLong(LedPartition::highWatermark).sum());
          }
        });
    return endOffsetSums;
  }
}
