package io.quorumlog.replication.partition;

import io.quorumlog.replication.link.ControlMessage;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.ReadableLog;

/**
 * Finds where a follower's log diverges from its leader's, by leader epoch alone (KIP-101). Two
 * logs that hold batches of the same epoch are equal up to the earlier end of that epoch.
 */
final class Reconciliation {
  private Reconciliation() {}

  /** Returns the latest leader epoch that {@code log} has caught up in or holds a batch of. */
  static int getLatestEpoch(PartitionLog log) {
    return Math.max(log.getCaughtUpEpoch(), log.getLastEpoch());
  }

  /** Describes the last epoch of a follower's log that is at or below {@code leaderEpoch}. */
  static ControlMessage.Position describePosition(
      long sessionId, PartitionReplica replica, int leaderEpoch) {
    PartitionLog log = replica.getLog();
    ReadableLog.EpochEnd epochEnd = log.findEpochEnd(leaderEpoch);
    return new ControlMessage.Position(
        sessionId,
        epochEnd.leaderEpoch(),
        epochEnd.endOffset(),
        log.getStartOffset(),
        log.getHighWatermark(),
        log.getCaughtUpEpoch(),
        log.getDamage() == PartitionLog.Damage.UNREADABLE_RANGE,
        replica.isPatching(),
        log.getDamage() != PartitionLog.Damage.NONE,
        log.needsSnapshot(),
        log.getRemoteOffsetCount());
  }

  /**
   * Returns the leader's answer: a {@code Start}, or a {@code Probe} for a strictly earlier epoch.
   */
  static ControlMessage answerPosition(ReadableLog log, ControlMessage.Position position) {
    // A follower without such an epoch reports its start offset, and has nothing to compare.
    long matchOffset = Math.min(position.endOffset(), log.getEndOffset());
    boolean comparable = true;
    if (position.leaderEpoch() != ReadableLog.NO_EPOCH) {
      ReadableLog.EpochEnd epochEnd = log.findEpochEnd(position.leaderEpoch());
      comparable = epochEnd.leaderEpoch() != ReadableLog.NO_EPOCH;
      if (comparable && epochEnd.leaderEpoch() < position.leaderEpoch()) {
        return new ControlMessage.Probe(position.sessionId(), epochEnd.leaderEpoch());
      }
      matchOffset = Math.min(matchOffset, epochEnd.endOffset());
    }
    boolean isMatching = comparable && matchOffset >= log.getStartOffset();
    return new ControlMessage.Start(
        position.sessionId(),
        isMatching ? matchOffset : log.getStartOffset(),
        isMatching ? ControlMessage.Prefix.MATCHING : ControlMessage.Prefix.UNKNOWN,
        log.getEndOffset(),
        log.getStartOffset(),
        comparable && position.leaderEpoch() != ReadableLog.NO_EPOCH ? matchOffset : 0,
        log.getRemoteOffsetCount());
  }

  /**
   * Returns whether {@code log} has the same records as the follower below its high watermark. That
   * takes a common epoch, unless the follower is in the ISR or ELR and so has the same history.
   */
  static boolean sharesCommittedRecords(
      ReadableLog log, ControlMessage.Position position, boolean isElectable) {
    return answerPosition(log, position) instanceof ControlMessage.Start start
        && (isElectable ? start.offset() : start.matchOffset()) >= position.highWatermark();
  }

  /**
   * Returns whether the follower must empty its log to obey {@code start}, although it holds
   * records that the leader still keeps.
   */
  static boolean discardsSharedRecords(
      ControlMessage.Position position, ControlMessage.Start start) {
    return start.offset() < position.highWatermark()
        && start.matchOffset() > Math.max(start.startOffset(), position.startOffset());
  }

  /**
   * Returns whether a leader whose log ends at {@code leaderEnd} would answer {@code position} with
   * a matching start at that end.
   */
  static boolean containsEnd(ControlMessage.Position position, ControlMessage.LogEnd leaderEnd) {
    return !position.damaged()
        && !position.needsSnapshot()
        && position.leaderEpoch() == leaderEnd.lastEpoch()
        && position.endOffset() >= leaderEnd.endOffset()
        && position.startOffset() <= leaderEnd.startOffset()
        && position.getEarliestOffset() <= leaderEnd.getEarliestOffset()
        // Without an epoch, nothing proves that the state of the deleted batches is the same.
        && (position.leaderEpoch() != ReadableLog.NO_EPOCH || position.endOffset() == 0);
  }
}
