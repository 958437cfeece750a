package io.quorumlog.simulation.run;

import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.ProducerBatch;
import io.quorumlog.simulation.client.SimulatedClient;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * Checks the promises of a run whose faults hit controllers alone: no partition leader moves, and
 * every leader keeps serving. {@link TakeoverMonitor} checks the quorum.
 */
final class ControllerFaultMonitor {
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(200);

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SimulatedClient client;
  private final Map<TopicPartition, Integer> leaderEpochs = new LinkedHashMap<>();
  private boolean stopped;

  ControllerFaultMonitor(SimulatedCluster cluster, List<TopicPartition> partitions) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.client = cluster.createClient(Duration.ofSeconds(2));
    partitions.forEach(
        partition -> leaderEpochs.put(partition, cluster.getState(partition).leaderEpoch()));
  }

  void start() {
    leaderEpochs
        .keySet()
        .forEach(partition -> probeLeader(partition, cluster.getLeaderId(partition)));
  }

  void stop() {
    stopped = true;
    leaderEpochs.forEach(
        (partition, leaderEpoch) -> {
          if (cluster.getState(partition).leaderEpoch() != leaderEpoch) {
            throw simulator.createFailure(
                "controller faults moved the leader of %s from leaderEpoch=%d: %s"
                    .formatted(partition, leaderEpoch, cluster.getState(partition)),
                null);
          }
        });
  }

  /** Writes a record and then reads the end offset, again and again. */
  private void probeLeader(TopicPartition partition, int leaderId) {
    var batch =
        new ProducerBatch(
            partition,
            List.of("probe-" + partition + "@" + simulator.getNanos()),
            0,
            Acks.ALL,
            null);
    client.produceBatch(
        leaderId,
        batch,
        false,
        write -> {
          requireSuccess(partition, "a write", write);
          client.readEndOffset(
              leaderId,
              partition,
              read -> {
                requireSuccess(partition, "a read", read);
                simulator.schedule(
                    PROBE_INTERVAL,
                    () -> {
                      if (!stopped) {
                        probeLeader(partition, leaderId);
                      }
                    });
              });
        });
  }

  private void requireSuccess(TopicPartition partition, String operation, Outcome<?> outcome) {
    if (!outcome.isSuccess() && !stopped) {
      throw simulator.createFailure(
          "the healthy leader of %s failed %s with %s under controller faults"
              .formatted(partition, operation, outcome.error()),
          null);
    }
  }
}
