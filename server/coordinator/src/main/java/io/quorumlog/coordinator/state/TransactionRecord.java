package io.quorumlog.coordinator.state;

import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireTag;

/** One atomic change to the transactional ids of an offsets partition. */
public sealed interface TransactionRecord extends OffsetsLogRecord {
  /** Creates or replaces the state of a transactional id. */
  @WireTag(20)
  @Since(6)
  record SetTransaction(StoredTransaction transaction) implements TransactionRecord {}

  /** Extends an ongoing transaction. */
  @WireTag(21)
  @Since(6)
  record AddParticipants(String transactionalId, Participants participants)
      implements TransactionRecord {}

  /**
   * Adds {@code elapsedMillis} to the time since each id's last change, and removes the ids without
   * an open transaction for which it has reached {@code expirationMillis}.
   */
  @WireTag(22)
  @Since(6)
  record AgeTransactionalIds(long elapsedMillis, long expirationMillis)
      implements TransactionRecord {}
}
