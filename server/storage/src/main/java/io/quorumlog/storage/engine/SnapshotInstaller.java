package io.quorumlog.storage.engine;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.SnapshotChunk;
import io.quorumlog.storage.state.StoredProducer;
import io.quorumlog.storage.state.WalEntry;
import java.util.List;

/** Stores the snapshots that one log receives. */
final class SnapshotInstaller {
  private final WalLogStore store;
  private final WalPartitionLog log;
  private final LogState state;

  SnapshotInstaller(WalLogStore store, WalPartitionLog log, LogState state) {
    this.store = store;
    this.log = log;
    this.state = state;
  }

  boolean needsSnapshotBefore(ByteBuf batches) {
    long endOffset = state.endOffset;
    for (int index = batches.readerIndex();
        index < batches.writerIndex();
        index += BatchHeader.getBatchSizeBytes(batches, index)) {
      if (batches.getLong(index + BatchHeader.BASE_OFFSET)
          > Math.max(endOffset, state.snapshot.offset())) {
        return true;
      }
      endOffset = BatchHeader.getEndOffset(batches, index);
    }
    return false;
  }

  void startSnapshot(long offset) {
    replaceProducers(WalEntry.Type.SNAPSHOT_START, offset);
  }

  /** Returns whether {@code bytes} is the last chunk. */
  boolean addChunk(byte[] bytes) {
    if (bytes.length > SnapshotChunk.MAX_BYTES) {
      throw new MalformedMessageException(
          "a snapshot chunk has sizeBytes=%d, above %d"
              .formatted(bytes.length, SnapshotChunk.MAX_BYTES));
    }
    SnapshotChunk chunk = SnapshotChunk.CODEC.decodeFully(Unpooled.wrappedBuffer(bytes));
    // Decoding fails here, before an entry that no replay could apply is in the WAL.
    List<StoredProducer> parts =
        chunk instanceof SnapshotChunk.Producers producers ? producers.decodeParts(0) : List.of();
    if (state.snapshot.isReceiving()) {
      log.appendPayload(WalEntry.Type.SNAPSHOT_CHUNK, Unpooled.wrappedBuffer(bytes));
      state.applySnapshotChunk(chunk, store.getClock().getMillis());
    }
    log.getProducers().handleRestoredParts(parts, store.getAppendedPosition());
    // Only a sync starts the checkpoint for which the leader's next chunk may wait.
    store.requestSync();
    return chunk instanceof SnapshotChunk.End;
  }

  void abandonSnapshot() {
    replaceProducers(WalEntry.Type.SNAPSHOT_ABANDONED, 0);
  }

  private void replaceProducers(WalEntry.Type type, long value) {
    log.applyMutation(type, value);
    log.getProducers().handleReplacement(store.getAppendedPosition());
  }
}
