package io.quorumlog.simulation.replica;

import io.quorumlog.replication.Replica;
import io.quorumlog.storage.PartitionLog;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Follows one replica of one broker process from event to event, and derives what is durable from
 * the WAL's positions alone. It keeps the last state after the process has ended.
 */
final class ReplicaObserver implements Replica.Listener {
  /** The state of the log after an event whose mutations begin at {@code walPosition}. */
  private record LogVersion(long walPosition, long endOffset, int caughtUpEpoch, boolean damaged) {}

  private final Replica replica;
  private final PartitionLog log;
  private final CommittedLog committedLog;
  private final ArrayDeque<LogVersion> unsyncedVersions = new ArrayDeque<>();
  private LogVersion latest;
  private LogVersion synced;
  private long comparedOffset;
  private int lastLedEpoch = PartitionLog.NO_EPOCH;

  /** The last epoch led when the high watermark advanced. The same event may start a later one. */
  private int commitEpoch = PartitionLog.NO_EPOCH;

  ReplicaObserver(Replica replica, PartitionLog log, CommittedLog committedLog) {
    this.replica = replica;
    this.log = log;
    this.committedLog = committedLog;
    this.latest = captureVersion(0);
    this.synced = latest;
    handleHighWatermarkAdvance(replica);
    replica.addListener(this);
  }

  @Override
  public void handleHighWatermarkAdvance(Replica advanced) {
    handleRoleChange(advanced);
    commitEpoch = lastLedEpoch;
  }

  @Override
  public void handleRoleChange(Replica changed) {
    if (changed.isLeader()) {
      lastLedEpoch = changed.getLeaderEpoch();
    }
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
        || log.getCaughtUpEpoch() != latest.caughtUpEpoch()
        || isDamaged() != latest.damaged()) {
      latest = captureVersion(previousPosition);
      unsyncedVersions.add(latest);
    }
    while (!unsyncedVersions.isEmpty()
        && unsyncedVersions.element().walPosition() < syncedPosition) {
      synced = unsyncedVersions.remove();
    }
    if (log.getHighWatermark() == comparedOffset) {
      return truncated;
    }
    long fromOffset = comparedOffset;
    comparedOffset = log.getHighWatermark();
    return committedLog.mergeLog(brokerId, log, fromOffset, commitEpoch) || truncated;
  }

  /**
   * Returns why this replica must not be elected, or null. A damaged log never is.
   *
   * @param isInSync whether the replica is in the ISR, from which a controller elects without a
   *     probe
   */
  @Nullable String findDefect(boolean isInSync) {
    long committedOffset = committedLog.getEndOffset();
    if (isDamaged()) {
      return null;
    }
    if (log.getEndOffset() < committedOffset || !committedLog.matchesLastRecord(log)) {
      return "has endOffset=%d, lastEpoch=%d".formatted(log.getEndOffset(), log.getLastEpoch());
    }
    if (log.needsSnapshot()) {
      return "lacks a state snapshot";
    }
    if (!isInSync && synced.damaged()) {
      // The repair is unsynced. A probe waits for the sync, and a restart finds the log damaged.
      return null;
    }
    if (synced.endOffset() < committedOffset) {
      return "has synced only to offset " + synced.endOffset();
    }
    // Otherwise a comparison of logs could prefer one that lacks the records (Raft section 5.4.2).
    return synced.caughtUpEpoch() < committedLog.getCommitEpoch()
        ? "has synced only caughtUpEpoch=" + synced.caughtUpEpoch()
        : null;
  }

  private LogVersion captureVersion(long walPosition) {
    return new LogVersion(walPosition, log.getEndOffset(), log.getCaughtUpEpoch(), isDamaged());
  }

  private boolean isDamaged() {
    return log.getDamage() != PartitionLog.Damage.NONE;
  }
}
