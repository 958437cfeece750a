package io.quorumlog.broker.produce;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.broker.request.LeaderHint;
import io.quorumlog.common.InvariantViolationException;
import io.quorumlog.common.PartitionId;
import io.quorumlog.coordinator.transaction.TransactionVerifier;
import io.quorumlog.replication.Replica;
import io.quorumlog.storage.BatchHeader;
import io.quorumlog.storage.PartitionLog.SequenceCheck;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.ObjIntConsumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One batch of a Produce request, and its outcome. */
final class PartitionAppend implements Replica.AppendCallback {
  private static final int FIRST_ABORTABLE_ERROR_VERSION = 11;

  /** Transactional producers use it only with {@code transaction.version=2}. */
  private static final int FIRST_IMPLICIT_ADD_VERSION = 12;

  final PendingProduce request;

  /** Empty if {@link #requestedTopicId} is unknown. */
  final String topicName;

  /** Null if the request identifies its topics by name. */
  final @Nullable UUID requestedTopicId;

  final int partitionIndex;

  // The response fields. They describe a timeout until the append completes.
  Errors error = Errors.REQUEST_TIMED_OUT;
  @Nullable String errorMessage;
  List<RecordRules.RecordError> recordErrors = List.of();
  long baseOffset = -1;
  long logAppendTimeMillis = -1;
  long logStartOffset = -1;
  @Nullable LeaderHint leaderHint;

  // From the batch header, if it is complete.
  long producerId = -1;
  short producerEpoch;
  int baseSequence;
  int recordCount;
  boolean isTransactional;

  /** Whether the batch has overtaken an earlier one, which its producer may still retry. */
  boolean hasTransientGap;

  /** The epoch of the leader that the batch has reached, or -1. */
  int leaderEpoch = -1;

  /** The topic of the leader that the batch has reached, or null. */
  @Nullable UUID topicId;

  // Managed by FinalRefusals.
  FinalRefusals.@Nullable BatchStream stream;
  @Nullable Errors withheldError;
  boolean hasResult;
  boolean awaitsRetry;

  /** Set if the producer may have given the batch's sequence numbers to another batch before. */
  RetryComparisons.@Nullable Comparison comparison;

  boolean usesLogAppendTime;

  /** The result unless the leader finds that the batch is a duplicate. */
  private @Nullable Refusal pendingRefusal;

  private record Refusal(Validation.Invalid cause, List<RecordRules.RecordError> recordErrors) {}

  PartitionAppend(
      PendingProduce request,
      String topicName,
      @Nullable UUID requestedTopicId,
      int partitionIndex) {
    this.request = request;
    this.topicName = topicName;
    this.requestedTopicId = requestedTopicId;
    this.partitionIndex = partitionIndex;
  }

  boolean hasSameTopic(PartitionAppend other) {
    return requestedTopicId == null
        ? topicName.equals(other.topicName)
        : requestedTopicId.equals(other.requestedTopicId);
  }

  void readProducerFields(ByteBuffer batch) {
    if (batch.limit() < BatchHeader.SIZE_BYTES) {
      return;
    }
    isTransactional = BatchValidator.isTransactional(batch);
    recordCount = batch.getInt(BatchHeader.RECORD_COUNT);
    producerId = batch.getLong(BatchHeader.PRODUCER_ID);
    producerEpoch = batch.getShort(BatchHeader.PRODUCER_EPOCH);
    baseSequence = batch.getInt(BatchHeader.BASE_SEQUENCE);
  }

  /** A transactional producer may restart its sequence in each transaction, with a new epoch. */
  boolean mayStartProducer() {
    return producerId >= 0 && (!isTransactional || producerEpoch == 0);
  }

  /** Passes {@code batch} to {@code leader}. It is fully validated, or has a pending refusal. */
  void appendTo(Replica leader, ByteBuffer batch, boolean usesLogAppendTime) {
    this.usesLogAppendTime = usesLogAppendTime;
    submitToLeader(leader, batch);
  }

  /** Continues {@link #appendTo}, or repeats it after a comparison. */
  void submitToLeader(Replica leader, ByteBuffer batch) {
    leaderEpoch = leader.getLeaderEpoch();
    topicId = leader.getPartitionId().topicId();
    logStartOffset = leader.getLog().getEarliestOffset();
    try {
      leader.appendBatch(Unpooled.wrappedBuffer(batch), this);
    } catch (RuntimeException | StackOverflowError e) {
      throw new InvariantViolationException(
          "a failed append may have left partition %s half changed: %s"
              .formatted(leader.getPartitionId(), e),
          e);
    }
  }

  void refuseBatch(Errors error, @Nullable String message) {
    errorMessage = message;
    completeAppend(error, -1, -1);
  }

  /**
   * Refuses a batch whose sequence numbers are in the log, but whose records may not be. No retry
   * can change that, so the error is final at once.
   */
  void refuseUnprovenDuplicate() {
    errorMessage =
        "a stored batch also has baseSequence=%d, and may have other records"
            .formatted(baseSequence);
    error = Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
    request.lastError = error;
    request.finalRefusals.reportResult(this);
  }

  /**
   * Refuses {@code batch}, whose header is valid, unless an earlier attempt has stored it. The
   * clock, the topic's configuration and the broker's limits may all have changed since then.
   */
  void refuseUnlessDuplicate(
      Replica leader,
      ByteBuffer batch,
      boolean usesLogAppendTime,
      Validation.Invalid cause,
      List<RecordRules.RecordError> recordErrors) {
    pendingRefusal = new Refusal(cause, recordErrors);
    if (producerId < 0) {
      completeAppend(cause.error(), -1, -1);
    } else if (leader.isLeader()) {
      appendTo(leader, batch, usesLogAppendTime);
    } else {
      refuseBatch(Errors.NOT_LEADER_OR_FOLLOWER, null);
    }
  }

  @Override
  public Errors getNewBatchError() {
    return pendingRefusal == null ? Errors.NONE : pendingRefusal.cause().error();
  }

  @Override
  public @Nullable Object getIndivisibleRequest() {
    return request.context.getClientBehavior().repeatsWholeRequest() ? request : null;
  }

  @Override
  public boolean isOldestPendingBatch() {
    return request.sequenceGaps.isOldestPendingBatch(this);
  }

  @Override
  public boolean resumesAtOnce(long leadershipNanos) {
    return request.sequenceGaps.resumesAtOnce(this, leadershipNanos);
  }

  /**
   * After a final error in any partition, librdkafka waits for its requests in flight, raises its
   * epoch, and renumbers the batches that await a retry. A stored one would be stored again. So
   * would that of KafkaJS, which gives a failed batch's sequence to a concurrent one. Only the Java
   * producer is known to repeat the batch unchanged.
   */
  @Override
  public boolean waitsBelowMinIsr() {
    return producerId >= 0 && !request.context.getClientBehavior().retriesBatchUnchanged();
  }

  @Override
  public void verifyTransaction(long takeoverNanos, ObjIntConsumer<Errors> callback) {
    var claim =
        new TransactionVerifier.Claim(
            Objects.requireNonNull(request.transactionalId),
            producerId,
            producerEpoch,
            /* addsParticipant= */ restartsSequencePerTransaction());
    request.transactionVerifier.verifyPartition(
        claim,
        new PartitionId(Objects.requireNonNull(topicId), partitionIndex),
        request.context,
        takeoverNanos,
        verification ->
            callback.accept(
                // Producers do not retry the coordinators' errors in a Produce response.
                verification.error() == Errors.COORDINATOR_NOT_AVAILABLE
                    ? Errors.NOT_ENOUGH_REPLICAS
                    : verification.error(),
                verification.transactionNumber()));
  }

  @Override
  public boolean restartsSequencePerTransaction() {
    return isTransactional && request.context.getApiVersion() >= FIRST_IMPLICIT_ADD_VERSION;
  }

  @Override
  public boolean startComparison(ByteBuf batch, SequenceCheck.Duplicate stored) {
    return comparison != null && comparison.startComparison(batch, stored);
  }

  @Override
  public Set<Long> getDifferentBatchOffsets() {
    return comparison == null ? Set.of() : comparison.differentBatchOffsets;
  }

  @Override
  public void completeAppend(Errors error, long baseOffset, long maxTimestampMillis) {
    if (error == Errors.DUPLICATE_SEQUENCE_NUMBER && comparison != null) {
      // The original's offset is unknown, so its records cannot be compared.
      refuseUnprovenDuplicate();
      return;
    }
    if (pendingRefusal != null && error == pendingRefusal.cause().error()) {
      errorMessage = pendingRefusal.cause().message();
      recordErrors = pendingRefusal.recordErrors();
    } else if (error == Errors.POLICY_VIOLATION) {
      errorMessage =
          "a replica has no memory for another transaction: end open ones, delete old records or enlarge its broker's heap";
    } else if (error == Errors.INVALID_TXN_STATE) {
      errorMessage =
          "the batch is not a part of the ongoing transaction of producerId=%d"
              .formatted(producerId);
    }
    this.error =
        request.sequenceGaps.translateError(
            this,
            error == Errors.INVALID_TXN_STATE
                    && isTransactional
                    && request.context.getApiVersion() >= FIRST_ABORTABLE_ERROR_VERSION
                ? Errors.TRANSACTION_ABORTABLE
                : error);
    hasTransientGap = error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER && this.error != error;
    if (error == Errors.NONE) {
      this.baseOffset = baseOffset;
      logAppendTimeMillis = usesLogAppendTime ? maxTimestampMillis : -1;
    } else {
      request.lastError = this.error;
    }
    request.finalRefusals.reportResult(this);
  }
}
