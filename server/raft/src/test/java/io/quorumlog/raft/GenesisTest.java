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
        .isLessThan(quorum.settings.get(RaftSettings.RECOVERY_WAIT).plusMillis(100));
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
