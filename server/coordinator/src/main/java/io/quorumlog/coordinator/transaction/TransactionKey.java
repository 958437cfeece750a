package io.quorumlog.coordinator.transaction;

import io.quorumlog.common.TransactionMarker;
import io.quorumlog.coordinator.state.StoredGroup;
import io.quorumlog.replication.Replica;
import io.quorumlog.storage.OpenTransaction;
import io.quorumlog.storage.ReadableLog;

/**
 * Identifies one transaction to its participants. If it began below the feature level at which a
 * transaction of the original protocol always follows its predecessor's marker, a later one can
 * pass for it.
 *
 * @param sharesEpoch whether other transactions may have {@code producerEpoch}, as in the original
 *     protocol
 */
public record TransactionKey(
    long producerId, short producerEpoch, int transactionNumber, boolean sharesEpoch) {

  /**
   * Returns whether {@code log} shows that a commit request with this epoch is for this
   * transaction, and would commit its batches.
   */
  boolean isCommittableIn(ReadableLog log) {
    OpenTransaction open = log.findOpenTransaction(producerId);
    if (open != null) {
      // A resumed producer ends a transaction of version 2 as if its epoch were shared. That one
      // may follow any earlier marker.
      return open.producerEpoch() == producerEpoch && compareTransaction(open) <= 0;
    }
    // With a shared epoch, the producer may have begun its next transaction elsewhere.
    return !sharesEpoch
        && new TransactionMarker(
                producerId, (short) (producerEpoch + 1), transactionNumber, /* isCommit= */ true)
            .equals(log.findLastMarker(producerId));
  }

  /**
   * Returns whether {@code replica} has open batches of this transaction or of a later one. Only a
   * follower can lag behind the marker of an earlier one.
   */
  boolean hasReached(Replica replica) {
    OpenTransaction open = replica.getLog().findOpenTransaction(producerId);
    return open != null && (replica.isLeader() || compareTransaction(open) >= 0);
  }

  boolean isCommittableIn(StoredGroup group) {
    return group.listAbortMarkers().stream()
        .anyMatch(
            marker ->
                marker.producerId() == producerId
                    && marker.transactionNumber() == transactionNumber);
  }

  /** Returns whether {@code group} has pending offsets of this transaction or of a later one. */
  boolean hasReached(StoredGroup group) {
    return group.hasPendingOffsets(producerId)
        && group.listAbortMarkers().stream()
            .anyMatch(
                marker ->
                    marker.producerId() == producerId
                        && marker.transactionNumber() - transactionNumber >= 0);
  }

  /** Returns a positive value if {@code open} is a later transaction, and 0 if it is this one. */
  private int compareTransaction(OpenTransaction open) {
    if (open.producerEpoch() != producerEpoch || !sharesEpoch) {
      return open.producerEpoch() - producerEpoch;
    }
    TransactionMarker previous = open.previousMarker();
    return (previous == null ? 0 : previous.transactionNumber()) + 1 - transactionNumber;
  }
}
