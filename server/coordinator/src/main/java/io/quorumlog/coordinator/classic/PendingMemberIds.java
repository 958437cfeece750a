package io.quorumlog.coordinator.classic;

import java.util.LinkedHashMap;

/**
 * Member ids that were issued with MEMBER_ID_REQUIRED and have not joined yet (KIP-394). They delay
 * no rebalance and are not stored.
 */
final class PendingMemberIds {
  private static final long ID_BYTES = 256;

  /** In order of issue. */
  private final LinkedHashMap<String, Long> deadlinesById = new LinkedHashMap<>();

  /** Adds an id. Beyond {@code capacity} the oldest is dropped, and its client asks for another. */
  void addId(String memberId, long deadlineNanos, int capacity) {
    deadlinesById.put(memberId, deadlineNanos);
    if (deadlinesById.size() > capacity) {
      deadlinesById.pollFirstEntry();
    }
  }

  boolean containsId(String memberId) {
    return deadlinesById.containsKey(memberId);
  }

  boolean removeId(String memberId) {
    return deadlinesById.remove(memberId) != null;
  }

  long estimateHeapBytes() {
    return ID_BYTES * deadlinesById.size();
  }

  boolean isEmpty() {
    return deadlinesById.isEmpty();
  }

  void expireIds(long nowNanos) {
    deadlinesById.values().removeIf(deadlineNanos -> deadlineNanos <= nowNanos);
  }

  /** Returns the deadline of the oldest id, or {@link Long#MAX_VALUE}. */
  long getFirstDeadlineNanos() {
    return isEmpty() ? Long.MAX_VALUE : deadlinesById.firstEntry().getValue();
  }
}
