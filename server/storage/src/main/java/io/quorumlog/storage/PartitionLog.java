package io.quorumlog.storage;

import io.netty.buffer.ByteBuf;
import io.quorumlog.common.TransactionMarker;
import io.quorumlog.common.wire.WireTag;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The write side of one partition's log, which only its replica uses. A mutation is all or nothing.
 */
public interface PartitionLog extends ReadableLog {
  /**
   * Copies the readable bytes of {@code batches} to the end of the log, without moving its reader
   * index. The caller has validated them and set their offsets and leader epochs. The first starts
   * at or after the end offset, and epochs never decrease.
   */
  default void appendBatches(ByteBuf batches) {
    appendBatches(batches, 0);
  }

  /**
   * Like {@link #appendBatches(ByteBuf)}, for copies that are committed up to {@code
   * committedOffset}. It may raise the high watermark that far.
   */
  void appendBatches(ByteBuf batches, long committedOffset);

  /**
   * Removes the batches at and after {@code endOffset}, which is at least the high watermark, and
   * undoes their producer state.
   */
  void truncateTo(long endOffset);

  /**
   * Discards everything, including the caught-up epoch, and restarts the log at {@code
   * startOffset}. A damaged log keeps {@link Damage#LOST_TAIL} until it has caught up.
   */
  void resetTo(long earliestOffset, long startOffset);

  default void resetTo(long startOffset) {
    resetTo(startOffset, startOffset);
  }

  /**
   * Raises the earliest offset and the start offset, each to at most the high watermark. The object
   * store must have the records between them. Those from the stable offset on stay local: if this
   * log is elected uncleanly, their transactions can end otherwise than their objects state.
   */
  void advanceOffsets(long earliestOffset, long startOffset);

  /** Stores {@code summary} unless it ends above the log. The cluster must have its level. */
  void setRemoteSummary(RemoteSummary summary);

  /** Deletes the records below {@code startOffset} in both tiers. */
  default void advanceStartOffset(long startOffset) {
    advanceOffsets(startOffset, startOffset);
  }

  /**
   * Returns a start offset that keeps at least {@code retentionBytes} of committed batches, or all
   * of them.
   */
  long findOffsetRetainingBytes(long retentionBytes);

  /**
   * Finds the end of the last record that is older than {@code cutoffMillis}, is committed, and
   * follows no younger one. The callback may run at once. It gets at most the start offset if there
   * is no such record or the log cannot be read.
   */
  void findExpiredOffset(long cutoffMillis, LongConsumer callback);

  /** Returns whether {@link #requestCompaction} would have an effect. */
  boolean isCompactionDue(CompactionPolicy policy);

  /** Queues a compaction of committed batches, if {@code policy} makes one due. */
  void requestCompaction(CompactionPolicy policy);

  /**
   * Abandons the queued and the running compaction. What they have already removed disappears from
   * reads with the next checkpoint, which starts early.
   */
  void cancelCompaction();

  /**
   * Returns the timestamp by which the oldest uncompacted batch becomes overdue, or {@link
   * Long#MAX_VALUE} if there is none.
   */
  long findOldestUncompactedTimestamp();

  /** Returns the offset below which readers see no record that another one there supersedes. */
  long getCompactedOffset();

  /** Returns the offset below which compacted tombstones have yet to start aging, or 0. */
  long getUndatedTombstoneOffset();

  /** Records the {@link #getTombstoneHorizon} of the batches that are copied from a leader. */
  void inheritTombstoneHorizon(long horizonOffset);

  /** Raises the high watermark, to at most the end offset. It needs no sync of its own. */
  void advanceHighWatermark(long highWatermark);

  /** Returns the value of the last {@link #setCaughtUpEpoch}, or {@link #NO_EPOCH}. */
  int getCaughtUpEpoch();

  /**
   * Records that this log is a prefix of the leader's log in {@code leaderEpoch} and reaches that
   * epoch's start. Clears {@link Damage#LOST_TAIL}.
   */
  void setCaughtUpEpoch(int leaderEpoch);

  /**
   * Summarizes {@link #hasLostTail}, {@link #hasUnreadableRange} and {@link #hasLostProducers} as
   * the repair that a follower needs. Those three are independent and stored durably.
   */
  Damage getDamage();

  /**
   * Returns whether synced batches after the end offset may be missing. Only {@link
   * #setCaughtUpEpoch} clears it.
   */
  boolean hasLostTail();

  /**
   * Returns whether batches inside the log are unreadable. {@link #markReadable} and {@link
   * #resetTo} clear it.
   */
  boolean hasUnreadableRange();

  /**
   * Returns whether both copies of some producer state are damaged, or a snapshot was abandoned.
   * Until that is repaired, batches that the remaining state cannot classify are refused.
   */
  boolean hasLostProducers();

  /** Returns whether the lost producer state may be of batches that this log no longer holds. */
  boolean mayRebuildOmitProducers();

  /**
   * Reads the provably intact batches from {@code fromOffset} on of a block at which {@link
   * #readFromDisk} has failed. The callback may run at once, and gets null or an empty slice if
   * there are none.
   */
  void salvageBatches(long fromOffset, int maxBytes, Consumer<@Nullable LogSlice> callback);

  /**
   * Replaces the batches from {@code fromOffset} on with as many of {@code batches}, which another
   * replica has read there, as provably belong to this log. The callback may run at once, and gets
   * the end of the replaced range, or {@code fromOffset} if none did. The caller must not change
   * {@code batches} afterwards.
   *
   * @param sourceHorizon that replica's {@link #getTombstoneHorizon}
   * @param prefixHorizon no tombstone below it has deleted a record that this log holds below
   *     {@code fromOffset}; 0 if unknown. Only such tombstones may be missing from {@code batches}.
   */
  void patchRange(
      long fromOffset,
      ByteBuf batches,
      long sourceHorizon,
      long prefixHorizon,
      LongConsumer callback);

  /**
   * Finds the first offset from {@code fromOffset} on whose batch is not damaged, or the end
   * offset. The callback runs in a later task. It gets -1 after a read error that may be transient,
   * or if the log was reset or truncated meanwhile.
   */
  void findReadableOffset(long fromOffset, LongConsumer callback);

  /**
   * Returns the lowest range that is marked as damaged, or {@link OffsetRange#ALL} if any offset
   * may be. Requires {@link #hasUnreadableRange}.
   */
  OffsetRange getFirstUnreadableRange();

  /**
   * Unmarks {@code range}, which the caller has read. It is {@link OffsetRange#ALL}, or a result of
   * {@link #getFirstUnreadableRange}.
   */
  void markReadable(OffsetRange range);

  /**
   * Starts to derive lost producer state from the log's own batches, which clears {@link
   * #hasLostProducers}. The caller repeats the request until then. Unlike a new copy of the log, it
   * cannot restore lost producers whose batches were deleted.
   *
   * @param skipsUnreadableBatches whether to give up their producers, or to wait for their repair
   */
  void requestProducerRebuild(boolean skipsUnreadableBatches);

  /**
   * Captures the state as of the high watermark, or of {@code minOffset} or the last received
   * snapshot if those are later. The caller closes the result.
   */
  StateSnapshot openSnapshot(long minOffset);

  /**
   * Returns whether the state is not that of the log's end offset: a snapshot is missing or
   * incomplete, or the log has not reached its offset. That is durable.
   */
  boolean needsSnapshot();

  /**
   * Returns whether {@code batches} skip offsets whose state the log would lack after the append.
   */
  boolean needsSnapshotBefore(ByteBuf batches);

  /**
   * Discards the producer state for that of a {@link StateSnapshot} with {@code offset}, which is
   * at least the end offset. Batches that end at or below it will change no state.
   */
  void startSnapshot(long offset);

  /**
   * Adds the next chunk of that snapshot, and returns whether it was the last. Batches may follow
   * then.
   */
  boolean addSnapshotChunk(byte[] chunk);

  /**
   * Turns {@link #needsSnapshot} into {@link #hasLostProducers}, for a log that must lead as it is.
   */
  void abandonSnapshot();

  @Override
  @Nullable OpenTransaction findOpenTransaction(long producerId);

  @Override
  @Nullable TransactionMarker findLastMarker(long producerId);

  /** Returns whether {@link #findLastMarker} may miss a marker, or may have done so before. */
  boolean mayHaveForgottenMarkers();

  /** Returns whether this log and the store have the memory for another open transaction. */
  boolean isAcceptingTransactions();

  /**
   * Checks the header of a batch from an idempotent producer against that producer's last five
   * batches.
   *
   * @param differentBatchOffsets the base offsets of stored batches that have the same sequence
   *     numbers and other records. The batch is no duplicate of those. It is accepted after them if
   *     that leaves the producer's next sequence unchanged.
   */
  SequenceCheck checkSequence(
      long producerId,
      short producerEpoch,
      int baseSequence,
      int lastSequence,
      Set<Long> differentBatchOffsets);

  default SequenceCheck checkSequence(
      long producerId, short producerEpoch, int baseSequence, int lastSequence) {
    return checkSequence(producerId, producerEpoch, baseSequence, lastSequence, Set.of());
  }

  /**
   * Repeats a check that returned {@link SequenceCheck.NotInMemory}, with the state on disk as
   * well. The callback runs in a later task, and its result holds for the log as it is then. That
   * result is {@code NotInMemory} only after a transient read error.
   */
  void checkSequenceOnDisk(
      long producerId,
      short producerEpoch,
      int baseSequence,
      int lastSequence,
      Set<Long> differentBatchOffsets,
      Consumer<SequenceCheck> callback);

  default void checkSequenceOnDisk(
      long producerId,
      short producerEpoch,
      int baseSequence,
      int lastSequence,
      Consumer<SequenceCheck> callback) {
    checkSequenceOnDisk(producerId, producerEpoch, baseSequence, lastSequence, Set.of(), callback);
  }

  /** The result of {@link #getDamage}. */
  enum Damage {
    @WireTag(0)
    NONE,
    /**
     * The log is a valid prefix, but synced batches after it may be missing. Ordinary catch-up
     * repairs it.
     */
    @WireTag(1)
    LOST_TAIL,
    /** Batches or producer state are unreadable, and the tail may be lost as well. */
    @WireTag(2)
    UNREADABLE_RANGE
  }

  /** The result of {@link #checkSequence}. */
  sealed interface SequenceCheck {
    /** The batch is the producer's next one. */
    record Accepted() implements SequenceCheck {}

    /** The batch is already in the log. */
    record Duplicate(long baseOffset, long endOffset, long maxTimestampMillis)
        implements SequenceCheck {}

    /** The batch is committed, but so old that its offsets are no longer known. */
    record OldDuplicate() implements SequenceCheck {}

    /** The batch leaves a gap in the producer's sequence. */
    record OutOfOrder() implements SequenceCheck {}

    /** The log has no state of the producer, and the batch does not start at sequence 0. */
    record UnknownProducer() implements SequenceCheck {}

    /** The answer depends on state that has been spilled to disk. */
    record NotInMemory() implements SequenceCheck {}

    /** The log has a batch with a higher producer epoch. */
    record StaleEpoch() implements SequenceCheck {}
  }
}
