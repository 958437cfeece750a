package io.quorumlog.raft;

import static io.quorumlog.raft.SimulatedQuorum.SMALL_LIMITS;
import static io.quorumlog.raft.SimulatedQuorum.getMachines;
import static io.quorumlog.raft.SimulatedQuorum.startQuorum;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.common.StartupException;
import io.quorumlog.runtime.Disk;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.SimulatedNetwork;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts with intact, empty, old and damaged disks. */
class VerificationTest {
  @Test
  void verifiesRestartedVoterUnderLiveLeaderWithinMilliseconds() {
    var quorum = startQuorum(1, 3, 0);
    quorum.getFollowers(quorum.waitForLeader()).getFirst().restartProcess();
    quorum.simulator.waitUntil(
        "the voter is verified",
        Duration.ofMillis(20),
        () -> quorum.getEventCount("voter_verified") == 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void recoversAtOnceWhenAllVotersAndWitnessesRestart(int voterCount) {
    var quorum = startQuorum(2, voterCount, 3);
    quorum.getNodes().forEach(node -> node.machine.losePower());
    quorum.getNodes().forEach(SimulatedNode::startProcess);
    assertThat(quorum.measureCommit()).isLessThan(Duration.ofMillis(60));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void recoversWithoutAnyBrokerAfterWaitingForTheirConnections(int runningVoterCount) {
    var quorum = startQuorum(3, 5, 3);
    quorum.getNodes().forEach(node -> node.machine.losePower());
    quorum.voters.subList(0, runningVoterCount).forEach(SimulatedNode::startProcess);
    assertThat(quorum.measureCommit()).isBetween(Duration.ofSeconds(2), Duration.ofMillis(2500));
  }

  /** The length of the outage decides how late the brokers replace their dead connections. */
  @Test
  void electsNoRolledBackVoterWhileBrokersHoldLaterEntries() {
    for (int outageMillis = 0; outageMillis < 4000; outageMillis += 130) {
      var quorum = startQuorum(outageMillis, 5, 3);
      List<SimulatedDisk.Snapshot> images =
          quorum.voters.stream().map(node -> node.machine.getDisk().takeSnapshot()).toList();
      quorum.commitEntries(1);
      quorum.waitForConvergence();
      quorum.voters.forEach(node -> node.machine.losePower());
      quorum.runForMillis(outageMillis);
      for (int index = 0; index < images.size(); index++) {
        quorum.voters.get(index).machine.getDisk().restoreSnapshot(images.get(index));
        quorum.voters.get(index).startProcess();
      }
      quorum.runForMillis(4000);
      assertThat(quorum.findLeader()).isNull();
    }
  }

  @Test
  void recoversWithThreeOfFiveVotersOnceMostWitnessesRespond() {
    var quorum = startQuorum(4, 5, 5);
    quorum.getNodes().forEach(node -> node.machine.losePower());
    quorum.voters.subList(2, 5).forEach(SimulatedNode::startProcess);
    quorum.observers.subList(0, 2).forEach(SimulatedNode::startProcess);
    quorum.runForMillis(3000);
    assertThat(quorum.findLeader()).isNull();
    quorum.observers.get(2).startProcess();
    assertThat(quorum.measureCommit()).isLessThan(Duration.ofMillis(500));
    assertThat(quorum.getEventCount("elected_by_witnessed_majority")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversWhenLeaderFailsJustAfterAnotherVoterRestarted(boolean isSilent) {
    for (long seed = 0; seed < 10; seed++) {
      var quorum = startQuorum(seed, 3, 3);
      SimulatedNode leader = quorum.waitForLeader();
      quorum.getFollowers(leader).get((int) seed % 2).restartProcess();
      if (isSilent) {
        leader.machine.losePower();
      } else {
        leader.machine.crash();
      }
      assertThat(quorum.measureCommit()).isLessThan(Duration.ofMillis(800));
    }
  }

  @Test
  void recoversWhenOnlyRemainingFollowerRestarts() {
    var quorum = startQuorum(5, 3, 3);
    List<SimulatedNode> followers = quorum.getFollowers(quorum.waitForLeader());
    followers.getFirst().machine.crash();
    followers.getLast().restartProcess();
    assertThat(quorum.measureCommit()).isLessThan(Duration.ofSeconds(1));
    assertThat(quorum.getEventCount("committed_by_witnessed_majority")).isPositive();
  }

  /** The witnesses replace the third voter. */
  @ParameterizedTest
  @ValueSource(strings = {"election_started", "voter_verified"})
  void recoversWhenDiskOfThirdVoterStallsDuringElection(String eventName) {
    var quorum = startQuorum(16, 3, 3);
    long eventCount = quorum.getEventCount(eventName);
    quorum.voters.forEach(SimulatedNode::restartProcess);
    quorum.simulator.waitUntil(eventName, () -> quorum.getEventCount(eventName) > eventCount);
    quorum.voters.getLast().machine.getDisk().setStalled(true);
    assertThat(quorum.measureCommit()).isLessThan(Duration.ofSeconds(1));
    assertThat(quorum.getEventCount("committed_by_witnessed_majority")).isPositive();
  }

  /** The stalled voter answers heartbeats, so the leader never finds it silent. */
  @Test
  void commitsWhenOneFollowerRestartsWhileDiskOfOtherStalls() {
    var quorum = startQuorum(18, 3, 3);
    List<SimulatedNode> followers = quorum.getFollowers(quorum.waitForLeader());
    followers.getFirst().machine.getDisk().setStalled(true);
    followers.getLast().restartProcess();
    assertThat(quorum.measureCommit()).isLessThan(Duration.ofSeconds(1));
  }

  /** Each of their pre-votes arrives within the wait of the candidate that has a majority. */
  @Test
  void electsLeaderWhileVotersWithLongerLogsReachOnlyTheCandidate() {
    var quorum = startQuorum(17, 5, 3);
    SimulatedNode leader = quorum.waitForLeader();
    List<SimulatedNode> followers = quorum.getFollowers(leader);
    List<SimulatedNode> majority = followers.subList(1, 4);
    List<SimulatedNode> minority = List.of(leader, followers.getFirst());
    majority.forEach(node -> node.machine.crash());
    leader.appendEntry(quorum.createPayload());
    quorum.runForMillis(1000);
    SimulatedNetwork network = quorum.simulator.getNetwork();
    network.partition(getMachines(minority), getMachines(minority));
    network.partition(getMachines(minority), getMachines(majority.subList(1, 3)));
    majority.forEach(SimulatedNode::startProcess);
    assertThat(quorum.measureCommit()).isLessThan(Duration.ofMillis(1500));
  }

  /** Plain Raft would elect one of the two voters that lack the entry. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsForLastCopyWhenOtherCopyIsForgotten(boolean isWiped) {
    var quorum = startQuorum(6, 3, 3);
    SimulatedNode leader = quorum.waitForLeader();
    SimulatedNode lagging = quorum.getFollowers(leader).getFirst();
    SimulatedNode dataLossVoter = quorum.getFollowers(leader).getLast();
    SimulatedDisk.Snapshot image = dataLossVoter.machine.getDisk().takeSnapshot();
    lagging.machine.crash();
    quorum.commitEntries(1);
    quorum.waitForConvergence();
    leader.machine.crash();
    dataLossVoter.machine.crash();
    if (isWiped) {
      dataLossVoter.machine.getDisk().wipe();
    } else {
      dataLossVoter.machine.getDisk().restoreSnapshot(image);
    }
    lagging.startProcess();
    dataLossVoter.startProcess();
    quorum.runForMillis(5000);
    assertThat(quorum.findLeader()).isNull();
    assertThat(quorum.getEventCount("observer_veto")).isPositive();

    leader.startProcess();
    quorum.commitEntries(1);
    quorum.waitForConvergence();
  }

  /** The witnesses would grant their votes, so only the wiped voter's own report prevents it. */
  @Test
  void electsNoBareMajorityThatIncludesWipedVoter() {
    var quorum = startQuorum(14, 3, 3);
    SimulatedNode leader = quorum.waitForLeader();
    List<SimulatedNode> followers = quorum.getFollowers(leader);
    followers.getFirst().machine.crash();
    quorum.observers.forEach(node -> node.machine.crash());
    leader.appendEntry(quorum.createPayload());
    quorum.runForMillis(100);
    quorum.voters.forEach(node -> node.machine.crash());
    followers.getLast().machine.getDisk().wipe();
    followers.forEach(SimulatedNode::startProcess);
    quorum.observers.forEach(SimulatedNode::startProcess);
    quorum.runForMillis(5000);
    assertThat(quorum.findLeader()).isNull();

    leader.startProcess();
    quorum.commitEntries(1);
    quorum.waitForConvergence();
  }

  /** The brokers stay up and hold the whole log, while the voters return in a random order. */
  @Test
  void survivesAnyFaultsOnAllDisksButOneWithWitnesses() {
    for (long seed = 0; seed < Long.getLong("raft.seedCount", 60); seed++) {
      var quorum = startQuorum(seed, seed % 2 == 0 ? 3 : 5, 3, SMALL_LIMITS);
      RandomGenerator random = quorum.simulator.createRandom();
      List<SimulatedNode> voters = new ArrayList<>(quorum.voters);
      Collections.shuffle(voters, random);
      List<SimulatedDisk.Snapshot> images = new ArrayList<>();
      for (SimulatedNode node : voters) {
        images.add(node.machine.getDisk().takeSnapshot());
        quorum.waitForLeader().resignLeadership(node.nodeId);
        quorum.runForMillis(400);
        quorum.commitEntries(random.nextInt(1, 20));
      }
      quorum.runForMillis(50);
      voters.forEach(node -> node.machine.crash());
      for (int index = 1; index < voters.size(); index++) {
        SimulatedDisk disk = voters.get(index).machine.getDisk();
        switch (random.nextInt(4)) {
          case 0 -> disk.wipe();
          case 1 -> damageFile(disk, "entries.log", random);
          default -> disk.restoreSnapshot(images.get(index));
        }
      }
      Collections.shuffle(voters, random);
      for (SimulatedNode node : voters) {
        node.startProcess();
        quorum.runForMillis(random.nextInt(1500));
      }
      quorum.commitEntries(3);
      quorum.waitForConvergence();
      assertThat(quorum.getEventCount("elected_by_genesis")).isEqualTo(1);
    }
  }

  @Test
  void doesNotCommitWithUnverifiedVoter() {
    var quorum = startQuorum(7, 3, 0);
    SimulatedNode leader = quorum.waitForLeader();
    quorum.getFollowers(leader).getFirst().machine.pause();
    quorum.getFollowers(leader).getLast().restartProcess();
    long endOffset = quorum.checker.getCommittedEndOffset();
    leader.appendEntry(quorum.createPayload());
    quorum.runForMillis(3000);
    assertThat(quorum.checker.getCommittedEndOffset()).isEqualTo(endOffset);
    assertThat(quorum.findLeader()).isNull();
  }

  /** The candidate forgets that it won, and asks a voter that has not seen that epoch. */
  @Test
  void choosesHigherEpochAfterForgottenElection() {
    var quorum = startQuorum(8, 3, 3);
    SimulatedNode uninformed = quorum.waitForLeader();
    SimulatedNode dataLossVoter = quorum.getFollowers(uninformed).getFirst();
    SimulatedDisk.Snapshot image = dataLossVoter.machine.getDisk().takeSnapshot();
    uninformed.machine.crash();
    quorum.simulator.waitUntil(
        "an election is won", () -> quorum.getEventCount("elected_by_witnessed_majority") == 1);
    int forgottenEpoch = dataLossVoter.readStoredState().epoch();
    quorum.voters.forEach(node -> node.machine.crash());
    dataLossVoter.machine.getDisk().restoreSnapshot(image);
    dataLossVoter.startProcess();
    uninformed.startProcess();
    assertThat(quorum.waitForLeader().epoch).isGreaterThan(forgottenEpoch);
    quorum.getFollowers(uninformed).getLast().startProcess();
    quorum.commitEntries(1);
    quorum.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(strings = {"entries.log", "snapshot-", "quorum-state"})
  void repairsDamagedFileFromPeers(String fileName) {
    for (long seed = 0; seed < 10; seed++) {
      var quorum = startQuorum(seed, 3, 1, SMALL_LIMITS);
      quorum.commitEntries(50);
      quorum.runForMillis(200);
      for (SimulatedNode node : List.of(quorum.waitForLeader(), quorum.observers.getFirst())) {
        node.machine.crash();
        damageFile(node.machine.getDisk(), fileName, quorum.simulator.createRandom());
        node.startProcess();
      }
      quorum.commitEntries(1);
      quorum.waitForConvergence();
      assertThat(quorum.getEventCount("log_damaged")).isEqualTo(2);
    }
  }

  @Test
  void electsVoterWithLongestLogThatLostItsStateFile() {
    var quorum = startQuorum(13, 3, 0);
    SimulatedNode leader = quorum.waitForLeader();
    quorum.getFollowers(leader).forEach(node -> node.machine.crash());
    leader.appendEntry(quorum.createPayload());
    quorum.runForMillis(10);
    leader.machine.crash();
    damageFile(leader.machine.getDisk(), "quorum-state", quorum.simulator.createRandom());
    quorum.voters.forEach(SimulatedNode::startProcess);
    assertThat(quorum.waitForLeader()).isSameAs(leader);
  }

  @Test
  void refusesToStartOnlyVoterWithDamagedLog() {
    var quorum = startQuorum(9, 1, 0);
    SimulatedNode node = quorum.waitForLeader();
    node.machine.crash();
    damageFile(node.machine.getDisk(), "entries.log", quorum.simulator.createRandom());
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(node::startProcess)
          .isInstanceOf(StartupException.class)
          .hasMessageContaining("damaged");
    }
  }

  @Test
  void haltsOnlyNodesWithDiskOfAnotherCluster() {
    var quorum = startQuorum(12, 3, 3);
    var other = new SimulatedQuorum(quorum.simulator, "other", 3, 1, Map.of());
    other.startNodes();
    other.waitForLeader().resignLeadership(Voter.NO_LEADER);
    other.runForMillis(200);
    int epoch = quorum.checker.getLatestEpoch();
    List<SimulatedNode> misplaced =
        List.of(
            quorum.getFollowers(quorum.waitForLeader()).getFirst(), quorum.observers.getFirst());
    quorum.simulator.allowHalts(halt -> getMachines(misplaced).contains(halt.machine()));
    for (SimulatedNode node : misplaced) {
      node.machine.crash();
      node.machine
          .getDisk()
          .restoreSnapshot(
              (node.voter != null ? other.voters : other.observers)
                  .getFirst()
                  .machine
                  .getDisk()
                  .takeSnapshot());
      node.checker = other.checker;
      node.startProcess();
    }
    quorum.runForMillis(1000);
    quorum.commitEntries(1);

    assertThat(quorum.checker.getLatestEpoch()).isEqualTo(epoch);
    assertThat(quorum.simulator.getHalts())
        .hasSize(2)
        .allSatisfy(
            halt ->
                assertThat(halt.cause())
                    .isInstanceOf(StartupException.class)
                    .hasMessageContainingAll(
                        quorum.waitForLeader().state.clusterId.toString(),
                        other.waitForLeader().state.clusterId.toString()));
  }

  @Test
  void haltsObserverWithoutMetadataDirectoryInAnotherCluster() throws IOException {
    var quorum = startQuorum(15, 3, 1);
    var other = new SimulatedQuorum(quorum.simulator, "other", 3, 1, Map.of());
    other.startNodes();
    SimulatedNode observer = quorum.observers.getFirst();
    SimulatedDisk disk = observer.machine.getDisk();
    observer.machine.crash();
    disk.restoreSnapshot(other.observers.getFirst().machine.getDisk().takeSnapshot());
    Disk metadata = disk.openRoot().openDirectory("metadata");
    for (String name : metadata.listFiles()) {
      metadata.deleteFile(name);
    }
    observer.checker = other.checker;
    quorum.simulator.allowHalts(halt -> halt.machine().equals(observer.machine));

    observer.startProcess();
    quorum.runForMillis(1000);

    assertThat(observer.state.endOffset).isZero();
    assertThat(quorum.simulator.getHalts())
        .singleElement()
        .satisfies(halt -> assertThat(halt.cause()).hasMessageContaining("belongs to cluster id"));
  }

  /** Flips a bit in, or truncates, each file whose path contains {@code fileName}. */
  static void damageFile(SimulatedDisk disk, String fileName, RandomGenerator random) {
    for (String path : disk.listPaths()) {
      if (path.contains(fileName) && disk.getSizeBytes(path) > 0) {
        long position = random.nextLong(disk.getSizeBytes(path));
        if (random.nextBoolean()) {
          disk.flipBit(path, position);
        } else {
          disk.truncateFile(path, position);
        }
      }
    }
  }
}
