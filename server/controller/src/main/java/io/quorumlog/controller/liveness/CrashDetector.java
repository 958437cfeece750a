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

/**
 * Finds out whether a broker without a heartbeat connection has crashed, by connecting to its port.
 */
final class CrashDetector {
  private static final ProbeRequest IDENTITY_REQUEST = new ProbeRequest(0, List.of());

  /**
   * A dying process can still accept a connection and then reset it, so the first attempts follow
   * each other closely.
   */
  private static final int FAST_ATTEMPT_COUNT = 4;

  private static final long FAST_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final class Investigation {
    final long startNanos;
    int attemptCount;
    boolean decided;
    boolean crashed;

    Investigation(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  private final EventLoop loop;
  private final LivenessTimeouts timeouts;
  private final Runnable resultListener;
  private final Map<UUID, Investigation> investigations = new LinkedHashMap<>();

  CrashDetector(EventLoop loop, LivenessTimeouts timeouts, Runnable resultListener) {
    this.loop = loop;
    this.timeouts = timeouts;
    this.resultListener = resultListener;
  }

  /** Probes exactly {@code disconnectedBrokers} from now on, until each is found crashed. */
  void setDisconnectedBrokers(List<BrokerRegistration> disconnectedBrokers) {
    Set<UUID> incarnationIds = new HashSet<>();
    for (BrokerRegistration broker : disconnectedBrokers) {
      incarnationIds.add(broker.incarnationId());
      if (!investigations.containsKey(broker.incarnationId())) {
        Investigation investigation = new Investigation(loop.getNanos());
        investigations.put(broker.incarnationId(), investigation);
        probeBroker(broker, investigation);
      }
    }
    investigations.keySet().retainAll(incarnationIds);
  }

  boolean hasCrashed(UUID incarnationId) {
    Investigation investigation = investigations.get(incarnationId);
    return investigation != null && investigation.crashed;
  }

  /**
   * Returns whether a broker that disconnected in the last {@code windowNanos} has neither answered
   * nor refused yet.
   */
  boolean hasUndecidedProbe(long windowNanos) {
    long sinceNanos = loop.getNanos() - windowNanos;
    for (Investigation investigation : investigations.values()) {
      if (!investigation.decided && investigation.startNanos > sinceNanos) {
        return true;
      }
    }
    return false;
  }

  private void probeBroker(BrokerRegistration broker, Investigation investigation) {
    if (!investigation.equals(investigations.get(broker.incarnationId()))) {
      return;
    }
    investigation.attemptCount++;
    BrokerProbe.sendProbe(
        loop,
        broker,
        IDENTITY_REQUEST,
        timeouts.sessionNanos(),
        result -> {
          investigation.crashed = result instanceof BrokerProbe.Result.ProcessEnded;
          boolean conclusive = !(result instanceof BrokerProbe.Result.Inconclusive);
          investigation.decided |= conclusive;
          if (!investigation.crashed) {
            loop.schedule(
                investigation.attemptCount < FAST_ATTEMPT_COUNT
                    ? FAST_RETRY_DELAY_NANOS
                    : 2 * timeouts.getTickNanos(),
                () -> probeBroker(broker, investigation));
          }
          if (conclusive) {
            resultListener.run();
          }
        });
  }
}
