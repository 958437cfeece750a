package io.quorumlog.raft;

import io.quorumlog.common.config.NodeSettings;
import io.quorumlog.common.config.Settings;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Voters with ids from 1 and observers with ids from 100, on a simulator, under a {@link
 * SafetyChecker}.
 */
final class SimulatedQuorum {
  /** Makes snapshots frequent and splits them into chunks. */
  static final Map<String, String> SMALL_LIMITS =
      Map.of(
          RaftSettings.SNAPSHOT_INTERVAL_ENTRIES.key(),
          "20",
          RaftSettings.MAX_MESSAGE_BYTES.key(),
          "256",
          RaftSettings.MAX_SNAPSHOT_TRANSFERS.key(),
          "1");

  final Simulator simulator;
  final SafetyChecker checker = new SafetyChecker();
  final Settings settings;
  final List<SimulatedNode> voters = new ArrayList<>();
  final List<SimulatedNode> observers = new ArrayList<>();

  /** The entries that a leader has appended and then applied within its epoch. */
  int acknowledgedCount;

  private final String name;
  private int payloadCount;
  private int changeCount;

  SimulatedQuorum(
      Simulator simulator,
      String name,
      int voterCount,
      int observerCount,
      Map<String, String> overrides) {
    this.simulator = simulator;
    this.name = name;
    IntStream.rangeClosed(1, voterCount)
        .forEach(nodeId -> voters.add(new SimulatedNode(this, nodeId, true)));
    IntStream.range(100, 100 + observerCount)
        .forEach(nodeId -> observers.add(new SimulatedNode(this, nodeId, false)));
    settings =
        new Settings(overrides).withValue(NodeSettings.VOTERS.key(), formatVoters(voters.stream()));
  }

  /**
   * Returns a quorum that has committed an entry and whose nodes are all verified and current. Its
   * first nine observers are the witnesses.
   */
  static SimulatedQuorum startQuorum(
      long seed, int voterCount, int observerCount, Map<String, String> overrides) {
    SimulatedQuorum quorum =
        new SimulatedQuorum(new Simulator(seed), "node", voterCount, observerCount, overrides);
    quorum.startNodes();
    return quorum;
  }

  static SimulatedQuorum startQuorum(long seed, int voterCount, int observerCount) {
    return startQuorum(seed, voterCount, observerCount, Map.of());
  }

  void startNodes() {
    getNodes().forEach(SimulatedNode::startProcess);
    if (observers.isEmpty()) {
      // The voters create a cluster only for an empty observer.
      SimulatedNode temporaryObserver = new SimulatedNode(this, 99, false);
      temporaryObserver.startProcess();
      waitForLeader();
      temporaryObserver.machine.crash();
    }
    commitEntries(1);
    waitForConvergence();
    waitForLeader().changeWitnesses(observers.subList(0, Math.min(observers.size(), 9)));
    runForMillis(300);
    waitForConvergence();
  }

  /** Starts a controller that is no voter, and is configured with the running controllers. */
  SimulatedNode addController() {
    SimulatedNode node = new SimulatedNode(this, voters.size() + 1, true);
    node.settings =
        settings
            .withValue(NodeSettings.NODE_ID.key(), Integer.toString(node.nodeId))
            .withValue(
                NodeSettings.LISTENERS.key(), "CONTROLLER://" + node.machine.getInternalEndpoint())
            .withValue(
                NodeSettings.VOTERS.key(),
                formatVoters(voters.stream().filter(voter -> voter.machine.isRunning())));
    voters.add(node);
    node.startProcess();
    return node;
  }

  static String formatVoters(Stream<SimulatedNode> nodes) {
    return nodes
        .map(node -> node.nodeId + "@" + node.machine.getInternalEndpoint())
        .collect(Collectors.joining(","));
  }

  /** Returns a change that applies to any version of the voter set. */
  VoterChange createChange(SimulatedNode node, boolean isAddition) {
    return createChange(node, isAddition, /* voterSetVersion= */ Integer.MAX_VALUE);
  }

  VoterChange createChange(SimulatedNode node, boolean isAddition, int voterSetVersion) {
    return new VoterChange(
        new UUID(2, ++changeCount),
        voterSetVersion,
        node.nodeId,
        isAddition ? node.machine.getInternalEndpoint() : null,
        null);
  }

  /** Repeats a change until it is completed or refused. */
  VoterChange.Result changeVoters(SimulatedNode node, boolean isAddition) {
    VoterChange change = createChange(node, isAddition);
    VoterChange.Result result = attemptChange(change);
    for (int attempt = 0;
        attempt < 50 && result.outcome() == VoterChange.Outcome.RETRIABLE;
        attempt++) {
      runForMillis(100);
      result = attemptChange(change);
    }
    return result;
  }

  VoterChange.Result attemptChange(VoterChange change) {
    SimulatedNode leader = waitForLeader();
    List<VoterChange.Result> results = new ArrayList<>();
    leader.execute(() -> leader.voter.changeVoters(leader.epoch, change, results::add));
    simulator.waitUntil(
        "the attempt ends", () -> !results.isEmpty() || !leader.machine.isRunning());
    return results.isEmpty()
        ? new VoterChange.Result(VoterChange.Outcome.RETRIABLE, "The leader has crashed.")
        : results.getFirst();
  }

  String getHost(int nodeId) {
    return name + "-" + nodeId;
  }

  List<SimulatedNode> getNodes() {
    return Stream.concat(voters.stream(), observers.stream()).toList();
  }

  /** Returns the active leader of the latest epoch, or null. */
  SimulatedNode findLeader() {
    for (SimulatedNode node : voters) {
      if (node.isLeader() && !node.machine.isPaused() && node.epoch == checker.getLatestEpoch()) {
        return node;
      }
    }
    return null;
  }

  SimulatedNode waitForLeader() {
    simulator.waitUntil("a leader is active", () -> findLeader() != null);
    return findLeader();
  }

  /** Returns the other voters in the order in which they would succeed {@code leader}. */
  List<SimulatedNode> getFollowers(SimulatedNode leader) {
    List<SimulatedNode> ring = new ArrayList<>(voters);
    Collections.rotate(ring, -voters.indexOf(leader));
    return ring.subList(1, ring.size());
  }

  byte[] createPayload() {
    return createPayload(Integer.BYTES);
  }

  byte[] createPayload(int sizeBytes) {
    return ByteBuffer.allocate(sizeBytes).putInt(++payloadCount).array();
  }

  /** Returns the number of payloads that were created up to and including {@code payload}. */
  static int parseNumber(byte[] payload) {
    return payload.length < Integer.BYTES ? 0 : ByteBuffer.wrap(payload).getInt();
  }

  int getPayloadCount() {
    return payloadCount;
  }

  /** Commits entries one at a time, and retries after a leader change. */
  void commitEntries(int entryCount) {
    int expectedCount = acknowledgedCount + entryCount;
    while (acknowledgedCount < expectedCount) {
      SimulatedNode leader = waitForLeader();
      int previousCount = acknowledgedCount;
      int epoch = leader.epoch;
      leader.appendEntry(createPayload());
      simulator.waitUntil(
          "the entry commits or the leader changes",
          () ->
              acknowledgedCount > previousCount || findLeader() != leader || leader.epoch != epoch);
    }
  }

  /** Returns the simulated time until the next entry has committed. */
  Duration measureCommit() {
    long startNanos = simulator.getNanos();
    commitEntries(1);
    return Duration.ofNanos(simulator.getNanos() - startNanos);
  }

  void waitForConvergence() {
    List<SimulatedNode> nodes = getNodes();
    simulator.waitUntil(
        "all running nodes have applied the committed log",
        () ->
            nodes.stream()
                .allMatch(
                    node ->
                        !node.machine.isRunning()
                            || node.state.endOffset == checker.getCommittedEndOffset()));
  }

  void runForMillis(long millis) {
    simulator.runFor(Duration.ofMillis(millis));
  }

  long getEventCount(String eventName) {
    return simulator.getEventCount("raft." + eventName);
  }

  static List<SimulatedMachine> getMachines(List<SimulatedNode> nodes) {
    return nodes.stream().map(node -> node.machine).toList();
  }
}
