package io.quorumlog.coordinator.transaction;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.coordinator.group.GroupMemory;
import io.quorumlog.coordinator.state.ExpiredIds;
import io.quorumlog.coordinator.state.HeapSizes;
import io.quorumlog.coordinator.state.Participants;
import io.quorumlog.coordinator.state.PartitionSet;
import io.quorumlog.coordinator.state.ProducerIdentity;
import io.quorumlog.coordinator.state.StoredTransaction;
import io.quorumlog.coordinator.state.StoredTransaction.Phase;
import io.quorumlog.coordinator.state.TransactionRecord;
import io.quorumlog.coordinator.state.TransactionStore;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.RecoveryState;
import io.quorumlog.metadata.TopicImage;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Decides the requests for one offsets partition's transactional ids, within one leader epoch.
 *
 * <p>A request that changes an id is answered once its record is committed. Any other answer waits
 * until the state that it saw is committed, and the followers have confirmed this leader: a deposed
 * one could report the outcome of an earlier transaction, or fence a valid producer. A request that
 * has to follow the markers of the last transaction waits for them.
 *
 * <p>An unclean election may have lost epochs and transaction numbers that participants know. So an
 * id's state from before it can only end its open transaction, and the next instance gets a new
 * producer id. That transaction commits only if it passes the {@link ParticipantChecks}.
 */
public final class TransactionCoordinator {
  /** Tells the caller to close a connection that the client has replaced. */
  public static final Errors SUPERSEDED_CONNECTION = Errors.NETWORK_EXCEPTION;

  /** Keeps the record of a transaction below the size limit of a batch. */
  private static final int MAX_GROUP_COUNT = 100;

  private final TransactionHost host;
  private final TransactionEnvironment environment;
  private final InitOrder initOrder;
  private final Map<String, ActiveTransaction> activeById = new LinkedHashMap<>();

  /** In log order. */
  private final ArrayDeque<PendingWrite> pendingWrites = new ArrayDeque<>();

  private record PendingWrite(long endOffset, ActiveTransaction transaction) {}

  /** The answer to a request. With an error, the other components have no meaning. */
  public record Result(Errors error, ProducerIdentity producer, int transactionNumber) {
    public static Result ofError(Errors error) {
      return new Result(error, ProducerIdentity.NONE, 0);
    }

    static Result ofState(StoredTransaction state) {
      return new Result(Errors.NONE, state.producer(), state.transactionNumber());
    }
  }

  public TransactionCoordinator(TransactionHost host, TransactionEnvironment environment) {
    this.host = host;
    this.environment = environment;
    initOrder = new InitOrder(environment.loop().getNanos());
  }

  /** Continues the open transactions of the host's store, which must reflect the whole log. */
  public void resumeTransactions() {
    TransactionStore store = host.getStore().getTransactions();
    store
        .getStartNanosById()
        .forEach(
            (transactionalId, startNanos) -> {
              var active =
                  new ActiveTransaction(
                      this,
                      environment,
                      Objects.requireNonNull(store.getTransaction(transactionalId)));
              activeById.put(transactionalId, active);
              active.resumeTransaction(startNanos);
            });
  }

  /**
   * Ends the id's open transaction, and gives the producer a new epoch.
   *
   * @param claimed the identity of a running instance (KIP-360), or null for a new instance
   */
  public void initProducer(
      String transactionalId,
      int timeoutMillis,
      @Nullable ProducerIdentity claimed,
      long connectionOpenNanos,
      Consumer<Result> callback) {
    var request =
        new Request(
            transactionalId,
            callback,
            () ->
                initProducer(
                    transactionalId, timeoutMillis, claimed, connectionOpenNanos, callback));
    StoredTransaction state = findState(transactionalId);
    boolean isRetry = state != null && claimed != null && claimed.equals(state.previousProducer());
    if (claimed == null
        && !initOrder.admitConnection(transactionalId, state != null, connectionOpenNanos)) {
      callback.accept(Result.ofError(SUPERSEDED_CONNECTION));
    } else if (claimed != null
        && (state == null
            ? mayHaveExpiredSuccessor(transactionalId, claimed)
            : !mayClaimIdentity(state, claimed))) {
      request.answer(Result.ofError(Errors.PRODUCER_FENCED));
    } else if (state == null) {
      request.startEpoch(null, claimed, timeoutMillis);
    } else if (state.phase() == Phase.PREPARED) {
      request.waitForChange();
    } else if (isRetry) {
      request.answer(Result.ofState(state));
    } else if (state.phase() != Phase.ONGOING) {
      request.startEpoch(state, claimed, timeoutMillis);
    } else if (abortAndFence(state, claimed, _ -> {})) {
      environment.runtime().countEvent("coordinator.transaction_fenced");
      request.waitForChange();
    } else {
      callback.accept(Result.ofError(Errors.COORDINATOR_NOT_AVAILABLE));
    }
  }

  /**
   * Adds {@code participants} to the producer's transaction, and begins one if there is none. If
   * {@code claim} does not allow that, it checks that they have been added.
   *
   * @param connectionOpenNanos that of a client's request, or 0 for a broker's
   */
  public void joinTransaction(
      TransactionVerifier.Claim claim,
      Participants participants,
      long connectionOpenNanos,
      Consumer<Result> callback) {
    var request =
        new Request(
            claim.transactionalId(),
            callback,
            () -> joinTransaction(claim, participants, connectionOpenNanos, callback));
    StoredTransaction state = findState(claim.transactionalId());
    Errors error =
        validateProducer(state, new ProducerIdentity(claim.producerId(), claim.producerEpoch()));
    if (state == null || error != Errors.NONE) {
      request.answer(Result.ofError(error));
      return;
    }
    boolean isOngoing = state.phase() == Phase.ONGOING;
    Participants missing = isOngoing ? participants.subtract(state.participants()) : participants;
    if (predatesUncleanElection(state)) {
      request.answer(Result.ofError(Errors.PRODUCER_FENCED));
    } else if (isOngoing && missing.isEmpty()) {
      // A transaction that cannot end yet must not occupy the leaders' TransactionThrottle.
      request.answer(
          environment.memory().admitVerification(claim.transactionalId())
              ? Result.ofState(state)
              : Result.ofError(GroupMemory.EXHAUSTED));
    } else if (!claim.addsParticipant()) {
      request.answer(Result.ofError(Errors.INVALID_TXN_STATE));
    } else if (state.phase() == Phase.PREPARED) {
      request.waitForChange();
    } else {
      request.addParticipants(state, missing);
    }
    ActiveTransaction active = activeById.get(claim.transactionalId());
    if (active != null) {
      active.connectionOpenNanos = Math.max(active.connectionOpenNanos, connectionOpenNanos);
    }
  }

  /**
   * Commits or aborts the producer's transaction, and answers without waiting for the markers.
   *
   * @param incrementsEpoch whether the producer continues with a new epoch, as in {@code
   *     transaction.version=2}. Otherwise only its connection can show that a request is late.
   * @param mayBePrecommitted whether refusing the commit may lose records that have no other source
   */
  public void endTransaction(
      String transactionalId,
      ProducerIdentity producer,
      boolean isCommit,
      boolean incrementsEpoch,
      boolean mayBePrecommitted,
      long connectionOpenNanos,
      Consumer<Result> callback) {
    var request =
        new Request(
            transactionalId,
            callback,
            () ->
                endTransaction(
                    transactionalId,
                    producer,
                    isCommit,
                    incrementsEpoch,
                    mayBePrecommitted,
                    connectionOpenNanos,
                    callback));
    StoredTransaction state = findState(transactionalId);
    Errors error = validateProducer(state, producer);
    ActiveTransaction active = activeById.get(transactionalId);
    if (state == null || error != Errors.NONE) {
      // A producer that cannot learn its new epoch from this response must not continue after an
      // abort.
      boolean isRetry =
          state != null
              && producer.equals(state.previousProducer())
              && state.hasOutcome(isCommit)
              && (isCommit || incrementsEpoch);
      request.answer(state != null && isRetry ? Result.ofState(state) : Result.ofError(error));
    } else if (state.phase() == Phase.ONGOING) {
      if (!incrementsEpoch && active != null && connectionOpenNanos < active.connectionOpenNanos) {
        callback.accept(Result.ofError(SUPERSEDED_CONNECTION));
      } else if (!isCommit || !predatesUncleanElection(state)) {
        request.prepareOutcome(state, isCommit, incrementsEpoch);
      } else if (incrementsEpoch || (mayBePrecommitted && hasExistingPartition(state))) {
        request.commitAfterChecks(state, incrementsEpoch);
      } else {
        // The request may be for a later transaction of this epoch. No check shows that if the
        // participants have lost it too, as a group's offsets partition is likely to have.
        request.answer(Result.ofError(Errors.PRODUCER_FENCED));
      }
    } else if (predatesUncleanElection(state)) {
      // The stored outcome may be that of an earlier transaction than the request's.
      request.answer(Result.ofError(Errors.PRODUCER_FENCED));
    } else if (!incrementsEpoch) {
      request.answer(
          state.hasOutcome(isCommit)
              ? Result.ofState(state)
              : Result.ofError(Errors.INVALID_TXN_STATE));
    } else if (isCommit) {
      request.answer(Result.ofError(Errors.INVALID_TXN_STATE));
    } else if (state.phase() == Phase.PREPARED) {
      request.waitForChange();
    } else {
      // No participant has been added yet, and the new epoch keeps a delayed request from adding
      // one.
      request.prepareOutcome(state, /* isCommit= */ false, /* incrementsEpoch= */ true);
    }
  }

  /** Serves a {@link LeaderCall.FindTransaction}. */
  void findTransaction(long producerId, Participants participants, Consumer<Result> callback) {
    for (ActiveTransaction active : activeById.values()) {
      StoredTransaction state = active.getState();
      long markedId =
          state.marker() == null ? state.producer().producerId() : state.marker().producerId();
      if (!state.isOpen() || markedId != producerId) {
        continue;
      }
      if (participants.subtract(state.participants()).isEmpty()) {
        callback.accept(Result.ofState(state));
        return;
      }
      if (predatesUncleanElection(state)
          && (state.phase() == Phase.ONGOING || active.hasPendingWrite())) {
        // The caller's abort would remove the evidence that the log has lost a participant, so the
        // stored transaction is aborted first. The caller repeats its call.
        if (state.phase() == Phase.ONGOING && abortAndFence(state, null, _ -> {})) {
          environment.runtime().countEvent("coordinator.transaction_fenced");
        }
        callback.accept(Result.ofError(Errors.CONCURRENT_TRANSACTIONS));
        return;
      }
    }
    host.confirmLeadership(
        error ->
            callback.accept(
                Result.ofError(error == Errors.NONE ? Errors.INVALID_TXN_STATE : error)));
  }

  /**
   * Counts {@code elapsedMillis} toward the expiration of the idle ids. The record counts the whole
   * period of an id's last change in place of its own period, so a short period, such as a new
   * coordinator's first, extends the expiration by what it lacks to {@code maxPeriodMillis}.
   */
  public void ageTransactionalIds(long elapsedMillis, long maxPeriodMillis) {
    if (host.getStore().getTransactions().getIdCount() > 0) {
      long periodMillis = Math.min(elapsedMillis, maxPeriodMillis);
      host.appendRecord(
          new TransactionRecord.AgeTransactionalIds(
              periodMillis,
              Math.min(environment.idExpiration().toMillis(), Long.MAX_VALUE - maxPeriodMillis)
                  + maxPeriodMillis
                  - periodMillis),
          _ -> {});
    }
  }

  public boolean isWriteApplied(long appliedOffset) {
    return !pendingWrites.isEmpty() && pendingWrites.getFirst().endOffset() <= appliedOffset;
  }

  /** Continues the transactions whose records are below {@code appliedOffset}. */
  public void handleAppliedRecords(long appliedOffset) {
    while (isWriteApplied(appliedOffset)) {
      PendingWrite write = pendingWrites.removeFirst();
      write.transaction().handleAppliedRecord(write.endOffset());
    }
  }

  /** Completes every waiting request with {@code error}. The host must be closed. */
  public void close(Errors error) {
    pendingWrites.clear();
    activeById.values().forEach(active -> active.close(error));
    activeById.clear();
  }

  boolean isClosed() {
    return host.isClosed();
  }

  void releaseTransaction(ActiveTransaction active) {
    activeById.remove(active.getState().transactionalId(), active);
  }

  /**
   * Aborts an ongoing transaction with a new epoch, and returns false if that is not possible now.
   *
   * @param successor the identity that may claim the new epoch, if any
   */
  boolean abortAndFence(
      StoredTransaction state, @Nullable ProducerIdentity successor, Consumer<Errors> callback) {
    ProducerIdentity next = createNextProducer(state);
    return next != null
        && writeState(state.prepareOutcome(/* isCommit= */ false, next, successor), callback);
  }

  /** Returns false, and changes nothing, if the log refuses the record. */
  boolean writeState(StoredTransaction next, Consumer<Errors> callback) {
    return writeRecord(new TransactionRecord.SetTransaction(next), next, callback);
  }

  private boolean writeRecord(
      TransactionRecord record, StoredTransaction next, Consumer<Errors> callback) {
    StoredTransaction previous = findState(next.transactionalId());
    long endOffset = host.appendRecord(record, callback);
    if (endOffset < 0) {
      return false;
    }
    ActiveTransaction active =
        activeById.computeIfAbsent(
            next.transactionalId(),
            _ -> new ActiveTransaction(this, environment, previous == null ? next : previous));
    active.handleAppend(next, endOffset, computeGrowthBytes(previous, next));
    pendingWrites.add(new PendingWrite(endOffset, active));
    return true;
  }

  private static long computeGrowthBytes(
      @Nullable StoredTransaction previous, StoredTransaction next) {
    return Math.max(
        0, HeapSizes.estimateTransaction(next) - HeapSizes.estimateTransaction(previous));
  }

  private @Nullable StoredTransaction findState(String transactionalId) {
    ActiveTransaction active = activeById.get(transactionalId);
    return active != null
        ? active.getState()
        : host.getStore().getTransactions().getTransaction(transactionalId);
  }

  /** Returns null if a new producer id is needed, and the broker has none. */
  private @Nullable ProducerIdentity createNextProducer(@Nullable StoredTransaction state) {
    if (state != null && !state.producer().isLastUsableEpoch()) {
      return state.producer().withNextEpoch();
    }
    long producerId = environment.producerIds().getAsLong();
    return producerId < 0 ? null : new ProducerIdentity(producerId, (short) 0);
  }

  /**
   * Decides for an id without a state. Without a tombstone either, {@code claimed} is taken for its
   * last instance, as in Kafka, unless that may have been displaced, or lost in an unclean
   * election.
   */
  private boolean mayHaveExpiredSuccessor(String transactionalId, ProducerIdentity claimed) {
    ExpiredIds expiredIds = host.getStore().getTransactions().getExpiredIds();
    ExpiredIds.Tombstone tombstone = expiredIds.findTombstone(transactionalId);
    if (tombstone == null) {
      return expiredIds.isFull() || host.getUncleanLeaderEpoch() != RecoveryState.NO_EPOCH;
    }
    return predatesUncleanElection(tombstone.uncleanLeaderEpoch())
        || !(claimed.equals(tombstone.producer()) || claimed.equals(tombstone.previousProducer()));
  }

  /**
   * After an unclean election, only a commit's new epoch is returned, which begins no transaction.
   * Java 4 may ask for it after an EndTxn request of the original protocol, and reports a refusal
   * as the commit's result.
   */
  private boolean mayClaimIdentity(StoredTransaction state, ProducerIdentity claimed) {
    boolean isRetry = claimed.equals(state.previousProducer());
    return predatesUncleanElection(state)
        ? isRetry && state.hasOutcome(true)
        : isRetry || claimed.equals(state.producer());
  }

  private boolean hasExistingPartition(StoredTransaction state) {
    ClusterImage image = environment.metadata().getImage();
    return state.participants().partitions().indexesByTopic().keySet().stream()
        .anyMatch(topicId -> image.getTopic(topicId) != null);
  }

  private boolean predatesUncleanElection(StoredTransaction state) {
    return predatesUncleanElection(state.uncleanLeaderEpoch());
  }

  private boolean predatesUncleanElection(@Nullable Integer storedLeaderEpoch) {
    return storedLeaderEpoch == null
        ? host.hasLossAtRecordingLevel()
        : storedLeaderEpoch != host.getUncleanLeaderEpoch();
  }

  /** Like {@code predatesUncleanElection}, but also true if {@code state} does not tell. */
  private boolean mayPredateUncleanElection(StoredTransaction state) {
    return Objects.requireNonNullElse(state.uncleanLeaderEpoch(), RecoveryState.NO_EPOCH)
        != host.getUncleanLeaderEpoch();
  }

  private StoredTransaction recordUncleanLeaderEpoch(StoredTransaction state) {
    return environment.metadata().getImage().getFeatures().level()
            < FeatureLevels.TRANSACTION_RECOVERY
        ? state
        : state.withUncleanLeaderEpoch(host.getUncleanLeaderEpoch());
  }

  private static Errors validateProducer(
      @Nullable StoredTransaction state, ProducerIdentity producer) {
    if (state != null && producer.equals(state.producer())) {
      return Errors.NONE;
    }
    return state != null
            && (producer.producerId() == state.producer().producerId()
                || producer.equals(state.previousProducer()))
        ? Errors.PRODUCER_FENCED
        : Errors.INVALID_PRODUCER_ID_MAPPING;
  }

  /** One attempt to decide a request. Exactly one of its methods ends it. */
  private final class Request {
    private final String transactionalId;
    private final Consumer<Result> callback;
    private final Runnable retry;

    Request(String transactionalId, Consumer<Result> callback, Runnable retry) {
      this.transactionalId = transactionalId;
      this.callback = callback;
      this.retry = retry;
    }

    /** Answers without a change. */
    void answer(Result result) {
      ActiveTransaction active = activeById.get(transactionalId);
      if (active != null && active.hasPendingWrite()) {
        waitForChange();
      } else {
        host.confirmLeadership(reportAfterSuccess(result));
      }
    }

    void waitForChange() {
      Objects.requireNonNull(activeById.get(transactionalId))
          .waitForChange(retry, this::reportError);
    }

    void startEpoch(
        @Nullable StoredTransaction state, @Nullable ProducerIdentity claimed, int timeoutMillis) {
      ProducerIdentity producer =
          createNextProducer(state == null || mayPredateUncleanElection(state) ? null : state);
      if (producer == null) {
        reportError(Errors.COORDINATOR_NOT_AVAILABLE);
        return;
      }
      var next =
          recordUncleanLeaderEpoch(
              StoredTransaction.createEmpty(
                  transactionalId,
                  producer,
                  claimed,
                  timeoutMillis,
                  state == null ? 0 : state.transactionNumber()));
      if (environment
          .memory()
          .admitTransactionGrowth(
              host.findFollowerCapacity(),
              transactionalId,
              computeGrowthBytes(state, next),
              state != null)) {
        writeState(next, reportAfterSuccess(Result.ofState(next)));
      } else {
        // Memory returns only when ids expire, so a retry would only hide the cause.
        reportError(Errors.POLICY_VIOLATION);
      }
    }

    void addParticipants(StoredTransaction state, Participants missing) {
      boolean isOngoing = state.phase() == Phase.ONGOING;
      StoredTransaction next =
          isOngoing
              ? state.addParticipants(missing)
              : recordUncleanLeaderEpoch(state)
                  .beginTransaction(missing, environment.loop().getWallClockMillis());
      Errors error;
      if (!areKnownPartitions(missing.partitions())) {
        error = Errors.UNKNOWN_TOPIC_OR_PARTITION;
      } else if (next.participants().groupIds().size() > MAX_GROUP_COUNT) {
        error = Errors.POLICY_VIOLATION;
      } else {
        error =
            environment.memory().admitParticipants(next, missing, computeGrowthBytes(state, next));
      }
      if (error != Errors.NONE) {
        reportError(error);
      } else {
        writeRecord(
            isOngoing
                ? new TransactionRecord.AddParticipants(transactionalId, missing)
                : new TransactionRecord.SetTransaction(next),
            next,
            reportAfterSuccess(Result.ofState(next)));
      }
    }

    void commitAfterChecks(StoredTransaction state, boolean incrementsEpoch) {
      var key =
          new TransactionKey(
              state.producer().producerId(),
              state.producer().epoch(),
              state.transactionNumber(),
              /* sharesEpoch= */ !incrementsEpoch);
      environment
          .calls()
          .runChecks(
              ParticipantChecks.createCalls(
                  key, state.participants(), environment.metadata().getImage()),
              error -> {
                if (host.isClosed()) {
                  reportError(Errors.NOT_COORDINATOR);
                } else if (!state.equals(findState(transactionalId))) {
                  retry.run();
                } else if (error == Errors.NONE) {
                  // The producer is fenced from now on in either protocol. The new epoch tells a
                  // repetition of this request from one for an outcome of before the election.
                  prepareOutcome(state, /* isCommit= */ true, /* incrementsEpoch= */ true);
                } else if (error == Errors.INVALID_TXN_STATE) {
                  abortDivergedTransaction(state);
                } else {
                  reportError(Errors.COORDINATOR_NOT_AVAILABLE);
                }
              });
    }

    private void abortDivergedTransaction(StoredTransaction state) {
      if (abortAndFence(state, null, _ -> {})) {
        environment.runtime().countEvent("coordinator.transaction_fenced");
        waitForChange();
      } else {
        reportError(Errors.COORDINATOR_NOT_AVAILABLE);
      }
    }

    void prepareOutcome(StoredTransaction state, boolean isCommit, boolean incrementsEpoch) {
      ProducerIdentity producer = incrementsEpoch ? createNextProducer(state) : state.producer();
      if (producer == null) {
        reportError(Errors.COORDINATOR_NOT_AVAILABLE);
        return;
      }
      StoredTransaction next =
          state.prepareOutcome(isCommit, producer, incrementsEpoch ? state.producer() : null);
      writeState(next, reportAfterSuccess(Result.ofState(next)));
    }

    /** A marker skips a topic that the coordinator's metadata lacks, taking it for deleted. */
    private boolean areKnownPartitions(PartitionSet partitions) {
      ClusterImage image = environment.metadata().getImage();
      return partitions.indexesByTopic().entrySet().stream()
          .allMatch(
              entry -> {
                TopicImage topic = image.getTopic(entry.getKey());
                int[] indexes = entry.getValue();
                return topic != null && indexes[indexes.length - 1] < topic.getPartitionCount();
              });
    }

    private Consumer<Errors> reportAfterSuccess(Result result) {
      return error -> callback.accept(error == Errors.NONE ? result : Result.ofError(error));
    }

    private void reportError(Errors error) {
      callback.accept(Result.ofError(error));
    }
  }
}
