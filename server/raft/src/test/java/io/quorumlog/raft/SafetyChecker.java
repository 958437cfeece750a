package io.quorumlog.raft;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/** Checks Raft's safety properties at each callback that any node of one cluster receives. */
final class SafetyChecker {
  private final Map<Long, Long> hashesByEndOffset = new HashMap<>();
  private final TreeMap<Integer, Integer> leaderIdsByEpoch = new TreeMap<>();
  private UUID clusterId;
  private long committedEndOffset;

  long getCommittedEndOffset() {
    return committedEndOffset;
  }

  int getLatestEpoch() {
    return leaderIdsByEpoch.isEmpty() ? 0 : leaderIdsByEpoch.lastKey();
  }

  /**
   * State machine safety: all nodes have the same state at the same offset, by entry or snapshot.
   */
  void checkState(UUID nodeClusterId, long endOffset, long hash) {
    if (clusterId == null) {
      clusterId = nodeClusterId;
    }
    long expectedHash = hashesByEndOffset.computeIfAbsent(endOffset, _ -> hash);
    if (hash != expectedHash || !clusterId.equals(nodeClusterId)) {
      throw new AssertionError(
          "state diverges at endOffset=%d, clusterId=%s".formatted(endOffset, nodeClusterId));
    }
    committedEndOffset = Math.max(committedEndOffset, endOffset);
  }

  /** Election safety: an epoch is won once, so not even the same node is activated in it again. */
  void checkActivation(int epoch, int leaderId) {
    Integer previousId = leaderIdsByEpoch.put(epoch, leaderId);
    if (previousId != null) {
      throw new AssertionError(
          "epoch=%d was won by nodeId=%d and again by nodeId=%d"
              .formatted(epoch, previousId, leaderId));
    }
  }

  /** A leadership is confirmed only if no later leader was active when the check began. */
  void checkConfirmation(int confirmedEpoch, int latestEpochAtCall) {
    if (confirmedEpoch < latestEpochAtCall) {
      throw new AssertionError(
          "epoch=%d was confirmed after epoch=%d began"
              .formatted(confirmedEpoch, latestEpochAtCall));
    }
  }
}
