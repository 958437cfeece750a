package io.quorumlog.protocol;

import io.quorumlog.common.Timing;
import io.quorumlog.runtime.EventLoop;
import io.quorumlog.runtime.Timer;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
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

  private final EventLoop loop;
  private final CoordinatorCaches caches;
  private final BooleanSupplier isIdle;
  private final Runnable disconnection;

  /** Runs from an AddOffsetsToTxn request until EndTxn. */
  private final Watch transactionWatch = new Watch();

  /** Runs from a lookup that has found no coordinator until the next lookup of a group. */
  private final Watch lookupWatch = new Watch();

  CoordinatorWait(
      EventLoop loop, CoordinatorCaches caches, BooleanSupplier isIdle, Runnable disconnection) {
    this.loop = loop;
    this.caches = caches;
    this.isIdle = isIdle;
    this.disconnection = disconnection;
  }

  void recordRequest(@Nullable ApiMessage body) {
    switch (body) {
      case InitProducerIdRequestData request
          when request.transactionalId() != null && request.producerId() < 0 ->
          caches.recordNewInstance(request.transactionalId());
      case AddOffsetsToTxnRequestData request ->
          transactionWatch.start(
              () -> true,
              caches.createStalenessCheck(request.transactionalId(), request.groupId()));
      case EndTxnRequestData _ -> transactionWatch.cancel();
      case FindCoordinatorRequestData request
          when request.keyType() == CoordinatorType.GROUP.id() ->
          lookupWatch.cancel();
      case null, default -> {}
    }
  }

  /** See {@link RequestContext#handleMissingGroupCoordinator}. */
  void watchLookup(BooleanSupplier hasCoordinator, BooleanSupplier permitsDisconnection) {
    lookupWatch.start(hasCoordinator, permitsDisconnection);
  }

  void cancel() {
    transactionWatch.cancel();
    lookupWatch.cancel();
  }

  private final class Watch {
    private @Nullable Timer timer;

    /**
     * Disconnects the client if {@code needsDisconnection} holds {@link #MIN_WAIT_NANOS} after the
     * connection was found idle while {@code isReady} held. Until then it repeats both checks.
     */
    void start(BooleanSupplier isReady, BooleanSupplier needsDisconnection) {
      cancel();
      Runnable repetition = () -> start(isReady, needsDisconnection);
      Runnable decision =
          () -> {
            if (isIdle.getAsBoolean() && needsDisconnection.getAsBoolean()) {
              disconnection.run();
            } else {
              repetition.run();
            }
          };
      timer =
          loop.schedule(
              Timing.RETRY_BACKOFF_NANOS,
              () -> {
                if (isIdle.getAsBoolean() && isReady.getAsBoolean()) {
                  timer = loop.schedule(MIN_WAIT_NANOS, decision);
                } else {
                  repetition.run();
                }
              });
    }

    void cancel() {
      if (timer != null) {
        timer.cancel();
        timer = null;
      }
    }
  }
}
