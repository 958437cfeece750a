package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.Outcome;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The combinations of faults on five controllers' disks that docs/guarantees.md lists. */
class ControllerDiskFaultTest {
  /**
   * What happens to the disk of a stopped controller. Each fault destroys an acknowledged change.
   */
  enum DiskFault {
    WIPE,
    ROLLBACK,
    DAMAGE
  }

  private static final String TOPIC_NAME = "acknowledged";

  private final Scenario scenario = new Scenario();
  private final List<ClusterNode> controllers = scenario.cluster.getControllers();
  private final List<SimulatedDisk.Snapshot> images =
      controllers.stream()
          .map(controller -> controller.getMachine().getDisk().takeSnapshot())
          .toList();

  @BeforeEach
  void createTopicAndRecord() {
    scenario.cluster.createPartition(TOPIC_NAME, List.of(3, 4, 5));
    scenario.produceValues("record");
  }

  @ParameterizedTest
  @EnumSource
  void repairsTwoControllersWhileThreeRun(DiskFault fault) {
    int activeIndex = controllers.indexOf(scenario.waitForActiveController());
    injectFault(activeIndex, fault);
    injectFault((activeIndex + 1) % controllers.size(), fault);
    scenario.startStoppedNodes();

    assertNothingIsLost();
  }

  @ParameterizedTest
  @EnumSource
  void repairsFourControllersFromTheFifthAfterPowerLossOfAllNodes(DiskFault fault) {
    scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
    IntStream.range(0, 4).forEach(index -> injectFault(index, fault));
    scenario.startStoppedNodes();

    assertNothingIsLost();
  }

  @ParameterizedTest
  @EnumSource
  void repairsTwoControllersAfterPowerLossWithoutAnyBroker(DiskFault fault) {
    scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
    IntStream.range(0, 2).forEach(index -> injectFault(index, fault));
    controllers.forEach(scenario::startNode);

    assertThat(scenario.waitForActiveController().getImage().getTopic(TOPIC_NAME)).isNotNull();
    scenario.startStoppedNodes();
    assertNothingIsLost();
  }

  /**
   * The seeded runs leave this combination out, because it is survived only while enough other
   * nodes run.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void repairsControllerAndBrokerThatAreRolledBackTogether(int absentControllerCount) {
    SimulatedDisk.Snapshot brokerImage = scenario.getDisk(1).takeSnapshot();
    controllers
        .subList(5 - absentControllerCount, 5)
        .forEach(node -> node.getMachine().losePower());
    scenario.waitForActiveController();
    var topic =
        new CreateTopicsRequestData.CreatableTopic()
            .setName("later")
            .setNumPartitions(1)
            .setReplicationFactor((short) 3);
    assertThat(
            scenario
                .<String>callClient(
                    callback -> new AdminRequests(scenario.client, 1).createTopic(topic, callback))
                .isSuccess())
        .isTrue();
    scenario.produceValues("later");
    scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
    injectFault(0, DiskFault.ROLLBACK);
    scenario.getDisk(1).restoreSnapshot(brokerImage);
    controllers.subList(0, 5 - absentControllerCount).forEach(scenario::startNode);
    scenario.startBrokers(1, 2, 3, 4, 5);

    assertThat(scenario.waitForActiveController().getImage().getTopic("later")).isNotNull();
    scenario.startStoppedNodes();
    assertNothingIsLost("later");
  }

  @Test
  void recoversWithThreeIntactControllersAndOneBrokerMissing() {
    scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
    controllers.subList(0, 3).forEach(scenario::startNode);
    scenario.startBrokers(1, 2, 3, 4);

    assertThat(scenario.waitForActiveController().getImage().getTopic(TOPIC_NAME)).isNotNull();
    assertThat(scenario.cluster.readCommittedValues(scenario.partition)).containsExactly("record");
  }

  @ParameterizedTest
  @EnumSource
  void waitsForTheOnlyIntactControllerWhileBrokersKeepServing(DiskFault fault) {
    controllers.getLast().getMachine().losePower();
    IntStream.range(0, 4).forEach(index -> injectFault(index, fault));
    controllers.subList(0, 4).forEach(scenario::startNode);

    assertThat(
            scenario.simulator.runUntil(
                Duration.ofSeconds(20),
                () -> controllers.stream().anyMatch(ClusterNode::isActiveController)))
        .isFalse();
    assertThat(scenario.startProduce(1, "without-quorum").waitForResult().isSuccess()).isTrue();

    scenario.startStoppedNodes();
    assertNothingIsLost("without-quorum");
  }

  /** One rollback could lose a change that only a bare majority of controllers holds. */
  @Test
  void acknowledgesNoChangeOnBareMajorityUntilMostWitnessesHaveStoredIt() {
    ClusterNode active = scenario.waitForActiveController();
    controllers.stream()
        .filter(controller -> !controller.equals(active))
        .limit(2)
        .forEach(controller -> controller.getMachine().losePower());
    scenario.cluster.getBrokers().stream()
        .filter(broker -> broker.getId() > 2)
        .forEach(broker -> broker.getMachine().stallEventLoop("broker", Duration.ofMillis(200)));
    var topic =
        new CreateTopicsRequestData.CreatableTopic()
            .setName("witnessed")
            .setNumPartitions(1)
            .setReplicationFactor((short) 3);
    Pending<Outcome<String>> creation =
        scenario.startOperation(
            callback -> new AdminRequests(scenario.client, 1).createTopic(topic, callback));

    scenario.runForMillis(150);
    assertThat(scenario.cluster.getImage().getTopic("witnessed")).isNull();
    assertThat(creation.isDone()).isFalse();
    assertThat(creation.waitForResult().isSuccess()).isTrue();
  }

  /** The three controllers that had the registration include the one that is rolled back. */
  @Test
  void registersAgainWhenRollbackDropsUncommittedRegistration() {
    ClusterNode active = scenario.waitForActiveController();
    List<ClusterNode> voters =
        controllers.stream().sorted(Comparator.comparing(voter -> !voter.equals(active))).toList();
    SimulatedDisk rolledBackDisk = voters.get(2).getMachine().getDisk();
    SimulatedDisk.Snapshot image = rolledBackDisk.takeSnapshot();
    voters.subList(3, 5).forEach(voter -> voter.getMachine().losePower());
    active.getMachine().stallEventLoop("metadata-fetch", Duration.ofSeconds(5));
    long endOffset = voters.get(2).readMetadataLog().getEndOffset();
    scenario.getMachine(1).crash();
    scenario.startBrokers(1);
    scenario.runForMillis(200);
    assertThat(voters.get(2).readMetadataLog().getEndOffset()).isGreaterThan(endOffset);

    voters.subList(0, 3).forEach(voter -> voter.getMachine().losePower());
    rolledBackDisk.restoreSnapshot(image);
    voters.subList(2, 5).forEach(scenario::startNode);
    scenario.waitForReplica(1);
    scenario.produceValues("after");

    scenario.startStoppedNodes();
    assertNothingIsLost("after");
  }

  /** Stops the controller and changes its disk. */
  private void injectFault(int controllerIndex, DiskFault fault) {
    SimulatedMachine machine = controllers.get(controllerIndex).getMachine();
    machine.losePower();
    SimulatedDisk disk = machine.getDisk();
    switch (fault) {
      case WIPE -> disk.wipe();
      case ROLLBACK -> disk.restoreSnapshot(images.get(controllerIndex));
      case DAMAGE -> {
        String logPath =
            disk.listPaths().stream()
                .filter(path -> path.startsWith("metadata/"))
                .max(Comparator.comparingLong(disk::getWrittenBytes))
                .orElseThrow();
        disk.flipBit(logPath, disk.getWrittenBytes(logPath) / 2);
      }
    }
  }

  private void assertNothingIsLost(String... laterValues) {
    scenario.assertReplicasHold(
        Stream.concat(Stream.of("record"), Stream.of(laterValues)).toList());
    assertThat(scenario.cluster.getNodes())
        .allMatch(node -> node.getImage().getTopic(TOPIC_NAME) != null);
  }
}
