package io.quorumlog.common;

import java.util.concurrent.TimeUnit;

/**
 * The durations that several components share. They affect latency and cost, never safety. Failure
 * detection and elections derive theirs from settings instead.
 */
public final class Timing {
  /** The delay before a failed request or read is repeated. It equals Kafka's retry.backoff.ms. */
  public static final long RETRY_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** How long a node waits for another node's response to a query that needs no commit. */
  public static final long QUERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** The interval at which a state is polled if nothing notifies of its changes. */
  public static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The least interval between two log messages about the same persistent condition. */
  public static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** How long a stopping node waits for its controlled shutdown, and then for its threads. */
  public static final long STOP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /**
   * How long clients need to find a partition's new leader: a metadata refresh, and the backoff
   * before the next one.
   */
  public static final long CLIENT_REROUTING_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The timeout of a client request that carries none. It equals Kafka's request.timeout.ms. */
  public static final int DEFAULT_REQUEST_TIMEOUT_MILLIS = 30_000;

  /** How long a producer may retry a batch. Clients stop after 2 to 5 minutes by default. */
  public static final long PRODUCER_RETRY_PERIOD_MILLIS = TimeUnit.MINUTES.toMillis(5);

  /**
   * The number of sweeps in an idle timeout. Idleness is counted in sweeps, so that a request reads
   * no clock and sets no timer.
   */
  public static final int SWEEPS_PER_IDLE_TIME = 8;

  private Timing() {}
}
