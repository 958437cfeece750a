package io.quorumlog.raft.observer;

import io.quorumlog.raft.log.EntryBuffer;
import io.quorumlog.raft.log.LogPosition;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** A voter's stable offset, and the rule by which witnesses raise it. See {@code Witnesses}. */
final class StabilityTracker {
  private final EntryBuffer entries;

  /** By the first offset to which each set applies. Sets below the stable offset are dropped. */
  private final TreeMap<Long, Set<Integer>> witnessSets = new TreeMap<>();

  /** Bounded by the cluster's broker ids. */
  private final Map<Integer, LogPosition> syncedPositions = new HashMap<>();

  /** The witnesses are known for the entries up to and including this offset. */
  private long appliedEndOffset = -1;

  private long stableOffset;

  StabilityTracker(EntryBuffer entries) {
    this.entries = entries;
  }

  long getStableOffset() {
    return stableOffset;
  }

  /** Returns whether {@code newStableOffset} is higher than the known one. */
  boolean advanceStableOffset(long newStableOffset) {
    if (newStableOffset <= stableOffset) {
      return false;
    }
    stableOffset = newStableOffset;
    Long currentKey = witnessSets.floorKey(stableOffset);
    if (currentKey != null) {
      witnessSets.headMap(currentKey).clear();
    }
    return true;
  }

  void recordWitnesses(long endOffset, Set<Integer> witnessIds) {
    appliedEndOffset = endOffset;
    if (witnessSets.isEmpty() || !witnessSets.lastEntry().getValue().equals(witnessIds)) {
      witnessSets.put(endOffset, witnessIds);
    }
  }

  void recordSyncedPosition(int observerId, LogPosition position) {
    syncedPositions.put(observerId, position);
  }

  /** Returns whether the witnesses' positions have raised the stable offset. */
  boolean advanceByWitnesses() {
    long previousOffset = stableOffset;
    while (stableOffset < entries.getEndOffset() && stableOffset <= appliedEndOffset) {
      Map.Entry<Long, Set<Integer>> current = witnessSets.floorEntry(stableOffset);
      Long nextChangeOffset = witnessSets.higherKey(stableOffset);
      long limit =
          Math.min(
              entries.getEndOffset(),
              nextChangeOffset == null ? appliedEndOffset + 1 : nextChangeOffset);
      if (current == null
          || !advanceStableOffset(Math.min(limit, findWitnessedOffset(current.getValue())))) {
        break;
      }
    }
    return stableOffset > previousOffset;
  }

  /** Returns the offset below which every witnessed election hears a holder of each entry. */
  private long findWitnessedOffset(Set<Integer> witnessIds) {
    if (witnessIds.isEmpty()) {
      // A bare majority without witnesses elects nobody.
      return Long.MAX_VALUE;
    }
    long highestOffset = 0;
    long secondOffset = 0;
    for (int witnessId : witnessIds) {
      LogPosition position = syncedPositions.get(witnessId);
      if (position != null && entries.containsPosition(position)) {
        secondOffset = Math.max(secondOffset, Math.min(highestOffset, position.endOffset()));
        highestOffset = Math.max(highestOffset, position.endOffset());
      }
    }
    return witnessIds.size() <= 2 ? highestOffset : secondOffset;
  }
}
