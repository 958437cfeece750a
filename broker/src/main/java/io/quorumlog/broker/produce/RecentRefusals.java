package io.quorumlog.broker.produce;

import io.quorumlog.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;

/**
 * Hides the sequence gaps that this broker caused. If it refuses a batch retriably and can append
 * again when the producer's next pipelined batch arrives, that batch is out of order. librdkafka
 * reacts to a sequence error by raising its epoch and resending the unacknowledged batches of all
 * partitions, which duplicates those that were stored. So the later batch gets a retriable error
 * too.
 */
final class RecentRefusals {
  /** How long after a refusal a gap is attributed to it. A client retries much sooner. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Beyond this, the oldest refusal is forgotten. */
  private static final int MAX_ENTRY_COUNT = 65_536;

  private record StreamKey(
      String topicName, int partitionIndex, long producerId, short producerEpoch) {}

  private record Refusal(int firstRefusedSequence, long expiryNanos) {}

  private final EventLoop loop;

  /** In order of expiry. */
  private final LinkedHashMap<StreamKey, Refusal> refusals = new LinkedHashMap<>();

  RecentRefusals(EventLoop loop) {
    this.loop = loop;
  }

  /** Notes that {@code append} failed with {@code error}, and returns the error to report. */
  Errors translateError(PartitionAppend append, Errors error) {
    if (append.producerId < 0) {
      return error;
    }
    long nowNanos = loop.getNanos();
    while (!refusals.isEmpty()
        && (refusals.size() >= MAX_ENTRY_COUNT
            || refusals.firstEntry().getValue().expiryNanos() <= nowNanos)) {
      refusals.pollFirstEntry();
    }
    StreamKey key =
        new StreamKey(
            append.topicName, append.partitionIndex, append.producerId, append.producerEpoch);
    Refusal earlier = refusals.get(key);
    if (error.exception() instanceof RetriableException) {
      refusals.putLast(
          key,
          new Refusal(
              earlier == null ? append.baseSequence : earlier.firstRefusedSequence(),
              nowNanos + RETENTION_NANOS));
    } else if ((error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER || error == Errors.UNKNOWN_PRODUCER_ID)
        && earlier != null
        && earlier.firstRefusedSequence() != append.baseSequence) {
      append.errorMessage =
          "an earlier batch of this producer was refused and must be retried first";
      // Clients retry this without refreshing their metadata, and know that nothing was stored.
      return Errors.NOT_ENOUGH_REPLICAS;
    }
    return error;
  }
}
