package io.quorumlog.monitoring.lag;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.runtime.Service;
import java.util.List;
import java.util.UUID;

/**
 * A broker's answer to any frame on {@link Service#MONITORING}.
 *
 * @param isComplete false if groups are missing, because a coordinator is loading or the report is
 *     full
 */
record BrokerReport(List<LedPartition> partitions, List<GroupOffsets> groups, boolean isComplete) {
  static final WireCodec<BrokerReport> CODEC = WireCodec.forType(BrokerReport.class);

  record LedPartition(PartitionId partitionId, long startOffset, long highWatermark) {}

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
