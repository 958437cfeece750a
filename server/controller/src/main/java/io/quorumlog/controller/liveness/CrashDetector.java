package io.quorumlog.controller.liveness;

import io.quorumlog.controllerclient.message.ProbeRequest;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.runtime.EventLoop;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Finds out whether the port of a broker without a heartbeat connection refuses connections. */
final class CrashDetector {
  private static final ProbeRequest IDENTITY_REQUEST = new ProbeRequest(0, List.of());

  /**
   * A dying process can still accept a connection and then reset it, so the first retry follows
   * closely. The delay doubles up to two ticks.
   */
  private static final long FIRST_RETRY_DELAY_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private static final class ProbeState {
    long retryDelayNanos = FIRST_RETRY_DELAY_NANOS;
    BrokerProbe.@Nullable Result lastResult;
  }

  private final EventLoop loop;
  private final LivenessTimeouts timeouts;
  private final Runnable resultListener;
  private final Map<UUID, ProbeState> probes = new LinkedHashMap<>();

  CrashDetector(EventLoop loop, LivenessTimeouts timeouts, Runnable resultListener) {
    this.loop = loop;
    this.timeouts = timeouts;
    this.resultListener = resultListener;
  }

  /** Probes exactly {@code disconnectedBrokers} from now on, until each refuses a connection. */
  void setDisconnectedBrokers(List<BrokerRegistration> disconnectedBrokers) {
    Set<UUID> incarnationIds = new HashSet<>();
    for (BrokerRegistration broker : disconnectedBrokers) {
      incarnationIds.add(broker.incarnationId());
      if (!probes.containsKey(broker.incarnationId())) {
        ProbeState state = new ProbeState();
        probes.put(broker.incarnationId(), state);
        probeBroker(broker, state);
      }
    }
    probes.keySet().retainAll(incarnationIds);
  }

  boolean hasRefused(UUID incarnationId) {
    ProbeState state = probes.get(incarnationId);
    return state != null && state.lastResult instanceof BrokerProbe.Result.Refused;
  }

  boolean hasAnswered(UUID incarnationId) {
    ProbeState state = probes.get(incarnationId);
    return state != null && state.lastResult instanceof BrokerProbe.Result.Answered;
  }

  private void probeBroker(BrokerRegistration broker, ProbeState state) {
    if (!state.equals(probes.get(broker.incarnationId()))) {
      return;
    }
    BrokerProbe.sendProbe(
        loop,
        broker,
        null,
        IDENTITY_REQUEST,
        timeouts.sessionNanos(),
        result -> {
          state.lastResult = result;
          if (!(result instanceof BrokerProbe.Result.Refused)) {
            loop.schedule(state.retryDelayNanos, () -> probeBroker(broker, state));
            state.retryDelayNanos = 2 * Math.min(state.retryDelayNanos, timeouts.getTickNanos());
          }
          if (!(result instanceof BrokerProbe.Result.Inconclusive)) {
            resultListener.run();
          }
        });
  }
}
