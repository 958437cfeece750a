package io.quorumlog.raft;

import static io.quorumlog.raft.SimulatedQuorum.SMALL_LIMITS;
import static io.quorumlog.raft.SimulatedQuorum.getMachines;
import static io.quorumlog.raft.SimulatedQuorum.startQuorum;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Three voters and three witnesses. One follower lags, and the disk of the other is rolled back.
 */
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
  void commitsNothingOnBareMajorityUntilMostWitnessesHaveSynced() {
    lagging.machine.crash();
    quorum.observers.subList(0, 2).forEach(node -> node.machine.getDisk().setStalled(true));
    long endOffset = quorum.checker.getCommittedEndOffset();
    leader.appendEntry(quorum.createPayload());
    quorum.runForMillis(3000);
    assertThat(quorum.checker.getCommittedEndOffset()).isEqualTo(endOffset);

    quorum.observers.getFirst().machine.getDisk().setStalled(false);
    quorum.runForMillis(20);

    assertThat(quorum.checker.getCommittedEndOffset()).isEqualTo(endOffset + 1);
  }

  /** No observer has fetched the entry, so only the witnessed position protects it. */
  @Test
  void keepsCommittedEntryThatOnlyTheAbsentLeaderStillHolds() {
    lagging.machine.crash();
    long commitCount = quorum.getEventCount("committed_by_witnessed_majority");
    leader.appendEntry(quorum.createPayload());
    quorum.simulator.waitUntil(
        "the entry commits",
        () -> quorum.getEventCount("committed_by_witnessed_majority") > commitCount);
    quorum.getNodes().forEach(node -> node.machine.losePower());
    quorum.observers.forEach(SimulatedNode::startProcess);
    restartFollowersWithoutEntry();
    quorum.runForMillis(5000);
    assertThat(quorum.findLeader()).isNull();
    assertThat(quorum.getEventCount("observer_veto")).isZero();

    leader.startProcess();

    assertThat(quorum.waitForLeader()).isSameAs(leader);
    quorum.waitForConvergence();
  }

  /** The entry never committed, so its holder discards it as in plain Raft. */
  @ParameterizedTest
  @ValueSource(ints = {0, 6, 100})
  void replacesEntryThatNoWitnessHasStored(int laterEntryCount) {
    appendEntryWithoutWitnesses();
    leader.machine.crash();
    quorum.observers.forEach(SimulatedNode::startProcess);
    restartFollowersWithoutEntry();
    quorum.waitForLeader();
    quorum.commitEntries(laterEntryCount);

    leader.startProcess();

    quorum.waitForConvergence();
  }

  /** The old leader still counts the acknowledgement that the rolled-back voter has forgotten. */
  @Test
  void refusesPositionOfOldLeaderAfterVoting() {
    long endOffset = quorum.checker.getCommittedEndOffset();
    appendEntryWithoutWitnesses();
    leader.machine.pause();
    partitionNodes(List.of(leader), quorum.voters);
    quorum.observers.forEach(SimulatedNode::startProcess);
    restartFollowersWithoutEntry();
    quorum.simulator.waitUntil(
        "the witnesses have completed an election",
        () -> quorum.getEventCount("elected_by_witnessed_majority") == 1);
    List.of(lagging, rolledBack).forEach(node -> node.machine.crash());

    leader.machine.resume();
    quorum.runForMillis(3000);

    assertThat(quorum.checker.getCommittedEndOffset()).isEqualTo(endOffset);
    assertThat(quorum.getEventCount("leader_superseded")).isEqualTo(1);
  }

  /** A position that only the leader had synced would make the witnesses refuse both followers. */
  @Test
  void electsFollowerAfterLeaderFailsWithUnreplicatedEntry() {
    partitionNodes(List.of(leader), quorum.voters);
    leader.appendEntry(quorum.createPayload());
    quorum.runForMillis(200);
    leader.machine.crash();

    assertThat(quorum.measureCommit()).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void replacesLeaderThatAloneCannotReachWitnesses() {
    lagging.machine.crash();
    partitionNodes(List.of(leader), quorum.observers);

    assertThat(quorum.measureCommit()).isLessThan(Duration.ofSeconds(1));
    assertThat(quorum.findLeader()).isSameAs(rolledBack);
  }

  /** A broker sends its request through a standby only 500 ms after the cut. */
  @Test
  void countsSilenceOfWitnessesFromBeforeTheEntry() {
    lagging.machine.crash();
    quorum.runForMillis(1000);
    partitionNodes(List.of(leader), quorum.observers);
    quorum.runForMillis(500);

    assertThat(quorum.measureCommit()).isLessThan(Duration.ofMillis(250));
  }

  @Test
  void replacesLeaderWithoutWitnessesWhileFollowerDiskIsStalled() {
    lagging.machine.getDisk().setStalled(true);
    partitionNodes(List.of(leader), quorum.observers);
    quorum.runForMillis(500);

    assertThat(quorum.measureCommit()).isLessThan(Duration.ofMillis(500));
    assertThat(quorum.findLeader()).isSameAs(rolledBack);
  }

  @Test
  void replacesLeaderWithStalledDiskThatReachesOneFollower() {
    partitionNodes(List.of(leader), List.of(lagging));
    quorum.runForMillis(2000);
    leader.machine.getDisk().setStalled(true);

    assertThat(quorum.measureCommit()).isLessThan(Duration.ofSeconds(1));
    assertThat(quorum.findLeader()).isSameAs(rolledBack);
  }

  @Test
  void keepsLeaderThatWaitsForSlowFollowerIfNoVoterReachesWitnesses() {
    quorum.observers.forEach(node -> node.machine.crash());
    lagging.machine.getDisk().setSyncLatency(Duration.ofSeconds(1), Duration.ofSeconds(1));
    quorum.runForMillis(1000);
    int epoch = leader.epoch;

    quorum.commitEntries(3);

    assertThat(quorum.waitForLeader().epoch).isEqualTo(epoch);
  }

  /** The followers still have open connections to the witnesses. */
  @Test
  void keepsLeaderThatWaitsForSlowFollowerIfWitnessesHaveJustLostPower() {
    lagging.machine.getDisk().setSyncLatency(Duration.ofSeconds(1), Duration.ofSeconds(1));
    quorum.observers.forEach(node -> node.machine.losePower());
    int epoch = leader.epoch;

    quorum.commitEntries(3);

    assertThat(quorum.waitForLeader().epoch).isEqualTo(epoch);
  }

  @Test
  void reportsVoterWithStalledDiskAsNotReady() {
    lagging.machine.getDisk().setStalled(true);
    quorum.commitEntries(1);
    quorum.runForMillis(1100);
    List<Boolean> readiness = new ArrayList<>();

    lagging.execute(() -> lagging.voter.checkReadiness(readiness::add));
    quorum.runForMillis(10);

    assertThat(readiness).containsExactly(false);
  }

  /** A connection that survives a cut stays in TCP's retransmission backoff. */
  @Test
  void replacesWitnessConnectionsInEachOfRepeatedCuts() {
    SimulatedNetwork network = quorum.simulator.getNetwork();
    for (int cutMillis : List.of(2000, 4000, 7000)) {
      partitionNodes(quorum.voters, quorum.observers);
      quorum.runForMillis(cutMillis);
      network.heal();
      quorum.runForMillis(1500);
    }
    for (SimulatedNode observer : quorum.observers) {
      quorum.voters.forEach(
          voter ->
              network.delayConnections(voter.machine, observer.machine, Duration.ofSeconds(12)));
    }
    quorum.runForMillis(3000);

    quorum.waitForLeader().machine.crash();

    assertThat(quorum.measureCommit()).isLessThan(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void changesWitnessesOnlyWithMajoritiesOfBothSets(int firstStalledIndex) {
    var large = startQuorum(1, 3, 6);
    SimulatedNode active = large.waitForLeader();
    active.changeWitnesses(large.observers.subList(0, 3));
    large.runForMillis(100);
    large.getFollowers(active).getFirst().machine.crash();
    List<SimulatedNode> stalled = large.observers.subList(firstStalledIndex, firstStalledIndex + 2);
    stalled.forEach(node -> node.machine.getDisk().setStalled(true));
    long endOffset = large.checker.getCommittedEndOffset();

    active.changeWitnesses(large.observers.subList(3, 6));
    large.runForMillis(1000);
    assertThat(large.checker.getCommittedEndOffset()).isEqualTo(endOffset);

    stalled.forEach(node -> node.machine.getDisk().setStalled(false));
    large.commitEntries(1);
    large.observers.subList(0, 3).forEach(node -> node.machine.crash());
    large.runForMillis(200);
    active.restartProcess();
    assertThat(large.measureCommit()).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void electsRestartedVotersPromptlyWhileUncommittedEntryReplacesFailedWitnesses() {
    var large = startQuorum(1, 3, 6);
    SimulatedNode active = large.waitForLeader();
    active.changeWitnesses(large.observers.subList(0, 3));
    large.commitEntries(2);
    large.runForMillis(1000);
    large.observers.subList(0, 3).forEach(node -> node.machine.crash());
    large.getFollowers(active).getFirst().machine.crash();
    active.changeWitnesses(large.observers.subList(3, 6));
    large.runForMillis(50);
    large.voters.forEach(node -> node.machine.crash());
    for (SimulatedNode witness : large.observers.subList(0, 2)) {
      witness.machine.getDisk().wipe();
      witness.startProcess();
    }

    large.voters.forEach(SimulatedNode::startProcess);

    assertThat(large.measureCommit()).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  @ExpectedToFail("the voters' disks may all be old, and a running witness needs 1.6 s to connect")
  void electsRestartedVotersPromptlyWhileMostWitnessesAreDown() {
    quorum.observers.subList(0, 2).forEach(node -> node.machine.crash());

    quorum.voters.forEach(SimulatedNode::restartProcess);

    assertThat(quorum.measureCommit()).isLessThan(Duration.ofSeconds(1));
  }

  /** Only the witnesses have the last entry, however often the voters start. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void waitsForWitnessesIfAllVotersAreRolledBackWithoutReboot(int startCount) {
    List<SimulatedDisk.Snapshot> images =
        quorum.voters.stream().map(node -> node.machine.getDisk().takeSnapshot()).toList();
    quorum.commitEntries(1);
    quorum.waitForConvergence();
    quorum.voters.forEach(node -> node.machine.crash());
    quorum.observers.forEach(node -> node.machine.pause());
    for (int index = 0; index < images.size(); index++) {
      quorum.voters.get(index).machine.getDisk().restoreSnapshot(images.get(index));
    }

    for (int start = 0; start < startCount; start++) {
      quorum.voters.forEach(SimulatedNode::restartProcess);
      quorum.runForMillis(1500);
    }
    quorum.observers.forEach(node -> node.machine.resume());
    quorum.runForMillis(5000);

    assertThat(quorum.findLeader()).isNull();
  }

  /** The copy has the disk of a witness from before the entry, and runs at another address. */
  @Test
  void ignoresVoteOfRestoredCopyOfWitness() {
    SimulatedNode original = quorum.observers.getFirst();
    var copy = new SimulatedNode(quorum, original.nodeId, false, "copy");
    copy.machine.getDisk().restoreSnapshot(original.machine.getDisk().takeSnapshot());
    lagging.machine.crash();
    quorum.observers.get(2).machine.crash();
    quorum.commitEntries(1);
    quorum.getNodes().forEach(node -> node.machine.crash());

    copy.startProcess();
    quorum.observers.get(2).startProcess();
    restartFollowersWithoutEntry();
    quorum.runForMillis(5000);

    assertThat(quorum.findLeader()).isNull();
  }

  @Test
  void countsWitnessAtNewAddressOnceItHasCaughtUp() {
    SimulatedNode moved = quorum.observers.getFirst();
    moved.settings =
        quorum.settings.withValue(NodeSettings.ADVERTISED_LISTENERS.key(), "INTERNAL://moved:9192");
    moved.restartProcess();
    quorum.commitEntries(1);
    quorum.runForMillis(500);
    quorum.observers.getLast().machine.crash();
    lagging.machine.crash();
    assertThat(quorum.measureCommit()).isLessThan(Duration.ofMillis(100));

    List.of(moved, leader).forEach(SimulatedNode::restartProcess);

    assertThat(quorum.measureCommit()).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void storesElectionOnWitnessesOnly() {
    var large = startQuorum(1, 3, 100);
    large.waitForLeader().machine.crash();

    int epoch = large.waitForLeader().epoch;
    large.runForMillis(1000);

    assertThat(large.observers)
        .filteredOn(node -> node.readStoredState().epoch() == epoch)
        .isEqualTo(large.observers.subList(0, 9));
  }

  @Test
  void commitsWithoutWitnessesWhileAllVotersRun() {
    quorum.observers.forEach(node -> node.machine.crash());

    assertThat(quorum.measureCommit()).isLessThan(Duration.ofMillis(5));
  }

  /**
   * Otherwise the witnesses would refuse the positions of the next leader, whose epoch is lower.
   */
  @Test
  void exceedsEpochThatWitnessesStoredForFailedCandidate() {
    leader.machine.crash();
    quorum.simulator.waitUntil(
        "a vote has started", () -> quorum.getEventCount("election_started") == 2);
    quorum.voters.forEach(node -> node.machine.getDisk().setStalled(true));
    quorum.runForMillis(20);
    for (SimulatedNode voter : quorum.voters) {
      voter.machine.losePower();
      voter.machine.getDisk().setStalled(false);
    }
    partitionNodes(quorum.voters, quorum.observers);
    int witnessEpoch = quorum.observers.getFirst().readStoredState().epoch();
    assertThat(witnessEpoch).isGreaterThan(lagging.readStoredState().epoch());
    quorum.voters.forEach(SimulatedNode::startProcess);
    quorum.commitEntries(1);

    quorum.simulator.getNetwork().heal();
    quorum.getFollowers(quorum.waitForLeader()).getFirst().machine.crash();

    quorum.commitEntries(1);
    assertThat(quorum.checker.getLatestEpoch()).isGreaterThanOrEqualTo(witnessEpoch);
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

  /**
   * Two rollbacks exceed what the quorum tolerates. The quorum's log is then shorter than that of
   * the nodes with lost entries, or longer, or replaced by a snapshot.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 6, 100})
  void haltsNodesThatHoldLostEntries(int laterEntryCount) {
    SimulatedNode holder = quorum.observers.getFirst();
    loseCommittedEntries(6, List.of(holder));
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void haltsNodesThatHoldLostVoterChange(boolean isAddition) {
    SimulatedNode holder = quorum.observers.getFirst();
    SimulatedNode changed = isAddition ? quorum.addController() : lagging;
    loseCommits(
        () -> {
          assertThat(quorum.changeVoters(changed, isAddition))
              .isEqualTo(VoterChange.Result.COMPLETED);
          quorum.runForMillis(500);
        },
        List.of(holder));
    quorum.commitEntries(6);

    List<SimulatedNode> holders = List.of(leader, holder);
    quorum.simulator.allowHalts(halt -> getMachines(holders).contains(halt.machine()));
    holders.forEach(SimulatedNode::startProcess);
    quorum.runForMillis(3000);

    assertThat(quorum.simulator.getHalts())
        .hasSize(2)
        .allSatisfy(
            halt -> assertThat(halt.cause()).hasMessageContaining("lost committed metadata"));
    quorum.commitEntries(1);
  }

  /**
   * The former leader reaches only the observers, and its lost entries make its log the longest.
   */
  @Test
  void ignoresControllerThatOffersLostEntries() {
    loseCommittedEntries(20, List.of());
    quorum.observers.getFirst().startProcess();
    quorum.commitEntries(1);
    quorum.waitForConvergence();

    partitionNodes(List.of(leader), quorum.voters);
    leader.startProcess();
    quorum.runForMillis(5000);

    quorum.commitEntries(1);
    quorum.runForMillis(5000);
    assertThat(quorum.observers)
        .allMatch(node -> node.state.endOffset == quorum.checker.getCommittedEndOffset());
  }

  private void loseCommittedEntries(int entryCount, List<SimulatedNode> holders) {
    loseCommits(() -> quorum.commitEntries(entryCount), holders);
  }

  /** Commits entries that the quorum's checker does not learn of, and rolls back both followers. */
  private void loseCommits(Runnable commitAction, List<SimulatedNode> holders) {
    SimulatedDisk.Snapshot laggingImage = lagging.machine.getDisk().takeSnapshot();
    quorum.observers.stream()
        .filter(node -> !holders.contains(node))
        .forEach(node -> node.machine.crash());
    SafetyChecker checker = new SafetyChecker();
    Stream.concat(quorum.voters.stream(), holders.stream()).forEach(node -> node.checker = checker);
    commitAction.run();
    quorum.runForMillis(200);
    quorum.getNodes().forEach(node -> node.machine.crash());
    List.of(lagging, rolledBack).forEach(node -> node.checker = quorum.checker);
    lagging.machine.getDisk().restoreSnapshot(laggingImage);
    quorum.observers.subList(1, 3).forEach(SimulatedNode::startProcess);
    restartFollowersWithoutEntry();
    quorum.waitForLeader();
  }

  /** Syncs an entry on the leader and on the follower that will be rolled back. */
  private void appendEntryWithoutWitnesses() {
    lagging.machine.crash();
    quorum.observers.forEach(node -> node.machine.crash());
    leader.appendEntry(quorum.createPayload());
    quorum.runForMillis(20);
    rolledBack.machine.losePower();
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
