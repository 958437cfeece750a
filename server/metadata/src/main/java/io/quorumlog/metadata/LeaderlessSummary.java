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
 *     every replica that held all their records has lost data.
 * @param outdatedCount the partitions whose last changes the controllers may have lost
 */
public record LeaderlessSummary(
    int partitionCount,
    SortedMap<Integer, Integer> blockedCountsByBrokerId,
    int unblockedCount,
    int outdatedCount) {
  /** Summarizes {@code partitionIds}, which exist in {@code image} and have no leader. */
  public static LeaderlessSummary summarizePartitions(
      ClusterImage image, Iterable<PartitionId> partitionIds) {
    SortedMap<Integer, Integer> blockedCounts = new TreeMap<>();
    int partitionCount = 0;
    int unblockedCount = 0;
    int outdatedCount = 0;
    for (PartitionId partitionId : partitionIds) {
      PartitionState state = Objects.requireNonNull(image.getPartition(partitionId));
      boolean isBlocked = false;
      RecoveryState recovery = image.getRecoveryStates().getState(partitionId);
      for (int brokerId : state.selectReplicas(recovery.getCandidateMask(state))) {
        BrokerRegistration broker = image.getBroker(brokerId);
        if (broker != null && broker.state() != BrokerRegistration.State.ACTIVE) {
          blockedCounts.merge(brokerId, 1, Integer::sum);
          isBlocked = true;
        }
      }
      partitionCount++;
      outdatedCount += recovery.hasOutdatedBound() ? 1 : 0;
      unblockedCount += isBlocked ? 0 : 1;
    }
    return new LeaderlessSummary(partitionCount, blockedCounts, unblockedCount, outdatedCount);
  }

  /** Returns the cause and the remedy, for an operator. */
  public String describeCause() {
    StringBuilder text =
        new StringBuilder("%d partitions have no leader.".formatted(partitionCount));
    if (outdatedCount > 0) {
      text.append(
          " %d have a broker that started without its metadata: if brokers log \"the controllers may have lost the move\", reassign those partitions to them before you run `quorumlog recover`."
              .formatted(outdatedCount));
    }
    if (!blockedCountsByBrokerId.isEmpty()) {
      text.append(
          " %d wait for brokers %s, which may hold records that the other replicas lack: start those brokers, or go on without them with `quorumlog recover`."
              .formatted(partitionCount - unblockedCount, blockedCountsByBrokerId.keySet()));
    }
    if (unblockedCount > 0) {
      text.append(
          " %d wait for no broker: if that lasts, all their complete replicas have lost data, and `quorumlog recover` elects the best log."
              .formatted(unblockedCount));
    }
    return text.append(" See docs/emergencies.md").toString();
  }
}
