package io.quorumlog.broker.produce;

import io.quorumlog.common.Timing;
import io.quorumlog.replication.Replicas;
import io.quorumlog.runtime.EventLoop;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a Java producer from refilling its pipeline to a leader that is being replaced.
 *
 * <p>That producer sends a new request for each response, so it has five in flight when it sees the
 * first refusal. It then retries a partition's batches one per round trip, and sends nothing else
 * to the new leader meanwhile. A throttle time (KIP-219) of one round trip lets the pipeline empty
 * first. See journal/broker-return.md.
 */
final class HandoverThrottle {
  private final EventLoop loop;
  private final Replicas replicas;

  HandoverThrottle(EventLoop loop, Replicas replicas) {
    this.loop = loop;
    this.replicas = replicas;
  }

  long getNanos() {
    return loop.getNanos();
  }

  /**
   * Returns the throttle time for the response to a request that arrived at {@code startNanos}.
   *
   * @param hasDeposedLeader whether a leader that appended one of its batches has been deposed
   */
  int computeThrottleMillis(long startNanos, boolean hasDeposedLeader) {
    return hasDeposedLeader || replicas.isHandingOver()
        ? (int)
            TimeUnit.NANOSECONDS.toMillis(
                Math.min(loop.getNanos() - startNanos, Timing.RETRY_BACKOFF_NANOS))
        : 0;
  }
}
