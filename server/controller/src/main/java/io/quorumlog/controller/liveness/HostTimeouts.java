package io.quorumlog.controller.liveness;

import io.quorumlog.common.DelayHistory;
import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.metadata.BrokerRegistration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * The minimum session timeout on each host that runs many brokers, for one evaluation.
 *
 * <p>A metadata change makes all brokers of such a host compete for its cores at once. A broker's
 * own heartbeats do not predict its first long pause, and each false fencing adds the work that
 * causes the next. The work delays of the host's brokers rise before any of them falls silent.
 */
final class HostTimeouts {
  /** On a host with fewer brokers, each keeps the timeout that its own heartbeats give it. */
  private static final int MIN_BROKER_COUNT = 16;

  private final HeartbeatTable table;
  private final long maxSessionNanos;
  private final Collection<BrokerRegistration> brokers;
  private final Map<String, Long> timeoutNanosByHost = new HashMap<>();

  HostTimeouts(HeartbeatTable table, long maxSessionNanos, Collection<BrokerRegistration> brokers) {
    this.table = table;
    this.maxSessionNanos = maxSessionNanos;
    this.brokers = brokers;
  }

  /** Returns the timeout that a quarter of the running brokers of {@code host} need, or 0. */
  long getTimeoutNanos(String host) {
    Long timeoutNanos = timeoutNanosByHost.get(host);
    if (timeoutNanos == null) {
      timeoutNanos = computeTimeoutNanos(host);
      timeoutNanosByHost.put(host, timeoutNanos);
    }
    return timeoutNanos;
  }

  private long computeTimeoutNanos(String host) {
    List<Long> timeoutsNanos = new ArrayList<>();
    for (BrokerRegistration broker : brokers) {
      UUID incarnationId = broker.incarnationId();
      Heartbeat heartbeat = table.getHeartbeat(incarnationId);
      if (heartbeat != null
          && broker.internalEndpoint().host().equals(host)
          && table.getOverdueNanos(incarnationId) < maxSessionNanos) {
        timeoutsNanos.add(
            Math.clamp(
                DelayHistory.TIMEOUT_PER_DELAY * heartbeat.timing().workDelayNanos(),
                table.getSessionTimeoutNanos(incarnationId),
                maxSessionNanos));
      }
    }
    Collections.sort(timeoutsNanos);
    int brokerCount = timeoutsNanos.size();
    return brokerCount < MIN_BROKER_COUNT ? 0 : timeoutsNanos.get(3 * brokerCount / 4);
  }
}
