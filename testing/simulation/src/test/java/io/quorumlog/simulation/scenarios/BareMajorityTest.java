package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.quorumlog.common.wire.StoredLevels;
import io.quorumlog.common.wire.WireCodec;
import io.quorumlog.raft.log.QuorumState;
import io.quorumlog.runtime.VersionedFile;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.client.AdminRequests;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A bare majority of controllers, of which some have restarted, serves while one rack is down. */
class BareMajorityTest {
  private static final Duration MAX_ELECTION_TIME = Duration.ofSeconds(1);

  @ParameterizedTest
  @CsvSource({"5, 6, 1", "5, 6, 2", "5, 6, 3", "3, 12, 3", "5, 4, 1"})
  void servesAfterRestartOfControllerDuringRackFailure(
      int voterCount, int brokerCount, int failedBrokerId) {
    Scenario scenario = createScenario(voterCount, brokerCount, 3);
    scenario.produceValues("before");
    ClusterNode active = scenario.waitForActiveController();
    List<ClusterNode> standbys =
        scenario.cluster.getControllers().stream().filter(node -> !node.equals(active)).toList();
    standbys.getFirst().shutDown();
    scenario.runForMillis(1000);
    standbys.subList(1, 1 + voterCount / 2).forEach(node -> node.getMachine().losePower());
    listRack(scenario, failedBrokerId).forEach(node -> node.getMachine().losePower());
    scenario.runForMillis(1000);

    scenario.startNode(standbys.getFirst());

    waitForElection(scenario);
    scenario.waitForLeaderOtherThan(failedBrokerId);
    scenario.produceValues("after");
    assertThat(scenario.cluster.readCommittedValues(scenario.partition))
        .containsExactly("before", "after");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void servesAfterPowerLossWithThreeControllersAndSevenOfEightRacks(int absentBrokerId) {
    Scenario scenario = createScenario(5, 48, 8);
    List<ClusterNode> absentBrokers = listRack(scenario, absentBrokerId);
    scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());

    scenario.cluster.getControllers().subList(0, 3).forEach(scenario::startNode);
    scenario.cluster.getBrokers().stream()
        .filter(broker -> !absentBrokers.contains(broker))
        .forEach(scenario::startNode);

    waitForElection(scenario);
    scenario.cluster.waitUntil(
        "exactly the absent brokers are fenced",
        () ->
            scenario.cluster.getBrokers().stream()
                .allMatch(
                    broker ->
                        scenario.cluster.isFenced(broker.getId())
                            == absentBrokers.contains(broker)));
    scenario.runForMillis(1000);
    var topic =
        new CreatableTopic().setName("later").setNumPartitions(1).setReplicationFactor((short) 3);
    assertThat(
            scenario
                .<String>callClient(
                    callback -> new AdminRequests(scenario.client, 2).createTopic(topic, callback))
                .isSuccess())
        .isTrue();
  }

  /** The first rack has three of the five controllers, but only half of the brokers. */
  @Test
  void servesAfterRestartWithoutSmallerOfTwoRacks() {
    Scenario scenario = createScenario(5, 6, 2);
    scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());

    scenario.cluster.getTopology().racks().getFirst().forEach(scenario::startNode);

    waitForElection(scenario);
  }

  @Test
  void electsControllerWhileDisksOfHalfOfBrokersAreFull() {
    failActiveControllerBesideFullDisks(3, 4);
  }

  @Test
  void electsControllerWhileDisksOfMostBrokersAreFull() {
    failActiveControllerBesideFullDisks(2, 3, 4);
  }

  @Test
  void electsControllerWhileDisksOfIdleBrokersAreFull() {
    Scenario scenario = createScenarioWithDiskReserve();
    List.of(3, 4).forEach(brokerId -> scenario.getDisk(brokerId).setFull(true));
    scenario.runForMillis(12_000);

    scenario.waitForActiveController().getMachine().crash();

    waitForElection(scenario);
  }

  @Test
  void keepsVoteOfFullDiskAcrossPowerLoss() {
    Scenario scenario = createScenario(3, 3, 3);
    int previousEpoch = readDurableState(scenario, 1).epoch();
    List.of(1, 2, 3).forEach(brokerId -> scenario.getDisk(brokerId).setFull(true));
    scenario.waitForActiveController().getMachine().crash();
    waitForElection(scenario);
    scenario.runForMillis(500);
    scenario.crashAndFence(3);
    scenario.runForMillis(500);
    QuorumState state = readDurableState(scenario, 1);

    scenario.getMachine(1).losePower();
    scenario.getControllerMachines().forEach(SimulatedMachine::losePower);
    QuorumState otherState = readDurableState(scenario, 2);
    // The writes that have waited for space hold an older state.
    scenario.getDisk(2).setFull(false);
    scenario.runForMillis(1000);

    assertThat(state.epoch()).isGreaterThan(previousEpoch);
    assertThat(state.witnessedPosition().epoch()).isEqualTo(state.epoch());
    assertThat(readDurableState(scenario, 1)).isEqualTo(state);
    assertThat(readDurableState(scenario, 2)).isEqualTo(otherState);
  }

  @Test
  void electsWithAllControllersBesideUnpaddedStatesOnFullDisks() throws IOException {
    waitForElection(restartWithUnpaddedStatesOnFullDisks(3));
  }

  @Test
  void electsWithBareMajorityOnceDisksWithUnpaddedStatesHaveSpace() throws IOException {
    Scenario scenario = restartWithUnpaddedStatesOnFullDisks(2);

    List.of(1, 2, 3).forEach(brokerId -> scenario.getDisk(brokerId).setFull(false));

    scenario.waitForActiveController();
    scenario.startStoppedNodes();
    scenario.assertReplicasHold("before");
  }

  @Test
  void electsWithBareMajorityBesideUnpaddedStatesOnFullDisks() throws IOException {
    waitForElection(restartWithUnpaddedStatesOnFullDisks(2, /* allocationUnitBytes= */ 512));
  }

  /** Brokers 1 and 4 share a rack. */
  @Test
  void replacesStoppedWitnessByNearlyFullBrokerOfItsRack() {
    Scenario scenario =
        new Scenario(
            Scenario.createBuilder()
                .voterCount(3)
                .brokerCount(4)
                .rackCount(3)
                .setting("log.disk.min.free.bytes", 64 << 20));
    scenario.getDisk(4).setCapacityBytes(48 << 20);
    scenario.runForMillis(12_000);
    assertThat(scenario.cluster.getImage().getFullBrokerIds()).containsExactly(4);
    scenario.crashAndFence(1);
    scenario.runForMillis(1000);

    scenario.waitForActiveController().getMachine().crash();
    scenario.getMachine(2).crash();

    waitForElection(scenario);
  }

  @Test
  void replacesIdleWitnessesWhoseDisksHang() {
    Scenario scenario = createScenario(3, 6, 3);
    List.of(4, 5, 6)
        .forEach(
            brokerId ->
                scenario
                    .getDisk(brokerId)
                    .setSyncLatency(Duration.ofHours(1), Duration.ofHours(2)));
    scenario.cluster.createPartition("payments", List.of(1, 2, 3));
    scenario.runForMillis(15_000);

    scenario.waitForActiveController().getMachine().crash();

    waitForElection(scenario);
  }

  @Test
  void refusesStopBesideIdleIsrMemberWhoseDiskHangs() {
    Scenario scenario = createScenario(3, 6, 3);
    scenario.cluster.createPartition("payments", List.of(4, 5, 6));
    scenario.runForMillis(15_000);
    assertThat(StopChecks.findUnsafeReasons(scenario, 1, 4)).isEmpty();
    scenario.getDisk(6).setStalled(true);

    assertThat(StopChecks.findUnsafeReasons(scenario, 1, 4))
        .anyMatch(reason -> reason.contains("payments-0] would depend on brokers [6]"));
  }

  @Test
  void refusesStopOfControllerBesideIdleControllerWhoseDiskHangs() {
    Scenario scenario = createScenario(3, 3, 3);
    scenario.runForMillis(15_000);
    int activeId = scenario.waitForActiveController().getId();
    ClusterNode standby =
        scenario.cluster.getControllers().stream()
            .filter(node -> node.getId() != activeId)
            .findFirst()
            .orElseThrow();
    assertThat(StopChecks.findUnsafeReasons(scenario, 1, activeId)).isEmpty();
    standby.getMachine().getDisk().setStalled(true);

    assertThat(StopChecks.findUnsafeReasons(scenario, 1, activeId))
        .singleElement()
        .asString()
        .contains("would lose their majority");
    assertThat(StopChecks.findUnsafeReasons(scenario, 1, standby.getId())).isEmpty();
  }

  @Test
  void refusesStopOfControllerBesideWitnessesThatCannotStoreVote() throws IOException {
    Scenario scenario = restartWithUnpaddedStatesOnFullDisks(3);
    int controllerId = scenario.waitForActiveController().getId();

    assertThat(StopChecks.findUnsafeReasons(scenario, 1, controllerId))
        .singleElement()
        .asString()
        .contains("only [] would be up and able to store a vote");
  }

  @Test
  void approvesStopOfControllerBesideFullWitnessesThatCanStoreVote() {
    Scenario scenario = createScenario(3, 3, 3);
    scenario.runForMillis(5000);
    List.of(1, 2, 3).forEach(brokerId -> scenario.getDisk(brokerId).setFull(true));

    assertThat(
            StopChecks.findUnsafeReasons(scenario, 1, scenario.waitForActiveController().getId()))
        .isEmpty();
  }

  @Test
  void fencesIdleBrokerWhoseDiskHangs() {
    Scenario scenario = createScenario(3, 6, 3);
    scenario.getDisk(6).setStalled(true);
    scenario.cluster.createPartition("payments", List.of(1, 2, 3));

    scenario.runForMillis(15_000);

    assertThat(scenario.cluster.isFenced(6)).isTrue();
  }

  @Test
  void fencesBrokerWhoseDiskHangsInIdleClusterUntilItRecovers() {
    Scenario scenario = createScenario(3, 3, 3);
    scenario.runForMillis(20_000);

    scenario.getDisk(3).setStalled(true);

    scenario.simulator.waitUntil(
        "broker 3 is fenced", Duration.ofMillis(13_500), () -> scenario.cluster.isFenced(3));
    scenario.waitForIsr(1, 2);
    scenario.getDisk(3).setStalled(false);
    scenario.waitForIsr(1, 2, 3);
  }

  /** The writes give each broker's probes another phase. */
  @Test
  void fencesNoIdleBrokerWhileAllDisksHang() {
    Scenario scenario = createScenario(3, 6, 3);
    for (int brokerId = 1; brokerId <= 6; brokerId++) {
      scenario.cluster.createPartition("topic-" + brokerId, List.of(brokerId));
      scenario.runForMillis(950);
    }
    scenario.runForMillis(20_000);

    scenario.cluster.getBrokers().forEach(node -> node.getMachine().getDisk().setStalled(true));
    scenario.runForMillis(30_000);

    assertThat(scenario.getEventCount("controller.broker_fenced")).isZero();
  }

  /** Brokers 1 and 2 would be a majority of the witnesses that remain during the stall. */
  @Test
  void restoresWitnessesWhoseDisksRecover() {
    Scenario scenario = createScenario(3, 6, 3);
    List.of(4, 5, 6).forEach(brokerId -> scenario.getDisk(brokerId).setStalled(true));
    scenario.cluster.createPartition("payments", List.of(1, 2, 3));
    scenario.runForMillis(5000);
    List.of(4, 5, 6).forEach(brokerId -> scenario.getDisk(brokerId).setStalled(false));
    scenario.runForMillis(2000);

    scenario.waitForActiveController().getMachine().crash();
    List.of(1, 2).forEach(brokerId -> scenario.getMachine(brokerId).crash());

    waitForElection(scenario);
  }

  /** No file on these disks can grow. */
  private static Scenario restartWithUnpaddedStatesOnFullDisks(int controllerCount)
      throws IOException {
    return restartWithUnpaddedStatesOnFullDisks(controllerCount, /* allocationUnitBytes= */ 1);
  }

  /** Earlier releases did not pad the varints of the file. */
  private static Scenario restartWithUnpaddedStatesOnFullDisks(
      int controllerCount, int allocationUnitBytes) throws IOException {
    Scenario scenario = createScenario(3, 3, 3);
    scenario.produceValues("before");
    scenario.cluster.getNodes().forEach(node -> node.getMachine().crash());
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      new VersionedFile<>("quorum-state", 4, WireCodec.forType(QuorumState.class))
          .write(
              scenario.getDisk(brokerId).openRoot().openDirectory("metadata"),
              readDurableState(scenario, brokerId));
      scenario.getDisk(brokerId).setAllocationUnitBytes(allocationUnitBytes);
      scenario.getDisk(brokerId).setFull(true);
    }
    scenario.cluster.getControllers().subList(0, controllerCount).forEach(scenario::startNode);
    scenario.cluster.getBrokers().forEach(scenario::startNode);
    scenario.runForMillis(5000);
    return scenario;
  }

  private static QuorumState readDurableState(Scenario scenario, int brokerId) {
    byte[] fileBytes = scenario.getDisk(brokerId).readDurableBytes("metadata/quorum-state");
    return WireCodec.forType(QuorumState.class)
        .decode(
            Unpooled.wrappedBuffer(fileBytes).skipBytes(Integer.BYTES),
            StoredLevels.IMPLICIT_LEVEL);
  }

  private static Scenario createScenarioWithDiskReserve() {
    return new Scenario(
        Scenario.createBuilder()
            .voterCount(3)
            .brokerCount(4)
            .setting("log.disk.min.free.bytes", 64 << 20));
  }

  private static void failActiveControllerBesideFullDisks(int... brokerIds) {
    Scenario scenario = createScenarioWithDiskReserve();
    for (int brokerId : brokerIds) {
      scenario.getDisk(brokerId).setCapacityBytes(48 << 20);
    }
    // A broker measures its disk after a write.
    scenario.runForMillis(1500);
    scenario.cluster.createPartition("payments", List.of(1, 2, 3, 4));
    scenario.runForMillis(3000);
    for (int brokerId : brokerIds) {
      scenario.getDisk(brokerId).setFull(true);
    }
    scenario.runForMillis(3000);
    assertThat(scenario.cluster.getImage().getFullBrokerIds()).hasSize(brokerIds.length);

    scenario.waitForActiveController().getMachine().crash();

    waitForElection(scenario);
    // Entries now wait for disk space on the witnesses, and must not delay a later commit.
    scenario.runForMillis(1000);
    scenario.crashAndFence(1);
  }

  private static Scenario createScenario(int voterCount, int brokerCount, int rackCount) {
    return new Scenario(
        Scenario.createBuilder()
            .voterCount(voterCount)
            .brokerCount(brokerCount)
            .rackCount(rackCount));
  }

  private static void waitForElection(Scenario scenario) {
    scenario.simulator.waitUntil(
        "a controller is active",
        MAX_ELECTION_TIME,
        () -> scenario.cluster.getControllers().stream().anyMatch(ClusterNode::isActiveController));
  }

  /** Returns the brokers that share the rack of {@code brokerId}, itself included. */
  private static List<ClusterNode> listRack(Scenario scenario, int brokerId) {
    String rack = getRack(scenario, brokerId);
    return scenario.cluster.getBrokers().stream()
        .filter(broker -> getRack(scenario, broker.getId()).equals(rack))
        .toList();
  }

  private static String getRack(Scenario scenario, int brokerId) {
    return Objects.requireNonNull(scenario.cluster.getImage().getBroker(brokerId)).rack();
  }
}
