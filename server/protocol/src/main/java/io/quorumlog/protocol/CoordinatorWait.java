package io.quorumlog.protocol;

import io.quorumlog.common.Timing;
import io.quorumlog.runtime.Timer;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.jspecify.annotations.Nullable;

/**
 * Ends librdkafka's wait for a group coordinator, which has no timeout, by closing one of its idle
 * connections. The wait starts if the coordinator in its cache has been fenced, or if its lookups
 * have found none. Only a change of a connection's state makes it look again.
 */
final class CoordinatorWait {
  /** librdkafka looks for another coordinator only after it has waited for a second. */
  private static final long MIN_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /**
   * Closing the connection of a lookup is the last resort. If the client has no other one for its
   * next lookup, it sends none, and ignores further disconnections for a second.
   */
  private static final long LOOKUP_WAIT_NANOS = 3 * MIN_WAIT_NANOS;

  private final KafkaServer server;
  private final ClientRelease release;
  private final BooleanSupplier isIdle;
  private final Runnable disconnection;

  /** Runs from an AddOffsetsToTxn request until EndTxn. */
  private @Nullable Watch transactionWatch;

  /** Runs from the lookup of a group without a coordinator until the next lookup of a group. */
  private @Nullable Watch lookupWatch;

  CoordinatorWait(
      KafkaServer server, ClientRelease release, BooleanSupplier isIdle, Runnable disconnection) {
    this.server = server;
    this.release = release;
    this.isIdle = isIdle;
    this.disconnection = disconnection;
  }

  void recordRequest(@Nullable ApiMessage body, ClientRequest context) {
    CoordinatorCaches caches = server.getCoordinatorCaches();
    switch (body) {
      case InitProducerIdRequestData request
          when request.transactionalId() != null && request.producerId() < 0 ->
          caches.recordNewInstance(request.transactionalId());
      case AddOffsetsToTxnRequestData request -> {
        cancelWatch(transactionWatch);
        BooleanSupplier isStale =
            caches.createStalenessCheck(request.transactionalId(), request.groupId());
        transactionWatch =
            new Watch(
                request.groupId(),
                MIN_WAIT_NANOS,
                wasMissing -> isStale.getAsBoolean() || wasMissing);
      }
      case EndTxnRequestData _ -> cancelWatch(transactionWatch);
      case FindCoordinatorRequestData request
          when request.keyType() == CoordinatorType.GROUP.id() -> {
        cancelWatch(lookupWatch);
        // The response may wait for a fencing, so the current metadata does not predict it.
        context.responseListener = response -> recordLookupResponse(request.key(), response);
      }
      case null, default -> {}
    }
  }

  private void recordLookupResponse(String groupId, ApiMessage response) {
    cancelWatch(lookupWatch);
    // librdkafka uses no batched version.
    if (response instanceof FindCoordinatorResponseData lookup
        && lookup.errorCode() == Errors.COORDINATOR_NOT_AVAILABLE.code()) {
      lookupWatch = new Watch(groupId, LOOKUP_WAIT_NANOS, _ -> release.permitsIdleDisconnection());
    }
  }

  void cancel() {
    cancelWatch(transactionWatch);
    cancelWatch(lookupWatch);
  }

  private static void cancelWatch(@Nullable Watch watch) {
    if (watch != null) {
      watch.timer.cancel();
    }
  }

  @FunctionalInterface
  private interface Condition {
    /** {@code wasMissing} tells whether the group has had no coordinator during the watch. */
    boolean needsDisconnection(boolean wasMissing);
  }

  /**
   * Tests its condition {@code waitNanos} after the connection was found idle while the group had a
   * coordinator, and repeats that until it has disconnected the client.
   */
  private final class Watch {
    private final String groupId;
    private final long waitNanos;
    private final Condition condition;
    private boolean wasMissing;
    private Timer timer;

    Watch(String groupId, long waitNanos, Condition condition) {
      this.groupId = groupId;
      this.waitNanos = waitNanos;
      this.condition = condition;
      wasMissing = !server.hasGroupCoordinator(groupId);
      timer = server.getLoop().schedule(Timing.RETRY_BACKOFF_NANOS, this::startWait);
    }

    private void startWait() {
      timer =
          checkReady()
              ? server.getLoop().schedule(waitNanos, this::finishWait)
              : server.getLoop().schedule(Timing.RETRY_BACKOFF_NANOS, this::startWait);
    }

    private void finishWait() {
      if (checkReady() && condition.needsDisconnection(wasMissing)) {
        disconnection.run();
      } else {
        startWait();
      }
    }

    private boolean checkReady() {
      boolean hasCoordinator = server.hasGroupCoordinator(groupId);
      wasMissing |= !hasCoordinator;
      return hasCoordinator && isIdle.getAsBoolean();
    }
  }
}
