package io.quorumlog.storage;

import io.quorumlog.common.TransactionMarker;
import org.jspecify.annotations.Nullable;

/**
 * A transaction that has batches in a log, and no marker after them.
 *
 * @param openMillis the store's running time when it learned of the transaction
 * @param previousMarker the producer's last marker before {@code firstOffset}, if it had one
 * @param isAborted whether a snapshot has shown an abort marker that the log has never reached
 */
public record OpenTransaction(
    long producerId,
    short producerEpoch,
    long firstOffset,
    long openMillis,
    @Nullable TransactionMarker previousMarker,
    boolean isAborted) {

  /** Returns a marker that aborts this transaction, and leaves its coordinator's marker valid. */
  public TransactionMarker createForcedAbort() {
    return new TransactionMarker(
        producerId,
        producerEpoch,
        previousMarker == null ? -1 : previousMarker.transactionNumber(),
        /* isCommit= */ false);
  }

  public OpenTransaction withOpenMillis(long newOpenMillis) {
    return new OpenTransaction(
        producerId, producerEpoch, firstOffset, newOpenMillis, previousMarker, isAborted);
  }
}
