package io.quorumlog.replication;

import org.jspecify.annotations.Nullable;

/**
 * Bounds the copies of batches in a queue.
 *
 * <p>KafkaJS repeats all batches of a request if one is refused, so a request that is larger than
 * the limit would never succeed. One of its requests at a time may therefore exceed the limit.
 */
public final class BatchQueueLimit {
  private final long maxBytes;
  private long queuedBytes;
  private @Nullable Object exemptRequest;

  public BatchQueueLimit(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Returns whether the batch of {@code append} may be queued. */
  public boolean admitBatch(Replica.AppendCallback append) {
    if (queuedBytes < maxBytes) {
      return true;
    }
    Object request = append.getIndivisibleRequest();
    if (exemptRequest == null) {
      exemptRequest = request;
    }
    return request != null && request.equals(exemptRequest);
  }

  /** A negative {@code sizeBytes} releases that much. */
  public void addBytes(long sizeBytes) {
    queuedBytes += sizeBytes;
    if (queuedBytes < maxBytes) {
      exemptRequest = null;
    }
  }

  public long getQueuedBytes() {
    return queuedBytes;
  }
}
