package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.PartitionState;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulation.ClusterBuilder;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.ProducerBatch;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No log leads while there is evidence that it lacks acknowledged records. */
class ElectionEvidenceTest {
  private static final List<String> VALUES = Scenario.createValues("value", 200);

  private Scenario scenario;
  private RecoveryScenario recovery;

  ElectionEvidenceTest() {
    scenario = new Scenario(RecoveryScenario.createBuilder());
    recovery = new RecoveryScenario(scenario);
  }

  /** Broker 2 stays a verified ELR member while the leader empties its log and copies it again. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotReplaceDisconnectedLeaderWithHalfCopiedReplica(boolean isDamagedAgain) {
    produceWithoutBroker3();
    scenario.crashAndFence(2);
    // Less damage would be patched, without a reset.
    recovery.truncateAllSegments(2);
    scenario.startBrokers(2);
    scenario.waitForEvent("replication.log_reset");
    cutLeaderOffDuringCopy(2);
    scenario.crashAndFence(2);
    if (isDamagedAgain) {
      recovery.truncateSegment(2, VALUES.getFirst());
    }
    int leaderEpoch = scenario.getState().leaderEpoch();

    scenario.startBrokers(2, 3);
    scenario.runForMillis(20_000);

    assertThat(scenario.getState().leaderEpoch()).isEqualTo(leaderEpoch);
    scenario.network.heal();
    scenario.assertReplicasHold(VALUES);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void prefersDamagedLogToShorterOneThatWasRolledBack(boolean hasLostTail) {
    TopicPartition other = scenario.cluster.createPartition("other", List.of(2));
    produceWithoutBroker3();
    scenario.getControllerMachines().forEach(SimulatedMachine::losePower);
    SimulatedDisk.Snapshot image = scenario.getDisk(1).takeSnapshot();
    scenario.produceValues("last");
    if (hasLostTail) {
      produceToPartition(2, other, "damaged");
      produceToPartition(2, other, "after-damage");
    }
    recovery.losePower(1, 2);
    scenario.getDisk(1).restoreSnapshot(image);
    if (hasLostTail) {
      recovery.corruptValue(2, "wal-", "damaged");
    } else {
      recovery.truncateSegment(2, VALUES.getFirst());
    }

    scenario.startStoppedNodes();
    scenario.runForMillis(20_000);

    assertThat(scenario.getState().isrMask()).isEqualTo(0b111);
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      assertThat(scenario.readLog(brokerId))
          .isEqualTo(Stream.concat(VALUES.stream(), Stream.of("last")).toList());
    }
  }

  /** The records for which the damaged log ranks first are the unreadable ones. */
  @Test
  void electsIntactLogIfLongerOneCannotReadItsUncommittedRecords() {
    scenario.produceValues(VALUES);
    recovery.losePower(2, 3);
    scenario.startProduce(1, "uncommitted");
    scenario.getControllerMachines().forEach(SimulatedMachine::losePower);
    scenario.runForMillis(5000);
    recovery.losePower(1);
    scenario.getDisk(1).listPaths().stream()
        .filter(path -> path.startsWith("records/tail-"))
        .forEach(path -> scenario.getDisk(1).truncateFile(path, 0));

    scenario.startStoppedNodes();

    scenario.assertReplicasHold(VALUES);
  }

  /** Committing the unreadable record would keep every follower and consumer from passing it. */
  @Test
  void doesNotCommitUnreadableRecordAloneWithMinIsrOfOne() {
    recovery.configureTopic("min.insync.replicas", "1");
    losePowerWithUncommittedRecord();
    recovery.corruptValue(1, "tail-", "uncommitted");

    scenario.startStoppedNodes();

    scenario.assertReplicasHold(VALUES);
  }

  /** Brokers 2 and 3 stay in the ELR only if the damage is in the uncommitted record. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void damagedLeaderCommitsOnlyReadableRecordsAfterMinIsrIsLowered(boolean isTailReadable) {
    losePowerWithUncommittedRecord();
    if (isTailReadable) {
      recovery.truncateSegment(1, VALUES.getFirst());
    } else {
      recovery.corruptValue(1, "tail-", "uncommitted");
    }
    scenario.cutLink(1, 2);
    scenario.cutLink(1, 3);
    scenario.startStoppedNodes();
    scenario.runForMillis(5000);
    scenario.waitForIsr(1);

    recovery.configureTopic("min.insync.replicas", "1");
    scenario.runForMillis(2000);

    assertThat(scenario.startProduce(1, "next").waitForResult().isSuccess())
        .isEqualTo(isTailReadable);
    scenario.network.heal();
    scenario.waitForIsr(1, 2, 3);
  }

  @Test
  void commitsIntactTailAloneAfterMinIsrIsLowered() {
    assertCommitsOnlyReadableTail(/* isTailReadable= */ true);
  }

  @Test
  void verifiesTailWithoutKnownDamageBeforeCommittingItAlone() {
    assertCommitsOnlyReadableTail(/* isTailReadable= */ false);
  }

  /** The followers run and stay unfenced, so only the leader's proposal can remove them. */
  @Test
  void doesNotRemoveLastFollowersThatCannotCopyUnreadableTail() {
    recovery.configureTopic("min.insync.replicas", "1");
    TopicPartition other = scenario.cluster.createPartition("other", List.of(1));
    scenario.produceValues(VALUES);
    scenario.getControllerMachines().forEach(SimulatedMachine::crash);
    scenario.cutLink(1, 2);
    scenario.cutLink(1, 3);
    scenario.startProduce(1, "uncommitted");
    // Later checkpoints evict the uncommitted record from memory.
    for (String value : Scenario.createValues("other", 10)) {
      produceToPartition(1, other, value);
      scenario.runForMillis(1000);
    }
    recovery.corruptValue(1, "tail-", "uncommitted");
    scenario.network.heal();
    scenario.runForMillis(15_000);
    assertThat(scenario.getEventCount("storage.unreadable_range_found")).isPositive();

    scenario.startStoppedNodes();
    scenario.runForMillis(15_000);

    scenario.assertReplicasHold(VALUES);
  }

  /** The move removes the only ELR member, and broker 2 could never copy the committed tail. */
  @Test
  void doesNotCommitUnreadableTailAfterReassignmentWithoutElrMembers() {
    restartScenario(RecoveryScenario.createBuilder().setting("log.scrub.interval.ms", 3_600_000));
    scenario.produceValues(VALUES);
    recovery.crashAndForget(2);
    restartLeaderWithUncommittedRecord(3);
    recovery.corruptValue(1, "tail-", "uncommitted");
    recovery.configureTopic("min.insync.replicas", "1");

    new AdminRequests(scenario.client, 4)
        .reassignPartition(scenario.partition, List.of(1, 2), _ -> {});
    scenario.runForMillis(5000);

    assertThat(scenario.startProduce(1, "next").waitForResult().isSuccess()).isFalse();
    scenario.startBrokers(2, 3);
    scenario.cluster.waitUntil(
        "the move has completed", () -> scenario.getState().getReplicaBit(3) == 0);
    scenario.waitForIsr(1, 2);
    scenario.runForMillis(1000);
    assertThat(recovery.fetchValues(0)).isEqualTo(VALUES);
  }

  @Test
  void doesNotCommitUnreadableTailAfterMoveToLeaderAlone() {
    assertMoveToLeaderCommitsNoUnreadableTail(1);
  }

  @Test
  void doesNotCommitUnreadableTailAfterMoveToLeaderAloneBelowMinIsr() {
    assertMoveToLeaderCommitsNoUnreadableTail(2);
  }

  /** Broker 2 has not received the record, but is in the ISR when the move starts. */
  @Test
  void doesNotCommitUnreadableTailAfterMoveThatRemovesIsrFollower() {
    restartScenario(
        RecoveryScenario.createBuilder()
            .setting("log.scrub.interval.ms", 3_600_000)
            .setting("replica.stall.timeout.ms", 25_000)
            .setting("replica.lag.time.max.ms", 60_000));
    TopicPartition other = scenario.cluster.createPartition("other", List.of(1));
    scenario.produceValues(VALUES);
    scenario.cutLink(1, 2);
    scenario.cutLink(1, 3);
    scenario.startProduce(1, "uncommitted");
    for (String value : Scenario.createValues("other", 10)) {
      produceToPartition(1, other, value);
      scenario.runForMillis(1000);
    }
    recovery.corruptValue(1, "tail-", "uncommitted");
    assertThat(scenario.getState().isInSync(2)).isTrue();

    new AdminRequests(scenario.client, 4)
        .reassignPartition(scenario.partition, List.of(1), _ -> {});
    scenario.runForMillis(3000);
    assertThat(scenario.getLog(1).getHighWatermark()).isEqualTo(VALUES.size());

    scenario.network.heal();
    scenario.runForMillis(60_000);
    scenario.cluster.waitUntil(
        "the move has completed", () -> scenario.getState().replicas().length == 1);
    scenario.runForMillis(1000);
    assertThat(recovery.fetchValues(0)).startsWith(VALUES.toArray(String[]::new));
  }

  /** Broker 2 is down, so the cancellation removes the only follower in the ISR. */
  @Test
  void doesNotCommitUnreadableTailAfterCancellation() {
    restartScenario(RecoveryScenario.createBuilder().setting("log.scrub.interval.ms", 3_600_000));
    recovery.configureTopic("min.insync.replicas", "1");
    TopicPartition other = scenario.cluster.createPartition("other", List.of(1));
    scenario.produceValues(VALUES);
    var admin = new AdminRequests(scenario.client, 4);
    admin.reassignPartition(scenario.partition, List.of(1, 2), _ -> {});
    scenario.waitForIsr(1, 2);
    recovery.crashAndForget(2);
    scenario.cutLink(1, 5);
    admin.reassignPartition(scenario.partition, List.of(1, 3, 5), _ -> {});
    scenario.waitForIsr(1, 3);
    admin.reassignPartition(scenario.partition, null, _ -> {});
    scenario.cluster.waitUntil(
        "the move is cancelled", () -> scenario.getState().getReplicaBit(5) == 0);
    scenario.waitForIsr(1, 3);
    scenario.runForMillis(5);
    scenario.getControllerMachines().forEach(SimulatedMachine::crash);
    scenario.cutLink(1, 3);
    scenario.startProduce(1, "uncommitted");
    for (String value : Scenario.createValues("other", 10)) {
      produceToPartition(1, other, value);
      scenario.runForMillis(1000);
    }
    recovery.corruptValue(1, "tail-", "uncommitted");
    assertThat(scenario.getState().getReplicaBit(3)).isNotZero();

    scenario.cluster.getControllers().forEach(scenario::startNode);
    scenario.runForMillis(15_000);
    scenario.network.heal();
    scenario.startBrokers(2);

    scenario.waitForIsr(1, 2);
    scenario.runForMillis(1000);
    assertThat(recovery.fetchValues(0)).isEqualTo(VALUES);
  }

  private void assertMoveToLeaderCommitsNoUnreadableTail(int minIsr) {
    restartScenario(RecoveryScenario.createBuilder().setting("log.scrub.interval.ms", 3_600_000));
    scenario.produceValues(VALUES);
    restartLeaderWithUncommittedRecord(2, 3);
    recovery.corruptValue(1, "tail-", "uncommitted");
    recovery.configureTopic("min.insync.replicas", Integer.toString(minIsr));

    new AdminRequests(scenario.client, 4)
        .reassignPartition(scenario.partition, List.of(1), _ -> {});
    scenario.runForMillis(5000);

    assertThat(scenario.getLog(1).getHighWatermark()).isEqualTo(VALUES.size());
    scenario.startBrokers(2, 3);
    scenario.cluster.waitUntil(
        "the move has completed", () -> scenario.getState().replicas().length == 1);
    scenario.runForMillis(1000);
    assertThat(recovery.fetchValues(0)).isEqualTo(VALUES);
  }

  private void restartLeaderWithUncommittedRecord(int... followerIds) {
    recovery.losePower(followerIds);
    scenario.startProduce(1, "uncommitted");
    scenario.runForMillis(5000);
    // The restart makes the tail file the only source of the uncommitted record.
    scenario.crashAndFence(1);
    scenario.startBrokers(1);
    scenario.waitForIsr(1);
    scenario.runForMillis(5000);
  }

  /** No read detects the damage before the min ISR is lowered. */
  private void assertCommitsOnlyReadableTail(boolean isTailReadable) {
    restartScenario(RecoveryScenario.createBuilder().setting("log.scrub.interval.ms", 3_600_000));
    scenario.produceValues(VALUES);
    restartLeaderWithUncommittedRecord(2, 3);
    if (!isTailReadable) {
      recovery.corruptValue(1, "tail-", "uncommitted");
    }

    recovery.configureTopic("min.insync.replicas", "1");
    scenario.runForMillis(2000);

    assertThat(scenario.startProduce(1, "next").waitForResult().isSuccess())
        .isEqualTo(isTailReadable);
    scenario.startBrokers(2, 3);
    scenario.waitForIsr(1, 2, 3);
    scenario.produceValues("last");
    Stream<String> expectedTail =
        isTailReadable ? Stream.of("uncommitted", "next", "last") : Stream.of("last");
    assertThat(recovery.fetchValues(0))
        .isEqualTo(Stream.concat(VALUES.stream(), expectedTail).toList());
  }

  /** Broker 3 stays down, so only the commit bound can prove the log of broker 2. */
  @Test
  void leaderWithUnreadableTailYieldsToElrMemberThatReachesCommitBound() {
    scenario.produceValues(VALUES);
    recovery.losePower(2, 3);
    scenario.startProduce(1, "uncommitted");
    recovery.waitForCommitBound();
    scenario.runForMillis(5000);
    scenario.crashAndFence(1);
    scenario.startBrokers(1);
    scenario.waitForIsr(1);
    recovery.corruptValue(1, "tail-", "uncommitted");

    scenario.startBrokers(2);

    scenario.waitForIsr(1, 2);
    assertThat(scenario.getState().leaderId()).isEqualTo(2);
    assertThat(recovery.fetchValues(0)).isEqualTo(VALUES);
    scenario.produceValues("next");
  }

  /** Broker 1 cannot know whether the others had synced these records, and were rolled back. */
  @Test
  void savesReadableRecordsOfLongerLogThatCannotBeCopied() {
    scenario.produceValues(VALUES);
    recovery.losePower(2, 3);
    scenario.getControllerMachines().forEach(SimulatedMachine::losePower);
    for (String value : List.of("unreadable", "readable-1", "readable-2")) {
      scenario.startProduce(1, value);
      scenario.runForMillis(20);
    }
    scenario.runForMillis(5000);
    recovery.losePower(1);
    recovery.corruptValue(1, "tail-", "unreadable");

    scenario.startStoppedNodes();

    scenario.assertReplicasHold(VALUES);
    assertThat(recovery.readDivergedValues(1)).endsWith("readable-2").doesNotContain("unreadable");
  }

  /** Broker 3 is half copied and so ranks last, but it has seen commits that the others lack. */
  @Test
  void electsNoLogThatEndsBelowHighWatermarkOfAnotherReplica() {
    restartScenario(
        RecoveryScenario.createBuilder()
            .setting("broker.position.checkpoint.interval.ms", 3_600_000));
    scenario.produceValues(VALUES.subList(0, 10));
    scenario.crashAndFence(3);
    scenario.getDisk(3).wipe();
    SimulatedDisk.Snapshot firstImage = scenario.getDisk(1).takeSnapshot();
    SimulatedDisk.Snapshot secondImage = scenario.getDisk(2).takeSnapshot();
    scenario.produceValues(VALUES.subList(10, VALUES.size()));
    scenario.startBrokers(3);
    scenario.waitForReplica(3);
    cutLeaderOffDuringCopy(3);
    scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
    scenario.getDisk(1).restoreSnapshot(firstImage);
    scenario.getDisk(2).restoreSnapshot(secondImage);
    scenario.network.heal();

    // Broker 3 is no candidate, so the election would not wait for its answer.
    scenario.cluster.getControllers().forEach(scenario::startNode);
    scenario.startBrokers(3, 4, 5);
    scenario.runForMillis(5000);
    scenario.startBrokers(1, 2);

    scenario.assertStaysLeaderless();
  }

  @Test
  void marksLogsBeyondFirstSliceAsIncompleteAfterWalDamage() {
    restartScenario(
        Scenario.createBuilder()
            .setting("replica.slice.partitions", 2)
            .setting("log.wal.file.bytes", 1 << 20)
            .setting("log.checkpoint.bytes", 1 << 20)
            .setting("broker.position.checkpoint.interval.ms", 3_600_000));
    scenario.produceValues("damaged");
    List<TopicPartition> partitions =
        IntStream.range(0, 5)
            .mapToObj(index -> scenario.cluster.createPartition("single-" + index, List.of(1)))
            .toList();
    partitions.forEach(partition -> produceToPartition(1, partition, partition.topic()));
    scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
    recovery.corruptValue(1, "wal-", "damaged");

    scenario.startStoppedNodes();
    scenario.runForMillis(10_000);

    assertThat(scenario.cluster.getImage().getBroker(1))
        .matches(broker -> !broker.rolledBack(), "only the marks of the logs show the loss");
    assertThat(partitions)
        .allMatch(partition -> scenario.cluster.getLeaderId(partition) == PartitionState.NO_LEADER);
  }

  @Test
  void operatorElectsHalfCopiedLogThatHasMoreRecordsThanOutdatedOne() {
    scenario.produceValues(VALUES.subList(0, 10));
    recovery.crashAndForget(2);
    scenario.produceValues(VALUES.subList(10, VALUES.size()));
    scenario.crashAndFence(3);
    scenario.getDisk(3).wipe();
    scenario.startBrokers(3);
    scenario.waitForReplica(3);
    cutLeaderOffDuringCopy(3);
    List<String> copiedValues = scenario.readLog(3);
    scenario.crashAndFence(1);
    scenario.getDisk(1).wipe();
    scenario.network.heal();
    scenario.startBrokers(1, 2);
    scenario.assertStaysLeaderless();

    new RecoveryScenario(scenario).confirmReplacedProcesses();
    scenario.electUncleanLeaders();

    scenario.waitForIsr(1, 2, 3);
    assertThat(List.of(1, 2, 3)).allMatch(id -> scenario.readLog(id).equals(copiedValues));
  }

  private void losePowerWithUncommittedRecord() {
    scenario.produceValues(VALUES);
    recovery.losePower(2, 3);
    scenario.getControllerMachines().forEach(SimulatedMachine::losePower);
    scenario.startProduce(1, "uncommitted");
    scenario.runForMillis(5000);
    recovery.losePower(1);
  }

  private void restartScenario(ClusterBuilder builder) {
    scenario = new Scenario(builder);
    recovery = new RecoveryScenario(scenario);
  }

  private void produceWithoutBroker3() {
    scenario.produceValues(VALUES.subList(0, 10));
    recovery.crashAndForget(3);
    scenario.produceValues(VALUES.subList(10, VALUES.size()));
    scenario.runForMillis(5000);
  }

  private void cutLeaderOffDuringCopy(int brokerId) {
    scenario.cluster.waitUntil(
        "a part of the log is copied", () -> scenario.getLog(brokerId).getEndOffset() > 50);
    scenario.cutLink(1, brokerId);
    scenario.cutLink(1, 3);
    scenario.runForMillis(2000);
    assertThat(scenario.getLog(brokerId).getEndOffset()).isLessThan(VALUES.size());
  }

  private void produceToPartition(int brokerId, TopicPartition partition, String value) {
    var batch = new ProducerBatch(partition, List.of(value), 500, Acks.ALL, null);
    assertThat(scenario.startProduce(brokerId, batch, false).waitForResult().isSuccess()).isTrue();
  }
}
