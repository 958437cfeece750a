package io.quorumlog.bench.fault;

import io.quorumlog.bench.cluster.ClusterView;
import java.io.Closeable;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeoutException;

/** Times writability from the real start of a fault that another tool injects. */
final class ExternalFaultProbe implements Closeable {
  /** A shorter silence is a busy broker, not the fault. */
  private static final Duration MIN_FAULT_DURATION = Duration.ofSeconds(1);

  private final ClusterView affected;
  private final Set<Integer> targetIds;
  private WritabilityProbe probe;

  ExternalFaultProbe(ClusterView affected, Set<Integer> targetIds) {
    this.affected = affected;
    this.targetIds = targetIds;
    probe = new WritabilityProbe(affected, targetIds);
  }

  /**
   * Starts probing when the targets go silent, and returns the {@link System#nanoTime} at which
   * they did. It is empty if they still answer at {@code deadline}, as when they are cut off from
   * the controllers only.
   */
  OptionalLong awaitFaultStart(Instant deadline) throws InterruptedException {
    OptionalLong startNanos = OptionalLong.empty();
    try (SilenceDetector detector =
        new SilenceDetector(
            targetIds.stream().map(affected.brokers()::get).filter(Objects::nonNull).toList())) {
      while (Instant.now().isBefore(deadline)
          && (startNanos.isEmpty()
              || System.nanoTime() - startNanos.getAsLong() < MIN_FAULT_DURATION.toNanos())) {
        Thread.sleep(SilenceDetector.PING_INTERVAL);
        OptionalLong silenceStartNanos = detector.findSilenceStartNanos();
        if (startNanos.isPresent() && !startNanos.equals(silenceStartNanos)) {
          probe.close();
          probe = new WritabilityProbe(affected, targetIds);
        }
        startNanos = silenceStartNanos;
        if (startNanos.isPresent()) {
          probe.startProbing();
        }
      }
    }
    return startNanos;
  }

  /** Returns the milliseconds from {@code startNanos} until every partition had acknowledged. */
  double awaitRecovery(long startNanos) throws InterruptedException, TimeoutException {
    return probe.awaitRecovery(startNanos);
  }

  @Override
  public void close() {
    probe.close();
  }
}
