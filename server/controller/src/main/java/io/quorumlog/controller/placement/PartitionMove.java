package io.quorumlog.controller.placement;

import java.util.Arrays;

/** New replicas for one partition, with the preferred leader first. */
public record PartitionMove(
    int partitionIndex, int[] previousReplicas, int[] replicas, long sizeBytes) {
  /**
   * Returns the brokers that must copy the partition. There are none if only its leader changes.
   */
  public int[] listReceiverIds() {
    return Arrays.stream(replicas)
        .filter(brokerId -> !TopicChange.hasReplica(previousReplicas, brokerId))
        .toArray();
  }
}
