package io.quorumlog.storage.engine;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.wire.MalformedMessageException;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.SnapshotChunk;
import io.quorumlog.storage.state.StoredProducer;
import io.quorumlog.storage.state.WalEntry;
import java.util.List;

/**
 * Stores the snapshots that one log receives.
 *
 * <p>Below {@link FeatureLevels#STORES_STATE_SNAPSHOTS}, the WAL has no entry for a snapshot. An
 * empty log then stores the part below its start offset as batch headers, and derives the rest from
 * its batches. Meanwhile it has no caught-up epoch, which marks it as incomplete.
 */
final class SnapshotInstaller {
  private final WalLogStore store;
  private final WalPartitionLog log;
  private final LogState state;

  /** The caught-up epoch that the log gets back after the last batch header. */
  private int suspendedEpoch = ReadableLog.NO_EPOCH;

  SnapshotInstaller(WalLogStore store, WalPartitionLog log, LogState state) {
    this.store = store;
    this.log = log;
    this.state = state;
  }

  boolean needsSnapshotBefore(ByteBuf batches) {
    long endOffset = state.endOffset;
    boolean hasTransactions = false;
    for (int index = batches.readerIndex();
        index < batches.writerIndex();
        index += BatchHeader.getBatchSizeBytes(batches, index)) {
      if (batches.getLong(index + BatchHeader.BASE_OFFSET)
          > Math.max(endOffset, state.snapshot.offset())) {
        return hasTransactions || storesSnapshots();
      }
      hasTransactions |= BatchHeader.isTransactional(batches, index);
      endOffset = BatchHeader.getEndOffset(batches, index);
    }
    return false;
  }

  void startSnapshot(long offset) {
    if (storesSnapshots()) {
      replaceProducers(WalEntry.Type.SNAPSHOT_START, offset);
    } else if (state.isEmptyCopy() && state.caughtUpEpoch != ReadableLog.NO_EPOCH) {
      suspendedEpoch = state.caughtUpEpoch;
      replaceCaughtUpEpoch(ReadableLog.NO_EPOCH);
    }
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
    boolean isLast = chunk instanceof SnapshotChunk.End;
    if (state.snapshot.isReceiving()) {
      log.appendPayload(WalEntry.Type.SNAPSHOT_CHUNK, Unpooled.wrappedBuffer(bytes));
      state.applySnapshotChunk(chunk, store.getClock().getMillis());
    } else if (state.isEmptyCopy()) {
      parts.forEach(this::addHeaders);
      if (isLast && suspendedEpoch != ReadableLog.NO_EPOCH) {
        replaceCaughtUpEpoch(suspendedEpoch);
        suspendedEpoch = ReadableLog.NO_EPOCH;
      }
    }
    log.getProducers().handleRestoredParts(parts, store.getAppendedPosition());
    // Only a sync starts the checkpoint for which the leader's next chunk may wait.
    store.requestSync();
    return isLast;
  }

  void abandonSnapshot() {
    if (storesSnapshots()) {
      replaceProducers(WalEntry.Type.SNAPSHOT_ABANDONED, 0);
    }
  }

  void handleReset() {
    suspendedEpoch = ReadableLog.NO_EPOCH;
  }

  private boolean storesSnapshots() {
    return store.getFeatureLevel() >= FeatureLevels.STORES_STATE_SNAPSHOTS;
  }

  private void replaceProducers(WalEntry.Type type, long value) {
    log.applyMutation(type, value);
    log.getProducers().handleReplacement(store.getAppendedPosition());
  }

  private void addHeaders(StoredProducer part) {
    ByteBuf headers = Unpooled.buffer();
    part.writeHeaders(state.startOffset, headers);
    while (headers.isReadable()) {
      ByteBuf header = headers.readSlice(BatchHeader.SIZE_BYTES);
      if (state.producers.isNewBatch(header, 0)) {
        log.appendPayload(WalEntry.Type.DELETED_BATCH, header);
        state.applyDeletedBatch(header, 0, store.getClock().getMillis());
      }
    }
  }

  private void replaceCaughtUpEpoch(int leaderEpoch) {
    boolean hadLostTail = state.hasLostTail;
    log.applyMutation(WalEntry.Type.CAUGHT_UP_EPOCH, leaderEpoch);
    if (hadLostTail) {
      log.applyMutation(WalEntry.Type.LOST_TAIL, 0);
    }
  }
}
