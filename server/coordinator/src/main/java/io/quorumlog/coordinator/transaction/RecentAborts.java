package io.quorumlog.coordinator.transaction;

import io.quorumlog.coordinator.transaction.TransactionVerifier.Claim;
import io.quorumlog.coordinator.transaction.TransactionVerifier.Verification;
import io.quorumlog.protocol.RequestContext;
import io.quorumlog.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.Errors;

/**
 * Keeps a late batch or offset of an aborted transaction out of the next one, which has the same
 * epoch in the original protocol. A client closes the connection of a request that has timed out
 * before it aborts, so the connection must have been open at the client since the last abort.
 */
public final class RecentAborts {
  private static final int MAX_PRODUCER_COUNT = 4096;

  private final EventLoop loop;

  /** When each producer's last abort marker reached this broker, oldest first. */
  private final SequencedMap<Long, Long> abortNanosByProducerId = new LinkedHashMap<>();

  /** No abort marker of another producer has arrived later. */
  private long defaultAbortNanos = Long.MIN_VALUE;

  public RecentAborts(EventLoop loop) {
    this.loop = loop;
  }

  void recordAbort(long producerId) {
    abortNanosByProducerId.putLast(producerId, loop.getNanos());
    if (abortNanosByProducerId.size() > MAX_PRODUCER_COUNT) {
      defaultAbortNanos = abortNanosByProducerId.pollFirstEntry().getValue();
    }
  }

  /**
   * Passes on the coordinator's {@code verification}, or a retriable error if the request of {@code
   * context} may be of an aborted transaction. All markers of earlier transactions have arrived
   * when the coordinator confirms a participant.
   *
   * @param takeoverNanos since when the participant's markers have gone to this broker
   */
  void checkRequest(
      Claim claim,
      RequestContext context,
      long takeoverNanos,
      Verification verification,
      Consumer<Verification> callback) {
    if (claim.addsParticipant()) {
      callback.accept(verification);
      return;
    }
    long abortNanos =
        Math.max(
            takeoverNanos,
            abortNanosByProducerId.getOrDefault(claim.producerId(), defaultAbortNanos));
    if (verification.error() != Errors.NONE || context.getConnectionLiveNanos() >= abortNanos) {
      callback.accept(context.isConnected() ? verification : BrokerLinks.UNAVAILABLE);
    } else {
      context.confirmConnection(
          isConfirmed ->
              callback.accept(
                  isConfirmed && context.getConnectionLiveNanos() >= abortNanos
                      ? verification
                      : BrokerLinks.UNAVAILABLE));
    }
  }
}
