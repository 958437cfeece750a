package io.quorumlog.broker.produce;

import io.quorumlog.common.Timing;
import io.quorumlog.replication.Replica;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Tells a gap in a producer's sequence that a retry will fill from one that is permanent.
 *
 * <p>If this or an earlier leader refuses a batch, the producer's next pipelined batch is out of
 * order. librdkafka reacts to a sequence error by raising its epoch and resending the
 * unacknowledged batches of all partitions, which duplicates those that were stored. So a gap first
 * gets a retriable error. Clients retry in sequence order: a batch that keeps returning, with no
 * earlier one in between, is the producer's oldest pending batch, and its gap is permanent. That
 * need not be the first batch that met the gap, which the producer may have given up.
 */
final class SequenceGaps {
  /** How often a batch is refused retriably. Clients that limit retries allow 3 by default. */
  private static final int RETRIABLE_REFUSAL_COUNT = 2;

  /** Beyond this, the oldest gap is forgotten. */
  private static final int MAX_ENTRY_COUNT = 65_536;

  /**
   * The refusals of one stream.
   *
   * @param topicId the topic of the refusals. One that is created with its name has other gaps.
   * @param leaderEpoch the epoch of the refusals. After it, another leader may fill the gap.
   * @param baseSequence the earliest batch that has met the gap
   * @param refusalCount how often that batch was refused
   * @param lastSequence the batch that was refused last
   * @param laterRetryCount how often the producer has gone back to a later batch than the earliest
   *     since that was last refused
   */
  private record Gap(
      @Nullable UUID topicId,
      int leaderEpoch,
      int baseSequence,
      int refusalCount,
      int lastSequence,
      int laterRetryCount) {
    boolean isObsoleteFor(PartitionAppend append) {
      return leaderEpoch < append.leaderEpoch
          || (append.topicId != null && !append.topicId.equals(topicId));
    }

    /** Returns whether the producer has gone back to {@code sequence} to retry from there. */
    boolean startsRetry(int sequence) {
      return !isAfter(sequence, lastSequence);
    }

    Gap addRefusal(int sequence) {
      if (isAfter(sequence, baseSequence)) {
        return new Gap(
            topicId,
            leaderEpoch,
            baseSequence,
            refusalCount,
            sequence,
            laterRetryCount + (startsRetry(sequence) ? 1 : 0));
      }
      return new Gap(
          topicId,
          leaderEpoch,
          sequence,
          sequence == baseSequence ? refusalCount + 1 : 1,
          sequence,
          0);
    }
  }

  /**
   * In order of the last refusal. Entries do not expire, because a producer with few retries needs
   * several batches to reach the final error, however rarely it sends one.
   */
  private final LinkedHashMap<StreamKey, Gap> gaps = new LinkedHashMap<>();

  /** When each stream last had an error, oldest first. */
  private final LinkedHashMap<StreamKey, Long> errorNanosByStream = new LinkedHashMap<>();

  private final LongSupplier clock;

  /** For how long after its refusal a batch may still be retried. */
  private final long retryPeriodNanos;

  /** Until then, an error that was forgotten for lack of space may be followed by a retry. */
  private long forgottenRetryEndNanos = Long.MIN_VALUE;

  SequenceGaps(LongSupplier clock, Duration producerExpiration) {
    this.clock = clock;
    retryPeriodNanos =
        TimeUnit.MILLISECONDS.toNanos(
            Math.min(producerExpiration.toMillis(), Timing.PRODUCER_RETRY_PERIOD_MILLIS));
  }

  /**
   * Implements {@link Replica.AppendCallback#resumesAtOnce}. A refusal would make some clients fail
   * or reorder their batches after each long pause, without any fault.
   */
  boolean resumesAtOnce(PartitionAppend append, long leadershipNanos) {
    long nowNanos = clock.getAsLong();
    Long errorNanos = errorNanosByStream.get(new StreamKey(append));
    return leadershipNanos >= retryPeriodNanos
        && nowNanos >= forgottenRetryEndNanos
        && (errorNanos == null || nowNanos - errorNanos >= retryPeriodNanos)
        && !append.request.context.followsReplacedProduce();
  }

  private void recordError(PartitionAppend append) {
    errorNanosByStream.putLast(new StreamKey(append), clock.getAsLong());
    if (errorNanosByStream.size() > MAX_ENTRY_COUNT) {
      forgottenRetryEndNanos = errorNanosByStream.pollFirstEntry().getValue() + retryPeriodNanos;
    }
  }

  boolean isOldestPendingBatch(PartitionAppend append) {
    Gap gap = findGap(append);
    if (gap == null) {
      return false;
    }
    return isAfter(append.baseSequence, gap.baseSequence())
        ? gap.startsRetry(append.baseSequence) && gap.laterRetryCount() >= RETRIABLE_REFUSAL_COUNT
        : append.baseSequence == gap.baseSequence()
            && gap.refusalCount() >= RETRIABLE_REFUSAL_COUNT;
  }

  /** Notes that {@code append} ended with {@code error}, and returns the error to report. */
  Errors translateError(PartitionAppend append, Errors error) {
    if (error != Errors.NONE && append.producerId >= 0) {
      recordError(append);
    }
    Gap gap = findGap(append);
    if (error != Errors.OUT_OF_ORDER_SEQUENCE_NUMBER) {
      if (gap != null
          && (error == Errors.NONE || !isAfter(append.baseSequence, gap.baseSequence()))) {
        gaps.remove(new StreamKey(append));
      } else if (gap != null && gap.startsRetry(append.baseSequence)) {
        // The producer still has this batch, so the batches after it are not its oldest.
        putGap(
            append,
            new Gap(
                gap.topicId(),
                gap.leaderEpoch(),
                gap.baseSequence(),
                gap.refusalCount(),
                append.baseSequence,
                0));
      }
      return error;
    }
    boolean isPermanent = isOldestPendingBatch(append);
    putGap(
        append,
        gap == null
            ? new Gap(
                append.topicId, append.leaderEpoch, append.baseSequence, 1, append.baseSequence, 0)
            : gap.addRefusal(append.baseSequence));
    if (isPermanent) {
      return error;
    }
    append.errorMessage =
        "baseSequence=%d leaves a gap: retry this producer's earlier batches first"
            .formatted(append.baseSequence);
    // Clients retry this without refreshing their metadata, and know that nothing was stored.
    return Errors.NOT_ENOUGH_REPLICAS;
  }

  private @Nullable Gap findGap(PartitionAppend append) {
    Gap gap = gaps.isEmpty() ? null : gaps.get(new StreamKey(append));
    return gap == null || gap.isObsoleteFor(append) ? null : gap;
  }

  private void putGap(PartitionAppend append, Gap gap) {
    gaps.putLast(new StreamKey(append), gap);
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
