package io.quorumlog.controller.admin;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controller.placement.CopySpace;
import io.quorumlog.controller.placement.ReplicaCapacity;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.protocol.load.LoadReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The partition sizes and free space of the brokers' load reports, for one repair. Only the reports
 * of the brokers that the plan asks about are read.
 */
final class ReportedSpace implements CopySpace {
  /** A repair leaves this part of a broker's space for records free, for new records. */
  private static final double MIN_FREE_SHARE = 0.1;

  private final ClusterImage image;
  private final ReplicaCapacity capacity;
  private final IntFunction<@Nullable LoadReport> reportsByBrokerId;
  private final List<PartitionId> partitionIds;
  private final Map<Integer, Map<PartitionId, Long>> sizesByLeaderId = new HashMap<>();
  private final Map<Integer, Long> availableBytesByBrokerId = new HashMap<>();

  ReportedSpace(
      ClusterImage image,
      ReplicaCapacity capacity,
      IntFunction<@Nullable LoadReport> reportsByBrokerId,
      List<PartitionId> partitionIds) {
    this.image = image;
    this.capacity = capacity;
    this.reportsByBrokerId = reportsByBrokerId;
    this.partitionIds = partitionIds;
  }

  @Override
  public long getSizeBytes(int partitionIndex) {
    PartitionId partitionId = partitionIds.get(partitionIndex);
    return findSizeBytes(partitionId, Objects.requireNonNull(image.getPartition(partitionId)));
  }

  @Override
  public long getAvailableBytes(int brokerId) {
    return availableBytesByBrokerId.computeIfAbsent(brokerId, this::computeAvailableBytes);
  }

  @Override
  public int getAvailableReplicaCount(int brokerId) {
    return capacity.getAvailableCount(brokerId);
  }

  private long computeAvailableBytes(int brokerId) {
    LoadReport report = reportsByBrokerId.apply(brokerId);
    if (report == null) {
      return UNKNOWN_BYTES;
    }
    if (report.freeDiskBytes() == 0) {
      return -1;
    }
    long storedBytes = 0;
    long pendingBytes = 0;
    for (PartitionId partitionId : image.listPartitionsOfBroker(brokerId)) {
      PartitionState state = Objects.requireNonNull(image.getPartition(partitionId));
      if (state.isInSync(brokerId)) {
        storedBytes += findSizeBytes(partitionId, state);
      } else {
        pendingBytes += findSizeBytes(partitionId, state);
      }
    }
    return report.freeDiskBytes()
        - pendingBytes
        - (long) (MIN_FREE_SHARE * ((double) report.freeDiskBytes() + storedBytes));
  }

  /** The leader may have changed since the reports, so those of all replicas count. */
  private long findSizeBytes(PartitionId partitionId, PartitionState state) {
    long sizeBytes = 0;
    for (int brokerId : state.replicas()) {
      sizeBytes =
          Math.max(
              sizeBytes,
              sizesByLeaderId
                  .computeIfAbsent(brokerId, this::readSizes)
                  .getOrDefault(partitionId, 0L));
    }
    return sizeBytes;
  }

  private Map<PartitionId, Long> readSizes(int leaderId) {
    Map<PartitionId, Long> sizes = new HashMap<>();
    LoadReport report = reportsByBrokerId.apply(leaderId);
    if (report != null) {
      for (LoadReport.TopicTraffic topic : report.topics()) {
        for (int row = 0; row < topic.partitionIndexes().length; row++) {
          sizes.put(
              new PartitionId(topic.topicId(), topic.partitionIndexes()[row]),
              topic.sizeBytes()[row]);
        }
      }
    }
    return sizes;
  }
}
