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
  /** The state of the log after an event whose mutations begin at {@code walPosition}. */
  private record LogVersion(long walPosition, long endOffset, int caughtUpEpoch) {}

  private final Replica replica;
  private final PartitionLog log;
  private final CommittedLog committedLog;
  private final ArrayDeque<LogVersion> unsyncedVersions = new ArrayDeque<>();
  private LogVersion latest;
  private LogVersion synced;
  private long comparedOffset;
  private int lastLedEpoch = PartitionLog.NO_EPOCH;

  ReplicaObserver(Replica replica, PartitionLog log, CommittedLog committedLog) {
    this.replica = replica;
    this.log = log;
    this.committedLog = committedLog;
    this.latest = new LogVersion(0, log.getEndOffset(), log.getCaughtUpEpoch());
    this.synced = latest;
  }

  Replica getReplica() {
    return replica;
  }

  /**
   * Records the effects of one event. A sync that began during an event counts for all of its
   * mutations, so the synced version is an upper bound.
   *
   * @param previousPosition the WAL's appended position before the event
   * @return whether the committed log grew or this log shrank
   */
  boolean observeEvent(int brokerId, long previousPosition, long syncedPosition) {
    boolean truncated = log.getEndOffset() < latest.endOffset();
    if (log.getEndOffset() != latest.endOffset()
        || log.getCaughtUpEpoch() != latest.caughtUpEpoch()) {
      latest = new LogVersion(previousPosition, log.getEndOffset(), log.getCaughtUpEpoch());
      unsyncedVersions.add(latest);
    }
    while (!unsyncedVersions.isEmpty()
        && unsyncedVersions.element().walPosition() < syncedPosition) {
      synced = unsyncedVersions.remove();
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
    if (log.getEndOffset() < committedOffset || !committedLog.matchesLastRecord(log)) {
      return "has endOffset=%d, lastEpoch=%d".formatted(log.getEndOffset(), log.getLastEpoch());
    }
    if (synced.endOffset() < committedOffset) {
      return "has synced only to offset " + synced.endOffset();
    }
    // Otherwise a comparison of logs could prefer one that lacks the records (Raft section 5.4.2).
    return synced.caughtUpEpoch() < committedLog.getCommitEpoch()
        ? "has synced only caughtUpEpoch=" + synced.caughtUpEpoch()
        : null;
  }
}
