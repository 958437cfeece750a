package io.quorumlog.raft;

import static io.quorumlog.raft.SimulatedQuorum.startQuorum;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.raft.VoterChange.Outcome;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Voters move to other addresses, and restored copies run beside their original. Each quorum has
 * the voters 3, 4 and 5, of which 4 and 5 were added after the cluster was created.
 */
class AddressChangeTest {
  @Test
  void electsLeaderAfterAllNodesHaveMoved() {
    SimulatedQuorum original = startQuorumWithAddedVoters();
    SimulatedQuorum moved = copyDisks(original);
    original.getNodes().forEach(node -> node.machine.crash());

    startNodes(moved, getVoters(moved));

    moved.commitEntries(5);
    moved.waitForConvergence();
  }

  @Test
  void runsCopyBesideOriginal() {
    SimulatedQuorum original = startQuorumWithAddedVoters();
    SimulatedQuorum copy = copyDisks(original);
    original.commitEntries(5);
    int epoch = original.waitForLeader().epoch;

    startNodes(copy, getVoters(copy));
    copy.commitEntries(20);
    copy.waitForConvergence();

    assertUndisturbed(original, epoch);
  }

  /** The omitted voter has only its original's address in the copy's log. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void runsCopyThatOmitsVoterBesideOriginal(int omittedIndex) {
    SimulatedQuorum original = startQuorumWithAddedVoters();
    SimulatedQuorum copy = copyDisks(original);
    original.commitEntries(5);
    int epoch = original.waitForLeader().epoch;
    SimulatedNode omitted = getVoters(copy).get(omittedIndex);

    startNodes(copy, getVoters(copy).stream().filter(node -> !node.equals(omitted)).toList());
    copy.commitEntries(20);
    copy.waitForConvergence();

    assertUndisturbed(original, epoch);
  }

  /** The copy has elected leaders and committed entries of its own when it dials the original. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void refusesControllersOfCopyThatListsOriginalVoter(int listedIndex) {
    SimulatedQuorum original = startQuorumWithAddedVoters();
    SimulatedQuorum copy = copyDisks(original);
    original.commitEntries(5);
    int epoch = original.waitForLeader().epoch;
    startNodes(copy, getVoters(copy));
    copy.commitEntries(20);
    getVoters(copy).forEach(node -> node.machine.crash());

    SimulatedNode replaced = getVoters(copy).get(listedIndex);
    List<SimulatedNode> listedVoters =
        getVoters(copy).stream()
            .map(node -> node.equals(replaced) ? getVoters(original).get(listedIndex) : node)
            .toList();
    for (SimulatedNode node : getVoters(copy)) {
      if (!node.equals(replaced)) {
        node.settings = createSettings(listedVoters);
        node.startProcess();
      }
    }
    copy.runForMillis(10_000);

    assertUndisturbed(original, epoch);
    assertThat(original.getEventCount("controller_address_refused")).isPositive();
  }

  @Test
  void keepsSoleVoterThatObserverOfGrownCopyDials() {
    SimulatedQuorum original = startQuorum(1, 1, 1);
    SimulatedQuorum copy = copyDisks(original);
    startNodes(copy, copy.voters);
    copy.commitEntries(5);
    assertThat(copy.changeVoters(copy.addController(), true).outcome())
        .isEqualTo(Outcome.COMPLETED);
    copy.runForMillis(1000);
    SimulatedNode observer = copy.observers.getFirst();

    observer.settings = original.settings;
    observer.restartProcess();
    original.runForMillis(2000);

    assertThat(original.measureCommit()).isLessThan(Duration.ofMillis(100));
  }

  /** No other node is restarted or has its configuration updated until the move has completed. */
  @Test
  void movesVoterByRemovalAndAddition() {
    SimulatedQuorum quorum = startQuorumWithAddedVoters();
    for (SimulatedNode node : quorum.getNodes()) {
      if (node.machine.isRunning()) {
        node.settings = createSettings(getVoters(quorum));
        node.restartProcess();
        quorum.runForMillis(1000);
      }
    }
    SimulatedNode former = getVoters(quorum).getLast();
    assertThat(quorum.changeVoters(former, false).outcome()).isEqualTo(Outcome.COMPLETED);
    former.machine.crash();
    quorum.runForMillis(100);
    SimulatedNode moved = copyDisks(quorum).voters.get(former.nodeId - 1);
    moved.checker = quorum.checker;
    quorum.voters.set(former.nodeId - 1, moved);
    moved.settings = createSettings(getVoters(quorum));
    moved.startProcess();
    assertThat(quorum.changeVoters(moved, true).outcome()).isEqualTo(Outcome.COMPLETED);

    getVoters(quorum).getFirst().machine.crash();
    getVoters(quorum).get(1).restartProcess();
    quorum.observers.getFirst().restartProcess();
    quorum.runForMillis(5000);

    assertThat(quorum.findLeader()).isNotNull();
    getVoters(quorum).get(1).machine.crash();
    quorum.waitForConvergence();
  }

  /** The brokers and the third voter learn the address from the voter that was restarted. */
  @Test
  void movesVoterByConfiguration() {
    SimulatedQuorum quorum = startQuorumWithAddedVoters();
    SimulatedNode former = getVoters(quorum).getLast();
    former.machine.crash();
    SimulatedNode moved = copyDisks(quorum).voters.get(former.nodeId - 1);
    moved.checker = quorum.checker;
    quorum.voters.set(former.nodeId - 1, moved);
    moved.settings = createSettings(getVoters(quorum));
    moved.startProcess();
    SimulatedNode restarted = getVoters(quorum).getFirst();
    restarted.settings = moved.settings;
    restarted.restartProcess();
    quorum.runForMillis(5000);

    restarted.machine.crash();
    quorum.commitEntries(1);
    quorum.waitForConvergence();
  }

  /** After the first move, the observers' configuration differs from the log, as an alias does. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsSecondMoveByConfiguration(boolean restartsObserversDuringMove) {
    SimulatedQuorum quorum = startQuorum(1, 3, 3);
    quorum.commitEntries(1);
    moveTwoVoters(quorum, "first");
    restartNodes(quorum, quorum.getNodes());
    quorum.commitEntries(1);
    if (restartsObserversDuringMove) {
      quorum.voters.forEach(node -> node.machine.crash());
      restartNodes(quorum, quorum.observers);
    }

    moveTwoVoters(quorum, "second");
    restartNodes(quorum, quorum.voters);
    quorum.voters.getFirst().machine.crash();

    quorum.commitEntries(1);
    quorum.waitForConvergence();
  }

  @Test
  void followsSecondMoveOnVoterThatHasNotRestarted() {
    SimulatedQuorum quorum = startQuorum(1, 3, 3);
    quorum.commitEntries(1);
    moveVoter(quorum, 2, "first");
    restartNodes(quorum, quorum.getNodes());

    moveVoter(quorum, 2, "second");
    restartNodes(quorum, quorum.voters.subList(1, 3));
    quorum.voters.get(1).machine.crash();

    quorum.commitEntries(1);
    quorum.waitForConvergence();
  }

  private static void moveTwoVoters(SimulatedQuorum quorum, String hostPrefix) {
    moveVoter(quorum, 1, hostPrefix + "-a");
    moveVoter(quorum, 2, hostPrefix + "-b");
  }

  /** Leaves the voter at {@code index} stopped, with its data on another machine. */
  private static void moveVoter(SimulatedQuorum quorum, int index, String hostPrefix) {
    quorum.runForMillis(1000);
    quorum.voters.get(index).machine.crash();
    SimulatedNode moved = copyDisks(quorum, hostPrefix).voters.get(index);
    moved.checker = quorum.checker;
    moved.quorum = quorum;
    quorum.voters.set(index, moved);
  }

  /** Restarts {@code nodes} with the present addresses of all voters. */
  private static void restartNodes(SimulatedQuorum quorum, List<SimulatedNode> nodes) {
    for (SimulatedNode node : nodes) {
      node.settings = createSettings(quorum.voters);
      node.restartProcess();
    }
    quorum.runForMillis(10_000);
  }

  private static SimulatedQuorum startQuorumWithAddedVoters() {
    SimulatedQuorum quorum = startQuorum(1, 3, 3);
    for (SimulatedNode former : List.copyOf(quorum.voters.subList(0, 2))) {
      assertThat(quorum.changeVoters(quorum.addController(), true).outcome())
          .isEqualTo(Outcome.COMPLETED);
      assertThat(quorum.changeVoters(former, false).outcome()).isEqualTo(Outcome.COMPLETED);
      former.machine.crash();
    }
    quorum.commitEntries(1);
    quorum.runForMillis(2000);
    return quorum;
  }

  /** Returns stopped nodes on other machines with images of the disks of {@code original}. */
  private static SimulatedQuorum copyDisks(SimulatedQuorum original) {
    return copyDisks(original, "copy");
  }

  private static SimulatedQuorum copyDisks(SimulatedQuorum original, String hostPrefix) {
    var copy =
        new SimulatedQuorum(
            original.simulator,
            hostPrefix,
            original.voters.size(),
            original.observers.size(),
            Map.of());
    for (int index = 0; index < copy.getNodes().size(); index++) {
      copy.getNodes()
          .get(index)
          .machine
          .getDisk()
          .restoreSnapshot(original.getNodes().get(index).machine.getDisk().takeSnapshot());
    }
    return copy;
  }

  private static List<SimulatedNode> getVoters(SimulatedQuorum quorum) {
    return quorum.voters.subList(2, 5);
  }

  /** Starts {@code voters} and all observers with a configuration that lists {@code voters}. */
  private static void startNodes(SimulatedQuorum quorum, List<SimulatedNode> voters) {
    for (SimulatedNode node : quorum.getNodes()) {
      if (voters.contains(node) || quorum.observers.contains(node)) {
        node.settings = createSettings(voters);
        node.startProcess();
      }
    }
  }

  private static Settings createSettings(List<SimulatedNode> voters) {
    return new Settings(
        Map.of(
            NodeSettings.VOTERS.key(),
            voters.stream()
                .map(node -> node.nodeId + "@" + node.machine.getInternalEndpoint())
                .collect(Collectors.joining(","))));
  }

  private static void assertUndisturbed(SimulatedQuorum original, int epoch) {
    original.runForMillis(2000);
    original.commitEntries(1);
    original.waitForConvergence();
    assertThat(original.waitForLeader().epoch).isEqualTo(epoch);
    assertThat(getVoters(original)).allMatch(node -> node.machine.isRunning());
    assertThat(original.observers).allMatch(node -> node.machine.isRunning());
  }
}
