package io.quorumlog.common;

/**
 * The outcome of one transaction, which its coordinator has committed and sends to each partition.
 *
 * @param producerEpoch that of the transaction's batches, or the next one, which fences them
 * @param transactionNumber counts the producer's transactions, and may wrap around. It identifies a
 *     repeated or delayed marker, and is stored where Kafka has the coordinator epoch.
 */
public record TransactionMarker(
    long producerId, short producerEpoch, int transactionNumber, boolean isCommit) {

  /**
   * Returns whether a batch or marker of this producer, with {@code epoch} and {@code number},
   * belongs to a later transaction than this marker.
   */
  public boolean precedes(short epoch, int number) {
    return epoch > producerEpoch || (epoch == producerEpoch && number - transactionNumber > 0);
  }
}
