package io.quorumlog.raft.observer;

import io.quorumlog.raft.StateMachine;
import io.quorumlog.raft.log.LogEntry;
import io.quorumlog.raft.log.MetadataLog;
import io.quorumlog.raft.log.StateMachineDriver;
import io.quorumlog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Decides when an observer writes to its disk, so that one change does not cost a sync on every
 * broker. An entry that {@linkplain StateMachine#requiresSync requires} it is synced before it is
 * applied. The others are synced after a delay that grows with the observer's random rank: the
 * first few sync at once, which makes an entry stable without a further voter.
 */
final class SyncPolicy implements StateMachineDriver.EntryBarrier {
  /** One more than the witnesses that a stable entry needs. */
  private static final int UNDELAYED_RANK_COUNT = 3;

  /** Later ranks wait for this time multiplied by the square of their distance from those. */
  private static final long DELAY_UNIT_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private static final long MAX_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final EventLoop loop;
  private final MetadataLog log;
  private final StateMachine stateMachine;

  /** The rank as a share of the observers, from 0 to 1. */
  private final double relativeRank;

  private long delayNanos;
  private boolean isSyncScheduled;

  SyncPolicy(EventLoop loop, MetadataLog log, StateMachine stateMachine) {
    this.loop = loop;
    this.log = log;
    this.stateMachine = stateMachine;
    relativeRank = loop.getRandom().nextDouble();
  }

  void setWitnessCount(int witnessCount) {
    double distance = Math.max(0, relativeRank * witnessCount - UNDELAYED_RANK_COUNT);
    delayNanos =
        (long) Math.min(distance * distance * DELAY_UNIT_NANOS, relativeRank * MAX_DELAY_NANOS);
  }

  @Override
  public boolean admitEntry(long offset, LogEntry entry) {
    if (offset < log.getSyncedEndOffset()
        || (entry.voters() == null && !stateMachine.requiresSync(offset, entry.payload()))) {
      return true;
    }
    log.requestWrite();
    return false;
  }

  /** Called after each append. */
  void scheduleSync() {
    if (delayNanos == 0) {
      log.requestWrite();
    } else if (!isSyncScheduled) {
      isSyncScheduled = true;
      loop.schedule(
          delayNanos,
          () -> {
            isSyncScheduled = false;
            if (log.getSyncedEndOffset() < log.getEntries().getEndOffset()) {
              log.requestWrite();
            }
          });
    }
  }

  long getDelayNanos() {
    return delayNanos;
  }
}
