package io.quorumlog.storage.engine;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.TransactionMarker;
import io.quorumlog.storage.AbortedTransaction;
import io.quorumlog.storage.ActiveProducer;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.CompactionPolicy;
import io.quorumlog.storage.LogSlice;
import io.quorumlog.storage.OffsetRange;
import io.quorumlog.storage.OpenTransaction;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.RemoteSummary;
import io.quorumlog.storage.StateSnapshot;
import io.quorumlog.storage.cleaner.CompactionPermit;
import io.quorumlog.storage.cleaner.CompactionRequest;
import io.quorumlog.storage.cleaner.RangePatch;
import io.quorumlog.storage.state.BatchBlock;
import io.quorumlog.storage.state.CommittedRun;
import io.quorumlog.storage.state.Extent;
import io.quorumlog.storage.state.LogState;
import io.quorumlog.storage.state.RetentionLimits;
import io.quorumlog.storage.state.SnapshotChunk;
import io.quorumlog.storage.state.SpillState;
import io.quorumlog.storage.state.TailIndex;
import io.quorumlog.storage.state.TimestampScans;
import io.quorumlog.storage.state.WalEntry;
import io.quorumlog.storage.wal.WriteAheadLog;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One partition's log in a {@link WalLogStore}. It validates each mutation, appends it to the WAL
 * and applies it.
 */
final class WalPartitionLog implements PartitionLog {
  private static final Logger LOG = LoggerFactory.getLogger(WalPartitionLog.class);

  private final WalLogStore store;
  private final WriteAheadLog wal;
  private final PartitionId partitionId;
  private final LogState state;
  private final PartitionReader reader;
  private final PartitionProducers producers;
  private final SnapshotInstaller installer;

  private boolean isStored;
  private boolean isDeleted;

  /**
   * The WAL position after the last reset or deletion. A checkpoint below it describes discarded
   * batches.
   */
  private long resetPosition;

  /** The WAL position after the last repair. A checkpoint below it has an outdated damage mark. */
  private long repairPosition;

  /** Shared by all compactions that were requested since the last cancellation, if any. */
  private @Nullable CompactionPermit compactionPermit;

  private long loggedHighWatermark;

  /** What this log has added to the store's {@link TransactionMemory}. */
  private long openTransactionBytes;

  private long abortedTransactionBytes;

  /** Whether the store will call {@link #appendHighWatermark}. */
  private boolean isHighWatermarkPending;

  /**
   * Creates a log with {@code recoveredState}, or an empty one without stored state if that is
   * null.
   */
  WalPartitionLog(
      WalLogStore store,
      WriteAheadLog wal,
      PartitionId partitionId,
      @Nullable LogState recoveredState) {
    this.store = store;
    this.wal = wal;
    this.partitionId = partitionId;
    this.state = recoveredState == null ? new LogState() : recoveredState;
    this.reader =
        new PartitionReader(store, wal.getBuffer(), partitionId, state, this::markUnreadable);
    this.producers =
        new PartitionProducers(
            store.getProducerMemory(),
            store.getProducerLookup(),
            partitionId,
            state,
            () -> markProducerLoss(state.spill.firstFileNumber()));
    this.installer = new SnapshotInstaller(store, this, state);
    this.isStored = recoveredState != null;
    this.resetPosition = wal.getAppendedPosition();
    this.loggedHighWatermark = state.highWatermark;
    measureTransactions();
  }

  @Override
  public long getStartOffset() {
    return state.startOffset;
  }

  @Override
  public long getEarliestOffset() {
    return state.getEarliestOffset();
  }

  @Override
  public long getEndOffset() {
    return state.endOffset;
  }

  @Override
  public long getHighWatermark() {
    return state.highWatermark;
  }

  @Override
  public long getStableOffset() {
    return state.getStableOffset();
  }

  @Override
  public List<AbortedTransaction> listAbortedTransactions(long fromOffset, long toOffset) {
    return state.listAbortedTransactions(fromOffset, toOffset);
  }

  @Override
  public List<OpenTransaction> listOpenTransactions() {
    return state.transactions == null ? List.of() : state.transactions.listOpenTransactions();
  }

  @Override
  public void listProducers(Consumer<@Nullable List<ActiveProducer>> callback) {
    new ProducerListing(
            store.getProducerLookup(),
            partitionId,
            state,
            producers,
            listOpenTransactions(),
            callback)
        .readNextParts();
  }

  @Override
  public long getOpenTransactionAgeMillis() {
    OpenTransaction oldest =
        state.transactions == null ? null : state.transactions.findOldestOpenTransaction();
    return oldest == null ? 0 : Math.max(0, store.getClock().getMillis() - oldest.openMillis());
  }

  @Override
  public @Nullable OpenTransaction findOpenTransaction(long producerId) {
    return state.transactions == null ? null : state.transactions.findOpenTransaction(producerId);
  }

  @Override
  public @Nullable TransactionMarker findLastMarker(long producerId) {
    return state.transactions == null ? null : state.transactions.findLastMarker(producerId);
  }

  @Override
  public boolean mayHaveForgottenMarkers() {
    return state.transactions != null && state.transactions.mayHaveForgottenMarkers();
  }

  @Override
  public boolean isAcceptingTransactions() {
    return store.isAcceptingTransactions()
        && (state.transactions == null
            || state.transactions.getOpenCount() < TransactionMemory.MAX_OPEN_COUNT_PER_LOG);
  }

  @Override
  public int getLastEpoch() {
    return state.epochs.getLastEpoch();
  }

  @Override
  public int findEpochOfOffset(long offset) {
    return offset < getEarliestOffset() || offset >= state.endOffset
        ? NO_EPOCH
        : state.epochs.findEpochOfOffset(offset);
  }

  @Override
  public EpochEnd findEpochEnd(int leaderEpoch) {
    return state.epochs.findEpochEnd(leaderEpoch, state.startOffset, state.endOffset);
  }

  @Override
  public long estimateBytesFrom(long fromOffset) {
    return state.estimateBytesFrom(fromOffset);
  }

  @Override
  public int getCaughtUpEpoch() {
    return state.caughtUpEpoch;
  }

  @Override
  public Damage getDamage() {
    return state.getDamage();
  }

  @Override
  public boolean hasLostTail() {
    return state.hasLostTail;
  }

  @Override
  public boolean hasUnreadableRange() {
    return state.hasUnreadableRange();
  }

  @Override
  public boolean hasLostProducers() {
    return state.hasLostProducers();
  }

  @Override
  public boolean mayRebuildOmitProducers() {
    // The state of an abandoned snapshot belongs to a history that has ended.
    return !state.snapshot.isAbandoned()
        && (getCompactedOffset() > 0 || state.lastGapEndOffset > 0);
  }

  @Override
  public SequenceCheck checkSequence(
      long producerId,
      short producerEpoch,
      int baseSequence,
      int lastSequence,
      Set<Long> differentBatchOffsets) {
    return producers.checkSequence(
        producerId, producerEpoch, baseSequence, lastSequence, differentBatchOffsets);
  }

  @Override
  public void checkSequenceOnDisk(
      long producerId,
      short producerEpoch,
      int baseSequence,
      int lastSequence,
      Set<Long> differentBatchOffsets,
      Consumer<SequenceCheck> callback) {
    producers.checkSequenceOnDisk(
        producerId, producerEpoch, baseSequence, lastSequence, differentBatchOffsets, callback);
  }

  @Override
  public @Nullable LogSlice readFromMemory(long fromOffset, long toOffset, int maxBytes) {
    checkRange("fromOffset", fromOffset, state.startOffset, state.endOffset);
    return reader.readFromMemory(fromOffset, toOffset, maxBytes);
  }

  @Override
  public void readFromDisk(
      long fromOffset, long toOffset, int maxBytes, Consumer<@Nullable LogSlice> callback) {
    checkRange("fromOffset", fromOffset, state.startOffset, state.endOffset);
    reader.readFromDisk(fromOffset, toOffset, maxBytes, callback);
  }

  @Override
  public void salvageBatches(long fromOffset, int maxBytes, Consumer<@Nullable LogSlice> callback) {
    reader.salvageBatches(fromOffset, maxBytes, callback);
  }

  @Override
  public void readShared(
      long fromOffset, long toOffset, int maxBytes, Consumer<@Nullable LogSlice> callback) {
    checkRange("fromOffset", fromOffset, state.startOffset, state.endOffset);
    reader.readShared(fromOffset, toOffset, maxBytes, callback);
  }

  @Override
  public void readAhead(long fromOffset, int maxBytes) {
    checkRange("fromOffset", fromOffset, state.startOffset, state.highWatermark);
    reader.readAhead(fromOffset, maxBytes);
  }

  @Override
  public void findReadableOffset(long fromOffset, LongConsumer callback) {
    reader.findReadableOffset(fromOffset, callback);
  }

  @Override
  public void findOffsetByTimestamp(long timestampMillis, Consumer<TimestampSearch> callback) {
    reader.searchTimestamp(TimestampScans.forTimestamp(state, timestampMillis), callback);
  }

  @Override
  public void findMaxTimestamp(Consumer<TimestampSearch> callback) {
    reader.searchTimestamp(TimestampScans.forMaximum(state), callback);
  }

  @Override
  public long findOffsetRetainingBytes(long retentionBytes) {
    return RetentionLimits.findSizeLimit(state, retentionBytes);
  }

  @Override
  public void findExpiredOffset(long cutoffMillis, LongConsumer callback) {
    reader.findExpiredOffset(cutoffMillis, callback);
  }

  @Override
  public long getTombstoneHorizon() {
    return state.getTombstoneHorizon();
  }

  @Override
  public void inheritTombstoneHorizon(long horizonOffset) {
    if (horizonOffset != state.inheritedHorizon) {
      applyMutation(WalEntry.Type.TOMBSTONE_HORIZON, horizonOffset);
    }
  }

  @Override
  public boolean isCompactionDue(CompactionPolicy topicPolicy) {
    CompactionPolicy policy =
        topicPolicy.limitDiskUse(store.getMaxDirtyRatio(), store.getMaxTailBytes());
    return state.hasOverdueTail(policy)
        || canDateTombstones(topicPolicy)
        || state.findCompactionOffset(policy, policy.maxOffset()) > 0;
  }

  @Override
  public void requestCompaction(CompactionPolicy topicPolicy) {
    if (canDateTombstones(topicPolicy)) {
      store
          .getCheckpointer()
          .dateTombstones(
              partitionId, state.tombstones.pendingOffset(), topicPolicy.maxNowMillis());
    }
    CompactionPolicy policy =
        topicPolicy.limitDiskUse(store.getMaxDirtyRatio(), store.getMaxTailBytes());
    long maxOffset = Math.min(policy.maxOffset(), state.getCheckpointedOffset());
    boolean isDue = state.findCompactionOffset(policy, maxOffset) > 0;
    if (isDue) {
      if (compactionPermit == null) {
        compactionPermit = new CompactionPermit();
      }
      store
          .getCheckpointer()
          .requestCompaction(
              partitionId, new CompactionRequest(policy, maxOffset, compactionPermit));
    }
    // Only a checkpoint gives the cleaner new batches, and readers the result of a compaction.
    if (state.hasOverdueTail(policy) || (isDue && state.isCompactionOverdue(policy))) {
      store.getCheckpointer().requestEarlyCheckpoint();
    }
  }

  @Override
  public void cancelCompaction() {
    if (compactionPermit != null) {
      compactionPermit.revoke();
      compactionPermit = null;
      store.getCheckpointer().publishCleanerChanges();
    }
  }

  @Override
  public long findOldestUncompactedTimestamp() {
    return state.findOldestUncompactedTimestamp();
  }

  @Override
  public long getCompactedOffset() {
    return Math.max(state.startOffset, state.getCompactedOffset());
  }

  @Override
  public long getUndatedTombstoneOffset() {
    return state.tombstones.isUndated() ? state.tombstones.pendingOffset() : 0;
  }

  @Override
  public void appendBatches(ByteBuf batches, long committedOffset) {
    checkBatches(batches);
    long maxBlockOffset =
        store.getFeatureLevel() >= FeatureLevels.BLOCK_ENTRIES ? committedOffset : 0;
    for (int index = batches.readerIndex(); index < batches.writerIndex(); ) {
      markStored();
      int nextIndex =
          state.endOffset < maxBlockOffset ? appendBlocks(batches, index, maxBlockOffset) : index;
      index = nextIndex > index ? nextIndex : appendBatch(batches, index);
      loggedHighWatermark = state.highWatermark;
    }
    producers.handleAppend();
    measureTransactions();
    store.syncIfOverloaded();
  }

  /** Returns the index after the batch. */
  private int appendBatch(ByteBuf batches, int index) {
    int sizeBytes = BatchHeader.getBatchSizeBytes(batches, index);
    long position = wal.appendBatch(partitionId, state.highWatermark, batches, index, sizeBytes);
    state.applyBatch(batches, index, position, store.getCoarseTimeMillis());
    store.getCheckpointer().countAppendedBatch(position);
    return index + sizeBytes;
  }

  /**
   * Appends a block below the snapshot, or a {@link CommittedRun} above it. Returns the index after
   * those batches, which is {@code firstIndex} if neither starts there.
   */
  private int appendBlocks(ByteBuf batches, int firstIndex, long committedOffset) {
    int maxBytes = store.getMaxBlockBytes();
    if (state.endOffset < state.snapshot.offset()) {
      long maxOffset = Math.min(committedOffset, state.snapshot.offset());
      BatchBlock block = BatchBlock.findBlock(batches, firstIndex, maxOffset, maxBytes);
      return block.batchCount() > 1 ? appendBlock(batches, firstIndex, block) : firstIndex;
    }
    long nowMillis = store.getCoarseTimeMillis();
    CommittedRun run =
        CommittedRun.findRun(
            batches, firstIndex, state.endOffset, committedOffset, maxBytes, nowMillis);
    if (run == null) {
      return firstIndex;
    }
    int index = firstIndex;
    while (state.endOffset < run.endOffset()) {
      index =
          appendBlock(
              batches, index, BatchBlock.findBlock(batches, index, run.endOffset(), maxBytes));
    }
    if (!run.parts().isEmpty()) {
      // A frame ends only between mutations, so no replay finds the blocks without this entry.
      byte[] chunk =
          SnapshotChunk.CODEC.encodeToBytes(
              SnapshotChunk.Producers.encodeParts(run.parts(), nowMillis));
      appendPayload(WalEntry.Type.SNAPSHOT_CHUNK, Unpooled.wrappedBuffer(chunk));
      run.parts().forEach(state.producers::addCommittedPart);
    }
    return index;
  }

  /** Returns the index after the block. */
  private int appendBlock(ByteBuf batches, int firstIndex, BatchBlock block) {
    long position = wal.appendBlock(partitionId, block, batches, firstIndex);
    state.applyBlock(batches, firstIndex, position, block.sizeBytes(), block.value());
    store.countBlock();
    store.getCheckpointer().countAppendedBlock(position, block.sizeBytes());
    return firstIndex + block.sizeBytes();
  }

  @Override
  public void truncateTo(long endOffset) {
    checkRange("endOffset", endOffset, state.highWatermark, Long.MAX_VALUE);
    if (endOffset < state.endOffset) {
      // A batch that contains endOffset is removed whole.
      long batchBoundary = state.tail.getPreviousEndOffset(state.tail.findBatch(endOffset));
      reader.handleTruncation();
      applyMutation(WalEntry.Type.TRUNCATE, Math.max(batchBoundary, state.highWatermark));
      producers.handleRemoval();
    }
  }

  @Override
  public void resetTo(long earliestOffset, long startOffset) {
    // The offsets of a queued request may belong to other records from now on.
    cancelCompaction();
    storeEarliestOffset(earliestOffset, startOffset);
    applyMutation(WalEntry.Type.RESET, startOffset);
    resetPosition = wal.getAppendedPosition();
    loggedHighWatermark = startOffset;
    producers.handleRemoval();
    reader.handleReset();
  }

  @Override
  public void advanceOffsets(long earliestOffset, long startOffset) {
    long limitOffset =
        startOffset > earliestOffset
            ? Math.clamp(earliestOffset, getStableOffset(), state.highWatermark)
            : state.highWatermark;
    long boundedOffset = Math.max(state.startOffset, Math.min(startOffset, limitOffset));
    storeEarliestOffset(
        Math.clamp(earliestOffset, getEarliestOffset(), boundedOffset), boundedOffset);
    if (boundedOffset > state.startOffset) {
      applyMutation(WalEntry.Type.START_OFFSET, boundedOffset);
    }
  }

  @Override
  public @Nullable RemoteSummary getRemoteSummary() {
    return state.remoteSummary;
  }

  @Override
  public void setRemoteSummary(RemoteSummary summary) {
    if (summary.endOffset() <= state.endOffset && !summary.equals(state.remoteSummary)) {
      store.raiseFeatureLevel(FeatureLevels.REMOTE_SUMMARIES);
      markStored();
      wal.appendRemoteSummary(partitionId, summary);
      state.remoteSummary = summary;
    }
  }

  /** Must precede the entry that sets {@code startOffset}. */
  private void storeEarliestOffset(long earliestOffset, long startOffset) {
    if (state.remoteStartOffset == LogState.NO_REMOTE_START
        ? earliestOffset < startOffset
        : earliestOffset != state.remoteStartOffset) {
      // Remote records prove that level, which this broker's metadata may not have reached yet.
      store.raiseFeatureLevel(FeatureLevels.REMOTE_STORAGE);
      applyMutation(WalEntry.Type.REMOTE_START_OFFSET, earliestOffset);
    }
  }

  @Override
  public void advanceHighWatermark(long highWatermark) {
    long boundedOffset = Math.min(highWatermark, state.endOffset);
    if (boundedOffset > state.highWatermark) {
      state.highWatermark = boundedOffset;
      measureTransactions();
      if (!isHighWatermarkPending) {
        isHighWatermarkPending = true;
        store.addPendingHighWatermark(this);
      }
    }
  }

  @Override
  public void setCaughtUpEpoch(int leaderEpoch) {
    if (leaderEpoch != state.caughtUpEpoch || state.hasLostTail) {
      applyMutation(WalEntry.Type.CAUGHT_UP_EPOCH, leaderEpoch);
    }
  }

  @Override
  public void patchRange(
      long fromOffset,
      ByteBuf batches,
      long sourceHorizon,
      long prefixHorizon,
      LongConsumer callback) {
    checkRange("fromOffset", fromOffset, state.startOffset, state.endOffset);
    ByteBuf matching = RangePatch.selectMatchingBatches(state, fromOffset, batches.slice());
    if (matching.isReadable()) {
      var patch = new RangePatch(partitionId, fromOffset, matching, sourceHorizon, prefixHorizon);
      long endOffset = patch.findEndOffset();
      store
          .getCheckpointer()
          .applyPatch(patch, isApplied -> callback.accept(isApplied ? endOffset : fromOffset));
      return;
    }
    TailPatch tailPatch =
        TailPatch.selectBatches(state, fromOffset, batches.slice(), sourceHorizon);
    if (tailPatch.endOffset() > fromOffset) {
      store
          .getCheckpointer()
          .applyTailPatch(
              tailPatch,
              isApplied -> callback.accept(isApplied ? tailPatch.endOffset() : fromOffset));
      return;
    }
    if (batches.isReadable() && state.getCheckpointedOffset() < state.highWatermark) {
      // Committed batches are replaced only in segments, so a later attempt may succeed.
      store.getCheckpointer().requestCheckpoint();
    }
    callback.accept(fromOffset);
  }

  @Override
  public OffsetRange getFirstUnreadableRange() {
    return state.unreadable.hasUnlocatedDamage()
        ? OffsetRange.ALL
        : state.unreadable.ranges().getFirst();
  }

  @Override
  public void markReadable(OffsetRange range) {
    if (!state.hasUnreadableRange()) {
      return;
    }
    if (range.equals(OffsetRange.ALL)) {
      applyMutation(WalEntry.Type.REPAIRED, 0);
    } else {
      applyRangeMutation(WalEntry.Type.REPAIRED_OFFSETS, range);
    }
    repairPosition = wal.getAppendedPosition();
  }

  /** Returns the end of the marked range that contains {@code offset}, or -1. */
  long findUnreadableEnd(long offset) {
    OffsetRange range = state.unreadable.findRange(offset);
    return range == null ? -1 : range.endOffset();
  }

  @Override
  public void requestProducerRebuild(boolean skipsUnreadableBatches) {
    if (state.hasLostProducers() && (skipsUnreadableBatches || !state.hasUnreadableRange())) {
      store
          .getCheckpointer()
          .requestProducerRebuild(partitionId, state.lostSpillNumber, skipsUnreadableBatches);
      if (state.snapshot.isAbandoned()) {
        // The cleaner learns of that phase, and gets the batches, only through a checkpoint.
        store.getCheckpointer().requestEarlyCheckpoint();
      }
    }
  }

  @Override
  public StateSnapshot openSnapshot(long minOffset) {
    checkRange("minOffset", minOffset, 0, state.endOffset);
    return new SnapshotReader(
        store, partitionId, state, producers, Math.max(minOffset, state.getSpillableOffset()));
  }

  @Override
  public boolean needsSnapshot() {
    return state.needsSnapshot();
  }

  @Override
  public boolean needsSnapshotBefore(ByteBuf batches) {
    return installer.needsSnapshotBefore(batches);
  }

  @Override
  public void startSnapshot(long offset) {
    installer.startSnapshot(offset);
  }

  @Override
  public boolean addSnapshotChunk(byte[] chunk) {
    boolean isLast = installer.addChunk(chunk);
    measureTransactions();
    return isLast;
  }

  @Override
  public void abandonSnapshot() {
    installer.abandonSnapshot();
  }

  void appendPayload(WalEntry.Type type, ByteBuf payload) {
    markStored();
    wal.appendPayload(type, partitionId, payload);
  }

  LogState getState() {
    return state;
  }

  PartitionProducers getProducers() {
    return producers;
  }

  /** Returns a copy of the state without the cached batches that are in segments. */
  LogState copyState() {
    LogState copy = LogState.fromStored(state.toStored(partitionId, FeatureLevels.LATEST));
    copy.blockEndOffset = state.blockEndOffset;
    copy.tail.removeFirst(copy.tail.findBatch(copy.getCheckpointedOffset()));
    return copy;
  }

  boolean isStored() {
    return isStored;
  }

  void applyMutation(WalEntry.Type type, long value) {
    markStored();
    wal.appendEntry(type, partitionId, value);
    state.applyEntry(type, value);
    measureTransactions();
  }

  /** Appends the high watermark, unless the entry of a later batch has carried it. */
  void appendHighWatermark() {
    isHighWatermarkPending = false;
    if (!isDeleted && state.highWatermark > loggedHighWatermark) {
      wal.appendEntry(WalEntry.Type.HIGH_WATERMARK, partitionId, state.highWatermark);
      loggedHighWatermark = state.highWatermark;
    }
  }

  void delete() {
    cancelCompaction();
    if (isStored) {
      wal.appendEntry(WalEntry.Type.DELETE, partitionId, 0);
    }
    isDeleted = true;
    reader.handleReset();
    resetPosition = Long.MAX_VALUE;
    // The files may go away, so a reader that still holds this log finds it empty.
    state.extents = List.of();
    state.tail = new TailIndex(state.startOffset);
    state.blockEndOffset = 0;
    state.spill = SpillState.NONE;
    state.producers.clear();
    state.transactions = null;
    measureTransactions();
    producers.handleRemoval();
  }

  /**
   * Adopts the extents of a new checkpoint, and drops the index entries of batches that are now
   * only in segments. Returns how many producers it visited.
   */
  int applyCheckpoint(CheckpointWriter.LogResult stored, CheckpointWriter.Result result) {
    if (resetPosition > result.checkpoint().walStart().position()) {
      return 0;
    }
    // Storing even an unchanged reference marks a G1 card, which the next collection scans.
    if (!state.extents.equals(stored.extents())) {
      if (!listRewrittenExtents(state.extents).equals(listRewrittenExtents(stored.extents()))) {
        reader.discardCachedBatches();
      }
      state.extents = stored.extents();
    }
    if (!state.tombstones.equals(stored.tombstones())) {
      reader.discardCachedBatches();
      state.tombstones = stored.tombstones();
      measureTransactions();
    }
    reader.setCheckpointNumber(result.checkpoint().number());
    TailIndex tail = state.tail;
    // The cache must not serve a record whose tombstone is gone.
    tail.removeFirst(tail.findBatch(state.getCompactedOffset()));
    tail.removeFirst(
        Math.min(
            tail.findBatch(state.getCheckpointedOffset()),
            tail.countBatchesBefore(store.getCheckpointer().getMinCachedPosition())));
    // A verification during the checkpoint has read the WAL, not the placeholders that replace it.
    if (stored.hasSkippedBatches() || repairPosition <= result.checkpoint().walStart().position()) {
      String cause = "a checkpoint could not copy them";
      stored.unreadable().ranges().forEach(range -> markUnreadable(range, cause));
      if (stored.unreadable().hasUnlocatedDamage()) {
        markUnreadable(OffsetRange.ALL, cause);
      }
    }
    return producers.applyCheckpoint(stored, result);
  }

  /** Marks the loss, unless the log no longer depends on the files of {@code lostSpillNumber}. */
  void markProducerLoss(int lostSpillNumber) {
    if (!state.spill.isEmpty()
        && state.spill.firstFileNumber() <= lostSpillNumber
        && !state.hasLostProducers()) {
      LOG.error("Partition {} has lost producer state, which must be repaired", partitionId);
      applyMutation(WalEntry.Type.LOST_PRODUCERS, lostSpillNumber);
      store.reportDamage(partitionId);
    }
  }

  void measureTransactions() {
    if (state.transactions != null || openTransactionBytes + abortedTransactionBytes != 0) {
      state.removeObsoleteTransactions();
      state.removeExcessMarkers(store.getFeatureLevel());
      long openBytes = state.transactions == null ? 0 : state.transactions.getOpenBytes();
      long abortedBytes =
          state.transactions == null
              ? 0
              : state.transactions.getAbortedBytes(store.getFeatureLevel());
      store
          .getTransactionMemory()
          .addBytes(openBytes - openTransactionBytes, abortedBytes - abortedTransactionBytes);
      openTransactionBytes = openBytes;
      abortedTransactionBytes = abortedBytes;
    }
  }

  /** Returns the extents that a compaction or a patch has written. */
  private static List<Extent> listRewrittenExtents(List<Extent> extents) {
    return extents.stream().filter(extent -> extent.firstCheckpoint() < 0).toList();
  }

  /** Tombstones that have a time were agreed before they got it. */
  private boolean canDateTombstones(CompactionPolicy topicPolicy) {
    return state.tombstones.needsDating(topicPolicy.maxNowMillis())
        && (state.tombstones.isUndated()
            ? state.tombstones.pendingOffset() <= topicPolicy.agreedOffset()
            : !topicPolicy.equals(CompactionPolicy.DISABLED));
  }

  private void markUnreadable(OffsetRange range, String cause) {
    boolean wasMarked = state.hasUnreadableRange();
    boolean isLocated = !range.equals(OffsetRange.ALL);
    // A search that fails in a marked log has most likely met the known damage.
    if (isLocated ? state.unreadable.addRange(range).equals(state.unreadable) : wasMarked) {
      return;
    }
    if (isLocated) {
      applyRangeMutation(WalEntry.Type.UNREADABLE_OFFSETS, range);
    } else {
      applyMutation(WalEntry.Type.UNREADABLE_RANGE, 0);
    }
    if (wasMarked) {
      wal.requestSync();
    } else {
      LOG.error(
          "Partition {} has unreadable batches in {}, which must be copied from another replica: {}",
          partitionId,
          range,
          cause);
      store.reportDamage(partitionId);
    }
  }

  private void applyRangeMutation(WalEntry.Type type, OffsetRange range) {
    markStored();
    wal.appendRangeEntry(type, partitionId, range);
    state.applyRangeEntry(type, range);
  }

  private void markStored() {
    if (isDeleted) {
      throw new InvariantViolationException(
          "mutation of the deleted log of partition " + partitionId);
    }
    isStored = true;
  }

  /** Checks all batches before the first is applied, so that an append is all or nothing. */
  private void checkBatches(ByteBuf batches) {
    long endOffset = state.endOffset;
    int lastEpoch = getLastEpoch();
    for (int index = batches.readerIndex(); index < batches.writerIndex(); ) {
      int remainingBytes = batches.writerIndex() - index;
      checkRange("remaining bytes", remainingBytes, BatchHeader.SIZE_BYTES, Integer.MAX_VALUE);
      int sizeBytes = BatchHeader.getBatchSizeBytes(batches, index);
      checkRange("batch size", sizeBytes, BatchHeader.SIZE_BYTES, remainingBytes);
      // The start offset that an empty log was reset to may lie inside the leader's first batch.
      checkRange(
          "baseOffset",
          batches.getLong(index + BatchHeader.BASE_OFFSET),
          endOffset == state.startOffset ? 0 : endOffset,
          Long.MAX_VALUE);
      long batchEndOffset = BatchHeader.getEndOffset(batches, index);
      checkRange("batch endOffset", batchEndOffset, endOffset + 1, Long.MAX_VALUE);
      int batchEpoch = batches.getInt(index + BatchHeader.LEADER_EPOCH);
      checkRange("leaderEpoch", batchEpoch, lastEpoch, Integer.MAX_VALUE);
      endOffset = batchEndOffset;
      lastEpoch = batchEpoch;
      index += sizeBytes;
    }
  }

  private void checkRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new InvariantViolationException(
          "%s=%d is outside [%d, %d] in partition %s"
              .formatted(name, value, minimum, maximum, partitionId));
    }
  }
}
