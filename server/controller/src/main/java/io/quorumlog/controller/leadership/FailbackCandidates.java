package io.quorumlog.controller.leadership;

import io.quorumlog.common.PartitionId;
import io.quorumlog.controller.leadership.PartitionTracker.LastChange;
import io.quorumlog.metadata.PartitionGroup;
import io.quorumlog.metadata.PartitionState;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Collections;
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

  void addGroup(PartitionGroup group, long endOffset, long nowNanos) {
    if (isCandidate(group.state())) {
      Map<PartitionId, LastChange> candidates =
          candidatesByBrokerId.computeIfAbsent(
              group.state().replicas()[0], _ -> new LinkedHashMap<>());
      for (PartitionId partitionId : group.listPartitionIds()) {
        int partitionEpoch =
            group.topic().getPartition(partitionId.partitionIndex()).partitionEpoch();
        candidates.put(partitionId, new LastChange(partitionEpoch, endOffset, nowNanos));
      }
    }
    changeLaggingCounts(group.state(), group.getPartitionCount());
  }

  /** {@code state} is the one with which the partitions were added. */
  void removeGroup(PartitionGroup group, PartitionState state) {
    if (isCandidate(state)) {
      candidatesByBrokerId.computeIfPresent(
          state.replicas()[0],
          (_, candidates) -> {
            group.listPartitionIds().forEach(candidates::remove);
            return candidates.isEmpty() ? null : candidates;
          });
    }
    changeLaggingCounts(state, -group.getPartitionCount());
  }

  private static boolean isCandidate(PartitionState state) {
    return state.leaderId() != state.replicas()[0] && (state.isrMask() & 1) != 0;
  }

  private void changeLaggingCounts(PartitionState state, int change) {
    int expectedMask = state.isrMask() | state.getAddedMask();
    for (int index = 0; index < state.replicas().length; index++) {
      if ((expectedMask & (1 << index)) == 0) {
        laggingCounts.addTo(state.replicas()[index], change);
      }
    }
  }
}
