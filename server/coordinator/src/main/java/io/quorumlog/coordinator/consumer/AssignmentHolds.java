package io.quorumlog.coordinator.consumer;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps a member's assignment unchanged while it looks up where to start in partitions that have no
 * committed offset.
 *
 * <p>librdkafka pauses and resumes all partitions at every change. If a ListOffsets request is in
 * flight then, it applies {@code auto.offset.reset} a second time half a second later, and so
 * repeats or skips records. See journal/group-coordinator.md.
 */
final class AssignmentHolds {
  private final long durationNanos;
  private final Map<String, Hold> holdsByMemberId = new HashMap<>();

  private record Hold(long endNanos, boolean acknowledged) {}

  AssignmentHolds(Duration duration) {
    durationNanos = duration.toNanos();
  }

  void startHold(String memberId, long nowNanos) {
    holdsByMemberId.put(memberId, new Hold(nowNanos + durationNanos, false));
  }

  void removeHold(String memberId) {
    holdsByMemberId.remove(memberId);
  }

  /**
   * Returns whether the member's assignment must stay as it is in this heartbeat. The lookup starts
   * when the member reports its partitions, so its first report starts the hold again.
   */
  boolean continueHold(String memberId, boolean reportsPartitions, long nowNanos) {
    Hold hold = holdsByMemberId.get(memberId);
    if (hold != null && reportsPartitions && !hold.acknowledged()) {
      hold = new Hold(nowNanos + durationNanos, true);
      holdsByMemberId.put(memberId, hold);
    }
    if (hold != null && hold.endNanos() <= nowNanos && hold.acknowledged()) {
      removeHold(memberId);
    }
    return hold != null && nowNanos < hold.endNanos();
  }
}
