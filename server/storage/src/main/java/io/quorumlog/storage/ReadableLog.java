package io.quorumlog.storage;

import io.quorumlog.common.TransactionMarker;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The read side of one partition's log. It holds record batches in Kafka's format v2, unsynced ones
 * included.
 */
public interface ReadableLog {
  int NO_EPOCH = -1;

  /** Keeps reads from getting tiny where a size estimate is far too low, as after a compaction. */
  int READ_LIMIT_MARGIN_BYTES = 8 * 1024;

  int LISTED_PRODUCER_COUNT = 10_000;

  /** Returns the first offset that this broker stores. */
  long getStartOffset();

  /**
   * Returns the first offset that has not been deleted, which clients know as the log start offset.
   * The records from there to the start offset are only in the object store.
   */
  default long getEarliestOffset() {
    return getStartOffset();
  }

  /** Returns the distance from the earliest offset to the start offset. */
  default long getRemoteOffsetCount() {
    return getStartOffset() - getEarliestOffset();
  }

  /** Returns the last summary that a leader has made, which may not cover all remote records. */
  default @Nullable RemoteSummary getRemoteSummary() {
    return null;
  }

  /** Returns the offset that the next record gets. */
  long getEndOffset();

  /**
   * Returns the offset below which records are known to be committed. Recovery restores a lower
   * bound of it.
   */
  long getHighWatermark();

  /**
   * Returns the last stable offset: every transaction with a batch below it has a committed marker.
   * It lies between the start offset and the high watermark.
   */
  default long getStableOffset() {
    return getHighWatermark();
  }

  /**
   * Returns the aborted transactions that overlap the offsets from {@code fromOffset} to {@code
   * toOffset}. The result holds for batches that were read at the current tombstone horizon.
   */
  default List<AbortedTransaction> listAbortedTransactions(long fromOffset, long toOffset) {
    return List.of();
  }

  /** Returns the transactions without a marker as of the end offset, the oldest first. */
  default List<OpenTransaction> listOpenTransactions() {
    return List.of();
  }

  default @Nullable OpenTransaction findOpenTransaction(long producerId) {
    return null;
  }

  /**
   * Returns the producer's last marker, if every replica is certain to remember it. An open
   * transaction keeps the marker before it.
   */
  default @Nullable TransactionMarker findLastMarker(long producerId) {
    return null;
  }

  /** Returns for how much running time the oldest open transaction has been open, or 0. */
  default long getOpenTransactionAgeMillis() {
    return 0;
  }

  /**
   * Lists the producers with open transactions, and the latest {@link #LISTED_PRODUCER_COUNT}
   * others, by id. The callback may run at once, and gets null after a read error.
   */
  default void listProducers(Consumer<@Nullable List<ActiveProducer>> callback) {
    callback.accept(List.of());
  }

  /** Returns the leader epoch of the last batch, or {@link #NO_EPOCH}. */
  int getLastEpoch();

  /**
   * Returns the leader epoch of the batch that contains {@code offset}, which may be remote, or
   * {@link #NO_EPOCH}.
   */
  int findEpochOfOffset(long offset);

  /**
   * Returns the largest epoch at or below {@code leaderEpoch} that has batches, with the offset
   * after its last batch (KIP-279). Without one, returns {@link #NO_EPOCH} and the start offset.
   */
  EpochEnd findEpochEnd(int leaderEpoch);

  /**
   * Returns the offset below which compaction may have removed tombstones. The log holds no record
   * that a tombstone below it deleted.
   */
  long getTombstoneHorizon();

  /** Returns the size of the retained batches, which is an estimate once some were discarded. */
  default long getSizeBytes() {
    return estimateBytesFrom(getStartOffset());
  }

  /** Estimates the size of the batches from {@code fromOffset}, at least the start offset, on. */
  long estimateBytesFrom(long fromOffset);

  /**
   * Returns a size limit of at most {@code maxBytes} that usually admits all batches from {@code
   * fromOffset} on. Reads that reserve only this much can run together within one memory budget.
   */
  default int computeReadLimitBytes(long fromOffset, int maxBytes) {
    return (int) Math.min(maxBytes, 2 * estimateBytesFrom(fromOffset) + READ_LIMIT_MARGIN_BYTES);
  }

  /**
   * Reads whole batches, from the one that contains {@code fromOffset} to the last that ends at or
   * below {@code toOffset}. The first batch is returned even if it exceeds {@code maxBytes}.
   *
   * @param fromOffset from the start offset to the end offset
   * @return a slice that is valid until the caller's task ends or any log is mutated, or null if
   *     the first batch is not in memory
   */
  @Nullable LogSlice readFromMemory(long fromOffset, long toOffset, int maxBytes);

  /**
   * Reads like {@link #readFromMemory} on a worker, and verifies checksums. It may return fewer
   * batches than fit.
   *
   * @param callback runs in a later task. It receives a slice that it may keep, or null if the
   *     range was truncated, deleted or found damaged meanwhile.
   */
  void readFromDisk(
      long fromOffset, long toOffset, int maxBytes, Consumer<@Nullable LogSlice> callback);

  /**
   * Reads committed batches for a consumer, from memory or like {@link #readFromDisk}. The slice
   * can be sent without a copy, and must be released once. It retains at most the capacity of a
   * buffer for {@code maxBytes}, so a larger first batch results in an {@link OversizedBatch}. So
   * may one that exceeds the limit of a running read of the same offset.
   */
  default void readShared(
      long fromOffset, long toOffset, int maxBytes, Consumer<@Nullable LogSlice> callback) {
    readFromDisk(
        fromOffset,
        toOffset,
        maxBytes,
        slice ->
            callback.accept(
                slice == null ? null : OversizedBatch.applyLimit(slice, fromOffset, maxBytes)));
  }

  /** Announces a {@link #readShared} of a committed offset, which may start now at low priority. */
  default void readAhead(long fromOffset, int maxBytes) {}

  /**
   * Finds the first committed record with a timestamp of at least {@code timestampMillis}. The
   * callback may run at once.
   */
  void findOffsetByTimestamp(long timestampMillis, Consumer<TimestampSearch> callback);

  /** Finds the first committed record with the largest timestamp. The callback may run at once. */
  void findMaxTimestamp(Consumer<TimestampSearch> callback);

  /** Where a leader epoch ends. */
  record EpochEnd(int leaderEpoch, long endOffset) {}

  /** The result of a search by timestamp. */
  sealed interface TimestampSearch {
    /** The matching record. */
    record Found(long offset, long timestampMillis, int leaderEpoch) implements TimestampSearch {}

    /** No committed record matches. */
    record NotFound() implements TimestampSearch {}

    /** The log was deleted or found damaged during the search. */
    record Failed() implements TimestampSearch {}
  }
}
