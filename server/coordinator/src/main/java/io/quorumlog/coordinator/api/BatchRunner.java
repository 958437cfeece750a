package io.quorumlog.coordinator.api;

import io.quorumlog.coordinator.partition.CoordinatorShard;
import io.quorumlog.coordinator.partition.GroupRouter;
import io.quorumlog.protocol.ListResponse;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.protocol.ResponseWorker;
import io.quorumlog.runtime.SliceScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.Message;

/**
 * Serves requests that name many groups: in slices of the event loop, with the response on a
 * worker.
 */
public record BatchRunner(SliceScheduler slices, ResponseWorker worker) {
  /** An estimate of the heap that one unit of work adds to a group's description. */
  private static final long UNIT_HEAP_BYTES = 48;

  /** Starts the work for one input, and returns its units of {@link SliceScheduler}. */
  @FunctionalInterface
  interface Operation<T, R> {
    int startOperation(T input, Consumer<R> callback);
  }

  /**
   * Starts {@code operation} for each input, and responds once all have a result.
   *
   * @param responseBuilder gets the results in input order. It may run on the worker.
   */
  <T, R> void runBatch(
      RequestContext context,
      List<T> inputs,
      Operation<T, R> operation,
      Function<List<R>, ApiMessage> responseBuilder) {
    runListBatch(
        context, inputs, operation, results -> ListResponse.of(responseBuilder.apply(results)));
  }

  /** Like {@link #runBatch}, for a response that can be far larger than its request. */
  <T, R> void runListBatch(
      RequestContext context,
      List<T> inputs,
      Operation<T, R> operation,
      Function<List<R>, ListResponse<?>> responseBuilder) {
    new Batch<>(context, operation, responseBuilder).start(inputs);
  }

  /**
   * Like {@link #runListBatch}, but a repeated group is answered once.
   *
   * @param envelopeBuilder as in {@link ListResponse}
   */
  <R extends Message> void runForGroups(
      RequestContext context,
      List<String> groupIds,
      Operation<String, R> operation,
      Function<List<R>, ApiMessage> envelopeBuilder) {
    worker.runSizedTask(
        context,
        groupIds.size(),
        () -> groupIds.stream().distinct().toList(),
        distinctIds ->
            runListBatch(
                context,
                distinctIds,
                operation,
                results -> new ListResponse<>(results.stream(), envelopeBuilder)));
  }

  /**
   * Returns an operation that charges each description, and ends when the connection closes. A
   * description is reported once the followers have confirmed that its coordinator still leads.
   *
   * @param errorFactory creates the result for a group id if that confirmation fails
   */
  static <R> Operation<String, R> createDescriptionOperation(
      RequestContext context,
      GroupRouter router,
      Function<String, R> describer,
      ToIntFunction<R> unitCounter,
      BiFunction<String, Errors, R> errorFactory) {
    return (groupId, callback) -> {
      if (!context.isConnected()) {
        return 0;
      }
      R description = describer.apply(groupId);
      int unitCount = unitCounter.applyAsInt(description);
      if (!context.chargeMemory(UNIT_HEAP_BYTES * unitCount)) {
        return unitCount;
      }
      CoordinatorShard shard = router.findShard(groupId);
      if (shard == null) {
        callback.accept(description);
      } else {
        shard.confirmLeadership(
            error ->
                callback.accept(
                    error == Errors.NONE ? description : errorFactory.apply(groupId, error)));
      }
      return unitCount;
    };
  }

  /** Like {@link SliceScheduler#runSlices}. A failure ends the task, and closes the connection. */
  void runContainedSlices(RequestContext context, BooleanSupplier slice) {
    slices.runSlices(
        () -> {
          var isComplete = new AtomicBoolean(true);
          context.runContained(() -> isComplete.set(slice.getAsBoolean()));
          return isComplete.get();
        });
  }

  private final class Batch<T, R> {
    private final RequestContext context;
    private final Operation<T, R> operation;
    private final Function<List<R>, ListResponse<?>> responseBuilder;
    private final List<R> results = new ArrayList<>();

    /** The results that are missing, plus one until all operations have started. */
    private int pendingCount = 1;

    private long unitCount;

    Batch(
        RequestContext context,
        Operation<T, R> operation,
        Function<List<R>, ListResponse<?>> responseBuilder) {
      this.context = context;
      this.operation = operation;
      this.responseBuilder = responseBuilder;
    }

    void start(List<T> inputs) {
      slices.<T>processItems(
          inputs, this::startOperation, () -> context.runContained(this::completeOne));
      if (results.size() < inputs.size()) {
        context.suspendReading();
      }
    }

    @SuppressWarnings("NullAway") // Each null is replaced before the list is read.
    private int startOperation(T input) {
      int resultIndex = results.size();
      results.add(null);
      pendingCount++;
      long previousUnitCount = unitCount;
      // After a failure the batch never completes, and its connection is closed.
      context.runContained(
          () -> {
            int units =
                operation.startOperation(
                    input,
                    context.containFailures(
                        result -> {
                          results.set(resultIndex, result);
                          completeOne();
                        }));
            unitCount += Math.max(1, units);
          });
      return (int) (unitCount - previousUnitCount);
    }

    private void completeOne() {
      if (--pendingCount == 0) {
        worker.sendSizedList(context, unitCount, () -> responseBuilder.apply(results));
      }
    }
  }
}
