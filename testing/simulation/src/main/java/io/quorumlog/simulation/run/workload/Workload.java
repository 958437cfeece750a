package io.quorumlog.simulation.run.workload;

import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.check.History;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.SimulatedClient;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.protocol.Errors;

/**
 * A client that repeats one operation. Its routing is deliberately unreliable: it uses the metadata
 * of any broker, often stays with a broker that failed it, and sometimes picks one at random, so
 * that deposed leaders get requests.
 */
abstract class Workload {
  final String name;
  final SimulatedClient client;
  final RandomGenerator random;
  final Simulator simulator;
  final History history;
  private final List<Integer> brokerIds;
  private final int maxPauseMicros;
  private Leader leader = new Leader(1, -1);
  private long successCount;
  private Errors lastError = Errors.NONE;
  private boolean stopping;
  private boolean stopped;

  Workload(String name, SimulatedCluster cluster) {
    this(name, cluster, 150);
  }

  Workload(String name, SimulatedCluster cluster, int minRequestTimeoutMillis) {
    this.name = name;
    this.history = cluster.getHistory();
    this.simulator = cluster.getSimulator();
    this.random = simulator.createRandom();
    this.client =
        cluster.createClient(Duration.ofMillis(random.nextInt(minRequestTimeoutMillis, 2500)));
    this.brokerIds = cluster.getBrokers().stream().map(ClusterNode::getId).toList();
    this.maxPauseMicros = random.nextInt(20_000, 250_000);
  }

  /**
   * Starts one operation on {@code target}, which must end in one call to {@link #finishOperation}.
   */
  abstract void startOperation(Leader target);

  /** Asks {@code brokerId} where operations should go. By default they go to that broker itself. */
  void findTarget(int brokerId, Consumer<Outcome<Leader>> callback) {
    callback.accept(new Outcome<>(Errors.NONE, new Leader(brokerId, -1)));
  }

  final void start() {
    simulator.schedule(
        Duration.ofNanos(1000L * random.nextInt(maxPauseMicros)),
        () -> {
          stopped = stopping;
          if (!stopped) {
            startOperation(
                random.nextInt(20) == 0
                    ? new Leader(drawBrokerId(), leader.leaderEpoch())
                    : leader);
          }
        });
  }

  /** Lets the current operation finish, and starts no other. */
  final void stop() {
    stopping = true;
  }

  /** Returns whether work is in progress that outlasts the operation that started it. */
  boolean hasPendingWork() {
    return false;
  }

  final boolean isStopped() {
    return stopped && !hasPendingWork();
  }

  final long getSuccessCount() {
    return successCount;
  }

  final void finishOperation(Outcome<?> outcome) {
    lastError = outcome.error();
    if (outcome.isSuccess()) {
      successCount++;
    }
    if (outcome.isSuccess() || random.nextInt(3) == 0) {
      start();
      return;
    }
    findTarget(
        drawBrokerId(),
        answer -> {
          if (answer.isSuccess() && answer.getResult().brokerId() > 0) {
            leader = answer.getResult();
          }
          start();
        });
  }

  final int drawBrokerId() {
    return brokerIds.get(random.nextInt(brokerIds.size()));
  }

  @Override
  public final String toString() {
    return "%s (last sent to %s, with the result %s)".formatted(name, leader, lastError);
  }
}
