package io.quorumlog.raft;

import static io.quorumlog.raft.SimulatedQuorum.startQuorum;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** When empty voters create a cluster, and when they must not. */
class GenesisTest {
  @Test
  void createsClusterOnlyWithEveryVoter() {
    var quorum = new SimulatedQuorum(new Simulator(10), "node", 5, 1, Map.of());
    quorum.getNodes().subList(1, 6).forEach(SimulatedNode::startProcess);
    quorum.runForMillis(3000);
    assertThat(quorum.voters.getLast().state.clusterId).isNull();
    assertThat(isReady(quorum, quorum.voters.getLast())).isFalse();
    quorum.voters.getFirst().startProcess();
    assertThat(quorum.measureCommit())
        .isLessThan(quorum.settings.get(RaftSettings.WITNESS_CONNECT_WAIT).plusMillis(100));
  }

  @Test
  void reportsReadyButCreatesNoClusterBeforeFirstObserver() {
    var quorum = new SimulatedQuorum(new Simulator(1), "node", 3, 1, Map.of());
    quorum.voters.forEach(SimulatedNode::startProcess);
    quorum.runForMillis(10_000);
    assertThat(quorum.findLeader()).isNull();
    assertThat(quorum.voters).allMatch(voter -> isReady(quorum, voter));
    quorum.observers.getFirst().startProcess();
    assertThat(quorum.measureCommit()).isLessThan(Duration.ofMillis(100));
  }

  @Test
  void completesGenesisThatVerifiedOnlyItsLeader() {
    var quorum = new SimulatedQuorum(new Simulator(1), "node", 3, 3, Map.of());
    quorum.getNodes().forEach(SimulatedNode::startProcess);
    SimulatedNode leader = quorum.waitForLeader();
    List<SimulatedNode> followers = quorum.getFollowers(leader);
    followers.forEach(follower -> follower.machine.losePower());
    quorum.runForMillis(1000);
    assertThat(quorum.voters).filteredOn(voter -> voter.isVerified).containsExactly(leader);
    followers.forEach(SimulatedNode::startProcess);
    quorum.commitEntries(1);
    quorum.waitForConvergence();
    assertThat(quorum.getEventCount("elected_by_supermajority")).isEqualTo(1);
    assertThat(quorum.getEventCount("elected_by_genesis")).isEqualTo(1);
  }

  @Test
  void createsNoNewClusterFromWipedMajority() {
    var quorum = startQuorum(11, 5, 3);
    quorum.voters.forEach(node -> node.machine.crash());
    restartEmpty(quorum.voters.subList(0, 3));
    quorum.runForMillis(3000);
    assertThat(quorum.findLeader()).isNull();
    quorum.voters.subList(3, 5).forEach(SimulatedNode::startProcess);
    quorum.commitEntries(1);
    quorum.waitForConvergence();
    assertThat(quorum.getEventCount("elected_by_genesis")).isEqualTo(1);
  }

  @Test
  void createsNoSecondClusterWhenWipedVotersStartLongBeforeObservers() {
    var quorum = startQuorum(2, 3, 3);
    quorum.observers.forEach(node -> node.machine.crash());
    restartEmpty(quorum.voters);
    quorum.runForMillis(60_000);
    quorum.observers.subList(0, 2).forEach(SimulatedNode::startProcess);
    quorum.runForMillis(1000);
    restartEmpty(quorum.observers.subList(2, 3));
    quorum.runForMillis(5000);

    assertThat(quorum.getEventCount("elected_by_genesis")).isEqualTo(1);
    assertThat(quorum.voters).noneMatch(voter -> isReady(quorum, voter));
  }

  /** A running observer needs up to 1.6 s to replace a connection to a machine without power. */
  @Test
  void createsNoSecondClusterBeforeRunningObserversHaveReconnected() {
    var quorum = startQuorum(2, 3, 3);
    restartEmptyBehindPartition(quorum);
    quorum.runForMillis(1400);
    quorum.simulator.getNetwork().heal();
    quorum.runForMillis(5000);

    assertThat(quorum.getEventCount("elected_by_genesis")).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(
      "empty voters and an empty observer that reach nobody else look like a new cluster")
  void createsNoSecondClusterWhileAllIntactObserversAreCutOff() {
    var quorum = startQuorum(2, 3, 3);
    restartEmptyBehindPartition(quorum);

    quorum.runForMillis(5000);

    assertThat(quorum.getEventCount("elected_by_genesis")).isEqualTo(1);
  }

  /** The data of the first cluster is protected by its id, which involves no timeout. */
  @Test
  void restoresAllEntriesFromObserverAfterCreationOfSecondCluster() {
    var quorum = startQuorum(2, 3, 3);
    quorum.commitEntries(5);
    quorum.runForMillis(500);
    List<SimulatedNode> intactObservers = quorum.observers.subList(0, 2);
    restartEmptyBehindPartition(quorum);
    quorum.runForMillis(5000);
    quorum.simulator.allowHalts(
        halt -> SimulatedQuorum.getMachines(intactObservers).contains(halt.machine()));
    quorum.simulator.getNetwork().heal();
    quorum.runForMillis(5000);
    assertThat(quorum.simulator.getHalts())
        .hasSize(2)
        .allSatisfy(halt -> assertThat(halt.cause()).hasMessageContaining("belongs to cluster id"));

    quorum.getNodes().forEach(node -> node.machine.crash());
    for (SimulatedNode voter : quorum.voters) {
      voter
          .machine
          .getDisk()
          .restoreSnapshot(intactObservers.getFirst().machine.getDisk().takeSnapshot());
      voter.checker = quorum.checker;
      voter.startProcess();
    }
    intactObservers.forEach(SimulatedNode::startProcess);

    quorum.commitEntries(1);
    quorum.waitForConvergence();
    assertThat(intactObservers).allMatch(node -> node.machine.isRunning());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void rejoinsCurrentVotersWhenEveryConfiguredOneIsWiped(int wipedObserverCount) {
    for (int seed = 0; seed < 10; seed++) {
      var quorum = startQuorum(seed, 3, 3);
      List<SimulatedNode> configured = List.copyOf(quorum.voters);
      for (SimulatedNode former : configured.subList(1, 3)) {
        quorum.changeVoters(quorum.addController(), true);
        quorum.changeVoters(former, false);
      }
      restartEmpty(configured);
      restartEmpty(quorum.observers.subList(0, wipedObserverCount));

      quorum.commitEntries(3);
      quorum.waitForConvergence();
      assertThat(quorum.getEventCount("elected_by_genesis")).isEqualTo(1);
    }
  }

  /** Empties all voters and the last observer, and cuts the other observers off. */
  private static void restartEmptyBehindPartition(SimulatedQuorum quorum) {
    List<SimulatedNode> emptyNodes = new ArrayList<>(quorum.voters);
    emptyNodes.add(quorum.observers.getLast());
    quorum
        .simulator
        .getNetwork()
        .partition(
            SimulatedQuorum.getMachines(emptyNodes),
            SimulatedQuorum.getMachines(quorum.observers.subList(0, 2)));
    var checker = new SafetyChecker();
    emptyNodes.forEach(node -> node.checker = checker);
    restartEmpty(emptyNodes);
  }

  private static void restartEmpty(List<SimulatedNode> nodes) {
    nodes.forEach(node -> node.machine.crash());
    nodes.forEach(node -> node.machine.getDisk().wipe());
    nodes.forEach(SimulatedNode::startProcess);
  }

  private static boolean isReady(SimulatedQuorum quorum, SimulatedNode node) {
    List<Boolean> results = new ArrayList<>();
    node.execute(() -> node.voter.checkReadiness(results::add));
    quorum.simulator.waitUntil("the voter answers", () -> !results.isEmpty());
    return results.getFirst();
  }
}
