package io.quorumlog.controller.placement;

/**
 * The disk space of the brokers that may receive replicas. Partitions are given by their index in
 * the plan.
 */
public interface CopySpace {
  /** The available bytes of a broker that has yet to report them. */
  long UNKNOWN_BYTES = Long.MIN_VALUE;

  long getSizeBytes(int partitionIndex);

  /**
   * Returns how much the plan may copy to {@code brokerId}. A negative value excludes the broker.
   */
  long getAvailableBytes(int brokerId);

  /** Returns how many replicas the plan may add to {@code brokerId}. */
  default int getAvailableReplicaCount(int brokerId) {
    return Integer.MAX_VALUE;
  }

  /** Returns the size of the largest partition that the plan may copy to {@code brokerId}. */
  default long getMaxPartitionBytes(int brokerId) {
    return Long.MAX_VALUE;
  }
}
