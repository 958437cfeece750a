package io.quorumlog.metadata;

import io.quorumlog.common.PartitionId;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Why partitions have no leader.
 *
 * @param blockedCountsByBrokerId for each broker that is down and may hold acknowledged records
 *     which the other replicas lack, the number of partitions that wait for it
 * @param unblockedCount the partitions that wait for no broker. Their election is under way, or
 *     needs a confirmation that earlier processes have stopped, or every replica that held all
 *     their records has lost data.
 */
public record LeaderlessSummary(
    int partitionCount, SortedMap<Integer, Integer> blockedCountsByBrokerId, int unblockedCount) {
  /** Summarizes {@code partitionIds}, which exist in {@code image} and have no leader. */
  public static LeaderlessSummary summarizePartitions(
      ClusterImage image, Iterable<PartitionId> partitionIds) {
    SortedMap<Integer, Integer> blockedCounts = new TreeMap<>();
    int partitionCount = 0;
    int unblockedCount = 0;
    for (PartitionId partitionId : partitionIds) {
      PartitionState state = Objects.requireNonNull(image.getPartition(partitionId));
      boolean isBlocked = false;
      for (int brokerId : state.selectReplicas(state.getCandidateMask())) {
        BrokerRegistration broker = image.getBroker(brokerId);
        if (broker != null && broker.state() != BrokerRegistration.State.ACTIVE) {
          blockedCounts.merge(brokerId, 1, Integer::sum);
          isBlocked = true;
        }
      }
      partitionCount++;
      unblockedCount += isBlocked ? 0 : 1;
    }
    return new LeaderlessSummary(partitionCount, blockedCounts, unblockedCount);
  }

  /** Returns the cause and the remedy, for an operator. */
  public String describeCause() {
    StringBuilder text =
        new StringBuilder("%d partitions have no leader.".formatted(partitionCount));
    if (!blockedCountsByBrokerId.isEmpty()) {
      text.append(
          " %d wait for brokers %s, which may hold records that the other replicas lack: start those brokers, or go on without them with `quorumlog confirm-stopped` and `quorumlog recover`."
              .formatted(partitionCount - unblockedCount, blockedCountsByBrokerId.keySet()));
    }
    if (unblockedCount > 0) {
      text.append(
          " %d wait for no broker. If that lasts, run `quorumlog recover`: it names any brokers whose earlier processes must be confirmed as stopped, and otherwise elects the best log, which may lack records."
              .formatted(unblockedCount));
    }
    return text.append(" See docs/emergencies.md").toString();
  }
}
