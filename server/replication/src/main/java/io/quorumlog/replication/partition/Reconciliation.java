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

  /**
   * Describes the last epoch of a follower's {@code log} that is at or below {@code leaderEpoch}.
   */
  static ControlMessage.Position describePosition(
      long sessionId, PartitionLog log, int leaderEpoch) {
    ReadableLog.EpochEnd epochEnd = log.findEpochEnd(leaderEpoch);
    return new ControlMessage.Position(
        sessionId,
        epochEnd.leaderEpoch(),
        epochEnd.endOffset(),
        log.getDamage() == PartitionLog.Damage.UNREADABLE_RANGE,
        log.getDamage() != PartitionLog.Damage.NONE);
  }

  /**
   * Returns the leader's answer: a {@code Start}, or a {@code Probe} for a strictly earlier epoch.
   */
  static ControlMessage answerPosition(ReadableLog log, ControlMessage.Position position) {
    // A follower without such an epoch reports its start offset, below which everything is
    // committed.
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
    return comparable && matchOffset >= log.getStartOffset()
        ? new ControlMessage.Start(
            position.sessionId(), matchOffset, ControlMessage.Prefix.MATCHING, log.getEndOffset())
        : new ControlMessage.Start(
            position.sessionId(),
            log.getStartOffset(),
            ControlMessage.Prefix.UNKNOWN,
            log.getEndOffset());
  }

  /**
   * Returns whether a leader whose log ends at {@code leaderEnd} would answer {@code position} with
   * a matching start at that end.
   */
  static boolean containsEnd(ControlMessage.Position position, ControlMessage.LogEnd leaderEnd) {
    return !position.damaged()
        && position.leaderEpoch() == leaderEnd.lastEpoch()
        && position.endOffset() >= leaderEnd.endOffset()
        // An empty log that starts later needs the state of the earlier producers.
        && (position.leaderEpoch() != ReadableLog.NO_EPOCH || position.endOffset() == 0);
  }
}
