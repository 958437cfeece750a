package io.quorumlog.replication.link;

import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.replication.ReplicationEnvironment;
import io.quorumlog.replication.WriteStage;
import io.quorumlog.replication.tick.FlushScheduler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.storage.LogStore;
import java.util.ArrayDeque;

/**
 * The received frames of one connection that wait for the WAL sync before they are acknowledged.
 */
public final class AckQueue {
  /** A sender keeps fewer frames than this unacknowledged. Exceeding it closes the connection. */
  static final int MAX_FRAME_COUNT = 4_096;

  /** A {@code walPosition} of 0 needs no sync. */
  private record ReceivedFrame(long walPosition, long receiveNanos) {}

  private final EventLoop loop;
  private final LogStore store;
  private final FlushScheduler scheduler;
  private final ArrayDeque<ReceivedFrame> frames = new ArrayDeque<>();
  private long syncedSequence;

  public AckQueue(ReplicationEnvironment environment, FlushScheduler scheduler) {
    this.loop = environment.loop();
    this.store = environment.store();
    this.scheduler = scheduler;
  }

  public long getReceivedSequence() {
    return syncedSequence + frames.size();
  }

  public long getSyncedSequence() {
    return syncedSequence;
  }

  public boolean isEmpty() {
    return frames.isEmpty();
  }

  public void addFrame(boolean needsSync) {
    if (frames.size() >= MAX_FRAME_COUNT) {
      throw new MalformedMessageException(
          "more than %d unacknowledged frames".formatted(MAX_FRAME_COUNT));
    }
    frames.add(new ReceivedFrame(needsSync ? store.getAppendedPosition() : 0, loop.getNanos()));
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
    while (!frames.isEmpty()
        && frames.element().walPosition <= store.getSyncedPosition()
        && store.isAcceptingAppends()) {
      ReceivedFrame frame = frames.remove();
      if (frame.walPosition > 0) {
        scheduler.recordStage(WriteStage.FOLLOWER_SYNC, loop.getNanos() - frame.receiveNanos);
      }
      syncedSequence++;
    }
    return syncedSequence > previousSequence;
  }
}
