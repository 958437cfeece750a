package io.quorumlog.raft;

import static io.quorumlog.raft.SimulatedQuorum.SMALL_LIMITS;
import static io.quorumlog.raft.SimulatedQuorum.getMachines;
import static io.quorumlog.raft.SimulatedQuorum.startQuorum;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulated.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An entry commits on the leader and one follower, whose disk is then rolled back. */
class WitnessTest {
  private final SimulatedQuorum quorum = startQuorum(21, 3, 3, SMALL_LIMITS);
  private final SimulatedNode leader = quorum.waitForLeader();
  private final SimulatedNode lagging = quorum.getFollowers(leader).getFirst();
  private final SimulatedNode rolledBack = quorum.getFollowers(leader).getLast();
  private final SimulatedDisk.Snapshot oldImage = rolledBack.machine.getDisk().takeSnapshot();

  @Test
  void ignoresWitnessWithWipedDisk() {
    lagging.machine.crash();
    quorum.observers.get(2).machine.crash();
    quorum.commitEntries(1);
    quorum.waitForConvergence();
    quorum.getNodes().forEach(node -> node.machine.crash());
    quorum.observers.get(0).machine.getDisk().wipe();
    quorum.observers.get(0).startProcess();
    quorum.observers.get(2).startProcess();
    restartFollowersWithoutEntry();

    quorum.runForMillis(5000);

    assertThat(quorum.findLeader()).isNull();
    leader.startProcess();
    quorum.commitEntries(1);
    quorum.waitForConvergence();
  }

  /** Every node has answered, so no further copy of an entry can appear. */
  @Test
  void electsOnlyIntactVoterWhenAllOtherNodesHaveLostData() {
    quorum.getNodes().forEach(node -> node.machine.crash());
    quorum.observers.forEach(node -> node.machine.getDisk().wipe());
    for (SimulatedNode follower : quorum.getFollowers(leader)) {
      follower.machine.getDisk().truncateFile("metadata/entries.log", 0);
    }
    quorum.getNodes().forEach(SimulatedNode::startProcess);

    assertThat(quorum.waitForLeader()).isSameAs(leader);
    quorum.commitEntries(1);
    quorum.waitForConvergence();
  }

  @Test
  void refusesEntriesOfOldLeaderAfterWitnessingAnElection() {
    long endOffset = leader.state.endOffset;
    quorum.observers.forEach(node -> node.machine.crash());
    commitEntriesOutsideChecker(1, List.of());
    partitionNodes(List.of(leader), quorum.getNodes());
    quorum.observers.forEach(SimulatedNode::startProcess);
    restartFollowersWithoutEntry();
    quorum.simulator.waitUntil(
        "the witnesses have confirmed an election",
        () -> quorum.getEventCount("elected_by_witnessed_majority") == 1);

    lagging.machine.crash();
    rolledBack.machine.crash();
    quorum.simulator.getNetwork().heal();
    quorum.runForMillis(5000);

    assertThat(quorum.observers)
        .allSatisfy(node -> assertThat(node.state.endOffset).isEqualTo(endOffset));
  }

  /** Otherwise the witnesses would refuse the entries of the next leader, whose epoch is lower. */
  @Test
  void exceedsEpochThatWitnessesStoredForFailedCandidate() {
    leader.machine.crash();
    rolledBack.restartProcess();
    partitionNodes(List.of(rolledBack), quorum.observers);
    quorum.simulator.waitUntil(
        "a vote has started", () -> quorum.getEventCount("election_started") == 2);
    rolledBack.machine.crash();
    rolledBack.machine.getDisk().restoreSnapshot(oldImage);
    quorum.runForMillis(100);
    lagging.machine.crash();
    lagging.machine.getDisk().wipe();
    partitionNodes(quorum.voters, quorum.observers);
    quorum.voters.forEach(SimulatedNode::startProcess);
    quorum.commitEntries(1);

    quorum.simulator.getNetwork().heal();

    quorum.waitForConvergence();
  }

  /**
   * The former leader reaches only the observers, and its dropped entries make its log the longest.
   */
  @Test
  void ignoresControllerThatOffersDroppedEntries() {
    quorum.observers.forEach(node -> node.machine.crash());
    commitEntriesOutsideChecker(20, List.of());
    leader.machine.crash();
    quorum.observers.subList(1, 3).forEach(SimulatedNode::startProcess);
    restartFollowersWithoutEntry();
    quorum.commitEntries(1);
    // This observer took no part in the election, so it has promised nothing.
    quorum.observers.getFirst().startProcess();
    quorum.waitForConvergence();

    partitionNodes(List.of(leader), quorum.voters);
    leader.startProcess();
    quorum.runForMillis(5000);

    quorum.commitEntries(1);
    quorum.runForMillis(5000);
    assertThat(quorum.observers)
        .allMatch(node -> node.state.endOffset == quorum.checker.getCommittedEndOffset());
  }

  @Test
  void haltsObserversWhenWholeQuorumReturnsToEarlierEpoch() {
    List<SimulatedDisk.Snapshot> images =
        quorum.voters.stream().map(node -> node.machine.getDisk().takeSnapshot()).toList();
    for (int index = 0; index < 8; index++) {
      quorum.waitForLeader().restartProcess();
      quorum.commitEntries(1);
      quorum.waitForConvergence();
    }
    partitionNodes(quorum.voters, quorum.observers);
    SafetyChecker checker = new SafetyChecker();
    for (SimulatedNode voter : quorum.voters) {
      voter.machine.crash();
      voter.machine.getDisk().restoreSnapshot(images.get(quorum.voters.indexOf(voter)));
      voter.checker = checker;
    }
    quorum.voters.forEach(SimulatedNode::startProcess);
    quorum.simulator.waitUntil(
        "a restored voter leads", () -> quorum.voters.stream().anyMatch(SimulatedNode::isLeader));
    for (int index = 0; index < 100; index++) {
      quorum.voters.forEach(voter -> voter.appendEntry(quorum.createPayload()));
    }
    quorum.runForMillis(500);
    assertThat(checker.getLatestEpoch()).isLessThan(quorum.checker.getLatestEpoch());

    quorum.simulator.allowHalts(halt -> getMachines(quorum.observers).contains(halt.machine()));
    quorum.simulator.getNetwork().heal();
    quorum.runForMillis(5000);

    assertThat(quorum.simulator.getHalts())
        .hasSize(3)
        .allSatisfy(
            halt -> assertThat(halt.cause()).hasMessageContaining("lost committed metadata"));
  }

  /** The quorum's log is shorter than the node's, or longer, or replaced by a snapshot. */
  @ParameterizedTest
  @ValueSource(ints = {0, 6, 100})
  void haltsNodesThatHoldLostEntries(int laterEntryCount) {
    SimulatedNode holder = quorum.observers.getFirst();
    quorum.observers.subList(1, 3).forEach(node -> node.machine.crash());
    commitEntriesOutsideChecker(6, List.of(holder));
    leader.machine.crash();
    holder.machine.crash();
    quorum.observers.subList(1, 3).forEach(SimulatedNode::startProcess);
    restartFollowersWithoutEntry();
    quorum.waitForLeader();
    quorum.commitEntries(laterEntryCount);

    List<SimulatedNode> holders = List.of(leader, holder);
    quorum.simulator.allowHalts(halt -> getMachines(holders).contains(halt.machine()));
    holders.forEach(SimulatedNode::startProcess);
    quorum.runForMillis(3000);

    assertThat(quorum.simulator.getHalts())
        .hasSize(2)
        .allSatisfy(
            halt -> assertThat(halt.cause()).hasMessageContaining("lost committed metadata"));
  }

  /**
   * A later witnessed election would skip only to the same range, and could stay below that epoch.
   */
  @Test
  void skipsNoEpochsThatWitnessesHaveNotStored() {
    quorum.observers.forEach(node -> node.machine.crash());
    leader.restartProcess();
    long electionCount = quorum.getEventCount("election_started");
    quorum.simulator.waitUntil(
        "an election has started", () -> quorum.getEventCount("election_started") > electionCount);
    List.of(leader, lagging, rolledBack)
        .forEach(node -> quorum.simulator.getNetwork().isolate(node.machine));
    quorum.runForMillis(1000);

    quorum.simulator.getNetwork().heal();
    quorum.commitEntries(1);

    assertThat(quorum.getEventCount("election_started")).isGreaterThan(electionCount + 1);
    assertThat(quorum.checker.getLatestEpoch()).isLessThan(500);
  }

  @Test
  void ignoresVetoForEntryThatAnUnfinishedElectionHasDropped() {
    SimulatedNode holder = quorum.observers.getFirst();
    quorum.observers.subList(1, 3).forEach(node -> node.machine.crash());
    commitEntriesOutsideChecker(1, List.of(holder));
    leader.machine.crash();
    holder.machine.crash();
    quorum.observers.subList(1, 3).forEach(SimulatedNode::startProcess);
    restartFollowersWithoutEntry();
    quorum.simulator.waitUntil(
        "the witnesses have confirmed an election",
        () -> quorum.getEventCount("elected_by_witnessed_majority") == 1);
    // The winner syncs an entry of its epoch, but cannot commit it.
    partitionNodes(List.of(lagging), List.of(rolledBack));
    quorum.runForMillis(100);
    List.of(lagging, rolledBack).forEach(node -> node.machine.crash());

    quorum.simulator.getNetwork().heal();
    quorum.simulator.allowHalts(halt -> halt.machine().equals(holder.machine));
    List.of(holder, lagging, rolledBack).forEach(SimulatedNode::startProcess);
    quorum.commitEntries(1);
    quorum.runForMillis(3000);

    assertThat(quorum.simulator.getHalts()).hasSize(1);
  }

  @Test
  void appliesNoDroppedEntryThatWipedWitnessesFetch() {
    long endOffset = leader.state.endOffset;
    quorum.observers.forEach(node -> node.machine.crash());
    commitEntriesOutsideChecker(1, List.of());
    leader.machine.crash();
    quorum.observers.forEach(SimulatedNode::startProcess);
    restartFollowersWithoutEntry();
    quorum.commitEntries(1);
    List<SimulatedNode> holders = List.of(leader, quorum.observers.get(0), quorum.observers.get(1));
    quorum.simulator.allowHalts(halt -> getMachines(holders).contains(halt.machine()));
    partitionNodes(holders, List.of(lagging, rolledBack));
    for (SimulatedNode wiped : holders.subList(1, 3)) {
      wiped.machine.crash();
      wiped.machine.getDisk().truncateFile("metadata/entries.log", 0);
      wiped.machine.getDisk().truncateFile("metadata/quorum-state", 0);
    }
    holders.forEach(SimulatedNode::startProcess);
    quorum.runForMillis(2000);

    quorum.simulator.getNetwork().heal();
    partitionNodes(holders.subList(1, 3), List.of(lagging, rolledBack));
    quorum.runForMillis(3000);

    assertThat(quorum.simulator.getHalts()).hasSize(1);
    assertThat(holders.subList(1, 3))
        .allSatisfy(node -> assertThat(node.state.endOffset).isLessThanOrEqualTo(endOffset));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 10, 200})
  void discardsDroppedEntriesThatRunningObserverHasNotApplied(int laterEntryCount) {
    SimulatedNode holder = quorum.observers.getFirst();
    quorum.observers.subList(1, 3).forEach(node -> node.machine.crash());
    commitEntriesOutsideChecker(6, List.of());
    leader.machine.crash();
    quorum.simulator.getNetwork().isolate(holder.machine);
    quorum.observers.subList(1, 3).forEach(SimulatedNode::startProcess);
    restartFollowersWithoutEntry();
    quorum.waitForLeader();
    quorum.commitEntries(laterEntryCount);

    quorum.simulator.getNetwork().heal();
    quorum.waitForConvergence();
    holder.restartProcess();
    quorum.commitEntries(1);
    quorum.waitForConvergence();

    assertThat(quorum.getEventCount("unapplied_entries_discarded")).isEqualTo(1);
  }

  /** Commits entries that will be lost, so the quorum's checker must not learn of them. */
  private void commitEntriesOutsideChecker(int entryCount, List<SimulatedNode> observers) {
    SafetyChecker checker = new SafetyChecker();
    lagging.machine.crash();
    leader.checker = checker;
    rolledBack.checker = checker;
    observers.forEach(node -> node.checker = checker);
    quorum.commitEntries(entryCount);
    quorum.runForMillis(200);
    rolledBack.machine.crash();
    rolledBack.checker = quorum.checker;
  }

  private void restartFollowersWithoutEntry() {
    rolledBack.machine.getDisk().restoreSnapshot(oldImage);
    rolledBack.startProcess();
    lagging.startProcess();
  }

  private void partitionNodes(List<SimulatedNode> left, List<SimulatedNode> right) {
    quorum.simulator.getNetwork().partition(getMachines(left), getMachines(right));
  }
}
