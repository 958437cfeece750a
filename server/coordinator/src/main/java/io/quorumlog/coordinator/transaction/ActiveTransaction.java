package io.quorumlog.coordinator.transaction;

import io.quorumlog.common.Timing;
import io.quorumlog.common.TransactionMarker;
import io.quorumlog.coordinator.state.Participants;
import io.quorumlog.coordinator.state.StoredTransaction;
import io.quorumlog.coordinator.state.StoredTransaction.Phase;
import io.quorumlog.runtime.Timer;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's state of a transactional id that has an open transaction, an uncommitted change or a
 * waiting request. It runs ahead of the committed state, and drives a transaction to its end.
 */
final class ActiveTransaction {
  private static final Logger LOG = LoggerFactory.getLogger(ActiveTransaction.class);

  /** How long a request waits here before its client repeats it. */
  static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final TransactionCoordinator coordinator;
  private final TransactionEnvironment environment;
  private final Set<Waiter> waiters = new LinkedHashSet<>();
  private StoredTransaction state;

  /** The log's end offset after the record of {@link #state}, or 0 once that is applied. */
  private long pendingEndOffset;

  private long chargedBytes;
  private @Nullable Timer timer;

  /** No connection that has added a participant was opened later. */
  long connectionOpenNanos;

  private final class Waiter {
    final Runnable retry;
    final Consumer<Errors> failureHandler;
    final Timer timeout;

    Waiter(Runnable retry, Consumer<Errors> failureHandler) {
      this.retry = retry;
      this.failureHandler = failureHandler;
      timeout =
          environment
              .loop()
              .schedule(
                  MAX_WAIT_NANOS,
                  () -> {
                    waiters.remove(this);
                    failureHandler.accept(Errors.CONCURRENT_TRANSACTIONS);
                  });
    }
  }

  ActiveTransaction(
      TransactionCoordinator coordinator,
      TransactionEnvironment environment,
      StoredTransaction state) {
    this.coordinator = coordinator;
    this.environment = environment;
    this.state = state;
  }

  StoredTransaction getState() {
    return state;
  }

  boolean hasPendingWrite() {
    return pendingEndOffset != 0;
  }

  /** Continues a committed, open transaction that began at {@code startNanos}. */
  void resumeTransaction(long startNanos) {
    connectionOpenNanos = environment.loop().getNanos();
    if (state.phase() == Phase.ONGOING) {
      scheduleTimeout(startNanos);
    } else {
      sendMarkers();
    }
  }

  /** Runs {@code retry} after the next change, or reports an error to {@code failureHandler}. */
  void waitForChange(Runnable retry, Consumer<Errors> failureHandler) {
    waiters.add(new Waiter(retry, failureHandler));
  }

  /** Continues with {@code next}, whose record ends at {@code endOffset}. */
  void handleAppend(StoredTransaction next, long endOffset, long growthBytes) {
    boolean begins = next.phase() == Phase.ONGOING && state.phase() != Phase.ONGOING;
    state = next;
    pendingEndOffset = endOffset;
    chargedBytes += growthBytes;
    environment.memory().addTransactionUsage(growthBytes, growthBytes);
    if (begins) {
      scheduleTimeout(environment.loop().getNanos());
    } else if (next.phase() != Phase.ONGOING) {
      cancelTimer();
      environment.memory().dequeueTransaction(next);
    }
  }

  void handleAppliedRecord(long endOffset) {
    if (endOffset != pendingEndOffset) {
      return;
    }
    pendingEndOffset = 0;
    releaseMemory();
    if (state.phase() == Phase.PREPARED) {
      sendMarkers();
    }
    retryWaiters();
    if (!hasPendingWrite() && !state.isOpen()) {
      coordinator.releaseTransaction(this);
    }
  }

  void close(Errors error) {
    cancelTimer();
    releaseMemory();
    takeWaiters().forEach(waiter -> waiter.failureHandler.accept(error));
  }

  private void scheduleTimeout(long startNanos) {
    long deadlineNanos = startNanos + TimeUnit.MILLISECONDS.toNanos(state.timeoutMillis());
    setTimer(Math.max(0, deadlineNanos - environment.loop().getNanos()), this::abortAfterTimeout);
  }

  private void abortAfterTimeout() {
    if (coordinator.abortAndFence(state, state.producer(), _ -> {})) {
      environment.runtime().countEvent("coordinator.transaction_timed_out");
      LOG.info(
          "Aborting the transaction of {} after transaction.timeout.ms={}",
          state.transactionalId(),
          state.timeoutMillis());
    } else {
      setTimer(Timing.RETRY_BACKOFF_NANOS, this::abortAfterTimeout);
    }
  }

  /** The outcome must be committed: a participant cannot take it back. */
  private void sendMarkers() {
    TransactionMarker marker = Objects.requireNonNull(state.marker());
    Participants participants = state.participants();
    List<LeaderCall> calls =
        Stream.<LeaderCall>concat(
                participants.partitions().stream()
                    .map(
                        partitionId ->
                            new LeaderCall.MarkPartition(
                                partitionId, marker, state.findCommittedEpoch())),
                participants.groupIds().stream()
                    .map(groupId -> new LeaderCall.MarkGroup(groupId, marker)))
            .toList();
    environment.calls().deliverAll(calls, () -> !coordinator.isClosed(), this::completeTransaction);
  }

  /** The next transaction need not wait for this record, which precedes its own. */
  private void completeTransaction() {
    if (coordinator.writeState(state.completeTransaction(), _ -> {})) {
      retryWaiters();
    } else if (!coordinator.isClosed()) {
      setTimer(Timing.RETRY_BACKOFF_NANOS, this::completeTransaction);
    }
  }

  private void retryWaiters() {
    takeWaiters().forEach(waiter -> waiter.retry.run());
  }

  private List<Waiter> takeWaiters() {
    List<Waiter> taken = List.copyOf(waiters);
    waiters.clear();
    taken.forEach(waiter -> waiter.timeout.cancel());
    return taken;
  }

  private void releaseMemory() {
    environment.memory().addTransactionUsage(-chargedBytes, -chargedBytes);
    chargedBytes = 0;
  }

  private void setTimer(long delayNanos, Runnable task) {
    cancelTimer();
    timer = environment.loop().schedule(delayNanos, task);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }
}
