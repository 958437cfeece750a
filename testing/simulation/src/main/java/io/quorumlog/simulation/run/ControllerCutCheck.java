package io.quorumlog.simulation.run;

import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.SimulatedNetwork;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that a change is acknowledged within a second after the active controller is cut off from
 * the brokers only. It stays active then, so {@link TakeoverMonitor} notices nothing.
 */
final class ControllerCutCheck {
  private static final Logger LOG = LoggerFactory.getLogger(ControllerCutCheck.class);
  private static final Duration MAX_CHANGE_TIME = Duration.ofSeconds(1);

  private ControllerCutCheck() {}

  /** Requires a cluster without faults, and leaves none behind. */
  static void checkChangeTime(SimulatedCluster cluster) {
    Simulator simulator = cluster.getSimulator();
    RandomGenerator random = simulator.createRandom();
    List<ClusterNode> brokers = cluster.getBrokers();
    ClusterNode controller =
        cluster.getControllers().stream()
            .filter(ClusterNode::isActiveController)
            .findFirst()
            .orElseThrow();
    int mode = random.nextInt(4);
    LOG.info(
        "Cutting {} {} all brokers", controller, List.of("rejects", "<->", "->", "<-").get(mode));
    SimulatedNetwork network = simulator.getNetwork();
    SimulatedMachine machine = controller.getMachine();
    for (SimulatedMachine broker : brokers.stream().map(ClusterNode::getMachine).toList()) {
      switch (mode) {
        case 0 -> network.reject(List.of(machine), List.of(broker));
        case 1 -> network.partition(List.of(machine), List.of(broker));
        case 2 -> network.block(machine, broker);
        default -> network.block(broker, machine);
      }
    }

    ClusterNode forwarder = brokers.get(random.nextInt(brokers.size()));
    var topic = new CreatableTopic().setName("during-cut").setNumPartitions(1);
    List<Outcome<String>> outcomes = new ArrayList<>();
    new AdminRequests(cluster.createClient(MAX_CHANGE_TIME.multipliedBy(3)), forwarder.getId())
        .createTopic(topic.setReplicationFactor((short) 3), outcomes::add);
    if (!simulator.runUntil(
        MAX_CHANGE_TIME, () -> !outcomes.isEmpty() && outcomes.getFirst().isSuccess())) {
      throw simulator.createFailure(
          "%s acknowledged no change within 1 s after %s was cut off from the brokers: outcomes=%s"
              .formatted(forwarder, controller, outcomes),
          null);
    }
    simulator.countEvent("availability.changed_during_controller_cut");
    network.heal();
  }
}
