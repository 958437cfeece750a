package io.quorumlog.simulation.run.fault;

import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stages what loses committed metadata in plain Raft. Entries reach a bare majority of controllers,
 * and either all brokers or only one, which loses a replication link and so proposes ISR changes.
 * Then one of those controllers is rolled back, and forms a majority with the ones that were down.
 */
final class BareMajorityRollback {
  private static final Logger LOG = LoggerFactory.getLogger(BareMajorityRollback.class);

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final Supervisor supervisor;
  private final DiskFaultBudget budget;
  private final RandomGenerator random;

  BareMajorityRollback(
      SimulatedCluster cluster,
      Supervisor supervisor,
      DiskFaultBudget budget,
      RandomGenerator random) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.supervisor = supervisor;
    this.budget = budget;
    this.random = random;
  }

  void start() {
    List<ClusterNode> voters = new ArrayList<>(cluster.getVoters());
    Collections.shuffle(voters, random);
    voters.sort(Comparator.comparing(voter -> !voter.isActiveController()));
    int majoritySize = voters.size() / 2 + 1;
    if (majoritySize == voters.size()) {
      return;
    }
    List<ClusterNode> brokers = new ArrayList<>(cluster.getBrokers());
    Collections.shuffle(brokers, random);
    ClusterNode holder = brokers.removeFirst();
    ClusterNode faultedNode = voters.get(majoritySize - 1);
    Duration delay = Duration.ofMillis(random.nextInt(50, 1000));
    boolean reachesWitnesses = random.nextBoolean();
    LOG.info(
        "For {} ms, only {} and {} receive metadata",
        delay.toMillis(),
        voters.subList(0, majoritySize),
        reachesWitnesses ? "the brokers" : holder);

    voters.subList(majoritySize, voters.size()).forEach(voter -> stopNode(voter, delay));
    SimulatedDisk.Snapshot image = faultedNode.getMachine().getDisk().takeSnapshot();
    if (!reachesWitnesses) {
      blockLinks(voters, brokers, delay);
    }
    blockLinks(List.of(holder), brokers.subList(0, 1), delay.plusSeconds(1));
    blockLinks(brokers.subList(0, 1), List.of(holder), delay.plusSeconds(1));
    simulator.schedule(
        delay,
        () -> {
          Duration downtime = FaultScheduler.MAX_FAULT_DURATION.minus(delay);
          voters.subList(0, majoritySize - 1).forEach(voter -> stopNode(voter, downtime));
          blockLinks(List.of(holder), voters, downtime);
          blockLinks(voters, List.of(holder), downtime);
          stopNode(faultedNode, Duration.ZERO);
          // Segments that the network still holds would deliver the entries.
          for (ClusterNode voter : voters) {
            brokers.forEach(
                broker ->
                    simulator
                        .getNetwork()
                        .resetConnections(voter.getMachine(), broker.getMachine()));
          }
          if (budget.mayRollBack(faultedNode)) {
            LOG.info("Rolling back the disk of {}", faultedNode);
            budget.recordRollback(faultedNode);
            faultedNode.getMachine().getDisk().restoreSnapshot(image);
          }
        });
  }

  private void stopNode(ClusterNode node, Duration downtime) {
    supervisor.keepDown(node.getMachine(), downtime);
    node.getMachine().losePower();
  }

  private void blockLinks(List<ClusterNode> sources, List<ClusterNode> targets, Duration duration) {
    for (ClusterNode source : sources) {
      for (ClusterNode target : targets) {
        simulator.getNetwork().block(source.getMachine(), target.getMachine());
        // After any task that is due at the same time, such as the next stage.
        simulator.schedule(
            duration.plusNanos(1),
            () -> simulator.getNetwork().unblock(source.getMachine(), target.getMachine()));
      }
    }
  }
}
