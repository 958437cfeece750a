package io.quorumlog.coordinator.state;

import io.quorumlog.common.CommittedEpoch;
import io.quorumlog.common.FeatureLevels;
import io.quorumlog.common.TransactionMarker;
import io.quorumlog.common.wire.Since;
import io.quorumlog.common.wire.WireTag;
import org.jspecify.annotations.Nullable;

/**
 * The state of one transactional id.
 *
 * @param producer the only identity that may begin, extend or end a transaction
 * @param previousProducer the identity that the same instance had before the last epoch increment,
 *     until it has used the new one. It may repeat the request that caused the increment.
 * @param transactionNumber that of the current or last transaction
 * @param startMillis the wall-clock time at which that transaction began, for reports only, or -1
 * @param marker its outcome, in the phases PREPARED and COMPLETE
 * @param uncleanLeaderEpoch that of the offsets partition when {@code producer} was issued or first
 *     began a transaction, or null if both preceded {@link FeatureLevels#TRANSACTION_RECOVERY}
 * @param reusesEpoch whether the current or last transaction has the epoch of its predecessor. It
 *     is false without {@code uncleanLeaderEpoch}.
 */
public record StoredTransaction(
    String transactionalId,
    ProducerIdentity producer,
    @Nullable ProducerIdentity previousProducer,
    int timeoutMillis,
    Phase phase,
    int transactionNumber,
    long startMillis,
    Participants participants,
    @Nullable TransactionMarker marker,
    @Since(FeatureLevels.TRANSACTION_RECOVERY) @Nullable Integer uncleanLeaderEpoch,
    @Since(FeatureLevels.TRANSACTION_RECOVERY) boolean reusesEpoch) {

  /** The steps of a transaction. */
  public enum Phase {
    /** The producer's epoch has had no transaction. */
    @WireTag(0)
    EMPTY,
    @WireTag(1)
    ONGOING,
    /** The outcome is final, and some participants may lack its marker. */
    @WireTag(2)
    PREPARED,
    @WireTag(3)
    COMPLETE
  }

  public StoredTransaction {
    if ((marker != null) != (phase == Phase.PREPARED || phase == Phase.COMPLETE)) {
      throw new IllegalArgumentException("phase=%s has marker=%s".formatted(phase, marker));
    }
  }

  public static StoredTransaction createEmpty(
      String transactionalId,
      ProducerIdentity producer,
      @Nullable ProducerIdentity previousProducer,
      int timeoutMillis,
      int transactionNumber) {
    return new StoredTransaction(
        transactionalId,
        producer,
        previousProducer,
        timeoutMillis,
        Phase.EMPTY,
        transactionNumber,
        -1,
        Participants.EMPTY,
        null,
        null,
        /* reusesEpoch= */ false);
  }

  public StoredTransaction withUncleanLeaderEpoch(int leaderEpoch) {
    return new StoredTransaction(
        transactionalId,
        producer,
        previousProducer,
        timeoutMillis,
        phase,
        transactionNumber,
        startMillis,
        participants,
        marker,
        leaderEpoch,
        reusesEpoch);
  }

  /**
   * Returns the epoch of the batches that a prepared commit includes, or null for an abort and for
   * a transaction that began below {@link FeatureLevels#TRANSACTION_RECOVERY}.
   */
  public @Nullable CommittedEpoch findCommittedEpoch() {
    if (uncleanLeaderEpoch == null || !hasOutcome(true)) {
      return null;
    }
    return new CommittedEpoch(
        (previousProducer == null ? producer : previousProducer).epoch(), reusesEpoch);
  }

  /** Returns whether a participant may still wait for a marker. */
  public boolean isOpen() {
    return phase == Phase.ONGOING || phase == Phase.PREPARED;
  }

  public boolean hasOutcome(boolean isCommit) {
    return marker != null && marker.isCommit() == isCommit;
  }

  /** Returns the name in DescribeTransactions and ListTransactions. */
  public String getStateName() {
    return switch (phase) {
      case EMPTY -> "Empty";
      case ONGOING -> "Ongoing";
      case PREPARED -> hasOutcome(true) ? "PrepareCommit" : "PrepareAbort";
      case COMPLETE -> hasOutcome(true) ? "CompleteCommit" : "CompleteAbort";
    };
  }

  public StoredTransaction beginTransaction(Participants first, long wallClockMillis) {
    return new StoredTransaction(
        transactionalId,
        producer,
        null,
        timeoutMillis,
        Phase.ONGOING,
        transactionNumber + 1,
        wallClockMillis,
        first,
        null,
        uncleanLeaderEpoch,
        /* reusesEpoch= */ uncleanLeaderEpoch != null
            && phase != Phase.EMPTY
            && previousProducer == null);
  }

  public StoredTransaction addParticipants(Participants added) {
    return new StoredTransaction(
        transactionalId,
        producer,
        previousProducer,
        timeoutMillis,
        phase,
        transactionNumber,
        startMillis,
        participants.union(added),
        marker,
        uncleanLeaderEpoch,
        reusesEpoch);
  }

  /**
   * Fixes the outcome. The marker fences {@link #producer} unless it is {@code nextProducer}.
   *
   * @param nextPreviousProducer the next value of {@link #previousProducer}
   */
  public StoredTransaction prepareOutcome(
      boolean isCommit,
      ProducerIdentity nextProducer,
      @Nullable ProducerIdentity nextPreviousProducer) {
    ProducerIdentity marked = nextProducer.equals(producer) ? producer : producer.withNextEpoch();
    return new StoredTransaction(
        transactionalId,
        nextProducer,
        nextPreviousProducer,
        timeoutMillis,
        participants.isEmpty() ? Phase.COMPLETE : Phase.PREPARED,
        transactionNumber,
        startMillis,
        participants,
        new TransactionMarker(marked.producerId(), marked.epoch(), transactionNumber, isCommit),
        uncleanLeaderEpoch,
        reusesEpoch);
  }

  public StoredTransaction completeTransaction() {
    return new StoredTransaction(
        transactionalId,
        producer,
        previousProducer,
        timeoutMillis,
        Phase.COMPLETE,
        transactionNumber,
        startMillis,
        Participants.EMPTY,
        marker,
        uncleanLeaderEpoch,
        reusesEpoch);
  }
}
