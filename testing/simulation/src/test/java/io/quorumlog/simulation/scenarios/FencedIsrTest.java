package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.Outcome;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * All replicas of a partition are fenced while they reach each other. Their topic is deleted, and
 * its name stays reserved until one of them reaches a controller.
 */
class FencedIsrTest {
  private static final List<Integer> REPLICA_IDS = List.of(1, 2, 3);
  private static final List<Integer> OTHER_BROKER_IDS = List.of(4, 5, 6, 7);
  private static final String DIAL_EVENT = "replication.fenced_broker_dialed";

  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder().brokerCount(7).setting("offsets.topic.replication.factor", 1));

  @Test
  void refusesWritesOnceAPeerReportsTheFencing() {
    scenario.cluster.createPartition("shared", List.of(4, 1));
    cutFromOtherBrokersExcept(1, 4);

    fenceReplicasAndDeleteTopic(1, 2, 3);

    assertOldLeaderRefusesRequests();
  }

  @Test
  void refusesWritesOnceAFencedPeerRelaysTheFencing() {
    scenario.cluster.createPartition("shared", List.of(4, 3));
    cutFromOtherBrokersExcept(3, 4);

    fenceReplicasAndDeleteTopic(1, 2, 3);

    assertOldLeaderRefusesRequests();
  }

  @Test
  void refusesWritesOnceALinkToAPeerReturns() {
    scenario.cluster.createPartition("shared", List.of(4, 1));
    cutFromOtherBrokersExcept(1, 4);
    scenario.cutLink(1, 4);
    fenceReplicasAndDeleteTopic(1, 2, 3);

    scenario.network.heal();
    cutFromControllers(1, 2, 3);
    cutFromOtherBrokersExcept(1, 4);
    scenario.runForMillis(5_000);

    assertOldLeaderRefusesRequests();
  }

  @Test
  void refusesWritesToUnreplicatedPartitionOnceAPeerReportsTheFencing() {
    scenario.cluster.createPartition("shared", List.of(4, 1));
    recreateTopic(List.of(1));
    cutLinks(List.of(1), List.of(2, 3, 5, 6, 7));

    fenceReplicasAndDeleteTopic(1);

    assertOldLeaderRefusesRequests();
  }

  @Test
  void refusesWritesOnceAStandbyWithoutLeaderReportsTheFencing() {
    SimulatedMachine active = scenario.waitForActiveController().getMachine();
    SimulatedMachine standby =
        scenario.getControllerMachines().stream()
            .filter(machine -> !machine.equals(active))
            .findFirst()
            .orElseThrow();
    cutLinks(REPLICA_IDS, OTHER_BROKER_IDS);
    fenceReplicasAndDeleteTopic(1, 2, 3);

    scenario.getControllerMachines().stream()
        .filter(machine -> !machine.equals(standby))
        .forEach(SimulatedMachine::crash);
    scenario.runForMillis(2_000);
    scenario.network.heal();
    cutLinks(REPLICA_IDS, OTHER_BROKER_IDS);
    scenario.runForMillis(5_000);

    assertOldLeaderRefusesRequests();
  }

  @Test
  void acceptsWritesWhileOnlyAPeerReachesTheControllersAndNobodyIsFenced() {
    scenario.cluster.createPartition("shared", List.of(4, 1));

    cutFromControllers(1, 2, 3, 5, 6, 7);
    scenario.runForMillis(10_000);

    assertThat(scenario.cluster.isFenced(1)).isFalse();
    assertThat(scenario.startProduce(1, "accepted").waitForResult().error()).isEqualTo(Errors.NONE);
  }

  @Test
  void refusesWritesBeforeItsFencingOnceAPeerReportsTheDeletion() {
    scenario.cluster.createPartition("shared", List.of(4, 1));
    cutFromOtherBrokersExcept(1, 4);
    scenario.runForMillis(3_000);
    cutFromControllers(1, 2, 3);

    deleteTopic();
    scenario.runForMillis(200);

    assertOldLeaderRefusesRequests();
    assertThat(scenario.getEventCount("replication.fencing_reported")).isZero();
  }

  @Test
  void refusesWritesOnceABrokerWithoutSharedPartitionReportsTheFencing() {
    fenceReplicasAndDeleteTopic(1, 2, 3);

    assertOldLeaderRefusesRequests();
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6, 7})
  void refusesWritesOnceAnyActiveBrokerReachesAFollower(int activeBrokerId) {
    cutLinks(REPLICA_IDS, OTHER_BROKER_IDS);
    fenceReplicasAndDeleteTopic(1, 2, 3);
    scenario.runForMillis(5_000);

    scenario.network.heal();
    cutFromControllers(1, 2, 3);
    cutFromOtherBrokersExcept(3, activeBrokerId);
    scenario.runForMillis(3_000);

    assertOldLeaderRefusesRequests();
  }

  @Test
  void dialsNobodyAndAcceptsWritesDuringAControllerOutage() {
    long dialCount = scenario.getEventCount(DIAL_EVENT);
    scenario.runForMillis(3_000);

    scenario.getControllerMachines().forEach(SimulatedMachine::crash);
    scenario.runForMillis(10_000);

    assertThat(scenario.getEventCount(DIAL_EVENT)).isEqualTo(dialCount);
    assertThat(scenario.startProduce(1, "accepted").waitForResult().error()).isEqualTo(Errors.NONE);
  }

  @Test
  void dialsAFencedBrokerThreeTimesPerSetupTimeout() {
    scenario.crashAndFence(7);
    scenario.runForMillis(1_000);
    long dialCount = scenario.getEventCount(DIAL_EVENT);

    scenario.runForMillis(20 * 1_050);

    assertThat(scenario.getEventCount(DIAL_EVENT) - dialCount).isBetween(3L * 19, 3L * 21);
  }

  @Test
  void reservesNameWhenNoReachableNodeKnowsTheFencing() {
    cutLinks(REPLICA_IDS, OTHER_BROKER_IDS);
    fenceReplicasAndDeleteTopic(1, 2, 3);

    assertNameIsReserved();
  }

  @Test
  void reservesNameWhenOnlyABrokerThatWasAddedDuringTheCutReportsTheFencing() {
    recreateTopic(List.of(1));
    scenario.crashAndFence(7);
    new RecoveryScenario(scenario).unregisterBroker(7);
    cutLinks(List.of(1), List.of(2, 3, 4, 5, 6));
    fenceReplicasAndDeleteTopic(1);

    scenario.startBrokers(7);
    scenario.runForMillis(10_000);

    assertThat(scenario.cluster.isFenced(7)).isFalse();
    assertNameIsReserved();
  }

  @Test
  void reservesNameWhenUnregisteredReplicasReachOnlyActiveBrokers() {
    List<SimulatedMachine> replicas = REPLICA_IDS.stream().map(scenario::getMachine).toList();
    List<SimulatedMachine> others = OTHER_BROKER_IDS.stream().map(scenario::getMachine).toList();
    scenario.network.reject(replicas, others);
    fenceReplicasAndDeleteTopic(1, 2, 3);
    REPLICA_IDS.forEach(new RecoveryScenario(scenario)::unregisterBroker);
    scenario.runForMillis(5_000);

    scenario.network.stopRejecting(replicas, others);
    scenario.runForMillis(10_000);

    assertNameIsReserved();
  }

  private void fenceReplicasAndDeleteTopic(int... brokerIds) {
    scenario.runForMillis(3_000);
    cutFromControllers(brokerIds);
    scenario.cluster.waitUntil(
        "all replicas are fenced",
        () -> Arrays.stream(brokerIds).allMatch(scenario.cluster::isFenced));
    deleteTopic();
  }

  private void assertNameIsReserved() {
    CreatableTopic topic =
        new CreatableTopic().setName("orders").setNumPartitions(1).setReplicationFactor((short) 3);
    Outcome<String> outcome =
        scenario.callClient(
            callback -> new AdminRequests(scenario.client, 5).createTopic(topic, callback));
    assertThat(outcome.error()).isEqualTo(Errors.POLICY_VIOLATION);
  }

  private void recreateTopic(List<Integer> replicaIds) {
    deleteTopic();
    scenario.cluster.createPartition("orders", replicaIds);
  }

  private void deleteTopic() {
    // The checkers identify a topic by its name.
    scenario.cluster.stopCheckingHistory();
    Outcome<String> outcome =
        scenario.callClient(
            callback -> new AdminRequests(scenario.client, 5).deleteTopic("orders", callback));
    assertThat(outcome.error()).isEqualTo(Errors.NONE);
  }

  private void cutFromControllers(int... brokerIds) {
    scenario.network.partition(
        Arrays.stream(brokerIds).mapToObj(scenario::getMachine).toList(),
        scenario.getControllerMachines());
  }

  private void cutFromOtherBrokersExcept(int replicaId, int reachableBrokerId) {
    cutLinks(REPLICA_IDS, OTHER_BROKER_IDS.stream().filter(id -> id != reachableBrokerId).toList());
    cutLinks(
        REPLICA_IDS.stream().filter(id -> id != replicaId).toList(), List.of(reachableBrokerId));
  }

  private void cutLinks(List<Integer> brokerIds, List<Integer> otherBrokerIds) {
    brokerIds.forEach(id -> otherBrokerIds.forEach(otherId -> scenario.cutLink(id, otherId)));
  }

  private void assertOldLeaderRefusesRequests() {
    assertThat(scenario.startProduce(1, "refused").waitForResult().isSuccess()).isFalse();
    Outcome<Long> endOffset =
        scenario.callClient(
            callback -> scenario.client.readEndOffset(1, scenario.partition, callback));
    assertThat(endOffset.isSuccess()).isFalse();
  }
}
