package io.quorumlog.simulation.replica;

import io.quorumlog.replication.Replica;
import io.quorumlog.storage.PartitionLog;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Follows one replica of one broker process from event to event, and derives what is durable from
 * the WAL's positions alone. It keeps the last state after the process has ended.
 */
final class ReplicaObserver {
  /** The end offset after an event whose mutations begin at {@code walPosition}. */
  private record UnsyncedEnd(long walPosition, long endOffset) {}

  private final Replica replica;
  private final PartitionLog log;
  private final CommittedLog committedLog;
  private final ArrayDeque<UnsyncedEnd> unsyncedEnds = new ArrayDeque<>();
  private long endOffset;
  private long syncedEndOffset;
  private long comparedOffset;
  private int lastLedEpoch = PartitionLog.NO_EPOCH;

  ReplicaObserver(Replica replica, PartitionLog log, CommittedLog committedLog) {
    this.replica = replica;
    this.log = log;
    this.committedLog = committedLog;
    this.endOffset = log.getEndOffset();
    this.syncedEndOffset = endOffset;
  }

  Replica getReplica() {
    return replica;
  }

  /**
   * Records the effects of one event. A sync that began during an event counts for all of its
   * mutations, so the synced end offset is an upper bound.
   *
   * @param previousPosition the WAL's appended position before the event
   * @return whether the committed log grew or this log shrank
   */
  boolean observeEvent(int brokerId, long previousPosition, long syncedPosition) {
    boolean truncated = log.getEndOffset() < endOffset;
    if (log.getEndOffset() != endOffset) {
      endOffset = log.getEndOffset();
      unsyncedEnds.add(new UnsyncedEnd(previousPosition, endOffset));
    }
    while (!unsyncedEnds.isEmpty() && unsyncedEnds.element().walPosition() < syncedPosition) {
      syncedEndOffset = unsyncedEnds.remove().endOffset();
    }
    if (replica.isLeader()) {
      lastLedEpoch = replica.getLeaderEpoch();
    }
    if (log.getHighWatermark() == comparedOffset) {
      return truncated;
    }
    long fromOffset = comparedOffset;
    comparedOffset = log.getHighWatermark();
    return committedLog.mergeLog(brokerId, log, fromOffset, lastLedEpoch) || truncated;
  }

  /** Returns why this replica must not be elected, or null. A damaged log never is. */
  @Nullable String findDefect() {
    long committedOffset = committedLog.getEndOffset();
    if (log.getDamage() != PartitionLog.Damage.NONE) {
      return null;
    }
    if (endOffset < committedOffset || !committedLog.matchesLastRecord(log)) {
      return "has endOffset=%d, lastEpoch=%d".formatted(endOffset, log.getLastEpoch());
    }
    if (syncedEndOffset < committedOffset) {
      return "has synced only to offset " + syncedEndOffset;
    }
    // Otherwise a comparison of logs could prefer one that lacks the records (Raft section 5.4.2).
    return log.getCaughtUpEpoch() < committedLog.getCommitEpoch()
        ? "has caughtUpEpoch=" + log.getCaughtUpEpoch()
        : null;
  }
}
