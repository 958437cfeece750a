package io.quorumlog.coordinator.transaction;

import io.quorumlog.common.PartitionId;
import io.quorumlog.protocol.RequestContext;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;

/** Asks a producer's coordinator whether it will send a marker to a partition (KIP-890). */
@FunctionalInterface
public interface TransactionVerifier {
  /**
   * A producer's claim to have an open transaction.
   *
   * @param addsParticipant whether the request also adds its partition or group to the transaction,
   *     and begins one if necessary, as in {@code transaction.version=2}
   */
  record Claim(
      String transactionalId, long producerId, short producerEpoch, boolean addsParticipant) {}

  /**
   * The coordinator's answer.
   *
   * @param error NONE, INVALID_TXN_STATE, INVALID_PRODUCER_ID_MAPPING, INVALID_PRODUCER_EPOCH, or
   *     COORDINATOR_NOT_AVAILABLE for every retriable failure
   * @param transactionNumber with NONE, the number of the marker that ends the transaction. That
   *     marker may have arrived already.
   */
  record Verification(Errors error, int transactionNumber) {}

  /**
   * Calls {@code callback} in a later task, within a bounded time.
   *
   * @param context that of the batch's request
   * @param takeoverNanos when this broker became the partition's leader
   */
  void verifyPartition(
      Claim claim,
      PartitionId partitionId,
      RequestContext context,
      long takeoverNanos,
      Consumer<Verification> callback);
}
