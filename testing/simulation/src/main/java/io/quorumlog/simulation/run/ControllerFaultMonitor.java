package io.quorumlog.simulation.run;

import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.ProducerBatch;
import io.quorumlog.simulation.client.SimulatedClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.common.TopicPartition;

/**
 * Checks the promises of a run whose faults hit controllers alone: no partition leader moves, every
 * leader keeps serving, and a majority that is free of faults is never without an active controller
 * for more than a second. While the controllers have different voter sets, it must be a majority of
 * each.
 */
final class ControllerFaultMonitor {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(10);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(200);
  private static final Duration MAX_TAKEOVER_TIME = Duration.ofSeconds(1);

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SimulatedClient client;
  private final Predicate<ClusterNode> isUnderFault;
  private final Map<TopicPartition, Integer> leaderEpochs = new LinkedHashMap<>();
  private final Map<ClusterNode, Long> lastUnhealthyNanos = new HashMap<>();

  /** The disk replacement count of each controller when it was last verified. */
  private final Map<ClusterNode, Integer> verifiedReplacementCounts = new HashMap<>();

  private final Set<ClusterNode> damagedControllers = new HashSet<>();
  private long lastServedNanos;
  private boolean stopped;

  ControllerFaultMonitor(
      SimulatedCluster cluster,
      List<TopicPartition> partitions,
      Predicate<ClusterNode> isUnderFault) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.client = cluster.createClient(Duration.ofSeconds(2));
    this.isUnderFault = isUnderFault;
    partitions.forEach(
        partition -> leaderEpochs.put(partition, cluster.getState(partition).leaderEpoch()));
  }

  void start() {
    lastServedNanos = simulator.getNanos();
    simulator.addEventListener(this::handleEvent);
    leaderEpochs
        .keySet()
        .forEach(partition -> probeLeader(partition, cluster.getLeaderId(partition)));
    checkQuorum();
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

  private void handleEvent(String eventName) {
    if (!eventName.startsWith("raft.")) {
      return;
    }
    for (ClusterNode controller : cluster.getControllers()) {
      if (controller.getMachine().equals(simulator.getCurrentMachine())) {
        handleControllerEvent(controller, eventName);
      }
    }
  }

  private void handleControllerEvent(ClusterNode controller, String eventName) {
    if (eventName.equals("raft.log_damaged")) {
      damagedControllers.add(controller);
    } else if (eventName.equals("raft.voter_verified")) {
      damagedControllers.remove(controller);
      verifiedReplacementCounts.put(
          controller, controller.getMachine().getDisk().getReplacementCount());
    }
  }

  /** A loss of data lasts until the controller has caught up. */
  private boolean hasDiskFault(ClusterNode controller) {
    return damagedControllers.contains(controller)
        || controller.getMachine().getDisk().getReplacementCount()
            != verifiedReplacementCounts.getOrDefault(controller, 0);
  }

  private void checkQuorum() {
    long nowNanos = simulator.getNanos();
    List<ClusterNode> controllers = cluster.getControllers();
    for (ClusterNode controller : controllers) {
      SimulatedMachine machine = controller.getMachine();
      if (!machine.isRunning() || isUnderFault.test(controller) || hasDiskFault(controller)) {
        // What was sent to a machine without power reaches it only with a retransmission.
        long tailNanos =
            machine.isPowered() ? 0 : simulator.getNetwork().getMaxRetransmissionDelay().toNanos();
        lastUnhealthyNanos.merge(controller, nowNanos + tailNanos, Math::max);
      }
    }
    if (controllers.stream()
        .anyMatch(
            controller -> controller.isActiveController() && !controller.getMachine().isPaused())) {
      lastServedNanos = nowNanos;
    }
    long windowStartNanos = nowNanos - MAX_TAKEOVER_TIME.toNanos();
    if (lastServedNanos < windowStartNanos) {
      List<ClusterNode> healthy =
          controllers.stream()
              .filter(
                  controller -> lastUnhealthyNanos.getOrDefault(controller, 0L) < windowStartNanos)
              .toList();
      if (cluster.listVoterLogs().stream()
              .allMatch(
                  log ->
                      healthy.stream().filter(node -> log.voterIds().contains(node.getId())).count()
                          > log.voterIds().size() / 2)
          && !healthy.isEmpty()) {
        throw simulator.createFailure(
            "no active controller for 1 s, although %s were connected".formatted(healthy), null);
      }
    }
    if (!stopped) {
      simulator.schedule(CHECK_INTERVAL, this::checkQuorum);
    }
  }
}
