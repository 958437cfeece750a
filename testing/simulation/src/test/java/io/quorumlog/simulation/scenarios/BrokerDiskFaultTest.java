package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.PartitionState;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulation.check.Observation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The combinations of faults on one partition's disks that docs/guarantees.md lists. */
class BrokerDiskFaultTest {
  /** What happens to the disk of a stopped broker. Each fault destroys acknowledged records. */
  enum DiskFault {
    WIPE,
    /** To before the WAL position that the controllers have recorded. */
    OLD_ROLLBACK,
    /** To a moment before the last acknowledgement. */
    RECENT_ROLLBACK,
    WAL_BIT_FLIP,
    WAL_TRUNCATION,
    /** Not noticed at start-up. */
    SEGMENT_BIT_FLIP,
    SEGMENT_TRUNCATION
  }

  private static final List<Integer> REPLICA_IDS = List.of(1, 2, 3);

  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder()
              .setting("log.scrub.interval.ms", 3000)
              .setting("log.cache.retention.ms", 0)
              .setting("offsets.topic.replication.factor", 5));
  private final List<String> values = new ArrayList<>();
  private final List<DiskFault> injectedFaults = new ArrayList<>();
  private List<SimulatedDisk.Snapshot> oldImages = List.of();
  private List<SimulatedDisk.Snapshot> recentImages = List.of();

  /** Leaves the first values in a segment and the last ones in the WAL. */
  @BeforeEach
  void produceValues() {
    oldImages = takeImages();

    while (REPLICA_IDS.stream().anyMatch(brokerId -> listFiles(brokerId, "segment-").isEmpty())) {
      produceValue();
    }
    scenario.runForMillis(2500);
    recentImages = takeImages();
    produceValue();
  }

  /** A damaged node must not lead or spread its damage (Jepsen's report on NATS 2.12.1). */
  @ParameterizedTest
  @EnumSource
  void repairsOneReplicaWhileTheOthersRun(DiskFault fault) {
    scenario.getMachine(1).losePower();
    injectFault(1, fault);
    scenario.startBrokers(1);

    scenario.waitForLeaderOtherThan(1);
    assertAllReplicasAreRepaired();
  }

  @ParameterizedTest
  @EnumSource
  void repairsTwoReplicasFromTheThirdAfterPowerLossOfAllNodes(DiskFault fault) {
    losePowerOnAllNodes();
    injectFault(1, fault);
    injectFault(2, fault);
    scenario.startStoppedNodes();

    assertAllReplicasAreRepaired();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void recoversWithOneBrokerMissingAfterEveryProcessCrashes(int missingId) {
    scenario.cluster.getNodes().forEach(node -> node.getMachine().crash());
    startAllNodesExcept(missingId);

    assertThat(scenario.cluster.readCommittedValues(scenario.partition)).isEqualTo(values);
  }

  @ParameterizedTest
  @EnumSource
  void losesNothingWhenOneDiskIsFaultyAndAnotherBrokerIsLate(DiskFault fault) {
    losePowerOnAllNodes();
    injectFault(1, fault);
    startAllNodesExcept(3);
    scenario.runForMillis(10_000);
    if (scenario.getState().leaderId() == 1) {
      assertThat(scenario.getEventCount("replication.range_repair_completed")).isOne();
      assertThat(scenario.readLog(1)).isEqualTo(values);
    } else {
      assertThat(scenario.getState().leaderId()).isIn(2, PartitionState.NO_LEADER);
    }

    scenario.startBrokers(3);
    assertAllReplicasAreRepaired();
  }

  @Test
  void waitsForIntactReplicaWhenRollbackPrecedesRemovalOfFormerIsrMember() {
    scenario.crashAndFence(2);
    produceValue();
    losePowerOnAllNodes();
    injectFault(1, DiskFault.RECENT_ROLLBACK);

    startAllNodesExcept(3);
    scenario.assertStaysLeaderless();

    scenario.startBrokers(3);
    assertAllReplicasAreRepaired();
  }

  /** Both answering replicas lack the last record, and nothing in their answers shows it. */
  @Test
  void waitsForIntactReplicaWhenRecentRollbackMeetsFormerIsrMember() {
    new RecoveryScenario(scenario).crashAndForget(2);
    // The release of broker 2 has recorded the WAL positions of the others.
    recentImages = takeImages();
    produceValue();
    losePowerOnAllNodes();
    injectFault(1, DiskFault.RECENT_ROLLBACK);

    startAllNodesExcept(3);
    scenario.assertStaysLeaderless();
    assertThat(scenario.cluster.getImage().getBroker(1))
        .matches(broker -> !broker.rolledBack(), "the rollback is unnoticed");

    scenario.startBrokers(3);
    assertAllReplicasAreRepaired();
  }

  /** The controllers have not fenced the dead leader yet when broker 3 is unregistered. */
  @Test
  void savesRecordsOfBrokerThatWasUnregisteredWhileLeaderWasUnfenced() {
    var recovery = new RecoveryScenario(scenario);
    recovery.crashAndForget(2);
    scenario.runForMillis(2500);
    recentImages = takeImages();
    produceValue();
    recovery.losePower(1);
    scenario.crashAndFence(3);
    recovery.unregisterBroker(3);
    assertThat(scenario.getState().leaderId()).isOne();
    injectFault(1, DiskFault.RECENT_ROLLBACK);
    scenario.startBrokers(1, 2);
    recovery.confirmStopped(3);
    scenario.waitForIsr(1, 2);

    scenario.startBrokers(3);
    scenario.waitForIsr(1, 2, 3);

    assertThat(scenario.readLog(3)).doesNotContain(values.getLast());
    assertThat(recovery.readDivergedValues(3)).contains(values.getLast());
  }

  /** Every candidate has answered, so the metadata does not mark the election as unclean. */
  @Test
  void savesRecordsOfDiskThatIsPutBackAfterElection() {
    assertSavesRecordsOfDiskThatIsPutBack(() -> {});
  }

  @Test
  void savesRecordsOfDiskThatIsPutBackIfItsBrokerRestartsBeforeFollowing() {
    assertSavesRecordsOfDiskThatIsPutBack(
        () -> {
          scenario.cutLink(1, 3);
          scenario.cutLink(2, 3);
          scenario.startBrokers(3);
          scenario.runForMillis(5000);
          scenario.crashAndFence(3);
          scenario.network.heal();
        });

    scenario.runForMillis(10_000);
    scenario.crashAndFence(3);
    scenario.startBrokers(3);
    scenario.waitForIsr(1, 2, 3);
    assertThat(scenario.cluster.getImage().getBroker(3))
        .matches(broker -> !broker.rolledBack(), "later truncations are not saved");
  }

  /** The copy's WAL stays shorter than that of the intact disk, so no position reveals the swap. */
  @Test
  void savesRecordsOfDiskThatReplacesOlderCopyOfItself() {
    scenario.runForMillis(2500);
    recentImages = takeImages();
    values.add("large".repeat(20_000));
    scenario.produceValues(values.getLast());
    losePowerOnAllNodes();
    SimulatedDisk.Snapshot intactDisk = scenario.getDisk(3).takeSnapshot();
    List.of(1, 2, 3).forEach(brokerId -> injectFault(brokerId, DiskFault.RECENT_ROLLBACK));
    scenario.startStoppedNodes();
    scenario.runForMillis(10_000);
    scenario.waitForIsr(1, 2, 3);

    scenario.crashAndFence(3);
    scenario.getDisk(3).restoreSnapshot(intactDisk);
    scenario.startBrokers(3);
    scenario.waitForIsr(1, 2, 3);

    assertThat(new RecoveryScenario(scenario).readDivergedValues(3))
        .containsExactly(values.getLast());
  }

  private void assertSavesRecordsOfDiskThatIsPutBack(Runnable beforeLastStart) {
    var recovery = new RecoveryScenario(scenario);
    recovery.crashAndForget(2);
    scenario.runForMillis(2500);
    recentImages = takeImages();
    produceValue();
    losePowerOnAllNodes();
    SimulatedDisk.Snapshot intactDisk = scenario.getDisk(3).takeSnapshot();
    scenario.getDisk(3).wipe();
    injectFault(1, DiskFault.RECENT_ROLLBACK);
    scenario.startStoppedNodes();
    scenario.runForMillis(10_000);
    scenario.waitForIsr(1, 2, 3);

    scenario.crashAndFence(3);
    scenario.getDisk(3).restoreSnapshot(intactDisk);
    beforeLastStart.run();
    scenario.startBrokers(3);
    scenario.waitForIsr(1, 2, 3);

    assertThat(scenario.readLog(3)).doesNotContain(values.getLast());
    assertThat(recovery.readDivergedValues(3)).containsExactly(values.getLast());
  }

  /**
   * Broker 3 runs and sends heartbeats, but it cannot answer before it has received the metadata.
   */
  @Test
  void waitsForLiveReplicaAfterTwoRecentRollbacks() {
    losePowerOnAllNodes();
    injectFault(1, DiskFault.RECENT_ROLLBACK);
    injectFault(2, DiskFault.RECENT_ROLLBACK);
    startAllNodesExcept(3);
    scenario.getDisk(3).setSyncLatency(Duration.ofMillis(1500), Duration.ofMillis(1600));
    scenario.startBrokers(3);
    scenario.runForMillis(10_000);
    scenario.getDisk(3).setSyncLatency(Duration.ofMillis(1), Duration.ofMillis(2));

    assertAllReplicasAreRepaired();
  }

  @ParameterizedTest
  @EnumSource
  void waitsForTheOnlyIntactReplica(DiskFault fault) {
    losePowerOnAllNodes();
    injectFault(1, fault);
    injectFault(2, fault);
    startAllNodesExcept(3);
    scenario.assertStaysLeaderless();

    scenario.startBrokers(3);
    assertAllReplicasAreRepaired();
  }

  /** The followers cannot join the ISR, because the leader's uncommitted records are unreadable. */
  @Test
  void replacesDamagedSoleIsrMemberWithIntactElrMember() {
    scenario.getMachine(2).crash();
    scenario.getMachine(3).crash();
    Scenario.createValues("uncommitted", 40).forEach(value -> scenario.startProduce(1, value));
    scenario.waitForIsr(1);
    // A checkpoint moves the uncommitted records from the WAL to a tail file.
    scenario.runForMillis(130_000);
    // The restart empties the cache, and broker 1 is elected again because it returns first.
    scenario.crashAndFence(1);
    scenario.cutLink(1, 2);
    scenario.cutLink(1, 3);
    scenario.startBrokers(1);
    scenario.waitForIsr(1);
    scenario.startBrokers(2, 3);
    SimulatedDisk disk = scenario.getDisk(1);
    for (String path : listFiles(1, "tail-")) {
      for (long position = 100; position < disk.getWrittenBytes(path); position += 512) {
        disk.flipBit(path, position);
      }
    }

    scenario.network.heal();

    scenario.waitForLeaderOtherThan(1);
    scenario.assertReplicasHold(values);
  }

  @Test
  void servesNoDamagedRecordWhileTheOnlyIntactReplicaIsLate() {
    scenario.cluster.getNodes().forEach(node -> node.getMachine().crash());
    injectFault(1, DiskFault.SEGMENT_BIT_FLIP);
    injectFault(2, DiskFault.SEGMENT_BIT_FLIP);
    startAllNodesExcept(3);
    scenario.runForMillis(10_000);
    assertThat(scenario.getEventCount("storage.unreadable_range_found")).isGreaterThanOrEqualTo(2);
    int leaderId = scenario.waitForLeader();
    assertThat(
            scenario
                .<List<Observation.StoredRecord>>callClient(
                    callback ->
                        scenario.client.fetchRecords(
                            leaderId, scenario.partition, -1, 0, 1 << 20, callback))
                .isSuccess())
        .isFalse();

    scenario.startBrokers(3);
    assertAllReplicasAreRepaired();
  }

  @ParameterizedTest
  @EnumSource(
      names = {"RECENT_ROLLBACK", "SEGMENT_BIT_FLIP"},
      mode = EnumSource.Mode.EXCLUDE)
  void electsNobodyWhenEveryReplicaIsKnownToBeIncomplete(DiskFault fault) {
    losePowerOnAllNodes();
    REPLICA_IDS.forEach(brokerId -> injectFault(brokerId, fault));
    scenario.startStoppedNodes();
    scenario.waitForActiveController();

    scenario.assertStaysLeaderless();
  }

  @ParameterizedTest
  @EnumSource(names = {"WIPE", "OLD_ROLLBACK", "WAL_BIT_FLIP", "WAL_TRUNCATION"})
  void electsBestIncompleteLogOnRequestOnceEveryReplicaHasAnswered(DiskFault fault) {
    losePowerOnAllNodes();
    injectFault(1, DiskFault.WIPE);
    injectFault(2, fault);
    injectFault(3, fault);
    startAllNodesExcept(3);
    scenario.assertStaysLeaderless();
    assertThat(scenario.electUncleanLeaders()).contains(Errors.ELIGIBLE_LEADERS_NOT_AVAILABLE);
    scenario.startBrokers(3);
    scenario.assertStaysLeaderless();
    int bestCount =
        REPLICA_IDS.stream().mapToInt(id -> scenario.readLog(id).size()).max().orElseThrow();

    new RecoveryScenario(scenario).confirmReplacedProcesses();
    assertThat(scenario.electUncleanLeaders()).containsOnly(Errors.NONE);

    scenario.waitUntilConverged();
    assertThat(REPLICA_IDS)
        .allMatch(id -> scenario.readLog(id).equals(values.subList(0, bestCount)));
  }

  private void produceValue() {
    values.add("acknowledged-" + values.size());
    scenario.produceValues(values.getLast());
  }

  private void assertAllReplicasAreRepaired() {
    // The scrubber finds damage that no client reads.
    scenario.runForMillis(10_000);
    scenario.assertReplicasHold(values);
    assertThat(scenario.getEventCount("storage.wal_damage_found"))
        .isEqualTo(countFaults(DiskFault.WAL_BIT_FLIP, DiskFault.WAL_TRUNCATION));
    assertThat(
            scenario.getEventCount("replication.log_reset")
                + scenario.getEventCount("replication.range_repair_completed"))
        .isGreaterThanOrEqualTo(
            countFaults(DiskFault.SEGMENT_BIT_FLIP, DiskFault.SEGMENT_TRUNCATION));
  }

  private long countFaults(DiskFault... kinds) {
    return injectedFaults.stream().filter(List.of(kinds)::contains).count();
  }

  private void losePowerOnAllNodes() {
    scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
  }

  private void startAllNodesExcept(int brokerId) {
    scenario.cluster.getNodes().stream()
        .filter(node -> node.getId() != brokerId)
        .forEach(scenario::startNode);
    scenario.waitForActiveController();
  }

  private void injectFault(int brokerId, DiskFault fault) {
    SimulatedDisk disk = scenario.getDisk(brokerId);
    String segmentPath = listFiles(brokerId, "segment-").getFirst();
    injectedFaults.add(fault);
    switch (fault) {
      case WIPE -> disk.wipe();
      case OLD_ROLLBACK -> disk.restoreSnapshot(oldImages.get(brokerId - 1));
      case RECENT_ROLLBACK -> disk.restoreSnapshot(recentImages.get(brokerId - 1));
      case WAL_BIT_FLIP -> {
        // Frames start on page boundaries, so this reaches the frames after the checkpoint.
        for (String path : listFiles(brokerId, "wal-")) {
          for (long position = 100; position < disk.getWrittenBytes(path); position += 4096) {
            disk.flipBit(path, position);
          }
        }
      }
      case WAL_TRUNCATION ->
          listFiles(brokerId, "wal-").forEach(path -> disk.truncateFile(path, 0));
      case SEGMENT_BIT_FLIP -> disk.flipBit(segmentPath, 100);
      case SEGMENT_TRUNCATION -> disk.truncateFile(segmentPath, 100);
    }
  }

  private List<SimulatedDisk.Snapshot> takeImages() {
    return REPLICA_IDS.stream().map(brokerId -> scenario.getDisk(brokerId).takeSnapshot()).toList();
  }

  private List<String> listFiles(int brokerId, String prefix) {
    return scenario.getDisk(brokerId).listPaths().stream()
        .filter(path -> path.startsWith("records/" + prefix))
        .toList();
  }
}
