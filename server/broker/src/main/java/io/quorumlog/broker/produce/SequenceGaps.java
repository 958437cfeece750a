package io.quorumlog.broker.produce;

import io.quorumlog.common.Timing;
import io.quorumlog.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Tells a gap in a producer's sequence that a retry will fill from one that is permanent.
 *
 * <p>If this or an earlier leader refuses a batch, the producer's next pipelined batch is out of
 * order. librdkafka reacts to a sequence error by raising its epoch and resending the
 * unacknowledged batches of all partitions, which duplicates those that were stored. So a gap first
 * gets a retriable error. Clients retry in sequence order: a batch that keeps returning, with no
 * earlier one in between, is the producer's oldest pending batch, and its gap is permanent.
 */
final class SequenceGaps {
  /** How often a batch is refused retriably. Clients that limit retries allow 3 by default. */
  private static final int RETRIABLE_REFUSAL_COUNT = 2;

  /** Beyond this, the oldest gap is forgotten. */
  private static final int MAX_ENTRY_COUNT = 65_536;

  private record StreamKey(
      String topicName, int partitionIndex, long producerId, short producerEpoch) {
    StreamKey(PartitionAppend append) {
      this(append.topicName, append.partitionIndex, append.producerId, append.producerEpoch);
    }
  }

  /** The earliest batch of a stream that has met a gap. */
  private record Gap(int baseSequence, int refusalCount, long expiryNanos) {}

  private final EventLoop loop;

  /** In order of expiry. */
  private final LinkedHashMap<StreamKey, Gap> gaps = new LinkedHashMap<>();

  SequenceGaps(EventLoop loop) {
    this.loop = loop;
  }

  boolean isOldestPendingBatch(PartitionAppend append) {
    Gap gap = findGap(append);
    return gap != null
        && gap.baseSequence() == append.baseSequence
        && gap.refusalCount() >= RETRIABLE_REFUSAL_COUNT;
  }

  /** Notes that {@code append} ended with {@code error}, and returns the error to report. */
  Errors translateError(PartitionAppend append, Errors error) {
    Gap gap = findGap(append);
    boolean followsGap = gap != null && isAfter(append.baseSequence, gap.baseSequence());
    if (error != Errors.OUT_OF_ORDER_SEQUENCE_NUMBER) {
      if (gap != null && !followsGap) {
        gaps.remove(new StreamKey(append));
      }
      return error;
    }
    if (isOldestPendingBatch(append)) {
      return error;
    }
    if (!followsGap) {
      boolean isRetry = gap != null && gap.baseSequence() == append.baseSequence;
      addGap(append, gap != null && isRetry ? gap.refusalCount() + 1 : 1);
    }
    append.errorMessage =
        "baseSequence=%d leaves a gap: retry this producer's earlier batches first"
            .formatted(append.baseSequence);
    // Clients retry this without refreshing their metadata, and know that nothing was stored.
    return Errors.NOT_ENOUGH_REPLICAS;
  }

  private @Nullable Gap findGap(PartitionAppend append) {
    while (!gaps.isEmpty() && gaps.firstEntry().getValue().expiryNanos() <= loop.getNanos()) {
      gaps.pollFirstEntry();
    }
    return gaps.isEmpty() ? null : gaps.get(new StreamKey(append));
  }

  private void addGap(PartitionAppend append, int refusalCount) {
    gaps.putLast(
        new StreamKey(append),
        new Gap(
            append.baseSequence,
            refusalCount,
            loop.getNanos() + TimeUnit.MILLISECONDS.toNanos(Timing.PRODUCER_RETRY_PERIOD_MILLIS)));
    if (gaps.size() > MAX_ENTRY_COUNT) {
      gaps.pollFirstEntry();
    }
  }

  /** Sequences wrap from 2^31-1 to 0. */
  private static boolean isAfter(int sequence, int otherSequence) {
    int distance = (sequence - otherSequence) & Integer.MAX_VALUE;
    return distance > 0 && distance < Integer.MAX_VALUE / 2;
  }
}
