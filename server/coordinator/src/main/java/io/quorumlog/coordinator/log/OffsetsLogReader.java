package io.quorumlog.coordinator.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.Timing;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.coordinator.state.GroupStore;
import io.quorumlog.replication.Replica;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.NodeRuntime;
import io.quorumlog.runtime.Worker;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.ReadableLog;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the records below a replica's high watermark, on leaders and followers alike. */
public final class OffsetsLogReader {
  private static final Logger LOG = LoggerFactory.getLogger(OffsetsLogReader.class);
  private static final int MAX_READ_BYTES = 1 << 20;

  /** A larger read is decoded on the worker. One record can hold a whole group. */
  private static final int MAX_INLINE_BYTES = 128 << 10;

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final Worker worker;
  private final Replica replica;
  private final Runnable progressListener;
  private LogReplay replay;
  private long appliedOffset;

  /** Whether the next records are being read from disk, or decoded on the worker. */
  private boolean readPending;

  private boolean stopped;

  /**
   * Creates a reader that calls {@code progressListener} whenever a read from disk or the worker
   * has advanced it.
   */
  public OffsetsLogReader(
      NodeRuntime runtime,
      EventLoop loop,
      Worker worker,
      Replica replica,
      Runnable progressListener) {
    this.runtime = runtime;
    this.loop = loop;
    this.worker = worker;
    this.replica = replica;
    this.progressListener = progressListener;
    appliedOffset = replica.getLog().getStartOffset();
    replay = new LogReplay(appliedOffset);
  }

  /**
   * Returns the state at the applied offset, or null if it is not known. A rebuild replaces the
   * object.
   */
  public @Nullable GroupStore getStore() {
    return stopped ? null : replay.getStore();
  }

  /** Returns the offset after the last applied record. */
  public long getAppliedOffset() {
    return appliedOffset;
  }

  LogReplay getReplay() {
    return replay;
  }

  /** Applies the committed records that are in memory, and starts a read of any others. */
  public void applyCommittedRecords() {
    ReadableLog log = replica.getLog();
    if (!stopped && (appliedOffset < log.getStartOffset() || appliedOffset > log.getEndOffset())) {
      runtime.countEvent("coordinator.state_rebuilt");
      appliedOffset = log.getStartOffset();
      replay = new LogReplay(appliedOffset);
    }
    while (!stopped && !readPending && appliedOffset < log.getHighWatermark()) {
      LogSlice slice = log.readFromMemory(appliedOffset, log.getHighWatermark(), MAX_READ_BYTES);
      if (slice == null || slice.getEndOffset() <= appliedOffset) {
        readFromDisk(log);
      } else if (slice.getSizeBytes() > MAX_INLINE_BYTES) {
        decodeOnWorker(slice);
      } else {
        applyEntries(decodeEntries(copyBatches(slice)), slice.getEndOffset());
      }
    }
  }

  public boolean isStopped() {
    return stopped;
  }

  public void stop() {
    stopped = true;
  }

  private void readFromDisk(ReadableLog log) {
    readPending = true;
    LogReplay requester = replay;
    log.readFromDisk(
        appliedOffset,
        log.getHighWatermark(),
        MAX_READ_BYTES,
        slice -> {
          if (stopped) {
            return;
          }
          if (slice != null && requester.equals(replay) && slice.getEndOffset() > appliedOffset) {
            decodeOnWorker(slice);
          } else {
            runtime.countEvent("coordinator.read_retried");
            loop.schedule(Timing.RETRY_BACKOFF_NANOS, this::resumeReading);
          }
        });
  }

  private void resumeReading() {
    readPending = false;
    if (!stopped) {
      progressListener.run();
    }
  }

  private void decodeOnWorker(LogSlice slice) {
    readPending = true;
    LogReplay requester = replay;
    ByteBuf batches = copyBatches(slice);
    long endOffset = slice.getEndOffset();
    worker.computeResult(
        () -> decodeEntries(batches),
        entries -> {
          if (!stopped && requester.equals(replay)) {
            applyEntries(entries, endOffset);
          }
          resumeReading();
        });
  }

  static ByteBuf copyBatches(LogSlice slice) {
    ByteBuf batches = Unpooled.buffer(slice.getSizeBytes());
    slice.writeTo(batches);
    return batches;
  }

  /** Returns a supplier of the entries, which throws if they are malformed. */
  private static Supplier<List<LogEntry>> decodeEntries(ByteBuf batches) {
    try {
      List<LogEntry> entries = LogEntry.decodeEntries(batches);
      return () -> entries;
    } catch (MalformedMessageException e) {
      return () -> {
        throw e;
      };
    }
  }

  private void applyEntries(Supplier<List<LogEntry>> entries, long endOffset) {
    try {
      entries.get().forEach(replay::applyEntry);
      appliedOffset = endOffset;
    } catch (MalformedMessageException e) {
      // Skipping the record would serve wrong offsets. Halting would stop every replica's broker.
      LOG.error(
          "Cannot decode offsets partition {} after offset={}; this broker will not coordinate its groups",
          replica.getPartitionId(),
          appliedOffset,
          e);
      runtime.countEvent("coordinator.record_undecodable");
      stop();
    }
  }
}
