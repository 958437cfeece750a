package io.quorumlog.verify.fault;

import io.quorumlog.common.Endpoint;
import io.quorumlog.launcher.BrokerConnection;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides through the Kafka protocol whether a cluster has fully recovered. */
public final class ClusterHealth {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterHealth.class);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(90);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /**
   * Health must last this many polls, so that a fault that has not been detected yet is not
   * mistaken for it.
   */
  private static final int STABLE_POLL_COUNT = 3;

  private final SortedMap<Integer, Endpoint> brokers;
  private int activeControllerId = -1;

  public ClusterHealth(SortedMap<Integer, Endpoint> brokers) {
    this.brokers = brokers;
  }

  /** Returns the quorum's leader at the last check. */
  int getActiveControllerId() {
    return activeControllerId;
  }

  /**
   * Waits until all voters have caught up, and all brokers report full ISRs led by their preferred
   * replicas. Returns false on timeout.
   */
  public boolean waitUntilHealthy() throws InterruptedException {
    long startNanos = System.nanoTime();
    for (int stablePollCount = 0; stablePollCount < STABLE_POLL_COUNT; ) {
      Optional<String> problem = pollProblem();
      stablePollCount = problem.isEmpty() ? stablePollCount + 1 : 0;
      if (problem.isPresent() && System.nanoTime() - startNanos > RECOVERY_TIMEOUT.toNanos()) {
        LOG.warn(
            "Not healthy after {} s, according to {}", RECOVERY_TIMEOUT.toSeconds(), problem.get());
        return false;
      }
    }
    return true;
  }

  /** Waits one poll interval, and returns why the cluster is not healthy, if it is not. */
  Optional<String> pollProblem() throws InterruptedException {
    Thread.sleep(POLL_INTERVAL);
    return brokers.keySet().stream()
        .flatMap(
            brokerId ->
                findProblem(brokerId).map(text -> "broker " + brokerId + ": " + text).stream())
        .findFirst();
  }

  private Optional<String> findProblem(int brokerId) {
    try (BrokerConnection connection =
        new BrokerConnection(Objects.requireNonNull(brokers.get(brokerId)), REQUEST_TIMEOUT)) {
      for (var topic : connection.fetchMetadata(null).topics()) {
        for (var partition : topic.partitions()) {
          if (partition.isrNodes().size() < partition.replicaNodes().size()
              || partition.leaderId() != partition.replicaNodes().getFirst()) {
            return Optional.of(topic.name() + " " + partition);
          }
        }
      }
      return findQuorumProblem(connection);
    } catch (IOException e) {
      return Optional.of(e.toString());
    }
  }

  private Optional<String> findQuorumProblem(BrokerConnection connection) throws IOException {
    var quorum = connection.describeQuorum();
    activeControllerId = quorum.leaderId();
    boolean caughtUp =
        quorum.currentVoters().stream()
            .allMatch(voter -> voter.logEndOffset() >= quorum.highWatermark());
    return caughtUp ? Optional.empty() : Optional.of(quorum.toString());
  }
}
