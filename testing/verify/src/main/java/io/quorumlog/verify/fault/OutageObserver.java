package io.quorumlog.verify.fault;

import io.quorumlog.verify.history.Event;
import io.quorumlog.verify.history.Event.FaultEpisode;
import io.quorumlog.verify.history.History;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Records the periods in which a cluster is unhealthy, while someone else injects the faults. */
public final class OutageObserver {
  /** A voter or a new partition lags briefly in a healthy cluster too. */
  private static final int MIN_UNHEALTHY_POLL_COUNT = 3;

  private final ClusterHealth health;
  private final History history;

  public OutageObserver(ClusterHealth health, History history) {
    this.health = health;
    this.history = history;
  }

  /** Polls for {@code duration}, and to the end of an outage that lasts beyond it. */
  public void observeOutages(Duration duration, Consumer<FaultEpisode> listener)
      throws InterruptedException {
    long endMicros = history.getMicros() + TimeUnit.MICROSECONDS.convert(duration);
    while (history.getMicros() < endMicros) {
      long startMicros = history.getMicros();
      int unhealthyPollCount = 0;
      while (history.getMicros() < endMicros && health.pollProblem().isPresent()) {
        unhealthyPollCount++;
      }
      if (unhealthyPollCount >= MIN_UNHEALTHY_POLL_COUNT) {
        boolean hasRecovered = history.getMicros() < endMicros || health.waitUntilHealthy();
        FaultEpisode outage =
            new FaultEpisode(
                "OBSERVED_OUTAGE",
                Event.Scope.MIXED,
                List.of(),
                startMicros,
                startMicros,
                startMicros,
                hasRecovered ? history.getMicros() : -1);
        history.addEvent(outage);
        listener.accept(outage);
      }
    }
  }
}
