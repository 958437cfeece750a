package io.quorumlog.storage.cleaner;

import io.quorumlog.common.PartitionId;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The requests for one kind of {@link CompactionJob}, which takes them in rounds. */
final class CompactionQueue {
  /** The current round, which jobs take in partition order. */
  private final NavigableMap<PartitionId, CompactionRequest> currentRequests = new TreeMap<>();

  private final Map<PartitionId, CompactionRequest> nextRequests = new TreeMap<>();

  boolean isEmpty() {
    return currentRequests.isEmpty() && nextRequests.isEmpty();
  }

  void putRequest(PartitionId partitionId, CompactionRequest request) {
    (currentRequests.containsKey(partitionId) ? currentRequests : nextRequests)
        .put(partitionId, request);
  }

  void removeRequest(PartitionId partitionId) {
    currentRequests.remove(partitionId);
    nextRequests.remove(partitionId);
  }

  /**
   * Returns the rest of the current round, or else a new one without the partitions for which
   * {@code isCompacting} holds. The caller removes the requests that it starts.
   */
  NavigableMap<PartitionId, CompactionRequest> openRound(Predicate<PartitionId> isCompacting) {
    if (currentRequests.isEmpty()) {
      currentRequests.putAll(nextRequests);
      currentRequests.keySet().removeIf(isCompacting);
      nextRequests.keySet().removeAll(currentRequests.keySet());
    }
    return currentRequests;
  }
}
