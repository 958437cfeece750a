package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.BrokerIds;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.simulated.SimulatedDisk;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.replica.ReplicaInvariants;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three nodes with three data directories each. The partition is in their first directories. */
class SeveralDirectoriesTest {
  private static final int SECOND_OF_NODE_1 = BrokerIds.deriveBrokerId(1, 1);
  private static final int THIRD_OF_NODE_1 = BrokerIds.deriveBrokerId(1, 2);

  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder()
              .brokerCount(9)
              .brokerNodeCount(3)
              .setting("replica.repair.delay.ms", 20_000));

  @BeforeEach
  void produceRecord() {
    ReplicaInvariants.install(scenario.cluster);
    scenario.simulator.allowHalts(halt -> halt.cause() instanceof IOException);
    scenario.produceValues("first");
  }

  @Test
  void spreadsReplicasOverNodesEvenWhileOneNodeIsDown() {
    crashNode(3);

    var spread =
        new CreatableTopic().setName("spread").setNumPartitions(36).setReplicationFactor((short) 3);
    assertThat(
            scenario
                .<String>callClient(
                    callback -> new AdminRequests(scenario.client, 1).createTopic(spread, callback))
                .isSuccess())
        .isTrue();

    for (TopicImage topic : scenario.cluster.getImage().getTopics()) {
      for (int index = 0; index < topic.getPartitionCount(); index++) {
        assertThat(Arrays.stream(topic.getPartition(index).replicas()).map(BrokerIds::getNodeId))
            .containsExactlyInAnyOrder(1, 2, 3);
      }
    }
  }

  @Test
  void refusesTwoReplicasOnOneNode() {
    assertThat(reassign(1, SECOND_OF_NODE_1, 2)).isEqualTo(Errors.INVALID_REPLICA_ASSIGNMENT);
  }

  /** The other replicas are down, so the move cannot complete, and both of its ends are in sync. */
  @Test
  void acknowledgesNothingThatOnlyOneNodeHolds() {
    int secondOfNode2 = BrokerIds.deriveBrokerId(2, 1);
    scenario.crashAndFence(secondOfNode2);
    reassign(SECOND_OF_NODE_1, secondOfNode2, 3);
    scenario.waitForIsr(1, 2, 3, SECOND_OF_NODE_1);
    scenario.crashAndFence(3);
    assertThat(StopChecks.findUnsafeReasons(scenario, 1, 2))
        .anyMatch(reason -> reason.contains("orders-0"));
    scenario.crashAndFence(2);
    scenario.waitForIsr(1, SECOND_OF_NODE_1);
    scenario.runForMillis(2000);

    assertThat(
            scenario.cluster.produceRecord(1, scenario.partition, "refused", Acks.ALL).isSuccess())
        .isFalse();

    scenario.startStoppedNodes();
    waitForReplicas(SECOND_OF_NODE_1, secondOfNode2, 3);
    scenario.assertReplicasHold("first");
  }

  @Test
  void checksStopOfAllDirectoriesOfNode() {
    scenario.cluster.createPartition(
        "elsewhere", List.of(THIRD_OF_NODE_1, BrokerIds.deriveBrokerId(2, 2), 3));
    assertThat(StopChecks.findUnsafeReasons(scenario, 3, 1)).isEmpty();

    scenario.crashAndFence(BrokerIds.deriveBrokerId(2, 2));

    assertThat(StopChecks.findUnsafeReasons(scenario, 3, 1))
        .anyMatch(reason -> reason.contains("elsewhere-0"));
  }

  /** KAFKA-16234: a replica on an empty disk must not lead, and the old disk may return. */
  @Test
  void rebuildsFailedDiskInOtherDirectoriesOfItsNode() {
    TopicPartition unaffected =
        scenario.cluster.createPartition("unaffected", List.of(SECOND_OF_NODE_1, 2, 3));
    PartitionState before = scenario.cluster.getState(unaffected);
    scenario.getDisk(1).failNext(SimulatedDisk.Operation.SYNC, 1);
    scenario.startProduce(1, "failed");
    scenario.waitForLeaderOtherThan(1);
    scenario.produceValues("second");
    List<String> values = scenario.cluster.readCommittedValues(scenario.partition);

    scenario.runForMillis(40_000);

    assertThat(scenario.cluster.getImage().listPartitionsOfBroker(1)).isEmpty();
    assertThat(scenario.getState().replicas()).containsAnyOf(SECOND_OF_NODE_1, THIRD_OF_NODE_1);
    assertThat(scenario.cluster.getState(unaffected)).isEqualTo(before);
    scenario.startStoppedNodes();
    scenario.assertReplicasHold(values);
  }

  @Test
  void rebuildsOneFailedDiskOnEachOfTwoNodes() {
    int secondOfNode2 = BrokerIds.deriveBrokerId(2, 1);
    scenario.cluster.createPartition("second", List.of(SECOND_OF_NODE_1, secondOfNode2, 3));
    scenario.cluster.createPartition(
        "third", List.of(THIRD_OF_NODE_1, BrokerIds.deriveBrokerId(2, 2), 3));

    scenario.crashAndFence(1);
    scenario.crashAndFence(secondOfNode2);
    scenario.runForMillis(60_000);

    assertThat(scenario.cluster.getImage().listReplicaHolders()).doesNotContain(1, secondOfNode2);
  }

  /** KAFKA-16297 and KAFKA-16082: either end of a move between two disks fails before its end. */
  @Test
  void keepsRecordsWhenDisksFailDuringMoveBetweenThem() {
    List<String> values = new ArrayList<>(List.of("first"));
    List<Integer> brokerIds = List.of(1, SECOND_OF_NODE_1);
    for (int round = 0; round < 8; round++) {
      int receiverId = brokerIds.get((round + 1) % 2);
      values.add("round-" + round);
      scenario.produceValues(values.getLast());
      reassign(receiverId, 2, 3);
      scenario.runForMillis(10L * round);
      int failedId = brokerIds.get(round / 2 % 2);
      scenario.getMachine(failedId).losePower();
      scenario.getDisk(failedId).wipe();
      scenario.startBrokers(failedId);
      waitForReplicas(receiverId, 2, 3);
      scenario.assertReplicasHold(values);
    }
    assertThat(scenario.cluster.isFenced(THIRD_OF_NODE_1)).isFalse();
  }

  /** KAFKA-15649: the report of the failure reaches no controller. */
  @Test
  void movesLeadershipOffStalledDiskOfBrokerThatReachesNoController() {
    scenario.network.partition(List.of(scenario.getMachine(1)), scenario.getControllerMachines());
    scenario.getDisk(1).setStalled(true);
    scenario.startProduce(1, "stalled");

    scenario.simulator.waitUntil(
        "another broker leads",
        Duration.ofSeconds(5),
        () -> scenario.cluster.hasLeaderOtherThan(scenario.partition, 1));

    scenario.produceValues("second");
    assertThat(scenario.cluster.isFenced(SECOND_OF_NODE_1)).isFalse();
  }

  private void crashNode(int nodeId) {
    scenario.cluster.getBrokers().stream()
        .map(ClusterNode::getId)
        .filter(brokerId -> BrokerIds.getNodeId(brokerId) == nodeId)
        .forEach(scenario::crashAndFence);
  }

  private Errors reassign(Integer... replicaIds) {
    var requests = new AdminRequests(scenario.client, scenario.waitForLeader());
    return scenario
        .<AlterPartitionReassignmentsResponseData>callClient(
            callback ->
                requests.reassignPartition(scenario.partition, List.of(replicaIds), callback))
        .error();
  }

  private void waitForReplicas(int... brokerIds) {
    scenario.cluster.waitUntil(
        "the replicas are " + Arrays.toString(brokerIds),
        () ->
            scenario.getState().reassignment() == null
                && Arrays.equals(scenario.getState().replicas(), brokerIds));
  }
}
