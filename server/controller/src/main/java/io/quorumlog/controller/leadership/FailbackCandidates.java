package io.quorumlog.controller.leadership;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controller.leadership.PartitionTracker.LastChange;
import io.quorumlog.metadata.PartitionState;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * The input of {@link Failback}, indexed by broker, so that planning a step visits no partition of
 * a broker that gets none. Only partitions with a leader are added.
 */
final class FailbackCandidates {
  private final Map<Integer, SequencedMap<PartitionId, LastChange>> candidatesByBrokerId =
      new TreeMap<>();
  private final Map<PartitionId, Integer> preferredIdsByCandidate = new HashMap<>();
  private final Map<PartitionId, int[]> laggingIdsByPartition = new HashMap<>();
  private final Int2IntOpenHashMap laggingCounts = new Int2IntOpenHashMap();

  /**
   * Returns the partitions whose preferred replica is in sync but does not lead, by that replica's
   * broker id. Each inner map has at least one entry, and is ordered by the last change.
   */
  Map<Integer, SequencedMap<PartitionId, LastChange>> getCandidatesByBrokerId() {
    return Collections.unmodifiableMap(candidatesByBrokerId);
  }

  /** Counts the broker's replicas outside the ISR, except those that a reassignment is adding. */
  int getLaggingReplicaCount(int brokerId) {
    return laggingCounts.get(brokerId);
  }

  void addPartition(PartitionId partitionId, PartitionState state, LastChange lastChange) {
    int preferredId = state.replicas()[0];
    if (state.leaderId() != preferredId && state.isInSync(preferredId)) {
      preferredIdsByCandidate.put(partitionId, preferredId);
      candidatesByBrokerId
          .computeIfAbsent(preferredId, _ -> new LinkedHashMap<>())
          .put(partitionId, lastChange);
    }
    int expectedMask = state.isrMask() | state.getAddedMask();
    if (Integer.bitCount(expectedMask) < state.replicas().length) {
      int[] laggingIds = state.selectReplicas(state.computeMask(state.replicas()) & ~expectedMask);
      laggingIdsByPartition.put(partitionId, laggingIds);
      changeLaggingCounts(laggingIds, 1);
    }
  }

  void removePartition(PartitionId partitionId) {
    Integer preferredId = preferredIdsByCandidate.remove(partitionId);
    if (preferredId != null) {
      candidatesByBrokerId.computeIfPresent(
          preferredId,
          (_, candidates) -> {
            candidates.remove(partitionId);
            return candidates.isEmpty() ? null : candidates;
          });
    }
    int[] laggingIds = laggingIdsByPartition.remove(partitionId);
    if (laggingIds != null) {
      changeLaggingCounts(laggingIds, -1);
    }
  }

  private void changeLaggingCounts(int[] brokerIds, int change) {
    for (int brokerId : brokerIds) {
      laggingCounts.addTo(brokerId, change);
    }
  }
}
