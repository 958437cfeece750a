package io.quorumlog.raft.observer;

import io.quorumlog.raft.log.MetadataLog;
import io.quorumlog.raft.log.StateMachineDriver;
import io.quorumlog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the entries after an observer's snapshot few, because a restart replays them before it
 * serves, and a byte of them costs more than one of the snapshot (journal/cold-start.md).
 *
 * <p>The snapshot is delayed. A rack's fencing exceeds the limit on all brokers at once, and their
 * cores are then needed for the failover.
 */
final class EarlySnapshots {
  private static final long MIN_ENTRY_BYTES = 128 * 1024;

  /** Bounds the snapshot bytes that are written for each byte of entries. */
  private static final int MAX_WRITE_AMPLIFICATION = 4;

  private static final int MIN_DELAY_SECONDS = 10;

  /** The delays of the observers differ by up to this much. */
  private static final int DELAY_RANGE_SECONDS = 30;

  private final EventLoop loop;
  private final MetadataLog log;
  private final StateMachineDriver driver;
  private final long delayNanos;
  private boolean isScheduled;

  EarlySnapshots(EventLoop loop, MetadataLog log, StateMachineDriver driver, int observerId) {
    this.loop = loop;
    this.log = log;
    this.driver = driver;
    // The brokers of one machine tend to have consecutive ids.
    delayNanos =
        TimeUnit.SECONDS.toNanos(
            MIN_DELAY_SECONDS + Math.floorMod(7 * observerId, DELAY_RANGE_SECONDS));
  }

  void scheduleIfDue() {
    if (!isScheduled && exceedsLimit(log.getCommitOffset())) {
      isScheduled = true;
      loop.schedule(delayNanos, this::writeIfDue);
    }
  }

  private void writeIfDue() {
    isScheduled = false;
    if (!log.isWriteAwaitingSpace() && exceedsLimit(driver.getAppliedEndOffset())) {
      driver.requestSnapshot();
    }
  }

  private boolean exceedsLimit(long endOffset) {
    long startOffset = log.getSnapshot().getEndOffset();
    return endOffset > startOffset
        && log.getEntries().getSizeBytes(startOffset, endOffset)
            >= Math.max(
                MIN_ENTRY_BYTES, log.getSnapshot().bytes().length / MAX_WRITE_AMPLIFICATION);
  }
}
