package io.quorumlog.coordinator.api;

import com.google.re2j.Pattern;
import io.quorumlog.coordinator.consumer.TopicPatterns;
import io.quorumlog.coordinator.partition.CoordinatorShard;
import io.quorumlog.coordinator.state.StoredTransaction;
import io.quorumlog.protocol.Access;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.runtime.SliceScheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.common.errors.InvalidRegularExpression;
import org.apache.kafka.common.message.ListTransactionsRequestData;
import org.apache.kafka.common.message.ListTransactionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/**
 * One ListTransactions request. It copies the ids in slices on the event loop, and filters them in
 * turns on the worker, so that other requests run in between and a disconnect ends it.
 */
final class TransactionListing {
  private static final Set<String> STATE_NAMES =
      Set.of(
          "Empty",
          "Ongoing",
          "PrepareCommit",
          "PrepareAbort",
          "CompleteCommit",
          "CompleteAbort",
          "PrepareEpochFence",
          "Dead");

  /** A reference to an id's state, and its entry in the response. */
  private static final long ENTRY_HEAP_BYTES = 48;

  /** A step is one instruction of the pattern for one character of an id. */
  private static final long MAX_STEPS_PER_TURN = 5_000_000;

  private final ListTransactionsRequestData request;
  private final RequestContext context;
  private final BatchRunner batches;
  private final Access access;
  private final long nowMillis;
  private final ArrayDeque<StoredTransaction> unfiltered = new ArrayDeque<>();
  private final List<ListTransactionsResponseData.TransactionState> selected = new ArrayList<>();

  private record Filter(Set<String> stateNames, Set<Long> producerIds, @Nullable Pattern pattern) {}

  /** Null before the first turn. */
  private @Nullable Filter filter;

  TransactionListing(
      ListTransactionsRequestData request,
      RequestContext context,
      BatchRunner batches,
      long nowMillis) {
    this.request = request;
    this.context = context;
    this.batches = batches;
    this.nowMillis = nowMillis;
    access = context.getAccess();
  }

  static ListTransactionsResponseData createError(Errors error) {
    return new ListTransactionsResponseData().setErrorCode(error.code());
  }

  void listShards(List<CoordinatorShard> shards) {
    Iterator<CoordinatorShard> remaining = shards.iterator();
    batches.runContainedSlices(
        context,
        () -> {
          int previousCount = unfiltered.size();
          while (remaining.hasNext()
              && unfiltered.size() < previousCount + SliceScheduler.UNITS_PER_SLICE) {
            unfiltered.addAll(remaining.next().getStore().getTransactions().listTransactions());
          }
          if (!context.chargeMemory(ENTRY_HEAP_BYTES * (unfiltered.size() - previousCount))) {
            return true;
          }
          if (remaining.hasNext()) {
            context.suspendReading();
            return false;
          }
          CoordinatorShard.confirmLeaderships(
              shards, context.containFailures(this::handleConfirmation));
          return true;
        });
  }

  private void handleConfirmation(boolean isConfirmed) {
    if (isConfirmed) {
      startTurn();
    } else {
      context.sendResponse(createError(Errors.COORDINATOR_LOAD_IN_PROGRESS));
    }
  }

  private void startTurn() {
    batches
        .worker()
        .submitTask(
            context,
            this::filterNextIds,
            error -> {
              if (error != Errors.NONE) {
                context.sendResponse(createError(error));
              } else if (unfiltered.isEmpty()) {
                batches.worker().sendResponse(context, this::createResponse);
              } else {
                startTurn();
              }
            });
  }

  /** Runs on the worker. */
  private Errors filterNextIds() {
    if (filter == null) {
      String regex = Objects.requireNonNullElse(request.transactionalIdPattern(), "");
      try {
        filter =
            new Filter(
                new TreeSet<>(request.stateFilters()),
                new TreeSet<>(request.producerIdFilters()),
                regex.isEmpty() ? null : TopicPatterns.compileRegex(regex));
      } catch (InvalidRegularExpression _) {
        return Errors.INVALID_REGULAR_EXPRESSION;
      }
    }
    Pattern pattern = filter.pattern();
    for (long stepCount = 0; stepCount < MAX_STEPS_PER_TURN && !unfiltered.isEmpty(); ) {
      StoredTransaction stored = unfiltered.remove();
      if (!isCandidate(stored, filter)) {
        continue;
      }
      String transactionalId = stored.transactionalId();
      long addedCount =
          pattern == null ? 0 : (long) pattern.programSize() * transactionalId.length();
      if (addedCount > MAX_STEPS_PER_TURN) {
        return Errors.INVALID_REGULAR_EXPRESSION;
      }
      stepCount += addedCount;
      if (pattern == null || pattern.matches(transactionalId)) {
        selected.add(
            new ListTransactionsResponseData.TransactionState()
                .setTransactionalId(transactionalId)
                .setProducerId(stored.producer().producerId())
                .setTransactionState(stored.getStateName()));
      }
    }
    return Errors.NONE;
  }

  private boolean isCandidate(StoredTransaction stored, Filter filter) {
    return (filter.stateNames().isEmpty() || filter.stateNames().contains(stored.getStateName()))
        && (filter.producerIds().isEmpty()
            || filter.producerIds().contains(stored.producer().producerId()))
        && (request.durationFilter() < 0
            || (stored.isOpen() && nowMillis - stored.startMillis() > request.durationFilter()))
        && access.isVisible(ResourceType.TRANSACTIONAL_ID, stored.transactionalId());
  }

  private ListTransactionsResponseData createResponse() {
    return new ListTransactionsResponseData()
        .setUnknownStateFilters(
            Objects.requireNonNull(filter).stateNames().stream()
                .filter(name -> !STATE_NAMES.contains(name))
                .toList())
        .setTransactionStates(selected);
  }
}
