package io.quorumlog.monitoring.dashboard;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The contents of {@code /partitions.json}.
 *
 * @param partitions the first of the {@code matchCount} matches
 */
public record PartitionLookup(int matchCount, List<PartitionRow> partitions) {
  private static final int MAX_ROW_COUNT = 200;
  private static final Pattern PARTITION = Pattern.compile("(.+)[-: ](\\d{1,9})");
  private static final Pattern BROKER = Pattern.compile("(?i)broker (\\d{1,9})");
  private static final String AT_RISK_QUERY = "at risk";

  /**
   * Finds the partitions that {@code query} names: {@code TOPIC}, {@code TOPIC-INDEX}, {@code
   * broker ID} or {@code at risk}. A name such as {@code orders-1} can match in both of the first
   * two ways. Any other query finds the topics whose names contain it, and the partitions whose
   * names end with it, in any case.
   *
   * @param sort the order of all matches, as in {@link PartitionOrder#createComparator}
   * @param listsAll whether all matches are listed, instead of a bounded number
   */
  public static PartitionLookup findPartitions(
      ClusterImage image,
      Set<Integer> unreachableBrokerIds,
      String query,
      String sort,
      boolean listsAll) {
    List<PartitionId> matches = new ArrayList<>();
    Matcher partition = PARTITION.matcher(query);
    boolean hasIndex = partition.matches();
    TopicImage prefixTopic = hasIndex ? image.getTopic(partition.group(1)) : null;
    if (prefixTopic != null) {
      addPartition(prefixTopic, Integer.parseInt(partition.group(2)), matches);
    }
    TopicImage topic = image.getTopic(query);
    if (topic != null) {
      addPartitions(topic, matches);
    }
    Matcher broker = BROKER.matcher(query);
    if (broker.matches()) {
      matches.addAll(image.listPartitionsOfBroker(Integer.parseInt(broker.group(1))));
    }
    boolean selectsRisk = query.equalsIgnoreCase(AT_RISK_QUERY);
    if (matches.isEmpty() && !query.isEmpty()) {
      String text = query.toLowerCase(Locale.ROOT);
      for (TopicImage candidate : image.getTopics()) {
        String name = candidate.getName().toLowerCase(Locale.ROOT);
        if (selectsRisk || name.contains(text)) {
          addPartitions(candidate, matches);
        } else if (hasIndex && name.endsWith(partition.group(1).toLowerCase(Locale.ROOT))) {
          addPartition(candidate, Integer.parseInt(partition.group(2)), matches);
        }
      }
    }
    List<PartitionRow> rows =
        matches.stream()
            .map(id -> describePartition(image, unreachableBrokerIds, id))
            .filter(row -> !selectsRisk || row.condition() != PartitionCondition.HEALTHY)
            .sorted(PartitionOrder.createComparator(image, sort))
            .toList();
    return new PartitionLookup(
        rows.size(), listsAll ? rows : rows.subList(0, Math.min(rows.size(), MAX_ROW_COUNT)));
  }

  private static void addPartition(TopicImage topic, int index, List<PartitionId> partitionIds) {
    if (index < topic.getPartitionCount()) {
      partitionIds.add(new PartitionId(topic.getId(), index));
    }
  }

  private static void addPartitions(TopicImage topic, List<PartitionId> partitionIds) {
    IntStream.range(0, topic.getPartitionCount())
        .forEach(index -> partitionIds.add(new PartitionId(topic.getId(), index)));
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
