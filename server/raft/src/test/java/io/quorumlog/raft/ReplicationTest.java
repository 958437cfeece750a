package io.quorumlog.raft;

import static io.quorumlog.raft.SimulatedQuorum.SMALL_LIMITS;
import static io.quorumlog.raft.SimulatedQuorum.getMachines;
import static io.quorumlog.raft.SimulatedQuorum.startQuorum;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulated.SimulatedDisk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commitment, snapshots and observers. */
class ReplicationTest {
  /**
   * Entries of an older epoch that a majority stores do not commit before the new leader's own
   * first entry (figure 8 of the Raft paper).
   */
  @Test
  void commitsOlderEntriesOnlyWithEntryOfCurrentEpoch() {
    var quorum = startQuorum(1, 3, 0);
    SimulatedNode leader = quorum.waitForLeader();
    SimulatedNode successor = quorum.getFollowers(leader).getFirst();
    SimulatedNode voter = quorum.getFollowers(leader).getLast();
    long endOffset = quorum.checker.getCommittedEndOffset();
    quorum.voters.forEach(
        node -> quorum.simulator.getNetwork().block(node.machine, leader.machine));
    leader.appendEntry(quorum.createPayload());
    quorum.runForMillis(10);
    quorum.simulator.getNetwork().isolate(leader.machine);
    quorum.simulator.waitUntil(
        "the successor has won", () -> quorum.getEventCount("elected_by_witnessed_majority") == 1);

    voter.machine.getDisk().setStalled(true);
    quorum.runForMillis(200);
    assertThat(voter.leaderId).isEqualTo(successor.nodeId);
    assertThat(quorum.checker.getCommittedEndOffset()).isEqualTo(endOffset);

    voter.machine.getDisk().setStalled(false);
    assertThat(quorum.waitForLeader()).isSameAs(successor);
    assertThat(quorum.checker.getCommittedEndOffset()).isEqualTo(endOffset + 2);
  }

  @Test
  void replacesUncommittedTailOfDeposedLeaderDurably() {
    var quorum = startQuorum(2, 3, 1);
    SimulatedNode leader = quorum.waitForLeader();
    quorum.simulator.getNetwork().partition(List.of(leader.machine), getMachines(quorum.voters));
    IntStream.range(0, 10).forEach(_ -> leader.appendEntry(quorum.createPayload()));
    quorum.runForMillis(500);
    quorum.commitEntries(2);
    quorum.simulator.getNetwork().heal();
    quorum.waitForConvergence();
    quorum.runForMillis(200);

    leader.machine.losePower();
    quorum.simulator.getNetwork().isolate(leader.machine);
    leader.startProcess();
    quorum.waitForConvergence();
    assertThat(leader.state.hash).isEqualTo(quorum.waitForLeader().state.hash);
  }

  /** A takeover waits for this catch-up if the lagging voter is needed for a majority. */
  @Test
  void syncsSeveralEntriesAtOnceWhenEachExceedsMessageSize() {
    var quorum = startQuorum(3, 3, 3, Map.of("controller.quorum.message.max.bytes", "32"));
    SimulatedNode leader = quorum.waitForLeader();
    SimulatedNode follower = quorum.getFollowers(leader).getFirst();
    follower.machine.crash();
    int entryCount = 96;
    IntStream.range(0, entryCount).forEach(_ -> leader.appendEntry(quorum.createPayload(300)));
    quorum.runForMillis(500);
    assertThat(quorum.checker.getCommittedEndOffset()).isGreaterThan(entryCount);
    SimulatedDisk disk = follower.machine.getDisk();
    disk.setSyncLatency(Duration.ofMillis(10), Duration.ofMillis(20));
    long initialSyncCount = disk.getSyncCount();

    follower.startProcess();
    quorum.waitForConvergence();

    assertThat(quorum.getEventCount("snapshot_installed")).isZero();
    assertThat(disk.getSyncCount() - initialSyncCount).isLessThan(entryCount / 2);
  }

  /** A copy for each observer would exceed a controller's memory when a rack is fenced. */
  @Test
  void sendsLargeEntriesToObserversWithoutCopies() {
    var quorum = startQuorum(3, 1, 20);
    SimulatedNode leader = quorum.waitForLeader();
    quorum.waitForConvergence();
    long initialBytes = leader.machine.getCopiedFrameBytes();
    int entryBytes = 600_000;

    for (int index = 0; index < 3; index++) {
      leader.appendEntry(quorum.createPayload(entryBytes));
    }
    quorum.runForMillis(100);
    quorum.waitForConvergence();

    assertThat(quorum.getEventCount("snapshot_installed")).isZero();
    assertThat(leader.machine.getCopiedFrameBytes() - initialBytes).isLessThan(entryBytes);
  }

  @Test
  void commitsLargestEntry() {
    var quorum = startQuorum(3, 3, 1);
    quorum.waitForLeader().appendEntry(new byte[Voter.MAX_ENTRY_BYTES]);
    quorum.simulator.waitUntil("the entry commits", () -> quorum.acknowledgedCount == 2);
    quorum.waitForConvergence();
    quorum.runForMillis(100);
    assertThat(quorum.getEventCount("snapshot_written")).isEqualTo(4);
  }

  /**
   * At every snapshot point, the snapshot and the entries after it give the state of a full replay.
   */
  @Test
  void restartsFromOwnSnapshotAtEveryOffset() {
    var quorum = startQuorum(4, 3, 1, SMALL_LIMITS);
    SimulatedNode leader = quorum.waitForLeader();
    for (int round = 0; round < 100; round++) {
      quorum.commitEntries(1);
      quorum.waitForConvergence();
      // The observer syncs the entry within this time.
      quorum.runForMillis(210);
      for (SimulatedNode node :
          List.of(quorum.observers.getFirst(), quorum.getFollowers(leader).getFirst())) {
        node.restartProcess();
        quorum.runForMillis(20);
        quorum.waitForConvergence();
        assertThat(node.state.hash).isEqualTo(leader.state.hash);
        assertThat(node.state.appliedEntryCount).isLessThan(30);
        assertThat(node.machine.getDisk().listPaths()).hasSizeLessThan(8);
      }
    }
    assertThat(quorum.getEventCount("snapshot_installed")).isZero();
  }

  @Test
  void observerSnapshotsSomeTimeAfterLargeChangeSoThatRestartReplaysNothing() {
    var quorum = startQuorum(4, 3, 1);
    SimulatedNode leader = quorum.waitForLeader();
    SimulatedNode observer = quorum.observers.getFirst();
    leader.appendEntry(quorum.createPayload(100_000));
    quorum.runForMillis(45_000);
    assertThat(quorum.getEventCount("snapshot_written")).isZero();

    leader.appendEntry(quorum.createPayload(100_000));
    quorum.runForMillis(9_000);
    assertThat(quorum.getEventCount("snapshot_written")).isZero();
    quorum.runForMillis(36_000);
    observer.restartProcess();
    quorum.runForMillis(20);
    quorum.waitForConvergence();

    assertThat(observer.state.hash).isEqualTo(leader.state.hash);
    assertThat(observer.state.appliedEntryCount).isZero();
    assertThat(quorum.getEventCount("snapshot_written")).isOne();
  }

  /** A node that lags behind the log start has its whole state replaced by a snapshot. */
  @Test
  void installsSnapshotOverStateOfLaggingNodes() {
    var quorum = startQuorum(5, 3, 17, SMALL_LIMITS);
    List<SimulatedNode> lagging = new ArrayList<>(quorum.observers);
    lagging.add(quorum.getFollowers(quorum.waitForLeader()).getFirst());
    // A commit needs five of the nine witnesses while one voter is down.
    lagging.removeAll(quorum.observers.subList(0, 5));
    lagging.forEach(node -> node.machine.crash());
    quorum.commitEntries(100);
    lagging.forEach(SimulatedNode::startProcess);
    quorum.waitForConvergence();
    assertThat(quorum.getEventCount("snapshot_installed")).isEqualTo(13);
    assertThat(quorum.getEventCount("snapshot_transfer_deferred")).isPositive();
  }

  @Test
  void appliesEntriesOnObserverAtOnceAndSyncsThemTogether() {
    var quorum = startQuorum(1, 3, 1);
    quorum.runForMillis(1000);
    SimulatedDisk disk = quorum.observers.getFirst().machine.getDisk();
    long syncCount = disk.getSyncCount();
    int sizeBytes = disk.readDurableBytes("metadata/entries.log").length;

    quorum.commitEntries(20);
    quorum.waitForConvergence();
    assertThat(disk.getSyncCount()).isEqualTo(syncCount);

    quorum.runForMillis(210);
    assertThat(disk.getSyncCount()).isEqualTo(syncCount + 1);
    assertThat(disk.readDurableBytes("metadata/entries.log")).hasSize(sizeBytes + 20 * 24);
  }

  /** One snapshot is sent at a time, which makes the order of the waiting fetches visible. */
  @ParameterizedTest
  @ValueSource(ints = {3, 17})
  void answersPrioritizedObserverFirst(int observerIndex) {
    var quorum = startQuorum(1, 1, 20, SMALL_LIMITS);
    quorum.observers.forEach(node -> node.machine.crash());
    quorum.commitEntries(100);
    quorum.simulator.getNetwork().setDelay(Duration.ofMillis(1), Duration.ofMillis(1));
    quorum.observers.forEach(SimulatedNode::startProcess);
    quorum.simulator.waitUntil(
        "the other fetches wait", () -> quorum.getEventCount("snapshot_transfer_deferred") >= 19);
    SimulatedNode prioritized = quorum.observers.get(observerIndex);

    prioritized.execute(prioritized.observer::prioritizeFetch);
    quorum.simulator.waitUntil("it has the snapshot", () -> prioritized.state.endOffset > 50);

    assertThat(quorum.getEventCount("snapshot_installed")).isLessThanOrEqualTo(2);
  }

  /** Waiting observers change their source, and leave a fetch behind at each former one. */
  @Test
  void reservesNoTransferForObserverThatHasChangedItsSource() {
    var quorum = startQuorum(1, 5, 40, SMALL_LIMITS);
    quorum.observers.forEach(node -> node.machine.crash());
    quorum.commitEntries(100);
    quorum.simulator.getNetwork().setDelay(Duration.ofMillis(10), Duration.ofMillis(10));
    long startNanos = quorum.simulator.getNanos();

    quorum.observers.forEach(SimulatedNode::startProcess);
    quorum.waitForConvergence();

    assertThat(quorum.getEventCount("source_changed")).isGreaterThan(2 * 40);
    assertThat(Duration.ofNanos(quorum.simulator.getNanos() - startNanos))
        .isLessThan(Duration.ofSeconds(5));
  }

  @Test
  void followsLogAfterTransferLongerThanSnapshotInterval() {
    assertThat(countSnapshotsInstalledUnderLoad(1024 * 1024, 1)).isEqualTo(1);
  }

  @Test
  void sendsNewerSnapshotWhenRetainedEntriesExceedLimit() {
    assertThat(countSnapshotsInstalledUnderLoad(1024, 1024)).isGreaterThan(1);
  }

  @Test
  void voterFollowsLogAfterTransferLongerThanSnapshotInterval() {
    var quorum =
        startQuorum(
            10,
            3,
            1,
            Map.of(
                RaftSettings.SNAPSHOT_INTERVAL_ENTRIES.key(),
                "4",
                RaftSettings.MAX_MESSAGE_BYTES.key(),
                "64"));
    SimulatedNode leader = quorum.waitForLeader();
    SimulatedNode follower = quorum.getFollowers(leader).getFirst();
    follower.machine.crash();
    quorum.commitEntries(20);
    // One chunk fills the write buffer, so a transfer takes a round trip per chunk.
    quorum.simulator.getNetwork().setWriteBufferBytes(128);
    quorum.simulator.getNetwork().setDelay(Duration.ofMillis(5), Duration.ofMillis(5));
    follower.startProcess();
    for (int round = 0; round < 200; round++) {
      leader.appendEntry(quorum.createPayload());
      quorum.runForMillis(15);
    }
    assertThat(follower.isVerified).isTrue();
    assertThat(follower.state.loadedSnapshotCount)
        .as("its own snapshot and one of the leader")
        .isLessThanOrEqualTo(2);
  }

  /** Restarts a lagging observer while the voter writes several snapshots per snapshot transfer. */
  private static long countSnapshotsInstalledUnderLoad(
      long snapshotIntervalBytes, int payloadBytes) {
    var quorum =
        startQuorum(
            10,
            1,
            1,
            Map.of(
                RaftSettings.SNAPSHOT_INTERVAL_ENTRIES.key(), "4",
                RaftSettings.SNAPSHOT_INTERVAL_BYTES.key(), Long.toString(snapshotIntervalBytes),
                RaftSettings.MAX_MESSAGE_BYTES.key(), "16"));
    SimulatedNode leader = quorum.waitForLeader();
    SimulatedNode observer = quorum.observers.getFirst();
    observer.machine.crash();
    quorum.commitEntries(50);
    observer.startProcess();
    for (int round = 0; round < 500; round++) {
      leader.appendEntry(new byte[payloadBytes]);
      quorum.runForMillis(1);
    }
    quorum.waitForConvergence();
    assertThat(observer.state.hash).isEqualTo(leader.state.hash);
    return quorum.getEventCount("snapshot_installed");
  }

  /**
   * A power loss between any two disk operations leaves state and offset consistent, and no damage.
   */
  @Test
  void recoversFromPowerLossAtEveryDiskOperation() {
    for (int operationCount = 0; operationCount < 120; operationCount++) {
      var quorum = startQuorum(operationCount, 1, 1, SMALL_LIMITS);
      for (SimulatedNode node : quorum.getNodes()) {
        node.machine.getDisk().interruptOperation(operationCount, node.machine::losePower);
      }
      while (quorum.voters.getFirst().machine.isRunning()) {
        quorum.voters.getFirst().appendEntry(quorum.createPayload());
        quorum.runForMillis(5);
      }
      for (SimulatedNode node : quorum.getNodes()) {
        node.machine.getDisk().cancelInterruption();
        node.machine.losePower();
        node.startProcess();
      }
      quorum.commitEntries(1);
      quorum.waitForConvergence();
      assertThat(quorum.getEventCount("log_damaged")).isZero();
    }
  }

  @Test
  void pushesCommitToObserversOfEveryController() {
    var quorum = startQuorum(6, 5, 10);
    quorum.commitEntries(1);
    quorum.runForMillis(5);
    assertThat(quorum.observers)
        .allMatch(node -> node.state.endOffset == quorum.checker.getCommittedEndOffset());
  }

  @Test
  void appliesOnObserverWithStalledDiskAndRefetchesAfterPowerLoss() {
    var quorum = startQuorum(7, 1, 1);
    SimulatedNode observer = quorum.observers.getFirst();
    long endOffset = observer.state.endOffset;
    observer.machine.getDisk().setStalled(true);
    quorum.commitEntries(3);
    quorum.runForMillis(500);
    assertThat(observer.state.endOffset).isEqualTo(endOffset + 3);
    observer.machine.losePower();
    observer.machine.getDisk().setStalled(false);
    observer.startProcess();
    quorum.waitForConvergence();
  }

  @Test
  void switchesSourceWhenConnectionCloses() {
    var quorum = startQuorum(8, 3, 3);
    quorum.runForMillis(3000);
    quorum.getFollowers(quorum.waitForLeader()).getFirst().machine.crash();
    quorum.commitEntries(1);
    quorum.runForMillis(5);
    assertThat(quorum.observers)
        .allMatch(node -> node.state.endOffset == quorum.checker.getCommittedEndOffset());
  }

  @Test
  void switchesFromFrozenSourceOnCommitHint() {
    var quorum = startQuorum(9, 3, 3);
    quorum.runForMillis(3000);
    SimulatedNode leader = quorum.waitForLeader();
    quorum.getFollowers(leader).getFirst().machine.pause();
    // A former source answers one more fetch, so the first entry may arrive from there.
    quorum.commitEntries(2);
    long endOffset = quorum.checker.getCommittedEndOffset();
    quorum.runForMillis(5);
    assertThat(quorum.observers).filteredOn(node -> node.state.endOffset < endOffset).hasSize(1);
    quorum.observers.forEach(
        node -> node.execute(() -> node.observer.handleCommitHint(leader.nodeId, endOffset)));
    quorum.runForMillis(40);
    assertThat(quorum.observers).allMatch(node -> node.state.endOffset == endOffset);
  }
}
