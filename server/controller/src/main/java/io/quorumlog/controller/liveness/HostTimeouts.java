package io.quorumlog.controller.liveness;

import io.quorumlog.common.AdaptiveTimeout;
import io.quorumlog.common.DelayHistory;
import io.quorumlog.controllerclient.message.LivenessMessage.Heartbeat;
import io.quorumlog.metadata.BrokerRegistration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * The minimum session timeout on each host, for one evaluation.
 *
 * <p>The brokers of a host share its cores, so their pauses predict each other's first one. Where
 * they are many, a metadata change makes all of them compete at once, and each false fencing adds
 * the work that causes the next. Their work delays then rise before any of them falls silent.
 */
final class HostTimeouts {
  /** From this many brokers on a host, their work delays count, up to the maximum timeout. */
  private static final int CROWDED_BROKER_COUNT = 16;

  private final HeartbeatTable table;
  private final LivenessTimeouts timeouts;
  private final Map<String, List<BrokerRegistration>> brokersByHost;
  private final Map<String, Long> timeoutNanosByHost = new HashMap<>();

  HostTimeouts(
      HeartbeatTable table,
      LivenessTimeouts timeouts,
      Map<String, List<BrokerRegistration>> brokersByHost) {
    this.table = table;
    this.timeouts = timeouts;
    this.brokersByHost = brokersByHost;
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
    List<Long> pauseTimeoutsNanos = new ArrayList<>();
    List<Long> workTimeoutsNanos = new ArrayList<>();
    for (BrokerRegistration broker : brokersByHost.getOrDefault(host, List.of())) {
      UUID incarnationId = broker.incarnationId();
      Heartbeat heartbeat = table.getHeartbeat(incarnationId);
      if (heartbeat != null && table.getOverdueNanos(incarnationId) < timeouts.maxSessionNanos()) {
        long ownNanos = table.getSessionTimeoutNanos(incarnationId);
        pauseTimeoutsNanos.add(
            Math.min(ownNanos, AdaptiveTimeout.STARVED_TIMEOUT_FACTOR * timeouts.sessionNanos()));
        workTimeoutsNanos.add(
            Math.clamp(
                DelayHistory.TIMEOUT_PER_DELAY * heartbeat.timing().workDelayNanos(),
                ownNanos,
                timeouts.maxSessionNanos()));
      }
    }
    int brokerCount = pauseTimeoutsNanos.size();
    List<Long> timeoutsNanos =
        brokerCount < CROWDED_BROKER_COUNT ? pauseTimeoutsNanos : workTimeoutsNanos;
    Collections.sort(timeoutsNanos);
    return brokerCount == 0 ? 0 : timeoutsNanos.get(3 * brokerCount / 4);
  }
}
