package io.quorumlog.storage.state;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.PartitionId;
import io.quorumlog.common.wire.Since;
import io.quorumlog.storage.AbortedTransaction;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.CompactionPolicy;
import io.quorumlog.storage.OffsetRange;
import io.quorumlog.storage.OpenTransaction;
import io.quorumlog.storage.PartitionLog;
import io.quorumlog.storage.PartitionLog.Damage;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.storage.RemoteSummary;
import io.quorumlog.storage.file.DamagedDataException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What is known about one partition's log, apart from the bytes of its batches. Live mutations,
 * recovery and checkpoints all change it through {@link #applyBatch} and {@link #applyEntry}.
 */
public final class LogState {
  private static final Logger LOG = LoggerFactory.getLogger(LogState.class);

  /**
   * The stored form. {@code tailFields} are those of {@link TailIndex}. {@code hasUnreadableRange}
   * without {@code unreadableRanges} is unlocated damage.
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared; the array is the stored form.
  public record Stored(
      PartitionId partitionId,
      long startOffset,
      long endOffset,
      long highWatermark,
      int caughtUpEpoch,
      boolean hasLostTail,
      boolean hasUnreadableRange,
      int lostSpillNumber,
      List<EpochHistory.EpochStart> epochs,
      SpillState spill,
      List<StoredProducer> producers,
      List<Extent> extents,
      long tailStartOffset,
      long[] tailFields,
      TombstoneState tombstones,
      long inheritedHorizon,
      long lastGapEndOffset,
      @Since(FeatureLevels.STORES_STATE_SNAPSHOTS) @Nullable SnapshotState snapshot,
      @Since(FeatureLevels.STORES_STATE_SNAPSHOTS) TransactionTable.@Nullable Stored transactions,
      @Since(value = FeatureLevels.STORES_UNREADABLE_RANGES, ignorable = true)
          List<OffsetRange> unreadableRanges,
      @Since(value = FeatureLevels.REMOTE_STORAGE, defaultValue = NO_REMOTE_START)
          long remoteStartOffset,
      @Since(FeatureLevels.REMOTE_SUMMARIES) @Nullable RemoteSummary remoteSummary) {
    public Stored withExtents(List<Extent> newExtents) {
      return new Stored(
          partitionId,
          startOffset,
          endOffset,
          highWatermark,
          caughtUpEpoch,
          hasLostTail,
          hasUnreadableRange,
          lostSpillNumber,
          epochs,
          spill,
          producers,
          newExtents,
          tailStartOffset,
          tailFields,
          tombstones,
          inheritedHorizon,
          lastGapEndOffset,
          snapshot,
          transactions,
          unreadableRanges,
          remoteStartOffset,
          remoteSummary);
    }
  }

  public static final long NO_REMOTE_START = -1;

  public long startOffset;

  /**
   * The earliest offset, or {@link #NO_REMOTE_START} if the log has never had remote records. It is
   * written before the start offset changes, so that no prefix of the WAL deletes remote records.
   */
  public long remoteStartOffset = NO_REMOTE_START;

  /** It ends at or below {@link #endOffset}. */
  public @Nullable RemoteSummary remoteSummary;

  public long endOffset;
  public long highWatermark;
  public int caughtUpEpoch = ReadableLog.NO_EPOCH;

  /** See {@link PartitionLog#hasLostTail}. */
  public boolean hasLostTail;

  public UnreadableRanges unreadable = UnreadableRanges.NONE;

  /** Where a failed read has stopped a rebuild of the producers, or -1. It is not stored. */
  public long rebuildFailureOffset = -1;

  /**
   * The {@link SpillState#firstFileNumber} at the last loss of producer state, or 0. File numbers
   * only grow, so the loss ends exactly when the log no longer depends on those files.
   */
  public int lostSpillNumber;

  public EpochHistory epochs = new EpochHistory(List.of());
  public ProducerTable producers = new ProducerTable(List.of());
  public SpillState spill = SpillState.NONE;

  /** The committed batches that are in segments. The list is immutable, so workers may read it. */
  public List<Extent> extents = List.of();

  /** The state of {@link SegmentClasses#selectClass}. It is not stored. */
  int densityMismatchCount;

  /** All later batches, and those in segments that are still cached. */
  public TailIndex tail = new TailIndex(0);

  /**
   * Only the entries of {@link #tail} up to this offset can be a {@link BatchBlock}. It is not
   * stored.
   */
  public long blockEndOffset;

  public TombstoneState tombstones = TombstoneState.NONE;

  /** The tombstone horizon that the batches copied from a leader already had. */
  public long inheritedHorizon;

  /**
   * The end of the last offset range whose batches the producer state may not have seen, or 0. Only
   * a copy that was made without a stored snapshot has such a range, and passes it on.
   */
  public long lastGapEndOffset;

  public SnapshotState snapshot = SnapshotState.NONE;

  /** Null until the log gets a transactional batch, or a snapshot with transactions. */
  public @Nullable TransactionTable transactions;

  public static LogState fromStored(Stored stored) {
    LogState state = new LogState();
    state.startOffset = stored.startOffset();
    state.remoteStartOffset = stored.remoteStartOffset();
    state.remoteSummary = stored.remoteSummary();
    state.endOffset = stored.endOffset();
    state.highWatermark = stored.highWatermark();
    state.caughtUpEpoch = stored.caughtUpEpoch();
    state.hasLostTail = stored.hasLostTail();
    if (stored.hasUnreadableRange()) {
      state.unreadable =
          new UnreadableRanges(stored.unreadableRanges(), stored.unreadableRanges().isEmpty());
    }
    state.lostSpillNumber = stored.lostSpillNumber();
    state.epochs = new EpochHistory(stored.epochs());
    state.producers = new ProducerTable(stored.producers());
    state.spill = stored.spill();
    state.extents = stored.extents();
    state.tombstones = stored.tombstones();
    state.inheritedHorizon = stored.inheritedHorizon();
    state.lastGapEndOffset = stored.lastGapEndOffset();
    state.snapshot = Objects.requireNonNullElse(stored.snapshot(), SnapshotState.NONE);
    state.transactions =
        stored.transactions() == null ? null : new TransactionTable(stored.transactions());
    state.tail = new TailIndex(stored.tailStartOffset(), stored.tailFields());
    return state;
  }

  /** The producers of the result must be encoded before this state changes again. */
  public Stored toStored(PartitionId partitionId, int featureLevel) {
    removeObsoleteTransactions();
    return new Stored(
        partitionId,
        startOffset,
        endOffset,
        highWatermark,
        caughtUpEpoch,
        hasLostTail,
        hasUnreadableRange(),
        lostSpillNumber,
        epochs.copyEpochs(),
        spill,
        producers.viewProducers(highWatermark),
        extents,
        tail.getStartOffset(),
        tail.copyFields(),
        tombstones,
        inheritedHorizon,
        lastGapEndOffset,
        snapshot.equals(SnapshotState.NONE) ? null : snapshot,
        transactions == null ? null : transactions.toStored(featureLevel),
        unreadable.hasUnlocatedDamage() ? List.of() : unreadable.ranges(),
        remoteStartOffset,
        remoteSummary);
  }

  /** See {@link ReadableLog#getEarliestOffset}. */
  public long getEarliestOffset() {
    return remoteStartOffset == NO_REMOTE_START
        ? startOffset
        : Math.min(remoteStartOffset, startOffset);
  }

  /** See {@link PartitionLog#hasUnreadableRange}. */
  public boolean hasUnreadableRange() {
    return !unreadable.isEmpty();
  }

  /** See {@link ReadableLog#getStableOffset}. */
  public long getStableOffset() {
    return transactions == null
        ? highWatermark
        : Math.clamp(transactions.findUnstableOffset(highWatermark), startOffset, highWatermark);
  }

  /** See {@link ReadableLog#listAbortedTransactions}. */
  public List<AbortedTransaction> listAbortedTransactions(long fromOffset, long toOffset) {
    removeObsoleteTransactions();
    return transactions == null ? List.of() : transactions.listAborted(fromOffset, toOffset);
  }

  /** Returns whether {@code offset} lies in an aborted transaction of {@code producerId}. */
  public boolean isAborted(long producerId, long offset) {
    return listAbortedTransactions(offset, offset + 1).stream()
        .anyMatch(aborted -> aborted.producerId() == producerId);
  }

  /** Returns the transactions as of {@code offset}, which is at least the high watermark. */
  public TransactionTable.Stored copyTransactionsAt(long offset) {
    removeObsoleteTransactions();
    return transactions == null ? TransactionTable.Stored.EMPTY : transactions.copyStateAt(offset);
  }

  /**
   * An abort marker is the tombstone of its transaction's records. Below the horizon, none of those
   * remain, and a reader that was told of the transaction might never find its end.
   */
  public void removeObsoleteTransactions() {
    if (transactions != null) {
      transactions.applyHighWatermark(highWatermark);
      transactions.removeAbortedBefore(
          Math.max(startOffset, Math.min(endOffset, getTombstoneHorizon())));
    }
  }

  /** See {@link RecentMarkers#removeExcessMarkers}. */
  public void removeExcessMarkers(int featureLevel) {
    if (transactions != null) {
      transactions.removeExcessMarkers(highWatermark, featureLevel);
    }
  }

  /**
   * Returns the time as of which idle producers expire. It stands still while a transaction is
   * open, because that can continue only with its producer's sequence.
   */
  public long getExpiryTimeMillis(long nowMillis) {
    OpenTransaction oldest = transactions == null ? null : transactions.findOldestOpenTransaction();
    return oldest == null ? nowMillis : Math.min(nowMillis, oldest.openMillis());
  }

  /** See {@link PartitionLog#hasLostProducers}. */
  public boolean hasLostProducers() {
    return spill.firstFileNumber() <= lostSpillNumber || snapshot.isAbandoned();
  }

  /** See {@link PartitionLog#needsSnapshot}. */
  public boolean needsSnapshot() {
    return snapshot.equals(SnapshotState.NONE)
        ? isEmptyCopy() && caughtUpEpoch == ReadableLog.NO_EPOCH
        : snapshot.isReceiving() || snapshot.offset() > endOffset;
  }

  /** Returns whether the log was reset to a positive offset, and knows no leader epoch since. */
  public boolean isEmptyCopy() {
    return startOffset > 0 && epochs.getLastEpoch() == ReadableLog.NO_EPOCH;
  }

  /** Returns the offset below which no truncation has to undo producer state. */
  public long getSpillableOffset() {
    return Math.max(highWatermark, snapshot.offset());
  }

  /** See {@link PartitionLog#getDamage}. */
  public Damage getDamage() {
    if (hasUnreadableRange() || hasLostProducers()) {
      return Damage.UNREADABLE_RANGE;
    }
    return hasLostTail ? Damage.LOST_TAIL : Damage.NONE;
  }

  /**
   * Returns the offset from which on the producer state has seen every batch. Below it, the state
   * may be derived from a compacted log, by a copy or by a rebuild.
   */
  public long getCompleteProducersOffset() {
    return Math.max(lastGapEndOffset, lostSpillNumber > 0 ? getCompactedOffset() : 0);
  }

  public long getTombstoneHorizon() {
    return Math.max(inheritedHorizon, tombstones.removedOffset());
  }

  /** Returns the end of the leading compacted extents, or 0. */
  public long getCompactedOffset() {
    long offset = 0;
    for (int index = 0; index < extents.size() && extents.get(index).isCompacted(); index++) {
      offset = extents.get(index).endOffset();
    }
    return offset;
  }

  /** Returns the offset below which batches are in segments or have been discarded. */
  public long getCheckpointedOffset() {
    return extents.isEmpty() ? startOffset : Math.max(startOffset, extents.getLast().endOffset());
  }

  /**
   * Adds the batch whose header is at {@code batchIndex} and whose bytes are at the WAL position
   * {@code position}.
   */
  public void applyBatch(ByteBuf batches, int batchIndex, long position, long nowMillis) {
    long baseOffset = batches.getLong(batchIndex + BatchHeader.BASE_OFFSET);
    if (baseOffset > endOffset) {
      // Only compaction leaves a gap, and only among committed offsets.
      highWatermark = baseOffset;
      if (baseOffset > snapshot.offset()) {
        lastGapEndOffset = baseOffset;
      }
    }
    epochs.addBatch(batches.getInt(batchIndex + BatchHeader.LEADER_EPOCH), endOffset);
    endOffset = BatchHeader.getEndOffset(batches, batchIndex);
    if (endOffset > snapshot.offset()) {
      producers.addBatch(batches, batchIndex, highWatermark, nowMillis);
      if (BatchHeader.isTransactional(batches, batchIndex)) {
        getOrCreateTransactions().addBatch(batches, batchIndex, highWatermark, nowMillis);
      }
    }
    tail.addBatch(
        endOffset,
        position,
        BatchHeader.getBatchSizeBytes(batches, batchIndex),
        BatchHeader.getIndexedTimestamp(batches, batchIndex));
  }

  /** Adds the header of a producer's batch that the log does not hold. */
  public void applyDeletedBatch(ByteBuf headers, int headerIndex, long nowMillis) {
    producers.addBatch(headers, headerIndex, highWatermark, nowMillis);
    spill = spill.withoutEndOffset();
    // The source may have derived the header from a compacted log, with gaps below the start
    // offset.
    lastGapEndOffset = Math.max(lastGapEndOffset, startOffset);
  }

  /** Adds a chunk of the snapshot that is being received. */
  public void applySnapshotChunk(SnapshotChunk chunk, long nowMillis) {
    switch (chunk) {
      case SnapshotChunk.Producers parts -> {
        parts.decodeParts(nowMillis).forEach(producers::addCommittedPart);
        spill = spill.withoutEndOffset();
      }
      case SnapshotChunk.Aborted aborted ->
          getOrCreateTransactions().addAborted(aborted.transactions(), endOffset);
      case SnapshotChunk.End end -> {
        if (transactions != null || !end.markers().isEmpty() || !end.open().isEmpty()) {
          getOrCreateTransactions()
              .installSnapshot(
                  end.open().stream()
                      .map(open -> open.withOpenMillis(open.openMillis() + nowMillis))
                      .toList(),
                  end.markers());
        }
        if (isEmptyCopy()) {
          epochs = new EpochHistory(end.precedingEpochs());
          epochs.truncateTo(endOffset);
        }
        lastGapEndOffset = end.completeProducersOffset();
        snapshot = snapshot.toInstalled();
      }
    }
  }

  /**
   * Like {@link #applyBatch}, for a {@link BatchBlock} of which only the first header is present.
   */
  public void applyBlock(
      ByteBuf batches, int firstIndex, long position, int sizeBytes, long value) {
    epochs.addBatch(batches.getInt(firstIndex + BatchHeader.LEADER_EPOCH), endOffset);
    endOffset = BatchBlock.getEndOffset(batches, firstIndex, value);
    highWatermark = endOffset;
    blockEndOffset = endOffset;
    tail.addBatch(
        endOffset, position, sizeBytes, BatchBlock.getMaxTimestamp(batches, firstIndex, value));
  }

  /** Applies the type and value of a WAL entry. */
  public void applyEntry(WalEntry.Type type, long value) {
    switch (type) {
      case BATCH, HIGH_WATERMARK -> highWatermark = Math.max(highWatermark, value);
      case TRUNCATE -> {
        endOffset = value;
        highWatermark = Math.min(highWatermark, value);
        tail.truncateToCount(tail.findBatch(value));
        lastGapEndOffset = Math.min(lastGapEndOffset, value);
        epochs.truncateTo(value);
        producers.truncateTo(value);
        if (remoteSummary != null && remoteSummary.endOffset() > value) {
          remoteSummary = null;
        }
        truncateTransactions();
      }
      case RESET -> resetTo(value);
      case TOMBSTONE_HORIZON -> inheritedHorizon = value;
      case START_OFFSET -> {
        startOffset = value;
        highWatermark = Math.max(highWatermark, value);
        epochs.removeBefore(getEarliestOffset());
        tail.removeFirst(tail.findBatch(value));
      }
      case REMOTE_START_OFFSET -> {
        remoteStartOffset = value;
        epochs.removeBefore(getEarliestOffset());
      }
      case CAUGHT_UP_EPOCH -> {
        caughtUpEpoch = (int) value;
        hasLostTail = false;
      }
      case LOST_TAIL -> hasLostTail = true;
      case UNREADABLE_RANGE -> unreadable = unreadable.addRange(OffsetRange.ALL);
      case REPAIRED -> unreadable = UnreadableRanges.NONE;
      case LOST_PRODUCERS -> lostSpillNumber = Math.max(lostSpillNumber, (int) value);
      case SNAPSHOT_START -> {
        clearProducers();
        truncateTransactions();
        snapshot = new SnapshotState(SnapshotState.Phase.RECEIVING, value);
      }
      case SNAPSHOT_ABANDONED -> abandonSnapshot();
      case DELETED_BATCH,
          SNAPSHOT_CHUNK,
          BLOCK,
          UNREADABLE_OFFSETS,
          REPAIRED_OFFSETS,
          REMOTE_SUMMARY -> {}
      case DELETE, LOSS_ACKNOWLEDGED, FEATURE_LEVEL ->
          throw new InvariantViolationException(
              "entry type=%s applies to the store, not to a log".formatted(type));
    }
  }

  public long getSizeBytes() {
    return estimateBytesFrom(startOffset);
  }

  public long estimateBytesFrom(long fromOffset) {
    long sizeBytes =
        tail.sumSizeBytes(
            tail.findBatch(Math.max(fromOffset, getCheckpointedOffset())), tail.getBatchCount());
    for (Extent extent : extents) {
      sizeBytes += extent.estimateBytesFrom(fromOffset);
    }
    return sizeBytes;
  }

  /**
   * Returns where a compaction starts: at 0, or in an unreadable log after the known damage and the
   * compacted extents.
   */
  public long findCompactionStartOffset() {
    return hasUnreadableRange()
        ? extents.stream()
            .filter(Extent::isCompacted)
            .mapToLong(Extent::endOffset)
            .reduce(Math.min(unreadable.getEndOffset(), getCheckpointedOffset()), Math::max)
        : 0;
  }

  /** Returns the extents that end above {@link #findCompactionStartOffset}. */
  public List<Extent> listCompactableExtents() {
    long offset = findCompactionStartOffset();
    return offset == 0
        ? extents
        : extents.stream().filter(extent -> extent.endOffset() > offset).toList();
  }

  /**
   * Returns whether a compaction need not map the keys of {@code extent}. In an unreadable log it
   * writes patch extents, so their keys are mapped for the earlier records once those are readable.
   */
  public boolean isExtentClean(Extent extent) {
    return hasUnreadableRange() ? extent.firstCheckpoint() < 0 : extent.isCompacted();
  }

  /**
   * Returns the end of the extents to compact now, at most {@code requestedOffset} and the stable
   * offset, or 0 if no compaction is due.
   */
  public long findCompactionOffset(CompactionPolicy policy, long requestedOffset) {
    long maxOffset = Math.min(requestedOffset, getStableOffset());
    long targetOffset = 0;
    long cleanBytes = 0;
    long dirtyBytes = 0;
    boolean isOverdue = isCompactionOverdue(policy);
    List<Extent> inputs = listCompactableExtents();
    long extentBytes = inputs.stream().mapToLong(Extent::sizeBytes).sum();
    for (Extent extent : inputs) {
      boolean isInTail =
          !isOverdue
              && extent.maxTimestampMillis() > policy.tailCutoffMillis()
              && extentBytes - cleanBytes - dirtyBytes <= policy.maxTailBytes();
      if (isExtentClean(extent)) {
        cleanBytes += extent.sizeBytes();
      } else if (extent.maxTimestampMillis() <= policy.recordCutoffMillis()
          && extent.startOffset() < maxOffset
          && !isInTail) {
        dirtyBytes += extent.sizeBytes();
      } else {
        break;
      }
      targetOffset =
          isExtentClean(extent) ? extent.endOffset() : Math.min(maxOffset, extent.endOffset());
    }
    boolean isDue =
        (dirtyBytes > 0 && dirtyBytes >= policy.minDirtyRatio() * (cleanBytes + dirtyBytes))
            || (dirtyBytes > 0 && isOverdue)
            || (!hasUnreadableRange() && tombstones.findExpiredOffset(policy) > 0);
    boolean awaitsRepair =
        hasLostProducers()
            || snapshot.isReceiving()
            || (hasUnreadableRange() && !policy.skipsUnreadableRanges());
    return isDue
            && !awaitsRepair
            && targetOffset > Math.max(startOffset, findCompactionStartOffset())
        ? targetOffset
        : 0;
  }

  /**
   * Returns whether the first uncompacted record in a segment may be older than the maximum lag.
   */
  public boolean isCompactionOverdue(CompactionPolicy policy) {
    return estimateOldestDirtyTimestamp() <= policy.overdueCutoffMillis();
  }

  /** See {@link PartitionLog#findOldestUncompactedTimestamp}. */
  public long findOldestUncompactedTimestamp() {
    int index = tail.findBatch(getCheckpointedOffset());
    return Math.min(
        estimateOldestDirtyTimestamp(),
        index < tail.getBatchCount() ? tail.getMaxTimestamp(index) : Long.MAX_VALUE);
  }

  /**
   * Returns {@link Long#MAX_VALUE} if all extents are compacted. An extent has only its largest
   * timestamp, so that of the extent before it serves as its smallest.
   */
  private long estimateOldestDirtyTimestamp() {
    long previousMillis = -1;
    for (Extent extent : listCompactableExtents()) {
      if (!isExtentClean(extent)) {
        return Math.min(previousMillis, extent.maxTimestampMillis());
      }
      previousMillis = extent.maxTimestampMillis();
    }
    return Long.MAX_VALUE;
  }

  /** Returns whether a batch needs a checkpoint now, without which it is not compacted in time. */
  public boolean hasOverdueTail(CompactionPolicy policy) {
    int index = tail.findBatch(getCheckpointedOffset());
    return index < tail.findBatch(highWatermark)
        && tail.getMaxTimestamp(index)
            <= Math.max(
                policy.overdueCutoffMillis(),
                policy.maxNowMillis() - policy.getCheckpointDelayMillis());
  }

  /**
   * Returns the range to mark for a failure at {@code offset}: its extent, because neither end of a
   * damaged block is known, or else its batch.
   */
  public OffsetRange locateDamage(long offset) {
    OffsetRange knownRange = unreadable.findRange(offset);
    if (knownRange != null) {
      // The last extent keeps growing by merges, and its range must not grow with each failure.
      return knownRange;
    }
    for (Extent extent : extents) {
      if (offset < extent.endOffset()) {
        return new OffsetRange(Math.min(offset, extent.startOffset()), extent.endOffset());
      }
    }
    int index = tail.findBatch(offset);
    return index < tail.getBatchCount()
        ? new OffsetRange(tail.getPreviousEndOffset(index), tail.getEndOffset(index))
        : OffsetRange.ALL;
  }

  /** Marks the damage at {@code offset} without a WAL entry, for the next checkpoint. */
  public void markUnreadable(PartitionId partitionId, long offset, DamagedDataException cause) {
    if (!hasUnreadableRange()) {
      LOG.error("Partition {} has unreadable batches: {}", partitionId, cause.getMessage());
    }
    unreadable = unreadable.addRange(locateDamage(offset));
  }

  /** Applies a WAL entry of {@code type} that has an offset range. */
  public void applyRangeEntry(WalEntry.Type type, OffsetRange range) {
    unreadable =
        type == WalEntry.Type.UNREADABLE_OFFSETS
            ? unreadable.addRange(range)
            : unreadable.removeRange(range);
  }

  private void resetTo(long offset) {
    startOffset = offset;
    endOffset = offset;
    remoteSummary = null;
    highWatermark = offset;
    caughtUpEpoch = ReadableLog.NO_EPOCH;
    hasLostTail = getDamage() != Damage.NONE;
    unreadable = UnreadableRanges.NONE;
    epochs = new EpochHistory(List.of());
    clearProducers();
    snapshot = SnapshotState.NONE;
    transactions = null;
    extents = List.of();
    tail = new TailIndex(offset);
    blockEndOffset = 0;
    tombstones = TombstoneState.NONE;
    inheritedHorizon = 0;
  }

  /** Leaves in memory only the histories that are exact for this log. */
  private void abandonSnapshot() {
    if (snapshot.isReceiving()) {
      clearProducers();
    }
    producers.removeProducersAfter(endOffset);
    truncateTransactions();
    spill = spill.withoutEndOffset();
    snapshot = new SnapshotState(SnapshotState.Phase.ABANDONED, endOffset);
    lastGapEndOffset = endOffset;
    // Batches below a snapshot were committed, and a rebuild reads them only from segments.
    highWatermark = endOffset;
  }

  private TransactionTable getOrCreateTransactions() {
    if (transactions == null) {
      transactions = new TransactionTable(TransactionTable.Stored.EMPTY);
    }
    return transactions;
  }

  private void truncateTransactions() {
    if (transactions != null) {
      transactions.truncateTo(endOffset);
    }
  }

  private void clearProducers() {
    producers = new ProducerTable(List.of());
    spill = SpillState.NONE;
    lastGapEndOffset = 0;
  }
}
