package io.quorumlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.SimulatedNetwork;
import io.quorumlog.simulated.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A connected majority has a leader within a second of the leader's failure, also if some of its
 * members have just restarted and a voter outside it fails at any step of the election.
 */
class TakeoverTimeTest {
  private static final List<String> ELECTION_STEPS =
      List.of("raft.vote_granted", "raft.election_started", "raft.elected_by_");

  @Test
  void electsLeaderWithinOneSecondWhenMinorityFailsDuringElection() {
    Map<Integer, Long> slowMillisBySeed = new TreeMap<>();
    for (int seed = 0; seed < Integer.getInteger("raft.seedCount", 300); seed++) {
      long millis = measureTakeover(seed).toMillis();
      if (millis >= 1000) {
        slowMillisBySeed.put(seed, millis);
      }
    }
    assertThat(slowMillisBySeed).isEmpty();
  }

  /** Without acknowledgements, TCP delivers about ten more heartbeats and then nothing. */
  @Test
  void electsLeaderWithinHalfSecondWhenLeaderLosesInboundPackets() {
    var quorum = SimulatedQuorum.startQuorum(1, 5, 3);
    SimulatedNode leader = quorum.waitForLeader();
    SimulatedNetwork network = quorum.simulator.getNetwork();
    quorum.getFollowers(leader).forEach(peer -> network.block(peer.machine, leader.machine));
    quorum.runForMillis(290);
    network.isolate(leader.machine);
    quorum.runForMillis(160);

    assertThat(quorum.findLeader()).isNotNull().isNotSameAs(leader);
  }

  /** The two have the longest logs, because only they have the entries that start their epochs. */
  @Test
  void electsOtherVoterWhenTwoLoseTheirLinksAfterEachElection() {
    var quorum = SimulatedQuorum.startQuorum(1, 5, 3);
    SimulatedNetwork network = quorum.simulator.getNetwork();
    network.setMaxRetransmissionDelay(Duration.ofMillis(1));
    SimulatedNode leader = quorum.waitForLeader();
    List<SimulatedMachine> unstable =
        List.of(leader.machine, quorum.getFollowers(leader).getFirst().machine);
    quorum.simulator.addEventListener(
        eventName -> {
          SimulatedMachine machine = quorum.simulator.getCurrentMachine();
          if (eventName.startsWith("raft.elected_by_") && unstable.contains(machine)) {
            network.heal();
            network.isolate(machine);
          }
        });
    network.isolate(leader.machine);
    leader.appendEntry(quorum.createPayload());

    assertThat(quorum.measureCommit()).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void electsLeaderAfterStalledVotes() {
    var quorum = SimulatedQuorum.startQuorum(1, 3, 3);
    SimulatedNode leader = quorum.waitForLeader();
    List<SimulatedMachine> followers = SimulatedQuorum.getMachines(quorum.getFollowers(leader));
    quorum.runForMillis(3000);
    followers.forEach(machine -> machine.getDisk().setStalled(true));
    long electionCount = quorum.getEventCount("election_started");
    leader.machine.crash();
    quorum.runForMillis(100);
    assertThat(quorum.getEventCount("election_started")).isGreaterThan(electionCount);
    quorum.simulator.getNetwork().isolate(followers.getFirst());
    quorum.runForMillis(2000);
    followers.forEach(machine -> machine.getDisk().setStalled(false));
    quorum.runForMillis(20_000);

    quorum.simulator.getNetwork().heal();

    assertThat(quorum.measureCommit()).isLessThan(Duration.ofSeconds(1));
  }

  /** The request is lost while the candidate's own vote waits for its disk. */
  @Test
  void electsLeaderWithinOneSecondAfterCandidateDiskResumes() {
    var quorum = SimulatedQuorum.startQuorum(1, 3, 3);
    SimulatedNode leader = quorum.waitForLeader();
    List<SimulatedNode> followers = quorum.getFollowers(leader);
    followers.getFirst().machine.getDisk().setStalled(true);
    long electionCount = quorum.getEventCount("election_started");
    leader.machine.crash();
    quorum.simulator.waitUntil(
        "the vote starts", () -> quorum.getEventCount("election_started") > electionCount);
    followers.getLast().restartProcess();
    quorum.runForMillis(2000);

    followers.getFirst().machine.getDisk().setStalled(false);

    assertThat(quorum.measureCommit()).isLessThan(Duration.ofSeconds(1));
  }

  /** Each standby's application is in a long task, and has a backlog of a few bytes. */
  @Test
  void keepsWinnerWhileAllApplicationsAreEquallySlow() {
    var quorum = SimulatedQuorum.startQuorum(1, 5, 3);
    SimulatedNode leader = quorum.waitForLeader();
    stallApplications(quorum.getFollowers(leader), 1500);

    leader.machine.pause();

    assertThat(quorum.measureCommit()).isLessThan(Duration.ofMillis(1550));
    assertThat(quorum.getEventCount("leader_resigned")).isZero();
  }

  @Test
  void handsOverDirectlyToOnlyVoterWhoseApplicationRuns() {
    for (int runningIndex = 0; runningIndex < 4; runningIndex++) {
      var quorum = SimulatedQuorum.startQuorum(1, 5, 3);
      SimulatedNode leader = quorum.waitForLeader();
      List<SimulatedNode> stalled = new ArrayList<>(quorum.getFollowers(leader));
      stalled.remove(runningIndex);
      stallApplications(stalled, 10_000);

      leader.machine.pause();

      assertThat(quorum.measureCommit()).isLessThan(Duration.ofMillis(750));
    }
  }

  /** No voter can serve before its application has loaded, and the election adds little. */
  @Test
  void servesAsSoonAsFirstRestartedVoterHasLoaded() {
    var quorum = SimulatedQuorum.startQuorum(1, 5, 3);
    SimulatedNode leader = quorum.waitForLeader();
    quorum.commitEntries(5);
    quorum.runForMillis(500);
    List<SimulatedNode> followers = quorum.getFollowers(leader);
    followers.forEach(SimulatedNode::restartProcess);
    stallApplications(followers.subList(0, 3), 10_000);
    stallApplications(followers.subList(3, 4), 1500);

    leader.machine.pause();

    assertThat(quorum.measureCommit()).isLessThan(Duration.ofMillis(1600));
  }

  @Test
  void servesWithinOneSecondIfOnlyLoadingVoterHasLastEntry() {
    var quorum = SimulatedQuorum.startQuorum(1, 3, 3);
    SimulatedNode leader = quorum.waitForLeader();
    SimulatedNode loading = quorum.getFollowers(leader).getFirst();
    SimulatedNode lagging = quorum.getFollowers(leader).getLast();
    quorum.commitEntries(5);
    quorum.runForMillis(500);
    loading.restartProcess();
    stallApplications(List.of(loading), 10_000);
    quorum.runForMillis(500);
    quorum.simulator.getNetwork().block(leader.machine, lagging.machine);
    leader.appendEntry(quorum.createPayload());
    quorum.runForMillis(50);

    leader.machine.losePower();

    assertThat(quorum.measureCommit()).isLessThan(Duration.ofMillis(600));
    assertThat(quorum.findLeader()).isSameAs(lagging);
  }

  private static void stallApplications(List<SimulatedNode> nodes, int durationMillis) {
    nodes.forEach(
        node -> node.machine.stallEventLoop("application", Duration.ofMillis(durationMillis)));
  }

  /** Each thread waits up to 60 ms for a core, as was measured on a saturated machine. */
  @Test
  @ExpectedToFail(
      "detection, the election and the first commit need dozens of consecutive wake-ups")
  void commitsWithinOneSecondOfPowerLossOnSaturatedCpus() {
    for (int seed = 0; seed < 10; seed++) {
      var quorum = SimulatedQuorum.startQuorum(seed, 5, 3);
      quorum.getNodes().forEach(node -> node.machine.setThreadStalls(1, Duration.ofMillis(60)));
      quorum.runForMillis(2000);

      quorum.waitForLeader().machine.losePower();

      assertThat(quorum.measureCommit()).isLessThan(Duration.ofSeconds(1));
    }
  }

  private static Duration measureTakeover(int seed) {
    var quorum = SimulatedQuorum.startQuorum(seed, seed % 3 == 0 ? 3 : 5, 3);
    Simulator simulator = quorum.simulator;
    RandomGenerator random = simulator.createRandom();
    simulator.getNetwork().setDelay(Duration.ofNanos(50_000), Duration.ofMillis(10));
    simulator.getNetwork().setMaxRetransmissionDelay(Duration.ofMillis(1));
    for (SimulatedNode node : quorum.getNodes()) {
      node.machine.getDisk().setSyncLatency(Duration.ofNanos(150_000), Duration.ofMillis(30));
    }
    SimulatedNode leader = quorum.waitForLeader();
    leader.appendEntry(quorum.createPayload());
    quorum.runForMillis(random.nextInt(30));

    List<SimulatedNode> majority = new ArrayList<>(quorum.getFollowers(leader));
    SimulatedNode faulty =
        majority.size() == 2 ? leader : majority.remove(random.nextInt(1 + random.nextInt(4)));
    if (faulty == leader) {
      leader.restartProcess();
    } else {
      injectFault(quorum, leader, random.nextInt(4), random);
    }
    majority.stream().filter(_ -> random.nextInt(3) == 0).forEach(SimulatedNode::restartProcess);
    AtomicInteger remainingStepCount = new AtomicInteger(random.nextInt(1, 14));
    simulator.addEventListener(
        eventName -> {
          if (ELECTION_STEPS.stream().anyMatch(eventName::startsWith)
              && remainingStepCount.decrementAndGet() == 0) {
            simulator.schedule(
                Duration.ofMillis(random.nextInt(1 << random.nextInt(7))),
                () -> injectFault(quorum, faulty, random.nextInt(7), random));
          }
        });

    long startNanos = simulator.getNanos();
    int formerEpoch = quorum.checker.getLatestEpoch();
    simulator.waitUntil(
        "a successor is active", () -> quorum.checker.getLatestEpoch() > formerEpoch);
    return Duration.ofNanos(simulator.getNanos() - startNanos);
  }

  private static void injectFault(
      SimulatedQuorum quorum, SimulatedNode node, int faultIndex, RandomGenerator random) {
    SimulatedMachine machine = node.machine;
    SimulatedNetwork network = quorum.simulator.getNetwork();
    List<SimulatedMachine> peers = SimulatedQuorum.getMachines(quorum.getFollowers(node));
    switch (faultIndex) {
      case 0 -> machine.crash();
      case 1 -> machine.pause();
      case 2 -> network.isolate(machine);
      case 3 -> peers.forEach(peer -> network.block(peer, machine));
      case 4 -> peers.forEach(peer -> network.block(machine, peer));
      case 5 -> machine.getDisk().setStalled(true);
      default ->
          peers.stream().skip(random.nextInt(2)).forEach(peer -> network.block(peer, machine));
    }
  }
}
