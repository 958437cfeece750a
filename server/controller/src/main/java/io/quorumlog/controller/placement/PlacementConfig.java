package io.quorumlog.controller.placement;

/**
 * The shape of the layout.
 *
 * @param cellSize the usual number of brokers in a cell
 * @param topicLeaderCount the number of brokers that lead a topic with little traffic
 * @param peerCount the number of brokers with which a broker shares partitions
 * @param maxReplicaCount the most replicas that a broker may be given
 */
public record PlacementConfig(
    int cellSize, int topicLeaderCount, int peerCount, int maxReplicaCount) {
  public static final PlacementConfig DEFAULT = new PlacementConfig(12, 1, 4, 250_000);

  /** Whoever creates a topic with many partitions expects traffic for several brokers. */
  private static final int MAX_PARTITIONS_PER_LEADER = 64;

  /** Returns the fewest brokers that lead a topic of {@code partitionCount} partitions. */
  int computeMinLeaderCount(int partitionCount) {
    return Math.min(
        partitionCount,
        Math.max(topicLeaderCount, Math.ceilDiv(partitionCount, MAX_PARTITIONS_PER_LEADER)));
  }
}
