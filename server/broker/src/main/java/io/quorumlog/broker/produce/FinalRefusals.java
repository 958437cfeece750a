package io.quorumlog.broker.produce;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;

/**
 * Withholds a final error from an idempotent Java producer until the batch is its oldest pending
 * one.
 *
 * <p>After a final error, that producer raises its epoch and renumbers the partition's other
 * pending batches. An earlier one that was stored, here or by the previous leader, would be stored
 * again. A batch is the oldest if all earlier ones of its epoch have had their final result on its
 * connection. Otherwise its first attempt gets a retriable error, and the producer retries only its
 * oldest batch.
 */
final class FinalRefusals {
  /** Beyond this, the oldest stream or batch is forgotten, and a refusal needs one more attempt. */
  private static final int MAX_ENTRY_COUNT = 8192;

  private record BatchKey(StreamKey stream, int baseSequence) {}

  /** The batches of one epoch, while all of them arrive in sequence on one connection. */
  static final class BatchStream {
    private final long connectionOpenNanos;

    /** From the oldest batch that has no result. */
    private final ArrayDeque<PartitionAppend> appends = new ArrayDeque<>(1);

    private int nextSequence;
    private boolean awaitsRetry;

    private BatchStream(long connectionOpenNanos) {
      this.connectionOpenNanos = connectionOpenNanos;
    }
  }

  private final SequencedMap<StreamKey, BatchStream> streams = new LinkedHashMap<>();
  private final SequencedSet<BatchKey> refusedBatches = new LinkedHashSet<>();

  /** Notes the arrival of {@code append}, whose producer fields have been read. */
  void addBatch(PartitionAppend append) {
    if (!isFromIdempotentJavaProducer(append)) {
      return;
    }
    var key = new StreamKey(append);
    long connectionOpenNanos = append.request.context.getConnectionOpenNanos();
    if (append.baseSequence == 0) {
      streams.putLast(key, new BatchStream(connectionOpenNanos));
      if (streams.size() > MAX_ENTRY_COUNT) {
        streams.pollFirstEntry();
      }
    }
    BatchStream stream = streams.get(key);
    if (stream == null) {
      return;
    }
    if (stream.connectionOpenNanos != connectionOpenNanos
        || stream.nextSequence != append.baseSequence) {
      streams.remove(key);
      return;
    }
    stream.nextSequence += append.recordCount;
    stream.appends.addLast(append);
    append.stream = stream;
  }

  /**
   * Passes the result of {@code append} to its request. A final error waits for the results of the
   * earlier batches, and may be replaced.
   */
  void reportResult(PartitionAppend append) {
    BatchStream stream = append.stream;
    if (!hasFinalError(append) || !isFromIdempotentJavaProducer(append)) {
      // A request that has timed out has already reported a retriable error.
      append.awaitsRetry = append.error != Errors.NONE || append.request.isFinished();
      append.request.handleAppendCompletion();
    } else if (stream == null) {
      reportFinalError(append, false);
    } else {
      append.withheldError = append.error;
      append.error = Errors.REQUEST_TIMED_OUT;
    }
    append.hasResult = true;
    while (stream != null && !stream.appends.isEmpty() && stream.appends.getFirst().hasResult) {
      PartitionAppend oldest = stream.appends.removeFirst();
      stream.awaitsRetry |= oldest.awaitsRetry;
      if (oldest.withheldError != null) {
        stream.awaitsRetry |= oldest.request.isFinished();
        oldest.error = oldest.withheldError;
        reportFinalError(oldest, !stream.awaitsRetry);
      }
    }
  }

  private void reportFinalError(PartitionAppend append, boolean isOldest) {
    var key = new BatchKey(new StreamKey(append), append.baseSequence);
    if (!refusedBatches.remove(key) && !isOldest) {
      refusedBatches.addLast(key);
      if (refusedBatches.size() > MAX_ENTRY_COUNT) {
        refusedBatches.removeFirst();
      }
      append.recordErrors = List.of();
      append.errorMessage =
          "baseSequence=%d will get %s: retry this producer's earlier batches first"
              .formatted(append.baseSequence, append.error);
      append.error = Errors.NOT_ENOUGH_REPLICAS;
    }
    append.request.handleAppendCompletion();
  }

  private static boolean isFromIdempotentJavaProducer(PartitionAppend append) {
    return append.producerId >= 0
        && append.request.context.getClientBehavior().renumbersBatchesInFlight();
  }

  private static boolean hasFinalError(PartitionAppend append) {
    return switch (append.error) {
      // SequenceGaps reports a gap only for the oldest pending batch.
      case NONE, DUPLICATE_SEQUENCE_NUMBER, OUT_OF_ORDER_SEQUENCE_NUMBER -> false;
      // The producer splits a batch of several records, and keeps their sequence numbers.
      case MESSAGE_TOO_LARGE -> append.recordCount == 1;
      default -> !(append.error.exception() instanceof RetriableException);
    };
  }
}
