package io.quorumlog.replication.link;

import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.replication.tick.FlushScheduler;
import io.quorumlog.storage.LogStore;
import java.util.ArrayDeque;

/**
 * The received frames of one connection that wait for the WAL sync before they are acknowledged.
 */
public final class AckQueue {
  /** A sender keeps fewer frames than this unacknowledged. Exceeding it closes the connection. */
  static final int MAX_FRAME_COUNT = 4_096;

  private final LogStore store;
  private final FlushScheduler scheduler;
  private final ArrayDeque<Long> walPositions = new ArrayDeque<>();
  private long syncedSequence;

  public AckQueue(LogStore store, FlushScheduler scheduler) {
    this.store = store;
    this.scheduler = scheduler;
  }

  public long getReceivedSequence() {
    return syncedSequence + walPositions.size();
  }

  public long getSyncedSequence() {
    return syncedSequence;
  }

  public boolean isEmpty() {
    return walPositions.isEmpty();
  }

  public void addFrame(boolean needsSync) {
    if (walPositions.size() >= MAX_FRAME_COUNT) {
      throw new MalformedMessageException(
          "more than %d unacknowledged frames".formatted(MAX_FRAME_COUNT));
    }
    walPositions.add(needsSync ? store.getAppendedPosition() : 0);
    if (needsSync) {
      scheduler.requestSync();
    }
  }

  /**
   * Returns whether more frames can be acknowledged. None can while the store is overloaded, which
   * stops each sender at the end of its window.
   */
  public boolean advanceSyncedSequence() {
    long previousSequence = syncedSequence;
    while (!walPositions.isEmpty()
        && walPositions.element() <= store.getSyncedPosition()
        && store.isAcceptingAppends()) {
      walPositions.remove();
      syncedSequence++;
    }
    return syncedSequence > previousSequence;
  }
}
