package io.quorumlog.controllerclient;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import java.util.List;
import java.util.Objects;

/** Decides whether a broker's partitions can do without it. It scans them once per image. */
final class ReplaceabilityCheck {
  private final int brokerId;
  private boolean replaceable;

  /** The end offset of the image for which {@link #replaceable} was computed. */
  private long checkedEndOffset = -1;

  ReplaceabilityCheck(int brokerId) {
    this.brokerId = brokerId;
  }

  /** Returns whether the broker has replicas, and each keeps its minimum ISR without it. */
  boolean isReplaceable(ClusterImage image) {
    if (image.getEndOffset() != checkedEndOffset) {
      checkedEndOffset = image.getEndOffset();
      List<PartitionId> partitionIds = image.listPartitionsOfBroker(brokerId);
      replaceable =
          !partitionIds.isEmpty()
              && partitionIds.stream().allMatch(id -> hasSpareReplica(image, id));
    }
    return replaceable;
  }

  private boolean hasSpareReplica(ClusterImage image, PartitionId partitionId) {
    TopicImage topic = Objects.requireNonNull(image.getTopic(partitionId.topicId()));
    PartitionState state = topic.getPartition(partitionId.partitionIndex());
    return Integer.bitCount(state.isrMask() & ~state.getReplicaBit(brokerId))
        >= topic.getConfig().getEffectiveMinIsr(state);
  }
}
