package io.quorumlog.storage.engine;

import io.quorumlog.storage.PartitionLog.SequenceCheck;
import io.quorumlog.storage.ReadableLog;
import io.quorumlog.storage.ReadableLog.EpochEnd;
import io.quorumlog.storage.ReadableLog.TimestampSearch;
import io.quorumlog.storage.TestBatch;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The specification of one log, as an immutable list.
 *
 * @param batches all since the last reset, including those below the start offset
 */
record ModelLog(
    List<TestBatch> batches,
    long startOffset,
    long endOffset,
    long highWatermark,
    int caughtUpEpoch) {
  static ModelLog createEmpty(long startOffset) {
    return new ModelLog(List.of(), startOffset, startOffset, startOffset, ReadableLog.NO_EPOCH);
  }

  ModelLog withBatch(TestBatch batch) {
    return new ModelLog(
        Stream.concat(batches.stream(), Stream.of(batch)).toList(),
        startOffset,
        batch.getEndOffset(),
        highWatermark,
        caughtUpEpoch);
  }

  ModelLog withEndOffset(long offset) {
    return new ModelLog(
        batches.stream().filter(batch -> batch.getEndOffset() <= offset).toList(),
        startOffset,
        offset,
        highWatermark,
        caughtUpEpoch);
  }

  ModelLog withStartOffset(long offset) {
    return new ModelLog(batches, offset, endOffset, highWatermark, caughtUpEpoch);
  }

  ModelLog withHighWatermark(long offset) {
    return new ModelLog(batches, startOffset, endOffset, offset, caughtUpEpoch);
  }

  ModelLog withCaughtUpEpoch(int leaderEpoch) {
    return new ModelLog(batches, startOffset, endOffset, highWatermark, leaderEpoch);
  }

  int getLastEpoch() {
    return batches.isEmpty() ? ReadableLog.NO_EPOCH : batches.getLast().leaderEpoch();
  }

  List<TestBatch> selectBatches(long fromOffset, long toOffset) {
    return batches.stream()
        .filter(batch -> batch.getEndOffset() > fromOffset && batch.getEndOffset() <= toOffset)
        .toList();
  }

  List<TestBatch> selectBatchesOf(long producerId) {
    return batches.stream().filter(batch -> batch.producerId() == producerId).toList();
  }

  EpochEnd findEpochEnd(int leaderEpoch) {
    return batches.reversed().stream()
        .filter(batch -> batch.leaderEpoch() <= leaderEpoch && batch.getEndOffset() >= startOffset)
        .findFirst()
        .map(batch -> new EpochEnd(batch.leaderEpoch(), batch.getEndOffset()))
        .orElse(new EpochEnd(ReadableLog.NO_EPOCH, startOffset));
  }

  TimestampSearch findOffsetByTimestamp(long timestampMillis) {
    return listCommittedRecords().stream()
        .filter(found -> found.timestampMillis() >= timestampMillis)
        .map(TimestampSearch.class::cast)
        .findFirst()
        .orElse(new TimestampSearch.NotFound());
  }

  TimestampSearch findMaxTimestamp() {
    return findOffsetByTimestamp(
        listCommittedRecords().stream()
            .mapToLong(TimestampSearch.Found::timestampMillis)
            .max()
            .orElse(0));
  }

  /** Returns the correct answers to a retry of {@code batch}, which is in the log. */
  List<SequenceCheck> listRetryAnswers(TestBatch batch) {
    List<TestBatch> history = selectBatchesOf(batch.producerId());
    if (batch.producerEpoch() < history.getLast().producerEpoch()) {
      return List.of(new SequenceCheck.StaleEpoch());
    }
    SequenceCheck duplicate =
        new SequenceCheck.Duplicate(
            batch.baseOffset(), batch.getEndOffset(), Collections.max(batch.timestamps()));
    return history.indexOf(batch) >= history.size() - 5 || batch.getEndOffset() > highWatermark
        ? List.of(duplicate)
        : List.of(duplicate, new SequenceCheck.OldDuplicate(), new SequenceCheck.OutOfOrder());
  }

  private List<TimestampSearch.Found> listCommittedRecords() {
    return selectBatches(startOffset, highWatermark).stream()
        .flatMap(
            batch ->
                IntStream.range(0, batch.timestamps().size())
                    .mapToObj(
                        index ->
                            new TimestampSearch.Found(
                                batch.baseOffset() + index,
                                batch.timestamps().get(index),
                                batch.leaderEpoch())))
        .filter(found -> found.offset() >= startOffset)
        .toList();
  }
}
