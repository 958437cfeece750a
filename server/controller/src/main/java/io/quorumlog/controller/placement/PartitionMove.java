package io.quorumlog.controller.placement;

import java.util.Arrays;

/** New replicas for one partition, with the preferred leader first. */
public record PartitionMove(
    int partitionIndex, int[] previousReplicas, int[] replicas, long sizeBytes) {
  /** A copy also costs metadata changes and a leader change, however small it is. */
  private static final long MIN_CHARGED_BYTES = 256 << 10;

  /** Returns what the copy counts for in the budget of each receiver. */
  public long getChargedBytes() {
    return Math.max(sizeBytes, MIN_CHARGED_BYTES);
  }

  /**
   * Returns the brokers that must copy the partition. There are none if only its leader changes.
   */
  public int[] listReceiverIds() {
    return Arrays.stream(replicas)
        .filter(brokerId -> !TopicChange.hasReplica(previousReplicas, brokerId))
        .toArray();
  }
}
