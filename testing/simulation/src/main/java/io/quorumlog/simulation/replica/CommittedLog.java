package io.quorumlog.simulation.replica;

import io.quorumlog.storage.ReadableLog;
import java.util.ArrayList;
import java.util.List;

/** The leader epoch of every record that has been below any replica's high watermark. */
final class CommittedLog {
  private final String partitionName;

  /** By offset. A record that was deleted before it was observed has no epoch. */
  private final List<Integer> leaderEpochs = new ArrayList<>();

  private int commitEpoch = ReadableLog.NO_EPOCH;

  CommittedLog(String partitionName) {
    this.partitionName = partitionName;
  }

  long getEndOffset() {
    return leaderEpochs.size();
  }

  /** Returns the latest leader epoch in which a record was committed. */
  int getCommitEpoch() {
    return commitEpoch;
  }

  /**
   * Checks {@code log} from {@code fromOffset} to its high watermark, and returns whether that adds
   * records, which the leader of {@code leaderEpoch} has then committed.
   */
  boolean mergeLog(int brokerId, ReadableLog log, long fromOffset, int leaderEpoch) {
    long previousEndOffset = getEndOffset();
    for (long offset = fromOffset; offset < log.getHighWatermark(); offset++) {
      if (offset == getEndOffset()) {
        leaderEpochs.add(
            offset < log.getEarliestOffset()
                ? ReadableLog.NO_EPOCH
                : log.findEpochOfOffset(offset));
        commitEpoch = Math.max(commitEpoch, leaderEpoch);
      } else if (!matchesRecord(log, offset)) {
        throw new AssertionError(
            "ReplicaInvariants: broker %d has committed offset %d with leaderEpoch=%d, expected %d in %s"
                .formatted(
                    brokerId,
                    offset,
                    log.findEpochOfOffset(offset),
                    leaderEpochs.get((int) offset),
                    this));
      }
    }
    return getEndOffset() > previousEndOffset;
  }

  boolean matchesLastRecord(ReadableLog log) {
    return leaderEpochs.isEmpty() || matchesRecord(log, getEndOffset() - 1);
  }

  @Override
  public String toString() {
    return "%s (committed to offset %d in leaderEpoch=%d)"
        .formatted(partitionName, getEndOffset(), commitEpoch);
  }

  private boolean matchesRecord(ReadableLog log, long offset) {
    int leaderEpoch = leaderEpochs.get((int) offset);
    return offset < log.getEarliestOffset()
        // A new copy learns the epochs of remote records from its snapshot. See TierInvariants.
        || (offset < log.getStartOffset() && log.findEpochOfOffset(offset) == ReadableLog.NO_EPOCH)
        || leaderEpoch == ReadableLog.NO_EPOCH
        || leaderEpoch == log.findEpochOfOffset(offset);
  }
}
