package io.quorumlog.replication;

import io.quorumlog.common.wire.MalformedMessageException;
import java.util.ArrayDeque;

/**
 * The received frames of one connection that wait for the WAL sync before they are acknowledged.
 */
final class AckQueue {
  /** A sender keeps fewer frames than this unacknowledged. Exceeding it closes the connection. */
  static final int MAX_FRAME_COUNT = 4_096;

  private final ReplicationContext context;
  private final ArrayDeque<Long> walPositions = new ArrayDeque<>();
  private long syncedSequence;

  AckQueue(ReplicationContext context) {
    this.context = context;
  }

  long getReceivedSequence() {
    return syncedSequence + walPositions.size();
  }

  long getSyncedSequence() {
    return syncedSequence;
  }

  boolean isEmpty() {
    return walPositions.isEmpty();
  }

  void addFrame(boolean needsSync) {
    if (walPositions.size() >= MAX_FRAME_COUNT) {
      throw new MalformedMessageException(
          "more than %d unacknowledged frames".formatted(MAX_FRAME_COUNT));
    }
    walPositions.add(needsSync ? context.store.getAppendedPosition() : 0);
    if (needsSync) {
      context.scheduler.requestSync();
    }
  }

  /**
   * Returns whether more frames can be acknowledged. None can while the store is overloaded, which
   * stops each sender at the end of its window.
   */
  boolean advanceSyncedSequence() {
    long previousSequence = syncedSequence;
    while (!walPositions.isEmpty()
        && walPositions.element() <= context.store.getSyncedPosition()
        && context.store.isAcceptingAppends()) {
      walPositions.remove();
      syncedSequence++;
    }
    return syncedSequence > previousSequence;
  }
}
