package io.quorumlog.simulation.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.AdminRequests;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class TakeoverMonitorTest {
  @Test
  void rejectsConnectedMajorityThatElectsNobodyWithinOneSecond() {
    SimulatedCluster cluster =
        SimulatedCluster.builder()
            .voterCount(3)
            .setting("controller.quorum.election.timeout.ms", 1500)
            .build();
    new TakeoverMonitor(cluster, _ -> false).start();

    listVotersActiveFirst(cluster).getFirst().pause();

    assertThatThrownBy(() -> cluster.getSimulator().runFor(Duration.ofMillis(1050)))
        .hasMessageContaining("no active controller for 1 s");
  }

  @Test
  void rejectsSlowSupermajorityWithoutWitnesses() {
    SimulatedCluster cluster = startMonitoredClusterWithSlowElections(5, 3);
    cluster.getBrokers().forEach(node -> node.getMachine().crash());

    assertRejectsSlowTakeover(cluster);
  }

  @Test
  void rejectsSlowBareMajorityAlthoughStoppedVoterNamesFormerWitnesses() {
    SimulatedCluster cluster = startMonitoredClusterWithSlowElections(5, 4);
    listVotersActiveFirst(cluster).getLast().crash();
    crashTwoWitnessesInTurn(cluster);

    assertRejectsSlowTakeover(cluster);
  }

  @Test
  void rejectsSlowBareMajorityOnceWitnessChangeHasCommitted() {
    SimulatedCluster cluster = startMonitoredClusterWithSlowElections(3, 4);
    crashTwoWitnessesInTurn(cluster);

    assertRejectsSlowTakeover(cluster);
  }

  /** The other half and the added voter are a majority of a set that they learn of only later. */
  @Test
  void requiresNoElectionFromHalfOfVotersWhileOtherHalfAppendsAddition() {
    SimulatedCluster cluster = SimulatedCluster.builder().voterCount(4).nonVoterCount(1).build();
    Simulator simulator = cluster.getSimulator();
    simulator.getNetwork().setDelay(Duration.ofMillis(20), Duration.ofMillis(21));
    simulator.getNetwork().setMaxRetransmissionDelay(Duration.ofMillis(1));
    List<SimulatedMachine> faultyHalf = listVotersActiveFirst(cluster).subList(0, 2);
    List<SimulatedMachine> otherMachines = new ArrayList<>(simulator.getMachines());
    otherMachines.removeAll(faultyHalf);
    new TakeoverMonitor(cluster, node -> faultyHalf.contains(node.getMachine())).start();
    new AdminRequests(cluster.createClient(Duration.ofSeconds(3)), 1)
        .addVoter(cluster.getControllers().getLast().getId(), _ -> {});
    cluster.waitUntil(
        "the addition is appended", () -> simulator.getEventCount("raft.voter_set_appended") == 1);

    simulator.getNetwork().partition(faultyHalf, otherMachines);
    simulator.runFor(Duration.ofSeconds(3));
    assertThat(cluster.getControllers()).noneMatch(ClusterNode::isActiveController);
    simulator.getNetwork().heal();
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(cluster.getControllers()).anyMatch(ClusterNode::isActiveController);
    assertThat(cluster.getVoters()).hasSize(5);
  }

  /** Two of the four committed witnesses run, but two of the three that replace them. */
  @Test
  void requiresNoElectionFromBareMajorityWithoutMostCommittedWitnesses() {
    SimulatedCluster cluster = SimulatedCluster.builder().voterCount(3).brokerCount(4).build();
    Simulator simulator = cluster.getSimulator();
    simulator.runFor(Duration.ofSeconds(5));
    List<SimulatedMachine> voters = listVotersActiveFirst(cluster);
    new TakeoverMonitor(cluster, _ -> false).start();
    long changeCount = simulator.getEventCount("raft.witness_set_appended");
    voters.getLast().crash();
    voters.getLast().getDisk().wipe();
    cluster.getBroker(4).getMachine().crash();
    cluster.waitUntil(
        "the change is appended",
        () -> simulator.getEventCount("raft.witness_set_appended") > changeCount);
    cluster.getBrokers().subList(0, 3).forEach(node -> node.getMachine().crash());
    simulator.runFor(Duration.ofSeconds(2));

    cluster.getBrokers().subList(0, 2).forEach(ClusterNode::start);
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getControllers()).noneMatch(ClusterNode::isActiveController);
  }

  private static SimulatedCluster startMonitoredClusterWithSlowElections(
      int voterCount, int brokerCount) {
    SimulatedCluster cluster =
        SimulatedCluster.builder()
            .voterCount(voterCount)
            .brokerCount(brokerCount)
            .setting("controller.quorum.election.timeout.ms", 1500)
            .build();
    cluster.getSimulator().runFor(Duration.ofSeconds(5));
    new TakeoverMonitor(cluster, _ -> false).start();
    return cluster;
  }

  /** Leaves two of the four former witnesses, which are two of the three current ones. */
  private static void crashTwoWitnessesInTurn(SimulatedCluster cluster) {
    Simulator simulator = cluster.getSimulator();
    long changeCount = simulator.getEventCount("raft.witness_set_appended");
    cluster.getBroker(4).getMachine().crash();
    cluster.waitUntil(
        "the change is appended",
        () -> simulator.getEventCount("raft.witness_set_appended") > changeCount);
    simulator.runFor(Duration.ofMillis(50));
    cluster.getBroker(3).getMachine().crash();
  }

  private static void assertRejectsSlowTakeover(SimulatedCluster cluster) {
    listVotersActiveFirst(cluster).getFirst().pause();
    assertThatThrownBy(() -> cluster.getSimulator().runFor(Duration.ofMillis(1050)))
        .hasMessageContaining("no active controller for 1 s");
  }

  private static List<SimulatedMachine> listVotersActiveFirst(SimulatedCluster cluster) {
    return cluster.getVoters().stream()
        .sorted(Comparator.comparing(node -> !node.isActiveController()))
        .map(ClusterNode::getMachine)
        .toList();
  }
}
