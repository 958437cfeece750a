package io.quorumlog.monitoring.dashboard;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The contents of {@code /partitions.json}.
 *
 * @param partitions a bounded number of the {@code matchCount} matches, the worst first
 */
public record PartitionLookup(int matchCount, List<PartitionRow> partitions) {
  private static final int MAX_ROW_COUNT = 200;
  private static final Pattern PARTITION = Pattern.compile("(.+)[-: ](\\d{1,9})");
  private static final Pattern BROKER = Pattern.compile("broker (\\d{1,9})");

  /**
   * Finds the partitions that {@code query} names: {@code TOPIC}, {@code TOPIC-INDEX} or {@code
   * broker ID}. A name such as {@code orders-1} can match in both of the first two ways.
   */
  public static PartitionLookup findPartitions(
      ClusterImage image, Set<Integer> unreachableBrokerIds, String query) {
    List<PartitionId> matches = new ArrayList<>();
    Matcher partition = PARTITION.matcher(query);
    TopicImage prefixTopic = partition.matches() ? image.getTopic(partition.group(1)) : null;
    if (prefixTopic != null
        && Integer.parseInt(partition.group(2)) < prefixTopic.getPartitionCount()) {
      matches.add(new PartitionId(prefixTopic.getId(), Integer.parseInt(partition.group(2))));
    }
    TopicImage topic = image.getTopic(query);
    if (topic != null) {
      IntStream.range(0, topic.getPartitionCount())
          .forEach(index -> matches.add(new PartitionId(topic.getId(), index)));
    }
    Matcher broker = BROKER.matcher(query);
    if (broker.matches()) {
      matches.addAll(image.listPartitionsOfBroker(Integer.parseInt(broker.group(1))));
    }
    return new PartitionLookup(
        matches.size(),
        matches.stream()
            .map(id -> describePartition(image, unreachableBrokerIds, id))
            .sorted(Comparator.comparing(PartitionRow::condition))
            .limit(MAX_ROW_COUNT)
            .toList());
  }

  private static PartitionRow describePartition(
      ClusterImage image, Set<Integer> unreachableBrokerIds, PartitionId id) {
    TopicImage topic = Objects.requireNonNull(image.getTopic(id.topicId()));
    return PartitionRow.createRow(
        topic,
        id.partitionIndex(),
        PartitionCondition.classifyPartition(
            topic,
            topic.getPartition(id.partitionIndex()),
            unreachableBrokerIds,
            image.getFullBrokerIds()));
  }
}
