package io.quorumlog.broker.produce;

import org.jspecify.annotations.Nullable;

/**
 * Bounds the copies of batches in a queue.
 *
 * <p>KafkaJS repeats all batches of a request if one is refused, so a request that is larger than
 * the limit would never succeed. One of its requests at a time may therefore exceed the limit.
 */
final class BatchQueueLimit {
  private final long maxBytes;
  private long queuedBytes;
  private @Nullable PendingProduce exemptRequest;

  BatchQueueLimit(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns whether a batch of {@code request} may be queued. */
  boolean admitBatch(PendingProduce request) {
    if (queuedBytes < maxBytes) {
      return true;
    }
    if (exemptRequest == null && request.context.getClientBehavior().repeatsWholeRequest()) {
      exemptRequest = request;
    }
    return request.equals(exemptRequest);
  }

  /** A negative {@code sizeBytes} releases that much. */
  void addBytes(long sizeBytes) {
    queuedBytes += sizeBytes;
    if (queuedBytes < maxBytes) {
      exemptRequest = null;
    }
  }

  long getQueuedBytes() {
    return queuedBytes;
  }
}
