package io.quorumlog.raft;

import static io.quorumlog.raft.SimulatedQuorum.SMALL_LIMITS;
import static io.quorumlog.raft.SimulatedQuorum.startQuorum;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.raft.VoterChange.Outcome;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Voters join and leave while the quorum commits. No node's configuration is ever updated. */
class VoterChangeTest {
  @Test
  void replacesEveryVoter() {
    var quorum = startQuorum(1, 3, 3, SMALL_LIMITS);
    for (SimulatedNode former : List.copyOf(quorum.voters)) {
      quorum.commitEntries(30);
      assertThat(quorum.changeVoters(quorum.addController(), true).outcome())
          .isEqualTo(Outcome.COMPLETED);
      assertThat(quorum.changeVoters(former, false).outcome()).isEqualTo(Outcome.COMPLETED);
      quorum.runForMillis(100);
      former.machine.crash();
    }
    assertThat(quorum.getEventCount("handover_for_removal")).isPositive();
    quorum.commitEntries(30);
    quorum.waitForConvergence();

    // The new voters and the observers know each other from their disks alone.
    quorum.getNodes().stream()
        .filter(node -> node.machine.isRunning())
        .forEach(SimulatedNode::restartProcess);
    quorum.waitForLeader().machine.crash();
    quorum.commitEntries(1);
    quorum.waitForConvergence();
  }

  @Test
  void repeatedAdditionDoesNotUndoLaterRemoval() {
    var quorum = startQuorum(1, 3, 3, SMALL_LIMITS);
    SimulatedNode added = quorum.addController();
    quorum.runForMillis(1000);
    VoterChange addition = quorum.createChange(added, true, /* voterSetVersion= */ 0);
    assertThat(quorum.attemptChange(addition).outcome()).isEqualTo(Outcome.COMPLETED);
    assertThat(quorum.changeVoters(added, false).outcome()).isEqualTo(Outcome.COMPLETED);

    assertThat(quorum.attemptChange(addition).outcome()).isEqualTo(Outcome.REFUSED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void observerFindsVotersThroughLastConfiguredOne(boolean isWiped) {
    var quorum = startQuorum(2, 3, 3, SMALL_LIMITS);
    SimulatedNode observer = quorum.observers.getFirst();
    observer.machine.crash();
    for (SimulatedNode former : List.copyOf(quorum.voters.subList(0, 2))) {
      quorum.changeVoters(quorum.addController(), true);
      quorum.changeVoters(former, false);
      former.machine.crash();
    }
    if (isWiped) {
      observer.machine.getDisk().wipe();
    }
    observer.startProcess();
    quorum.waitForConvergence();
    quorum.voters.get(2).machine.crash();
    quorum.commitEntries(1);
    quorum.waitForConvergence();
  }

  @Test
  void runningObserverFindsReplacedVoterThroughReloadedList() {
    var quorum = startQuorum(2, 1, 3);
    SimulatedNode observer = quorum.observers.getFirst();
    SimulatedNode former = quorum.voters.getFirst();
    quorum.simulator.getNetwork().block(observer.machine, former.machine);
    quorum.simulator.getNetwork().block(former.machine, observer.machine);
    SimulatedNode added = quorum.addController();
    assertThat(quorum.changeVoters(added, true).outcome()).isEqualTo(Outcome.COMPLETED);
    assertThat(quorum.changeVoters(former, false).outcome()).isEqualTo(Outcome.COMPLETED);
    quorum.runForMillis(100);
    former.machine.crash();
    quorum.commitEntries(1);
    quorum.runForMillis(5000);
    assertThat(observer.state.endOffset).isLessThan(quorum.checker.getCommittedEndOffset());

    var endpoints = new TreeMap<>(Map.of(added.nodeId, added.machine.getInternalEndpoint()));
    observer.execute(() -> observer.observer.setBootstrapEndpoints(endpoints));

    quorum.waitForConvergence();
    assertThat(observer.observer.getVoterIds()).containsExactly(added.nodeId);
  }

  @Test
  void refusesRemovalThatLeavesNoRunningMajority() {
    var quorum = startQuorum(3, 3, 3);
    List<SimulatedNode> followers = quorum.getFollowers(quorum.waitForLeader());
    followers.getFirst().machine.crash();
    VoterChange.Result refusal = quorum.changeVoters(followers.getLast(), false);
    assertThat(refusal.outcome()).isEqualTo(Outcome.REFUSED);
    assertThat(refusal.reason()).contains("would need a majority of 2, but only");
    assertThat(quorum.changeVoters(quorum.waitForLeader(), false).outcome())
        .isEqualTo(Outcome.REFUSED);
    assertThat(quorum.changeVoters(followers.getFirst(), false).outcome())
        .isEqualTo(Outcome.COMPLETED);
    assertThat(quorum.changeVoters(followers.getFirst(), false).outcome())
        .isEqualTo(Outcome.VOTER_NOT_FOUND);
    assertThat(quorum.changeVoters(followers.getLast(), true).outcome())
        .isEqualTo(Outcome.DUPLICATE_VOTER);
  }

  /** The probe is on a majority of voters, but a rollback could still drop it. */
  @Test
  void startsNoChangeUntilProbeHasCommitted() {
    var quorum = startQuorum(8, 5, 3);
    SimulatedNode dead = quorum.getFollowers(quorum.waitForLeader()).getLast();
    quorum.getFollowers(quorum.waitForLeader()).getFirst().machine.crash();
    dead.machine.crash();
    quorum.observers.forEach(node -> node.machine.crash());

    assertThat(quorum.attemptChange(quorum.createChange(dead, false)).outcome())
        .isEqualTo(Outcome.RETRIABLE);
    assertThat(quorum.getEventCount("voter_set_appended")).isZero();
    quorum.observers.forEach(SimulatedNode::startProcess);
    assertThat(quorum.changeVoters(dead, false).outcome()).isEqualTo(Outcome.COMPLETED);
  }

  /** An observer counts as a witness again only after it has applied a later entry. */
  @Test
  void growsToTwoVotersWhileMostWitnessesHaveLostTheirData() {
    var quorum = startQuorum(1, 1, 3);
    List<SimulatedNode> wiped = quorum.observers.subList(0, 2);
    wiped.forEach(node -> node.machine.crash());
    wiped.forEach(node -> node.machine.getDisk().wipe());
    appendSecondVoter(quorum);
    quorum.commitEntries(1);
    wiped.forEach(SimulatedNode::startProcess);

    quorum.commitEntries(1);
    quorum.waitForConvergence();
  }

  /** The observers know only the first voter, which must not win without the second. */
  @Test
  void electsSecondVoterWhenOnlyItHasSyncedItsAddition() {
    var quorum = startQuorum(1, 1, 3);
    SimulatedNode first = quorum.waitForLeader();
    SimulatedNode second = appendSecondVoter(quorum);
    SimulatedDisk.Snapshot image = first.machine.getDisk().takeSnapshot();
    quorum.observers.forEach(node -> node.machine.crash());
    quorum.runForMillis(50);
    first.machine.losePower();
    first.machine.getDisk().restoreSnapshot(image);
    startWithDelayedCandidacy(quorum, first);
    assertThat(first.voterIds).containsExactly(first.nodeId);
    assertThat(second.voterIds).hasSize(2);

    quorum.observers.forEach(SimulatedNode::startProcess);

    assertThat(quorum.waitForLeader()).isSameAs(second);
  }

  @Test
  void electsSoleVoterAfterPowerLossDuringAddition() {
    var quorum = startQuorum(1, 1, 3);
    SimulatedNode first = quorum.waitForLeader();
    SimulatedNode nonVoter = quorum.addController();
    SimulatedNode second = appendSecondVoter(quorum);
    List.of(first, second).forEach(node -> node.machine.getDisk().setStalled(true));
    quorum.runForMillis(50);
    for (SimulatedNode node : List.of(first, second)) {
      node.machine.losePower();
      node.machine.getDisk().setStalled(false);
      startWithDelayedCandidacy(quorum, node);
    }

    assertThat(quorum.waitForLeader()).isSameAs(first);
    assertThat(nonVoter.voterIds).containsExactly(first.nodeId);
  }

  @Test
  void doesNotLeadAloneOnImageFromItsTimeAsSoleVoter() {
    var quorum = startQuorum(1, 1, 3);
    SimulatedNode first = quorum.waitForLeader();
    SimulatedDisk.Snapshot image = first.machine.getDisk().takeSnapshot();
    growToThreeVotersAndCrash(quorum, first);
    first.machine.getDisk().restoreSnapshot(image);
    quorum.simulator.getNetwork().isolate(first.machine);

    first.startProcess();

    assertThat(quorum.simulator.runUntil(Duration.ofSeconds(10), first::isLeader)).isFalse();
    quorum.simulator.getNetwork().heal();
    quorum.commitEntries(1);
    quorum.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void haltsOnlyFormerSoleVoterThatHasLedOnOldImageAndConfiguration(boolean reachesOnlyObservers) {
    var quorum = startQuorum(1, 1, 3);
    SimulatedNode first = quorum.waitForLeader();
    SimulatedDisk.Snapshot image = first.machine.getDisk().takeSnapshot();
    growToThreeVotersAndCrash(quorum, first);
    quorum.commitEntries(1);
    first.machine.getDisk().restoreSnapshot(image);
    first.settings = quorum.settings;
    first.checker = new SafetyChecker();
    SimulatedNetwork network = quorum.simulator.getNetwork();
    network.isolate(first.machine);
    while (first.epoch <= quorum.checker.getLatestEpoch() || !first.isLeader()) {
      first.restartProcess();
      quorum.runForMillis(1000);
    }
    quorum.simulator.allowHalts(halt -> halt.machine().equals(first.machine));

    network.heal();
    if (reachesOnlyObservers) {
      network.partition(List.of(first.machine), SimulatedQuorum.getMachines(quorum.voters));
    }
    quorum.runForMillis(3000);

    assertThat(quorum.simulator.getHalts())
        .singleElement()
        .satisfies(halt -> assertThat(halt.cause()).hasMessageContaining("outdated image"));
    quorum.commitEntries(1);
    quorum.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void removesVoterToBareMajorityOnlyWithEnoughWitnesses(int stoppedWitnessCount) {
    var quorum = startQuorum(1, 5, 3);
    List<SimulatedNode> followers = quorum.getFollowers(quorum.waitForLeader());
    followers.getFirst().machine.crash();
    quorum.observers.subList(0, stoppedWitnessCount).forEach(node -> node.machine.crash());

    assertThat(quorum.attemptChange(quorum.createChange(followers.getLast(), false)).outcome())
        .isEqualTo(stoppedWitnessCount == 1 ? Outcome.COMPLETED : Outcome.REFUSED);
    assertThat(quorum.measureCommit()).isLessThan(Duration.ofMillis(100));
  }

  @Test
  void emptyObserverJoinsThroughOneRunningVoterOfPartialList() {
    var quorum = startQuorum(1, 5, 4);
    SimulatedNode observer = quorum.observers.getLast();
    observer.machine.crash();
    observer.machine.getDisk().wipe();
    observer.settings =
        quorum.settings.withValue(
            NodeSettings.VOTERS.key(),
            SimulatedQuorum.formatVoters(quorum.voters.stream().limit(3)));
    quorum.voters.subList(0, 2).forEach(node -> node.machine.crash());
    quorum.commitEntries(1);

    observer.startProcess();

    quorum.waitForConvergence();
    assertThat(observer.state.endOffset).isEqualTo(quorum.checker.getCommittedEndOffset());
  }

  @Test
  void repairsDamagedEntryFromItsTimeAsSoleVoter() {
    var quorum = startQuorum(1, 1, 3);
    SimulatedNode first = quorum.waitForLeader();
    long damagedPosition = first.machine.getDisk().getSizeBytes("metadata/entries.log") - 1;
    growToThreeVotersAndCrash(quorum, first);
    first.machine.getDisk().flipBit("metadata/entries.log", damagedPosition);

    first.startProcess();

    quorum.commitEntries(1);
    quorum.waitForConvergence();
    assertThat(first.voterIds).hasSize(3);
  }

  /** Also writes all three voters into the configuration of {@code first}. */
  private static void growToThreeVotersAndCrash(SimulatedQuorum quorum, SimulatedNode first) {
    for (int index = 0; index < 2; index++) {
      assertThat(quorum.changeVoters(quorum.addController(), true))
          .isEqualTo(VoterChange.Result.COMPLETED);
    }
    quorum.commitEntries(5);
    quorum.waitForConvergence();
    first.machine.crash();
    first.settings =
        quorum.settings.withValue(
            NodeSettings.VOTERS.key(), SimulatedQuorum.formatVoters(quorum.voters.stream()));
  }

  @Test
  void electsOneOfTwoRemainingVotersAfterOtherIsWiped() {
    var quorum = startQuorum(1, 3, 3);
    SimulatedNode leader = quorum.waitForLeader();
    List<SimulatedNode> followers = quorum.getFollowers(leader);
    assertThat(quorum.changeVoters(followers.getFirst(), false))
        .isEqualTo(VoterChange.Result.COMPLETED);
    SimulatedNode wipedVoter = followers.getLast();
    wipedVoter.machine.crash();
    wipedVoter.machine.getDisk().wipe();
    leader.restartProcess();
    wipedVoter.startProcess();
    quorum.commitEntries(1);
    quorum.waitForConvergence();
    assertThat(quorum.getEventCount("elected_by_supermajority")).isEqualTo(1);
  }

  @Test
  void addsNoVoterWhoseDiskStillRecordsLostData() {
    var quorum = startQuorum(1, 3, 3);
    SimulatedNode leader = quorum.waitForLeader();
    List<SimulatedNode> followers = quorum.getFollowers(leader);
    // The new controller syncs its barrier and the probe before either commits.
    followers.forEach(follower -> follower.machine.getDisk().setStalled(true));
    SimulatedNode newController = quorum.addController();
    quorum.runForMillis(200);
    VoterChange change = quorum.createChange(newController, true);
    leader.execute(() -> leader.voter.changeVoters(leader.epoch, change, _ -> {}));
    quorum.runForMillis(20);
    newController.machine.getDisk().setStalled(true);
    followers.forEach(follower -> follower.machine.getDisk().setStalled(false));
    quorum.runForMillis(200);
    assertThat(leader.voterIds).doesNotContain(newController.nodeId);
    newController.machine.getDisk().setStalled(false);
    quorum.simulator.waitUntil(
        "the controller is added", () -> leader.voterIds.contains(newController.nodeId));
  }

  @Test
  void addsNoVoterThatCannotCatchUp() {
    var quorum = startQuorum(4, 3, 3);
    SimulatedNode added = quorum.addController();
    quorum.runForMillis(500);
    added.machine.getDisk().setStalled(true);
    assertThat(quorum.attemptChange(quorum.createChange(added, true)).reason())
        .contains("has not caught up");
    assertThat(quorum.getEventCount("voter_set_appended")).isZero();
  }

  @Test
  void countsNoNonVoterTowardCommitsOrElections() {
    var quorum = startQuorum(5, 3, 3);
    List<SimulatedNode> followers = List.copyOf(quorum.getFollowers(quorum.waitForLeader()));
    quorum.addController();
    quorum.addController();
    quorum.runForMillis(1000);
    quorum.waitForConvergence();
    long endOffset = quorum.checker.getCommittedEndOffset();
    followers.forEach(node -> node.machine.crash());
    quorum.waitForLeader().appendEntry(quorum.createPayload());
    quorum.runForMillis(5000);
    assertThat(quorum.checker.getCommittedEndOffset()).isEqualTo(endOffset);
    assertThat(quorum.findLeader()).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completesChangeAcrossFailover(boolean isAddition) {
    for (int delayMicros = 0; delayMicros < 2000; delayMicros += 100) {
      var quorum = startQuorum(delayMicros, 5, 3);
      SimulatedNode leader = quorum.waitForLeader();
      SimulatedNode subject =
          isAddition ? quorum.addController() : quorum.getFollowers(leader).getFirst();
      Duration delay = Duration.ofNanos(1000L * delayMicros);
      quorum.simulator.addEventListener(
          eventName -> {
            if (eventName.equals("raft.voter_set_appended")) {
              quorum.simulator.schedule(delay, leader.machine::crash);
            }
          });
      assertThat(quorum.changeVoters(subject, isAddition).outcome()).isEqualTo(Outcome.COMPLETED);
      quorum.runForMillis(10);
      quorum.commitEntries(1);
      assertThat(quorum.waitForLeader().voterIds.contains(subject.nodeId)).isEqualTo(isAddition);
    }
  }

  @Test
  void growsFromOneVoterAndShrinksToAnother() {
    var quorum = startQuorum(6, 1, 3);
    quorum.changeVoters(quorum.addController(), true);
    SimulatedNode last = quorum.addController();
    quorum.changeVoters(last, true);
    quorum.voters.subList(0, 2).forEach(former -> quorum.changeVoters(former, false));
    assertThat(quorum.changeVoters(last, false).outcome()).isEqualTo(Outcome.REFUSED);
    quorum.voters.subList(0, 2).forEach(former -> former.machine.crash());
    last.restartProcess();
    quorum.commitEntries(1);
    quorum.waitForConvergence();
  }

  /** The image says that this voter is the whole quorum. */
  @Test
  void keepsRolledBackVoterFromLeadingAlone() {
    var quorum = startQuorum(7, 3, 3);
    SimulatedNode first = quorum.voters.getFirst();
    List<SimulatedNode> others = List.copyOf(quorum.voters.subList(1, 3));
    others.forEach(other -> quorum.changeVoters(other, false));
    quorum.runForMillis(300);
    var image = first.machine.getDisk().takeSnapshot();
    others.forEach(other -> quorum.changeVoters(other, true));
    quorum.commitEntries(5);
    first.machine.crash();
    first.machine.getDisk().restoreSnapshot(image);
    first.startProcess();
    quorum.commitEntries(5);
    quorum.waitForConvergence();
  }

  /** Returns the added controller at the instant at which the leader appends the new set. */
  private static SimulatedNode appendSecondVoter(SimulatedQuorum quorum) {
    SimulatedNode leader = quorum.waitForLeader();
    SimulatedNode added = quorum.addController();
    quorum.runForMillis(500);
    VoterChange change = quorum.createChange(added, true);
    leader.execute(() -> leader.voter.changeVoters(leader.epoch, change, _ -> {}));
    quorum.simulator.waitUntil(
        "the set is appended", () -> quorum.getEventCount("voter_set_appended") == 1);
    return added;
  }

  /**
   * Lets {@code node} receive the other controllers' voter sets before it can stand for election.
   */
  private static void startWithDelayedCandidacy(SimulatedQuorum quorum, SimulatedNode node) {
    node.startProcess();
    node.machine.stallEventLoop("application", Duration.ofSeconds(1));
    quorum.runForMillis(1100);
  }
}
