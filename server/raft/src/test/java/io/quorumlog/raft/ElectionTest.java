package io.quorumlog.raft;

import static io.quorumlog.raft.SimulatedQuorum.getMachines;
import static io.quorumlog.raft.SimulatedQuorum.startQuorum;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.FeatureLevels;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Leader changes and their absence. All durations are simulated. */
class ElectionTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void commitsOnEveryNode(int voterCount) {
    var quorum = startQuorum(1, voterCount, 2);
    quorum.commitEntries(10);
    quorum.waitForConvergence();
    assertThat(quorum.observers.getFirst().state.appliedEntryCount).isGreaterThan(11);
    assertThat(quorum.getEventCount("voter_verified")).isEqualTo(voterCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void replacesCrashedLeaderInOneElectionWithoutTimeout(int voterCount) {
    for (long seed = 0; seed < 20; seed++) {
      var quorum = startQuorum(seed, voterCount, 0);
      long electionCount = quorum.getEventCount("election_started");
      quorum.waitForLeader().machine.crash();
      assertThat(quorum.measureCommit()).isLessThan(Duration.ofMillis(50));
      assertThat(quorum.getEventCount("election_started")).isEqualTo(electionCount + 1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void replacesSilentLeaderAfterElectionTimeout(int voterCount) {
    for (long seed = 0; seed < 20; seed++) {
      var quorum = startQuorum(seed, voterCount, 0);
      quorum.waitForLeader().machine.losePower();
      assertThat(quorum.measureCommit()).isBetween(Duration.ofMillis(250), Duration.ofMillis(400));
    }
  }

  @Test
  void replacesLeaderThatCrashesTogetherWithFirstCandidate() {
    var quorum = startQuorum(2, 5, 0);
    SimulatedNode leader = quorum.waitForLeader();
    leader.machine.crash();
    quorum.getFollowers(leader).getFirst().machine.crash();
    assertThat(quorum.measureCommit()).isLessThan(Duration.ofMillis(100));
  }

  /** A shared disk stalls, and the leader's write is merely the first to notice. */
  @Test
  void keepsLeaderWhoseDiskStallsJustBeforeAllOthers() {
    SimulatedQuorum quorum = SimulatedQuorum.startQuorum(1, 5, 0);
    SimulatedNode leader = quorum.waitForLeader();
    int epoch = leader.epoch;
    leader.machine.getDisk().setStalled(true);
    quorum.commitEntries(1);

    quorum.voters.forEach(voter -> voter.machine.getDisk().setStalled(true));
    leader.appendEntry(quorum.createPayload());
    quorum.runForMillis(3000);
    quorum.voters.forEach(voter -> voter.machine.getDisk().setStalled(false));
    quorum.runForMillis(1000);

    assertThat(quorum.waitForLeader().epoch).isEqualTo(epoch);
  }

  /** A leader that is cut off from the voters but not from brokers must stop claiming to lead. */
  @Test
  void stepsDownWhenCutOffFromMajority() {
    var quorum = startQuorum(3, 5, 5);
    SimulatedNode leader = quorum.waitForLeader();
    quorum.simulator.getNetwork().partition(List.of(leader.machine), getMachines(quorum.voters));
    List<Boolean> confirmations = new ArrayList<>();
    leader.confirmLeadership(confirmations::add);
    quorum.runForMillis(500);
    assertThat(leader.isLeader()).isFalse();
    assertThat(confirmations).containsExactly(false);
    quorum.commitEntries(1);
    quorum.simulator.waitUntil(
        "the observers follow the new leader",
        Duration.ofSeconds(1),
        () ->
            quorum.observers.stream()
                .allMatch(node -> node.state.endOffset == quorum.checker.getCommittedEndOffset()));
  }

  /** A voter that loses only its link to the leader, in one direction or both, disrupts nothing. */
  @ParameterizedTest
  @ValueSource(strings = {"inbound", "outbound", "both"})
  void keepsEpochWhileOneVoterCannotReachLeader(String direction) {
    var quorum = startQuorum(4, 3, 0);
    SimulatedNode leader = quorum.waitForLeader();
    int epoch = leader.epoch;
    SimulatedMachine follower = quorum.getFollowers(leader).getFirst().machine;
    if (!direction.equals("outbound")) {
      quorum.simulator.getNetwork().block(leader.machine, follower);
    }
    if (!direction.equals("inbound")) {
      quorum.simulator.getNetwork().block(follower, leader.machine);
    }
    quorum.runForMillis(5000);
    quorum.simulator.getNetwork().heal();
    quorum.runForMillis(1000);
    quorum.commitEntries(1);
    quorum.waitForConvergence();
    assertThat(quorum.checker.getLatestEpoch()).isEqualTo(epoch);
  }

  /** Followers that received a heartbeat a moment ago still support the successor that it names. */
  @Test
  void electsNamedSuccessorInOneRound() {
    var quorum = startQuorum(5, 5, 0);
    for (int round = 0; round < 20; round++) {
      SimulatedNode leader = quorum.waitForLeader();
      SimulatedNode successor = quorum.getFollowers(leader).get(round % 4);
      long electionCount = quorum.getEventCount("election_started");
      leader.appendEntry(quorum.createPayload());
      leader.resignLeadership(successor.nodeId);
      quorum.simulator.waitUntil("the successor leads", Duration.ofMillis(20), successor::isLeader);
      assertThat(quorum.getEventCount("election_started")).isEqualTo(electionCount + 1);
      quorum.runForMillis(400);
    }
  }

  @Test
  void handsOverBeforeShutdownCompletes() {
    var quorum = startQuorum(6, 3, 0);
    SimulatedNode leader = quorum.waitForLeader();
    leader.execute(
        () ->
            leader.voter.shutDown(
                () -> quorum.simulator.schedule(Duration.ZERO, leader.machine::crash)));
    quorum.simulator.waitUntil(
        "the leader has stopped", Duration.ofMillis(30), () -> !leader.machine.isRunning());
    assertThat(quorum.measureCommit()).isLessThan(Duration.ofMillis(20));
  }

  @Test
  void keepsLeaderWhenPausedFollowersResume() {
    var quorum = startQuorum(7, 5, 0);
    SimulatedNode leader = quorum.waitForLeader();
    List<SimulatedMachine> paused = getMachines(quorum.getFollowers(leader).subList(0, 2));
    paused.forEach(SimulatedMachine::pause);
    quorum.runForMillis(5000);
    paused.forEach(SimulatedMachine::resume);
    quorum.runForMillis(1000);
    assertThat(quorum.getEventCount("leader_timeout")).isZero();
    assertThat(quorum.findLeader()).isSameAs(leader);
  }

  @ParameterizedTest
  @CsvSource({"3, false", "10, true"})
  void toleratesLongerPauseOnlyAfterManyLateHeartbeats(int lateCount, boolean expectsSameLeader) {
    var quorum = startQuorum(9, 5, 0);
    SimulatedNode leader = quorum.waitForLeader();
    for (int round = 0; round <= lateCount; round++) {
      quorum.runForMillis(500);
      leader.machine.pause();
      quorum.runForMillis(round < lateCount ? 100 : 340);
      leader.machine.resume();
    }
    quorum.runForMillis(1000);
    assertThat(quorum.findLeader() == leader).isEqualTo(expectsSameLeader);
  }

  @Test
  void holdsNoElectionUnderShortPausesSlowSyncsAndPacketLoss() {
    var quorum = startQuorum(8, 5, 0, SimulatedQuorum.SMALL_LIMITS);
    long electionCount = quorum.getEventCount("election_started");
    quorum.voters.forEach(
        node ->
            node.machine.getDisk().setSyncLatency(Duration.ofMillis(50), Duration.ofMillis(50)));
    quorum.simulator.getNetwork().setDelaySpikes(0.01, Duration.ofMillis(200));
    RandomGenerator random = quorum.simulator.createRandom();
    for (int round = 0; round < 200; round++) {
      SimulatedMachine machine = quorum.voters.get(random.nextInt(5)).machine;
      machine.pause();
      quorum.runForMillis(200);
      machine.resume();
      quorum.commitEntries(1);
    }
    assertThat(quorum.getEventCount("election_started")).isEqualTo(electionCount);
  }

  /**
   * The leader's output stalls, as it does behind a large entry on a slow network, and so does any
   * single connection. Two voters have two connections; if both stall, a timeout is correct.
   */
  @Test
  void keepsLeaderWhileItsConnectionStalls() {
    for (long seed = 0; seed < Long.getLong("raft.seedCount", 100); seed++) {
      var quorum = startQuorum(seed, 3, 0);
      SimulatedNetwork network = quorum.simulator.getNetwork();
      SimulatedMachine leader = quorum.waitForLeader().machine;
      List<SimulatedMachine> followers = getMachines(quorum.getFollowers(quorum.waitForLeader()));
      RandomGenerator random = quorum.simulator.createRandom();
      for (int round = 0; round < 10; round++) {
        Duration stall = Duration.ofMillis(random.nextInt(2000));
        if (random.nextBoolean()) {
          followers.forEach(
              follower -> network.delayConnectionsOpenedBy(leader, leader, follower, stall));
        } else {
          List<SimulatedMachine> ends = new ArrayList<>(List.of(leader, followers.get(round % 2)));
          Collections.shuffle(ends, random);
          network.delayConnectionsOpenedBy(
              ends.get(random.nextInt(2)), ends.getFirst(), ends.getLast(), stall);
        }
        quorum.runForMillis(stall.toMillis() + random.nextInt(200, 300));
      }
      assertThat(quorum.getEventCount("leader_timeout")).isZero();
      assertThat(quorum.getEventCount("leader_resigned")).isZero();
    }
  }

  @Test
  void replacesWinnerWhoseApplicationHangs() {
    var quorum = startQuorum(14, 5, 0);
    SimulatedNode leader = quorum.waitForLeader();
    SimulatedNode firstCandidate = quorum.getFollowers(leader).getFirst();
    firstCandidate.machine.stallEventLoop("application", Duration.ofHours(1));
    leader.machine.losePower();
    assertThat(quorum.measureCommit()).isLessThan(Duration.ofMillis(750));
    assertThat(quorum.getEventCount("leader_resigned")).isEqualTo(1);
  }

  @Test
  void replacesWinnerWhoseApplicationHangsWithoutReportsOfAppliedOffsets() {
    var quorum = startQuorum(14, 5, 0);
    quorum.voters.forEach(
        node -> node.processRuntime.setFeatureLevel(FeatureLevels.REPORTS_APPLIED_OFFSET - 1));
    SimulatedNode leader = quorum.waitForLeader();
    SimulatedNode firstCandidate = quorum.getFollowers(leader).getFirst();
    firstCandidate.machine.stallEventLoop("application", Duration.ofHours(1));
    leader.machine.losePower();
    assertThat(quorum.measureCommit()).isLessThan(Duration.ofMillis(750));
    assertThat(quorum.getEventCount("leader_resigned")).isEqualTo(1);
  }

  @Test
  void keepsWinnerWhoseApplicationHasBacklog() {
    var quorum = startQuorum(14, 5, 0);
    SimulatedNode leader = quorum.waitForLeader();
    quorum
        .getFollowers(leader)
        .forEach(node -> node.machine.stallEventLoop("application", Duration.ofMillis(900)));
    leader.appendEntry(new byte[200_000]);
    quorum.commitEntries(2);
    leader.machine.crash();
    assertThat(quorum.measureCommit()).isBetween(Duration.ofMillis(500), Duration.ofSeconds(1));
    assertThat(quorum.getEventCount("leader_resigned")).isZero();
  }

  @Test
  void startsElectionWithoutWaitingForRefusedConnection() {
    var quorum = startQuorum(14, 5, 0);
    SimulatedNode leader = quorum.waitForLeader();
    quorum
        .getFollowers(leader)
        .forEach(peer -> quorum.simulator.getNetwork().block(peer.machine, leader.machine));

    leader.machine.crash();

    assertThat(quorum.measureCommit()).isLessThan(Duration.ofMillis(100));
  }

  @Test
  void electsOtherVoterWhileFirstCandidateAppliesMissedEntries() {
    var quorum = startQuorum(14, 5, 0);
    SimulatedNode leader = quorum.waitForLeader();
    SimulatedNode firstCandidate = quorum.voters.get(leader.nodeId % quorum.voters.size());
    quorum.simulator.getNetwork().isolate(firstCandidate.machine);
    firstCandidate.restartProcess();
    quorum.commitEntries(20);
    quorum.runForMillis(100);
    firstCandidate.machine.stallEventLoop("application", Duration.ofSeconds(10));
    quorum.simulator.getNetwork().heal();
    quorum.simulator.waitUntil("the restarted voter is verified", () -> firstCandidate.isVerified);

    leader.machine.crash();

    assertThat(quorum.measureCommit()).isLessThan(Duration.ofMillis(100));
  }

  @Test
  void activatesWinnerAfterBacklogOfSeveralSlices() {
    var quorum = startQuorum(14, 3, 3);
    SimulatedNode leader = quorum.waitForLeader();
    quorum
        .getFollowers(leader)
        .forEach(node -> node.machine.stallEventLoop("application", Duration.ofMillis(400)));
    for (int index = 0; index < 20; index++) {
      leader.appendEntry(quorum.createPayload(10_000));
    }
    quorum.commitEntries(1);
    long committedEndOffset = leader.state.endOffset;

    leader.machine.crash();

    assertThat(quorum.waitForLeader().state.endOffset).isGreaterThan(committedEndOffset);
  }

  /** The voters' timeouts would otherwise have expired by the time that their votes leave. */
  @Test
  void electsInOneRoundWhenStoringVotesOutlastsTimeout() {
    var quorum = startQuorum(9, 5, 3);
    SimulatedNode leader = quorum.waitForLeader();
    quorum.runForMillis(1000);
    quorum.simulator.getNetwork().setDelay(Duration.ofMillis(10), Duration.ofMillis(10));
    Duration syncLatency = Duration.ofMillis(400);
    quorum
        .getNodes()
        .forEach(node -> node.machine.getDisk().setSyncLatency(syncLatency, syncLatency));
    SimulatedNode candidate = quorum.voters.get(leader.nodeId % quorum.voters.size());
    candidate
        .machine
        .getDisk()
        .setSyncLatency(syncLatency.plusMillis(50), syncLatency.plusMillis(50));
    long electionCount = quorum.getEventCount("election_started");

    leader.machine.crash();

    assertThat(quorum.waitForLeader()).isSameAs(candidate);
    assertThat(quorum.getEventCount("election_started")).isEqualTo(electionCount + 1);
  }

  @Test
  void electsLeaderOnDisksSlowerThanElectionTimeout() {
    var quorum = startQuorum(9, 3, 0);
    quorum.voters.forEach(
        node ->
            node.machine.getDisk().setSyncLatency(Duration.ofMillis(200), Duration.ofMillis(220)));
    quorum.waitForLeader().machine.crash();
    assertThat(quorum.measureCommit()).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void electsLeaderOnOverloadedDisksOfUnequalSpeed() {
    var quorum = startQuorum(9, 3, 0);
    SimulatedNode leader = quorum.waitForLeader();
    List<SimulatedMachine> followers = getMachines(quorum.getFollowers(leader));
    followers.getFirst().getDisk().setSyncLatency(Duration.ofMillis(200), Duration.ofMillis(220));
    followers.getLast().getDisk().setSyncLatency(Duration.ofMillis(600), Duration.ofMillis(660));
    leader.machine.crash();
    assertThat(quorum.measureCommit()).isLessThan(Duration.ofSeconds(10));
  }

  @Test
  void resignsWhenOwnDiskStalls() {
    var quorum = startQuorum(10, 3, 0);
    SimulatedNode leader = quorum.waitForLeader();
    leader.machine.getDisk().setStalled(true);
    assertThat(quorum.measureCommit()).isLessThan(Duration.ofMillis(10));
    quorum.runForMillis(1100);
    assertThat(quorum.findLeader()).isNotNull().isNotSameAs(leader);
  }

  /** A decision that a frozen leader made before it was replaced never reaches the log. */
  @Test
  void dropsAppendOfLeaderThatWasReplacedWhilePaused() {
    var quorum = startQuorum(11, 3, 0);
    SimulatedNode leader = quorum.waitForLeader();
    leader.machine.pause();
    quorum.commitEntries(1);
    long endOffset = quorum.checker.getCommittedEndOffset();
    List<Boolean> confirmations = new ArrayList<>();
    leader.appendEntry(quorum.createPayload());
    leader.confirmLeadership(confirmations::add);
    leader.machine.resume();
    quorum.runForMillis(1000);
    quorum.waitForConvergence();
    assertThat(confirmations).containsExactly(false);
    assertThat(quorum.checker.getCommittedEndOffset()).isEqualTo(endOffset);
  }

  @Test
  void describesAgeOfDeadVoterDespiteClockStep() {
    var quorum = startQuorum(12, 3, 3);
    SimulatedNode leader = quorum.waitForLeader();
    SimulatedNode dead = quorum.getFollowers(leader).getFirst();
    dead.machine.losePower();
    leader.machine.getClock().jumpWallClock(Duration.ofMinutes(-10));
    quorum.runForMillis(2000);

    List<QuorumDescription> descriptions = new ArrayList<>();
    leader.execute(() -> leader.voter.describeQuorum(descriptions::add));
    quorum.runForMillis(5);

    long nowMillis = leader.machine.getClock().getWallClockMillis();
    assertThat(descriptions.getFirst().voters())
        .filteredOn(voter -> voter.lastContactMillis() > nowMillis - 500)
        .extracting(QuorumDescription.VoterProgress::nodeId)
        .hasSize(2)
        .doesNotContain(dead.nodeId);
  }

  @Test
  void confirmsAndDescribesHealthyLeadership() {
    var quorum = startQuorum(12, 3, 0);
    SimulatedNode leader = quorum.waitForLeader();
    List<Boolean> confirmations = new ArrayList<>();
    List<QuorumDescription> descriptions = new ArrayList<>();
    leader.confirmLeadership(confirmations::add);
    leader.execute(() -> leader.voter.describeQuorum(descriptions::add));
    quorum.runForMillis(5);
    assertThat(confirmations).containsExactly(true);
    QuorumDescription description = descriptions.getFirst();
    assertThat(description.leaderId()).isEqualTo(leader.nodeId);
    assertThat(description.voters())
        .hasSize(3)
        .allSatisfy(
            voter -> {
              assertThat(voter.endOffset()).isEqualTo(description.commitOffset());
              assertThat(voter.directoryId()).isEqualTo(new UUID(1, voter.nodeId()));
            });
  }
}
