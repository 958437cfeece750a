package io.quorumlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulated.ProcessKilledError;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One seeded run: random faults under load, then a period without faults in which all nodes must
 * converge. Disk faults stay within what the quorum promises to survive: one voter or rolled-back
 * observer at a time, and any observers that know of their loss.
 */
final class RandomFaultRun {
  private static final int FAULT_COUNT = 40;

  private final SimulatedQuorum quorum;
  private final Simulator simulator;
  private final RandomGenerator random;
  private final boolean hasVoterDiskFaults;

  /**
   * The last voter with a disk fault, or observer with a rollback. No other gets one until it is
   * verified again.
   */
  private SimulatedNode dataLossNode;

  private final Map<Integer, SimulatedDisk.Snapshot> diskImages = new TreeMap<>();
  private boolean isLoadRunning = true;

  RandomFaultRun(long seed) {
    simulator = new Simulator(seed);
    random = simulator.createRandom();
    int voterCount = new int[] {1, 3, 3, 3, 5, 5, 5}[random.nextInt(7)];
    hasVoterDiskFaults = voterCount > 1 && random.nextBoolean();
    quorum =
        new SimulatedQuorum(
            simulator,
            "node",
            voterCount,
            random.nextBoolean() ? 3 : 5,
            random.nextInt(4) == 0 ? Map.of() : SimulatedQuorum.SMALL_LIMITS);
    dataLossNode = pickNode(quorum.voters);
    simulator.getNetwork().setWriteBufferBytes(random.nextBoolean() ? 512 : 1 << 20);
    simulator.getNetwork().setDelaySpikes(random.nextBoolean() ? 0.02 : 0, Duration.ofMillis(400));
    for (SimulatedNode node : quorum.getNodes()) {
      node.machine
          .getDisk()
          .setSyncLatency(
              Duration.ofNanos(100_000), Duration.ofMillis(random.nextInt(4) == 0 ? 60 : 1));
      node.machine.setThreadStalls(random.nextBoolean() ? 0.005 : 0, Duration.ofMillis(100));
      node.machine.getClock().setRate(random.nextDouble(0.8, 1.25));
    }
  }

  /** Runs to convergence and returns the simulator. A violated property throws. */
  Simulator runToConvergence() {
    quorum.getNodes().forEach(this::startNode);
    if (hasVoterDiskFaults) {
      completeGenesis();
    }
    changeWitnesses();
    if (random.nextBoolean()) {
      quorum.commitEntries(1);
      quorum.addController();
      quorum.addController();
      changeVoters();
    }
    generateLoad();
    for (int index = 0; index < FAULT_COUNT; index++) {
      injectFault();
      quorum.runForMillis(random.nextInt(1 << random.nextInt(1, 11)));
    }
    removeFaults();
    quorum.commitEntries(5);
    isLoadRunning = false;
    simulator.waitUntil(
        "all controllers are verified",
        () -> quorum.voters.stream().allMatch(voter -> voter.isVerified));
    quorum.waitForConvergence();
    if (!hasVoterDiskFaults) {
      assertThat(quorum.getEventCount("log_damaged")).as("torn writes taken for damage").isZero();
    }
    return simulator;
  }

  /** Until then every voter counts as one that has lost data. */
  private void completeGenesis() {
    quorum.commitEntries(1);
    simulator.waitUntil(
        "all voters are verified", () -> quorum.voters.stream().allMatch(node -> node.isVerified));
  }

  /** Asks every node that considers itself the leader to name random observers as witnesses. */
  private void changeWitnesses() {
    List<SimulatedNode> witnesses =
        quorum.observers.stream().filter(_ -> random.nextInt(3) > 0).toList();
    if (!witnesses.isEmpty()) {
      quorum.voters.stream()
          .filter(SimulatedNode::isLeader)
          .forEach(leader -> leader.changeWitnesses(witnesses));
    }
    if (isLoadRunning) {
      simulator.schedule(Duration.ofMillis(random.nextInt(1, 1000)), this::changeWitnesses);
    }
  }

  private void generateLoad() {
    for (SimulatedNode node : quorum.voters) {
      if (node.isLeader()) {
        IntStream.range(0, random.nextInt(1, 4))
            .forEach(_ -> node.appendEntry(quorum.createPayload(random.nextInt(12, 400))));
        node.confirmLeadership(_ -> {});
      }
    }
    SimulatedNode source = pickNode(quorum.voters);
    SimulatedNode target = pickNode(quorum.observers);
    if (source.machine.isRunning() && target.machine.isRunning()) {
      long commitOffset = source.state.endOffset;
      target.execute(() -> target.observer.handleCommitHint(source.nodeId, commitOffset));
    }
    if (isLoadRunning) {
      simulator.schedule(Duration.ofMillis(random.nextInt(1, 50)), this::generateLoad);
    }
  }

  /** Asks every node that considers itself the leader to add or remove a random controller. */
  private void changeVoters() {
    for (SimulatedNode node : quorum.voters) {
      SimulatedNode subject = pickNode(quorum.voters);
      boolean isAddition = !node.voterIds.contains(subject.nodeId);
      if (node.isLeader()) {
        VoterChange change = quorum.createChange(subject, isAddition);
        node.execute(
            () -> {
              if (isAddition || isRemovalAllowed(node, subject.nodeId)) {
                node.pendingChanges.add(change);
                node.voter.changeVoters(
                    node.epoch, change, _ -> node.pendingChanges.remove(change));
              }
            });
      }
    }
    if (isLoadRunning) {
      simulator.schedule(Duration.ofMillis(random.nextInt(1, 400)), this::changeVoters);
    }
  }

  /**
   * Keeps three voters in a run with disk faults, since fewer tolerate none. {@code
   * leader.voterIds} lags behind the Raft loop, so an unanswered removal counts as completed.
   */
  private boolean isRemovalAllowed(SimulatedNode leader, int voterId) {
    Set<Integer> remainingIds = new TreeSet<>(leader.voterIds);
    remainingIds.remove(voterId);
    leader.pendingChanges.stream()
        .filter(change -> change.endpoint() == null)
        .forEach(change -> remainingIds.remove(change.voterId()));
    return !hasVoterDiskFaults || remainingIds.size() >= 3;
  }

  private void injectFault() {
    SimulatedNode leader = quorum.findLeader();
    SimulatedNode node =
        leader != null && random.nextInt(3) == 0 ? leader : pickNode(quorum.getNodes());
    SimulatedMachine machine = node.machine;
    SimulatedMachine peer = pickNode(quorum.voters).machine;
    switch (random.nextInt(20)) {
      case 0 -> machine.crash();
      case 1 -> machine.losePower();
      case 2 ->
          machine
              .getDisk()
              .interruptOperation(
                  random.nextInt(10), random.nextBoolean() ? machine::losePower : machine::crash);
      case 3, 4 -> {
        machine.crash();
        startNode(node);
      }
      case 5 -> machine.pause();
      case 6 -> machine.getDisk().setStalled(true);
      case 7 -> simulator.getNetwork().isolate(machine);
      case 8 -> simulator.getNetwork().block(machine, peer);
      case 9 -> simulator.getNetwork().resetConnections(machine, peer);
      case 10 ->
          simulator
              .getNetwork()
              .partition(
                  List.of(machine, peer),
                  simulator.getMachines().stream()
                      .filter(other -> other != machine && other != peer)
                      .toList());
      case 11 -> {
        if (node.isLeader()) {
          node.resignLeadership(pickNode(quorum.voters).nodeId);
        }
      }
      case 12, 13 ->
          injectDiskFault(random.nextInt(4) == 0 ? pickNode(quorum.observers) : pickDataLossNode());
      case 14 -> quorum.voters.forEach(voter -> voter.machine.losePower());
      case 15 -> simulator.getNetwork().heal();
      case 16, 17 -> repairNode(pickNode(quorum.voters));
      default -> removeFaults();
    }
  }

  private SimulatedNode pickDataLossNode() {
    if (hasVoterDiskFaults && dataLossNode.isVerified) {
      dataLossNode = pickNode(random.nextInt(4) == 0 ? quorum.observers : quorum.voters);
    }
    return dataLossNode;
  }

  private void injectDiskFault(SimulatedNode node) {
    if (!hasVoterDiskFaults) {
      return;
    }
    SimulatedDisk disk = node.machine.getDisk();
    SimulatedDisk.Snapshot image = diskImages.put(node.nodeId, disk.takeSnapshot());
    node.machine.crash();
    switch (random.nextInt(4)) {
      case 0 -> disk.wipe();
      case 1 ->
          VerificationTest.damageFile(
              disk,
              List.of("entries.log", "entries.synced", "snapshot-", "quorum-state")
                  .get(random.nextInt(4)),
              random);
      default -> {
        if (image != null && node == dataLossNode) {
          disk.restoreSnapshot(image);
        }
      }
    }
    startNode(node);
  }

  private void removeFaults() {
    simulator.getNetwork().heal();
    quorum.getNodes().forEach(this::repairNode);
  }

  private void repairNode(SimulatedNode node) {
    node.machine.getDisk().cancelInterruption();
    node.machine.getDisk().setStalled(false);
    node.machine.resume();
    if (!node.machine.isRunning()) {
      startNode(node);
    }
  }

  private void startNode(SimulatedNode node) {
    try {
      node.startProcess();
    } catch (ProcessKilledError e) {
      simulator.countEvent("test.killed_during_startup");
    }
  }

  private SimulatedNode pickNode(List<SimulatedNode> nodes) {
    return nodes.get(random.nextInt(nodes.size()));
  }
}
