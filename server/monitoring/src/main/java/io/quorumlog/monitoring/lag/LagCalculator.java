package io.quorumlog.monitoring.lag;

import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.monitoring.lag.BrokerReport.GroupOffsets;
import io.quorumlog.monitoring.lag.BrokerReport.LedPartition;
import io.quorumlog.monitoring.lag.ClusterLag.GroupLag;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Combines the reports of one poll. For each partition it accepts only the leader that the
 * controller's image names, because a replaced leader reports old offsets.
 */
final class LagCalculator {
  private static final Comparator<GroupLag> ROW_ORDER =
      Comparator.comparingLong(GroupLag::minLag)
          .reversed()
          .thenComparing(GroupLag::groupId)
          .thenComparing(GroupLag::topic);

  /** An estimate for the objects of one group and topic, without the group's id and offsets. */
  private static final int ROW_HEAP_BYTES = 256;

  private final ClusterImage image;
  private final @Nullable TopicImage offsetsTopic;
  private final Map<UUID, TopicRanges> rangesByTopic = new HashMap<>();
  private final List<GroupOffsets> groups = new ArrayList<>();
  private final BitSet completedOffsetsPartitions = new BitSet();
  private int completeReportCount;
  private long remainingHeapBytes;
  private int omittedRowCount;
  private ClusterLag.@Nullable OpenTransaction oldestTransaction;

  /** The reported offset ranges of one topic. */
  private static final class TopicRanges {
    final @Nullable LedPartition[] partitions;
    int missingCount;
    long recordCount;
    long blockedRecordCount;
    long endOffsetSum;

    TopicRanges(TopicImage topic) {
      partitions = new LedPartition[topic.getPartitionCount()];
      missingCount = partitions.length;
    }

    void addPartition(LedPartition partition) {
      partitions[partition.partitionId().partitionIndex()] = partition;
      missingCount--;
      recordCount += partition.stableOffset() - partition.startOffset();
      blockedRecordCount += partition.highWatermark() - partition.stableOffset();
      endOffsetSum += partition.highWatermark();
    }
  }

  /** The rows that do not fit {@code maxHeapBytes} are only counted. */
  LagCalculator(ClusterImage image, long maxHeapBytes) {
    remainingHeapBytes = maxHeapBytes;
    this.image = image;
    offsetsTopic = image.getTopic(TopicImage.OFFSETS_TOPIC_NAME);
  }

  void addPage(int brokerId, BrokerReport page) {
    for (LedPartition partition : page.partitions()) {
      TopicImage topic = image.getTopic(partition.partitionId().topicId());
      if (topic != null && isLeader(brokerId, topic, partition.partitionId().partitionIndex())) {
        getRanges(topic).addPartition(partition);
        if (partition.transactionAgeMillis()
            > (oldestTransaction == null ? 0 : oldestTransaction.ageMillis())) {
          oldestTransaction =
              new ClusterLag.OpenTransaction(
                  topic.getName(),
                  partition.partitionId().partitionIndex(),
                  partition.stableOffset(),
                  partition.transactionAgeMillis());
        }
      }
    }
    if (offsetsTopic != null) {
      for (GroupOffsets group : page.groups()) {
        if (isLeader(brokerId, offsetsTopic, findOffsetsPartition(group.groupId()))
            && admitRow(group.groupId(), group.offsets().length)) {
          groups.add(group);
        }
      }
      for (int partitionIndex : page.completedOffsetsPartitions()) {
        if (isLeader(brokerId, offsetsTopic, partitionIndex)) {
          completedOffsetsPartitions.set(partitionIndex);
        }
      }
    }
    completeReportCount += page.isLastPage() ? 1 : 0;
  }

  /**
   * Computes the result. {@code previousRows} supply the names of groups that were not reported.
   */
  ClusterLag computeLag(int polledBrokerCount, List<GroupLag> previousRows) {
    Map<List<String>, GroupLag> rowsByKey = new HashMap<>();
    for (GroupLag row : previousRows) {
      if (!completedOffsetsPartitions.get(findOffsetsPartition(row.groupId()))
          && image.getTopic(row.topic()) != null
          && admitRow(row.groupId(), 0)) {
        rowsByKey.put(
            List.of(row.groupId(), row.topic()),
            new GroupLag(row.groupId(), row.topic(), 0, null, 0, 0));
      }
    }
    for (GroupOffsets group : groups) {
      TopicImage topic = image.getTopic(group.topicId());
      if (topic != null) {
        rowsByKey.put(List.of(group.groupId(), topic.getName()), computeRow(group, topic));
      }
    }
    Map<String, Long> endOffsetSums = new TreeMap<>();
    for (TopicImage topic : image.getTopics()) {
      TopicRanges ranges = rangesByTopic.get(topic.getId());
      if (ranges != null && ranges.missingCount == 0) {
        endOffsetSums.put(topic.getName(), ranges.endOffsetSum);
      }
    }
    return new ClusterLag(
        rowsByKey.values().stream().sorted(ROW_ORDER).toList(),
        endOffsetSums,
        polledBrokerCount - completeReportCount,
        offsetsTopic == null
            ? 0
            : offsetsTopic.getPartitionCount() - completedOffsetsPartitions.cardinality(),
        omittedRowCount,
        oldestTransaction);
  }

  private boolean admitRow(String groupId, int offsetCount) {
    long heapBytes =
        ROW_HEAP_BYTES
            + (long) Character.BYTES * groupId.length()
            + (long) (Integer.BYTES + Long.BYTES) * offsetCount;
    if (heapBytes > remainingHeapBytes) {
      omittedRowCount++;
      return false;
    }
    remainingHeapBytes -= heapBytes;
    return true;
  }

  private GroupLag computeRow(GroupOffsets group, TopicImage topic) {
    TopicRanges ranges = getRanges(topic);
    long minLag = 0;
    long maxPartitionLag = 0;
    long uncommittedRecordCount = ranges.recordCount;
    long blockedRecordCount = ranges.blockedRecordCount;
    boolean isBounded = ranges.missingCount == 0;
    for (int rowIndex = 0; rowIndex < group.offsets().length; rowIndex++) {
      int partitionIndex = group.partitionIndexes()[rowIndex];
      long offset = group.offsets()[rowIndex];
      LedPartition partition =
          partitionIndex < ranges.partitions.length ? ranges.partitions[partitionIndex] : null;
      if (partition == null) {
        isBounded = false;
      } else if (offset >= 0) {
        long lag =
            Math.max(0, partition.stableOffset() - Math.max(offset, partition.startOffset()));
        minLag += lag;
        maxPartitionLag = Math.max(maxPartitionLag, lag);
        uncommittedRecordCount -= partition.stableOffset() - partition.startOffset();
        // A read_uncommitted consumer commits offsets beyond the stable offset.
        blockedRecordCount -=
            Math.max(0, Math.min(offset, partition.highWatermark()) - partition.stableOffset());
      }
    }
    return new GroupLag(
        group.groupId(),
        topic.getName(),
        minLag,
        isBounded ? minLag + uncommittedRecordCount : null,
        maxPartitionLag,
        blockedRecordCount);
  }

  private TopicRanges getRanges(TopicImage topic) {
    return rangesByTopic.computeIfAbsent(topic.getId(), _ -> new TopicRanges(topic));
  }

  private int findOffsetsPartition(String groupId) {
    return GroupRouter.computePartitionIndex(
        groupId, offsetsTopic == null ? 1 : offsetsTopic.getPartitionCount());
  }

  private static boolean isLeader(int brokerId, TopicImage topic, int partitionIndex) {
    return partitionIndex < topic.getPartitionCount()
        && topic.getLeaderId(partitionIndex) == brokerId;
  }
}
