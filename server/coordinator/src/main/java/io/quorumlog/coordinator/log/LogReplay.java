package io.quorumlog.coordinator.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.GroupStore;
import io.quorumlog.coordinator.state.OffsetsLogRecord;
import io.quorumlog.coordinator.state.OffsetsLogRecord.CheckpointChunk;
import io.quorumlog.coordinator.state.TransactionRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns consecutive log entries into a {@link GroupStore}.
 *
 * <p>A replay from offset 0 applies every change and skips checkpoints. A replay of a trimmed log
 * holds changes back until it has read a complete checkpoint that covers the missing prefix, loads
 * it, and then applies the held changes that the checkpoint lacks. A checkpoint therefore never
 * overwrites a newer commit, and an incomplete one has no effect.
 */
final class LogReplay {
  private static final byte[] NO_BYTES = {};

  private final long startOffset;

  /** Every entry that was read while {@link #store} was null. */
  private final List<LogEntry> deferredEntries = new ArrayList<>();

  private final List<byte[]> checkpointChunks = new ArrayList<>();
  private long collectedCheckpointOffset;
  private @Nullable GroupStore store;
  private long collectedBytes;
  private long lastCheckpointOffset;
  private long lastCheckpointBytes;
  private long bytesSinceCheckpoint;

  LogReplay(long startOffset) {
    this.startOffset = startOffset;
    store = startOffset == 0 ? new GroupStore() : null;
  }

  /** Returns null until the state before the start offset is known. */
  @Nullable GroupStore getStore() {
    return store;
  }

  /** Returns the offset below which the last complete checkpoint replaces the log, or 0. */
  long getLastCheckpointOffset() {
    return lastCheckpointOffset;
  }

  long getLastCheckpointBytes() {
    return lastCheckpointBytes;
  }

  long getBytesSinceCheckpoint() {
    return bytesSinceCheckpoint;
  }

  /** Returns the entries that a missing checkpoint keeps from being applied. */
  List<LogEntry> getDeferredEntries() {
    return Collections.unmodifiableList(deferredEntries);
  }

  void applyEntry(LogEntry entry) {
    if (store == null) {
      deferredEntries.add(entry);
    }
    switch (entry.record()) {
      case CheckpointChunk chunk -> collectChunk(chunk, /* replacesState= */ false);
      case OffsetsLogRecord.ReplacementChunk(CheckpointChunk chunk) ->
          collectChunk(chunk, /* replacesState= */ true);
      case GroupRecord _, TransactionRecord _ -> {
        bytesSinceCheckpoint += entry.sizeBytes();
        if (store != null) {
          applyChange(store, entry);
        }
      }
    }
  }

  private void collectChunk(CheckpointChunk chunk, boolean replacesState) {
    // A leader change can cut off the last chunks. Logs of earlier versions can also lack the first
    // ones, so the index alone does not show which checkpoint a chunk continues.
    if (chunk.chunkIndex() != checkpointChunks.size()
        || chunk.checkpointOffset() != collectedCheckpointOffset) {
      checkpointChunks.clear();
      if (chunk.chunkIndex() != 0) {
        return;
      }
    }
    collectedCheckpointOffset = chunk.checkpointOffset();
    // A replay that has its state needs only the checkpoint's size.
    boolean needsState = store == null || replacesState;
    checkpointChunks.add(needsState ? chunk.bytes() : NO_BYTES);
    collectedBytes = (chunk.chunkIndex() == 0 ? 0 : collectedBytes) + chunk.bytes().length;
    if (checkpointChunks.size() < chunk.chunkCount()) {
      return;
    }
    ByteBuf checkpoint = Unpooled.wrappedBuffer(checkpointChunks.toArray(byte[][]::new));
    checkpointChunks.clear();
    lastCheckpointOffset = chunk.checkpointOffset();
    lastCheckpointBytes = collectedBytes;
    bytesSinceCheckpoint = 0;
    if (needsState && lastCheckpointOffset >= startOffset) {
      store = GroupStore.decodeCheckpoint(ByteBufUtil.getBytes(checkpoint));
      for (LogEntry entry : deferredEntries) {
        if (entry.offset() >= lastCheckpointOffset) {
          applyChange(store, entry);
        }
      }
      deferredEntries.clear();
    }
  }

  private static void applyChange(GroupStore store, LogEntry entry) {
    if (entry.record() instanceof GroupRecord record) {
      store.applyRecord(record, entry.offset());
    } else if (entry.record() instanceof TransactionRecord record) {
      store.getTransactions().applyRecord(record);
    }
  }
}
