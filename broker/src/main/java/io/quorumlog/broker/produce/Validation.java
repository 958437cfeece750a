package io.quorumlog.broker.produce;

import org.apache.kafka.common.protocol.Errors;

/** The result of checking a produced batch. It does not depend on the topic. */
sealed interface Validation {
  /** The batch is well formed. */
  enum Valid implements Validation {
    ALL_RECORDS_HAVE_KEYS,
    SOME_RECORD_HAS_NO_KEY
  }

  /** The batch is refused, with a message for the client. */
  record Invalid(Errors error, String message) implements Validation {}
}
