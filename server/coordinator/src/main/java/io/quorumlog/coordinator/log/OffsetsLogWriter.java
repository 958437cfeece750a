package io.quorumlog.coordinator.log;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.coordinator.state.OffsetsLogRecord;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Appends records as the leader, and reports each once it is both committed and applied. */
public final class OffsetsLogWriter {
  private static final int MAX_BATCH_BYTES = 8 << 20;

  /**
   * Exceeds the largest membership record: twice group.max.metadata.bytes, and each member's
   * target, assigned and revoked partitions, which {@code AssignmentService} limits. A refusal
   * would revert all groups of the partition.
   */
  private static final int MAX_CHANGE_BATCH_BYTES = 32 << 20;

  /** Bounds the log's uncommitted suffix, which keeps growing after writes time out. */
  private static final int MAX_UNCOMMITTED_RECORDS = 10_000;

  private final EventLoop loop;
  private final Replica replica;
  private final OffsetsLogReader reader;
  private final long timeoutNanos;
  private final IntSupplier clusterLevel;

  /** In log order, and therefore in deadline order. */
  private final ArrayDeque<PendingWrite> pendingWrites = new ArrayDeque<>();

  private boolean timerScheduled;
  private boolean appending;
  private boolean changeRefused;
  private boolean closed;

  public OffsetsLogWriter(
      EventLoop loop,
      Replica replica,
      OffsetsLogReader reader,
      LogLimits limits,
      IntSupplier clusterLevel) {
    this.clusterLevel = clusterLevel;
    this.loop = loop;
    this.replica = replica;
    this.reader = reader;
    timeoutNanos = limits.writeTimeout().toNanos();
  }

  /**
   * Appends {@code record}. The callback never runs before this method returns.
   *
   * @param callback receives NONE, INVALID_COMMIT_OFFSET_SIZE, or one of NOT_COORDINATOR and
   *     COORDINATOR_NOT_AVAILABLE, after which the record may still be committed
   * @return false if the record was refused, and so is not in the log
   */
  public boolean writeRecord(OffsetsLogRecord record, Consumer<Errors> callback) {
    return writeRecord(record, MAX_BATCH_BYTES, callback);
  }

  private boolean writeRecord(
      OffsetsLogRecord record, int maxBatchBytes, Consumer<Errors> callback) {
    ByteBuf batch = LogEntry.encodeBatch(record, getClusterLevel(), loop.getWallClockMillis());
    Errors refusal = checkCapacity(batch, maxBatchBytes);
    if (refusal != Errors.NONE) {
      loop.execute(() -> callback.accept(refusal));
      return false;
    }
    long endOffset = replica.getLog().getEndOffset();
    PendingWrite write = new PendingWrite(loop.getNanos() + timeoutNanos, callback);
    pendingWrites.add(write);
    scheduleTimeout();
    appending = true;
    try {
      replica.appendBatch(batch, write);
    } catch (RuntimeException e) {
      // The caller may be a request's handler, whose other failures only close its connection.
      throw new InvariantViolationException(
          "an append to offsets partition %s failed".formatted(replica.getPartitionId()), e);
    }
    appending = false;
    return replica.getLog().getEndOffset() > endOffset;
  }

  /**
   * Appends a change that builds on the earlier ones. Once one is refused, so are all later ones:
   * its callback runs later, and the log must not get a gap in the meantime.
   */
  public void writeChange(OffsetsLogRecord record, Consumer<Errors> callback) {
    if (changeRefused) {
      loop.execute(
          () ->
              callback.accept(closed ? Errors.NOT_COORDINATOR : Errors.COORDINATOR_NOT_AVAILABLE));
      return;
    }
    changeRefused = !writeRecord(record, MAX_CHANGE_BATCH_BYTES, callback);
  }

  /** Reports the writes at the head of the queue that have failed or have been applied. */
  public void completeWrites() {
    while (!pendingWrites.isEmpty()) {
      PendingWrite write = pendingWrites.getFirst();
      Errors outcome = write.outcome;
      if (outcome == null
          || (outcome == Errors.NONE && write.offset >= reader.getAppliedOffset())) {
        return;
      }
      pendingWrites.removeFirst().callback.accept(outcome);
    }
  }

  int getClusterLevel() {
    return clusterLevel.getAsInt();
  }

  boolean isClosed() {
    return closed;
  }

  /** Fails all pending and later writes. */
  public void close() {
    closed = true;
    while (!pendingWrites.isEmpty()) {
      pendingWrites.removeFirst().callback.accept(Errors.NOT_COORDINATOR);
    }
  }

  private Errors checkCapacity(ByteBuf batch, int maxBatchBytes) {
    if (closed) {
      return Errors.NOT_COORDINATOR;
    }
    if (batch.readableBytes() > maxBatchBytes) {
      return Errors.INVALID_COMMIT_OFFSET_SIZE;
    }
    long uncommittedCount = replica.getLog().getEndOffset() - reader.getAppliedOffset();
    return uncommittedCount >= MAX_UNCOMMITTED_RECORDS
        ? Errors.COORDINATOR_NOT_AVAILABLE
        : Errors.NONE;
  }

  /** Keeps one timer for the whole queue. A completed write does not cancel it. */
  private void scheduleTimeout() {
    if (!timerScheduled && !pendingWrites.isEmpty()) {
      timerScheduled = true;
      loop.schedule(
          Math.max(0, pendingWrites.getFirst().deadlineNanos - loop.getNanos()),
          this::expireWrites);
    }
  }

  private void expireWrites() {
    while (!pendingWrites.isEmpty() && pendingWrites.getFirst().deadlineNanos <= loop.getNanos()) {
      pendingWrites.removeFirst().callback.accept(Errors.COORDINATOR_NOT_AVAILABLE);
      completeWrites();
    }
    timerScheduled = false;
    scheduleTimeout();
  }

  private final class PendingWrite implements Replica.AppendCallback {
    private final long deadlineNanos;
    private final Consumer<Errors> callback;
    private @Nullable Errors outcome;
    private long offset;

    PendingWrite(long deadlineNanos, Consumer<Errors> callback) {
      this.deadlineNanos = deadlineNanos;
      this.callback = callback;
    }

    @Override
    public void completeAppend(Errors error, long baseOffset, long maxTimestampMillis) {
      offset = baseOffset;
      outcome =
          switch (error) {
            case NONE -> Errors.NONE;
            case NOT_LEADER_OR_FOLLOWER -> Errors.NOT_COORDINATOR;
            default -> Errors.COORDINATOR_NOT_AVAILABLE;
          };
      if (appending) {
        loop.execute(OffsetsLogWriter.this::completeWrites);
      } else {
        completeWrites();
      }
    }
  }
}
