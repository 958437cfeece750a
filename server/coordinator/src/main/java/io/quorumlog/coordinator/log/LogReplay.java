package io.quorumlog.coordinator.log;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.quorumlog.coordinator.state.GroupRecord;
import io.quorumlog.coordinator.state.GroupStore;
import io.quorumlog.coordinator.state.OffsetsLogRecord.CheckpointChunk;
import java.util.ArrayList;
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
  private final List<LogEntry> deferredEntries = new ArrayList<>();
  private final List<byte[]> checkpointChunks = new ArrayList<>();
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

  void applyEntry(LogEntry entry) {
    switch (entry.record()) {
      case CheckpointChunk chunk -> collectChunk(chunk);
      case GroupRecord record -> {
        bytesSinceCheckpoint += entry.sizeBytes();
        applyChange(entry, record);
      }
    }
  }

  private void applyChange(LogEntry entry, GroupRecord record) {
    if (store == null) {
      deferredEntries.add(entry);
    } else {
      store.applyRecord(record, entry.offset());
    }
  }

  private void collectChunk(CheckpointChunk chunk) {
    // The chunks of a checkpoint are consecutive. A leader change can cut off the last ones.
    if (chunk.chunkIndex() != checkpointChunks.size()) {
      checkpointChunks.clear();
      if (chunk.chunkIndex() != 0) {
        return;
      }
    }
    // A replay that has its state needs only the checkpoint's size.
    checkpointChunks.add(store == null ? chunk.bytes() : NO_BYTES);
    collectedBytes = (chunk.chunkIndex() == 0 ? 0 : collectedBytes) + chunk.bytes().length;
    if (checkpointChunks.size() < chunk.chunkCount()) {
      return;
    }
    ByteBuf checkpoint = Unpooled.wrappedBuffer(checkpointChunks.toArray(byte[][]::new));
    checkpointChunks.clear();
    lastCheckpointOffset = chunk.checkpointOffset();
    lastCheckpointBytes = collectedBytes;
    bytesSinceCheckpoint = 0;
    if (store == null && lastCheckpointOffset >= startOffset) {
      store = GroupStore.decodeCheckpoint(ByteBufUtil.getBytes(checkpoint));
      for (LogEntry entry : deferredEntries) {
        if (entry.offset() >= lastCheckpointOffset
            && entry.record() instanceof GroupRecord record) {
          applyChange(entry, record);
        }
      }
      deferredEntries.clear();
    }
  }
}
