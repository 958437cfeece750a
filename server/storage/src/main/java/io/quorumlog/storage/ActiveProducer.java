package io.quorumlog.storage;

/**
 * A producer's last batch in one log, for an operator.
 *
 * @param transactionOffset the first offset of its open transaction, or -1
 */
public record ActiveProducer(
    long producerId,
    short producerEpoch,
    int lastSequence,
    long lastTimestampMillis,
    long endOffset,
    long transactionOffset) {

  public ActiveProducer withTransaction(OpenTransaction open) {
    return new ActiveProducer(
        producerId,
        open.producerEpoch(),
        lastSequence,
        lastTimestampMillis,
        endOffset,
        open.firstOffset());
  }
}
