package io.quorumlog.simulation.run;

import io.quorumlog.simulation.check.Observation.ReplicaRead;
import io.quorumlog.simulation.check.Observation.StoredRecord;
import io.quorumlog.storage.ReadableLog;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The acknowledged writes and deletions of one partition whose history an operator may restart, so
 * that offsets are used again. A record that one of its ISR members has kept must be in the final
 * log. If an operator has intervened since its acknowledgement, it may be in a diverged file
 * instead.
 */
final class RecoveryLedger {
  private static final class Write {
    final StoredRecord stored;

    /** The ISR members at the acknowledgement whose disks have had no fault since. */
    final Set<Integer> holderIds;

    boolean precedesIntervention;

    Write(StoredRecord stored, Set<Integer> holderIds) {
      this.stored = stored;
      this.holderIds = new TreeSet<>(holderIds);
    }
  }

  /** Identifies a record across histories. */
  private record RecordId(long offset, int leaderEpoch) {}

  private final List<Write> writes = new ArrayList<>();
  private final Set<RecordId> deletableRecords = new HashSet<>();

  /** The highest acknowledged deletion since the last disk fault or intervention. */
  private long minStartOffset;

  void recordWrite(StoredRecord stored, Set<Integer> isrIds) {
    writes.add(new Write(stored, isrIds));
  }

  /** A deletion covers only the records of the history that {@code leaderLog} has. */
  void recordDeletionRequest(long offset, ReadableLog leaderLog) {
    for (long deletedOffset = leaderLog.getEarliestOffset();
        deletedOffset < offset;
        deletedOffset++) {
      deletableRecords.add(new RecordId(deletedOffset, leaderLog.findEpochOfOffset(deletedOffset)));
    }
  }

  void recordDeletion(long offset) {
    minStartOffset = Math.max(minStartOffset, offset);
  }

  void recordDiskFault(int brokerId) {
    writes.forEach(write -> write.holderIds.remove(brokerId));
    minStartOffset = 0;
  }

  void recordIntervention() {
    writes.forEach(write -> write.precedesIntervention = true);
    minStartOffset = 0;
  }

  /** Throws an {@link AssertionError} if {@code log} lacks a record or a deletion. */
  void checkLog(ReplicaRead log, Set<String> divergedValues) {
    if (log.startOffset() < minStartOffset) {
      throw new AssertionError(
          "broker %d has startOffset=%d for %s, expected at least %d"
              .formatted(log.brokerId(), log.startOffset(), log.partition(), minStartOffset));
    }
    for (Write write : writes) {
      if (!write.holderIds.isEmpty()
          && !deletableRecords.contains(
              new RecordId(write.stored.offset(), write.stored.leaderEpoch()))
          && !log.records().contains(write.stored)
          && !(write.precedesIntervention && divergedValues.contains(write.stored.value()))) {
        throw new AssertionError(
            "broker %d lacks %s of %s, which brokers %s had acknowledged; precedesIntervention=%b, startOffset=%d"
                .formatted(
                    log.brokerId(),
                    write.stored,
                    log.partition(),
                    write.holderIds,
                    write.precedesIntervention,
                    log.startOffset()));
      }
    }
  }
}
