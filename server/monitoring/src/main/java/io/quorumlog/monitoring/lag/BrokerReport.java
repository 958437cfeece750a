package io.quorumlog.monitoring.lag;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.runtime.Service;
import java.util.List;
import java.util.UUID;

/**
 * One page of a broker's report. Each frame on {@link Service#MONITORING} requests the next page.
 *
 * @param partitions the partitions whose current high watermark this broker knows as their leader
 * @param completedOffsetsPartitions the offsets partitions whose last group is on this page
 */
record BrokerReport(
    List<LedPartition> partitions,
    List<GroupOffsets> groups,
    List<Integer> completedOffsetsPartitions,
    boolean isLastPage) {
  static final WireCodec<BrokerReport> CODEC = WireCodec.forType(BrokerReport.class);

  /**
   * @param transactionAgeMillis the age of the oldest open transaction, or 0
   */
  record LedPartition(
      PartitionId partitionId,
      long startOffset,
      long stableOffset,
      long highWatermark,
      long transactionAgeMillis) {}

  /** One group's committed offsets in one topic, in columns of equal length. */
  record GroupOffsets(String groupId, UUID topicId, int[] partitionIndexes, long[] offsets) {
    GroupOffsets {
      if (offsets.length != partitionIndexes.length) {
        throw new IllegalArgumentException(
            "%d partition indexes have %d offsets"
                .formatted(partitionIndexes.length, offsets.length));
      }
    }
  }
}
