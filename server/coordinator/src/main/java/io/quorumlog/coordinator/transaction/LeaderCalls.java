package io.quorumlog.coordinator.transaction;

import io.quorumlog.common.PartitionId;
import io.quorumlog.coordinator.group.GroupMemory;
import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.coordinator.state.Participants;
import io.quorumlog.coordinator.transaction.TransactionVerifier.Claim;
import io.quorumlog.coordinator.transaction.TransactionVerifier.Verification;
import io.quorumlog.metadata.MetadataView;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.SliceScheduler;
import io.quorumlog.runtime.Timer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/**
 * Sends each call to the current leader of its partition, and repeats it until it has a final
 * answer: after an error or a timeout, and at once when the leader changes.
 */
public final class LeaderCalls {

  private static final long VERIFICATION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int NO_LEADER = -1;
  private static final int DELETED_PARTITION = -2;

  /** What sending a call costs in units of {@link SliceScheduler}. */
  private static final int CALL_UNITS = 5;

  private static final Set<Errors> FINAL_RESULTS =
      Set.of(
          Errors.NONE,
          Errors.INVALID_TXN_STATE,
          Errors.INVALID_PRODUCER_ID_MAPPING,
          Errors.INVALID_PRODUCER_EPOCH);

  private final EventLoop loop;
  private final SliceScheduler slices;
  private final MetadataView metadata;
  private final int brokerId;
  private final LeaderCall.Handler handler;
  private final BrokerLinks links;
  private final Set<Delivery> deliveries = new LinkedHashSet<>();
  private boolean checkScheduled;

  /** {@code handler} serves this broker's own calls, and those of others. */
  public LeaderCalls(
      EventLoop loop,
      SliceScheduler slices,
      MetadataView metadata,
      int brokerId,
      LeaderCall.Handler handler) {
    this.loop = loop;
    this.slices = slices;
    this.metadata = metadata;
    this.brokerId = brokerId;
    this.handler = handler;
    links = new BrokerLinks(loop, metadata, brokerId);
    metadata.addListener(_ -> List.copyOf(deliveries).forEach(Delivery::followLeader));
  }

  /** Returns the handler of a {@link Service#TRANSACTIONS} connection. */
  public ConnectionHandler acceptConnection(Connection connection) {
    return links.acceptConnection(connection, handler);
  }

  /** Reports as {@link TransactionVerifier#verifyPartition} does. */
  public void verifyParticipants(
      Claim claim, Participants participants, Consumer<Verification> callback) {
    askCoordinator(new LeaderCall.Verify(claim, participants), callback);
  }

  /**
   * Sends a {@link LeaderCall.FindTransaction} to every offsets partition, because a participant
   * does not store the transactional id. Reports INVALID_TXN_STATE only if all have answered so.
   */
  void findTransaction(
      long producerId, Participants participants, Consumer<Verification> callback) {
    TopicImage topic = metadata.getImage().getTopic(TopicImage.OFFSETS_TOPIC_NAME);
    if (topic == null) {
      loop.execute(() -> callback.accept(BrokerLinks.UNAVAILABLE));
      return;
    }
    List<Verification> results = new ArrayList<>();
    for (int index = 0; index < topic.getPartitionCount(); index++) {
      askCoordinator(
          new LeaderCall.FindTransaction(index, producerId, participants),
          result -> {
            results.add(result);
            if (results.size() == topic.getPartitionCount()) {
              callback.accept(
                  results.stream()
                      .filter(other -> other.error() != Errors.INVALID_TXN_STATE)
                      .findFirst()
                      .orElse(result));
            }
          });
    }
  }

  /**
   * Sends the {@code checks} of {@link ParticipantChecks}, of which there must be one. Reports NONE
   * if all have succeeded, and otherwise the first error.
   */
  void runChecks(List<LeaderCall> checks, Consumer<Errors> callback) {
    var missingCount = new AtomicInteger(checks.size());
    Consumer<Verification> resultHandler =
        result -> {
          if (result.error() == Errors.NONE
              ? missingCount.decrementAndGet() == 0
              : missingCount.getAndSet(0) > 0) {
            callback.accept(result.error());
          }
        };
    slices.<LeaderCall>processItems(
        checks,
        check -> {
          askCoordinator(check, resultHandler);
          return CALL_UNITS;
        },
        () -> {});
  }

  private void askCoordinator(LeaderCall call, Consumer<Verification> callback) {
    long deadlineNanos = loop.getNanos() + VERIFICATION_TIMEOUT_NANOS;
    new Delivery(call, () -> loop.getNanos() < deadlineNanos, callback).start();
  }

  /** Runs {@code onComplete} in a later task once all markers in {@code calls} are committed. */
  void deliverAll(List<LeaderCall> calls, BooleanSupplier isNeeded, Runnable onComplete) {
    var missingCount = new AtomicInteger(calls.size());
    Consumer<Verification> callback =
        result -> {
          if (result.error() == Errors.NONE && missingCount.decrementAndGet() == 0) {
            onComplete.run();
          }
        };
    slices.<LeaderCall>processItems(
        calls,
        call -> {
          new Delivery(call, isNeeded, callback).start();
          return CALL_UNITS;
        },
        () -> {});
  }

  private int findLeaderId(LeaderCall call) {
    return switch (call) {
      case LeaderCall.Verify verify -> findCoordinatorId(verify.claim().transactionalId());
      case LeaderCall.MarkGroup mark -> findCoordinatorId(mark.groupId());
      case LeaderCall.FindTransaction find -> {
        TopicImage topic = metadata.getImage().getTopic(TopicImage.OFFSETS_TOPIC_NAME);
        yield topic == null ? NO_LEADER : topic.getLeaderId(find.partitionIndex());
      }
      case LeaderCall.MarkPartition mark -> findPartitionLeaderId(mark.partitionId());
      case LeaderCall.CheckPartition check -> findPartitionLeaderId(check.partitionId());
      case LeaderCall.CheckGroup check -> findCoordinatorId(check.groupId());
      case LeaderCall.CheckBroker check -> check.brokerId();
    };
  }

  private int findPartitionLeaderId(PartitionId partitionId) {
    TopicImage topic = metadata.getImage().getTopic(partitionId.topicId());
    // A coordinator has applied all metadata on which it or its predecessors added partitions.
    return topic == null || partitionId.partitionIndex() >= topic.getPartitionCount()
        ? DELETED_PARTITION
        : topic.getLeaderId(partitionId.partitionIndex());
  }

  private int findCoordinatorId(String key) {
    TopicImage topic = metadata.getImage().getTopic(TopicImage.OFFSETS_TOPIC_NAME);
    return topic == null
        ? NO_LEADER
        : topic.getLeaderId(GroupRouter.computePartitionIndex(key, topic.getPartitionCount()));
  }

  /** One timer serves all deliveries, nearly all of which end before it fires. */
  private void scheduleCheck() {
    if (!checkScheduled && !deliveries.isEmpty()) {
      checkScheduled = true;
      loop.schedule(
          CHECK_INTERVAL_NANOS,
          () -> {
            List.copyOf(deliveries).forEach(Delivery::checkTimeouts);
            checkScheduled = false;
            scheduleCheck();
          });
    }
  }

  private final class Delivery {
    private final LeaderCall call;
    private final BooleanSupplier isNeeded;
    private final Consumer<Verification> callback;
    private long backoffNanos = MIN_BACKOFF_NANOS;
    private int leaderId;
    private long attemptStartNanos;

    /** Identifies the attempt whose result counts. */
    private int attemptNumber;

    private BrokerLinks.@Nullable SentCall sentCall;
    private @Nullable Timer backoff;

    Delivery(LeaderCall call, BooleanSupplier isNeeded, Consumer<Verification> callback) {
      this.call = call;
      this.isNeeded = isNeeded;
      this.callback = callback;
    }

    void start() {
      deliveries.add(this);
      scheduleCheck();
      startAttempt();
    }

    void followLeader() {
      if (findLeaderId(call) != leaderId) {
        backoffNanos = MIN_BACKOFF_NANOS;
        startAttempt();
      }
    }

    void checkTimeouts() {
      if (!deliveries.contains(this)) {
        return;
      }
      if (!isNeeded.getAsBoolean()) {
        complete(BrokerLinks.UNAVAILABLE);
      } else if (loop.getNanos() - attemptStartNanos >= BrokerLinks.RESPONSE_TIMEOUT_NANOS) {
        if (sentCall != null) {
          sentCall.handleTimeout();
        }
        startAttempt();
      }
    }

    private void startAttempt() {
      endAttempt();
      int startedNumber = attemptNumber;
      Consumer<Verification> resultHandler =
          result -> {
            if (attemptNumber == startedNumber) {
              handleResult(result);
            }
          };
      leaderId = findLeaderId(call);
      attemptStartNanos = loop.getNanos();
      if (leaderId == DELETED_PARTITION) {
        loop.execute(() -> resultHandler.accept(new Verification(Errors.NONE, 0)));
        return;
      }
      if (leaderId == brokerId) {
        // The caller and the handler may each be in the middle of a replica's change.
        loop.execute(
            () ->
                handler.handleCall(
                    call, result -> loop.execute(() -> resultHandler.accept(result))));
        return;
      }
      sentCall = links.sendCall(leaderId, call, resultHandler);
      if (sentCall == null) {
        handleResult(BrokerLinks.UNAVAILABLE);
      }
    }

    private void handleResult(Verification result) {
      if (result.error() == Errors.NONE
          || (!call.isMarker() && FINAL_RESULTS.contains(result.error()))) {
        complete(result);
        return;
      }
      if (call instanceof LeaderCall.Verify && result.error() == GroupMemory.EXHAUSTED) {
        // The client repeats it. Its batches would otherwise fill the memory for held batches,
        // which the transactions that can end need too.
        complete(BrokerLinks.UNAVAILABLE);
        return;
      }
      endAttempt();
      attemptStartNanos = loop.getNanos();
      backoff = loop.schedule(backoffNanos, this::startAttempt);
      backoffNanos = Math.min(MAX_BACKOFF_NANOS, 2 * backoffNanos);
    }

    private void complete(Verification result) {
      endAttempt();
      deliveries.remove(this);
      callback.accept(result);
    }

    private void endAttempt() {
      attemptNumber++;
      if (sentCall != null) {
        sentCall.cancel();
        sentCall = null;
      }
      if (backoff != null) {
        backoff.cancel();
        backoff = null;
      }
    }
  }
}
