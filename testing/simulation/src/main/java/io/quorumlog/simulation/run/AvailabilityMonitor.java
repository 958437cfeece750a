package io.quorumlog.simulation.run;

import io.quorumlog.metadata.PartitionState;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.ProducerBatch;
import io.quorumlog.simulation.client.SimulatedClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;

/**
 * Checks availability while faults persist: each partition that {@link AvailabilityRule} names
 * acknowledges a write that is sent between {@link #SETTLE_TIME} and {@link #MAX_OUTAGE} after the
 * last fault began.
 */
final class AvailabilityMonitor {
  /** Longer than the maximum session timeout, so that a late fencing cannot hide an outage. */
  private static final Duration SETTLE_TIME = Duration.ofMillis(4500);

  private static final Duration MAX_OUTAGE = Duration.ofSeconds(8);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final List<TopicPartition> partitions;
  private final Map<TopicPartition, Errors> lastErrors = new HashMap<>();

  /** One for each partition, because a blocked write delays the later ones on its connection. */
  private final Map<TopicPartition, SimulatedClient> clients = new HashMap<>();

  /** When the latest acknowledged write of each partition was sent. */
  private final Map<TopicPartition, Long> acknowledgedSendNanos = new HashMap<>();

  /** {@code partitions} must have three replicas, and a minimum ISR of two. */
  AvailabilityMonitor(SimulatedCluster cluster, List<TopicPartition> partitions) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.partitions = partitions;
  }

  /** Runs until the partitions are writable. All faults begin within {@code injectionPeriod}. */
  void checkAvailability(Duration injectionPeriod) {
    long settledNanos = simulator.getNanos() + injectionPeriod.plus(SETTLE_TIME).toNanos();
    long deadlineNanos = simulator.getNanos() + injectionPeriod.plus(MAX_OUTAGE).toNanos();
    List<TopicPartition> pending = partitions;
    while (!pending.isEmpty()) {
      if (simulator.getNanos() >= deadlineNanos) {
        throw createFailure(pending.getFirst());
      }
      pending.forEach(this::sendProbe);
      simulator.runFor(PROBE_INTERVAL);
      if (simulator.getNanos() > settledNanos) {
        var rule = new AvailabilityRule(cluster);
        List<TopicPartition> required =
            pending.stream().filter(id -> rule.mustBeWritable(cluster.getState(id))).toList();
        pending =
            required.stream()
                .filter(id -> acknowledgedSendNanos.getOrDefault(id, 0L) < settledNanos)
                .toList();
        if (pending.size() < required.size()) {
          simulator.countEvent("availability.confirmed_under_faults");
        }
      }
    }
  }

  private void sendProbe(TopicPartition partition) {
    int leaderId = cluster.getLeaderId(partition);
    if (leaderId == PartitionState.NO_LEADER) {
      lastErrors.put(partition, Errors.LEADER_NOT_AVAILABLE);
      return;
    }
    long sendNanos = simulator.getNanos();
    var batch =
        new ProducerBatch(
            partition, List.of("probe-" + partition + "@" + sendNanos), 0, Acks.ALL, null);
    clients
        .computeIfAbsent(partition, _ -> cluster.createClient(PROBE_INTERVAL.minusMillis(1)))
        .produceBatch(
            leaderId,
            batch,
            false,
            outcome -> {
              lastErrors.put(partition, outcome.error());
              if (outcome.isSuccess()) {
                acknowledgedSendNanos.put(partition, sendNanos);
              }
            });
  }

  private AssertionError createFailure(TopicPartition partition) {
    return simulator.createFailure(
        "%s is not writable %d s after the faults began, although two replicas reach each other and the quorum: %s, last result %s"
            .formatted(
                partition,
                MAX_OUTAGE.toSeconds(),
                cluster.getState(partition),
                lastErrors.get(partition)),
        null);
  }
}
