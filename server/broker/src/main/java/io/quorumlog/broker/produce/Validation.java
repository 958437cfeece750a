package io.quorumlog.broker.produce;

import org.apache.kafka.common.protocol.Errors;

/** The result of checking a produced batch. It does not depend on the topic. */
sealed interface Validation {
  /**
   * The batch is well formed.
   *
   * @param minTimestampMillis {@link Long#MAX_VALUE} if no record has a timestamp
   */
  record Valid(boolean hasNullKey, long minTimestampMillis, long maxTimestampMillis)
      implements Validation {}

  /** The batch is refused, with a message for the client. */
  record Invalid(Errors error, String message) implements Validation {}
}
