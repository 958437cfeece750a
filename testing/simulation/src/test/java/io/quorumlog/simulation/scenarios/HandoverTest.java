package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.TopicDeletions;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.client.AdminRequests;
import java.util.List;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A name or a partition is needed elsewhere while its replicas reach no other node. */
class HandoverTest {
  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder()
              .voterCount(3)
              .setting("metadata.log.max.entries.between.snapshots", 200)
              .setting("offsets.topic.replication.factor", 5));
  private final RecoveryScenario recovery = new RecoveryScenario(scenario);
  private final AdminRequests admin = new AdminRequests(scenario.client, 4);

  @Test
  void releasesNameOnceTheOldReplicasReconnect() {
    isolateIsr();
    deleteTopic("orders");
    assertThat(createTopic("orders")).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(createTopic("other")).isEqualTo(Errors.NONE);

    scenario.network.heal();
    scenario.waitUntilConverged();

    assertThat(createTopic("orders")).isEqualTo(Errors.NONE);
    assertThat(scenario.cluster.getImage().getHandovers().reservationsByName()).isEmpty();
  }

  @Test
  void keepsReservationThroughUnregistrationLaterDeletionsAndControllerRestarts() {
    isolateIsr();
    deleteTopic("orders");
    recovery.unregisterBroker(1);
    recovery.unregisterBroker(2);
    for (int index = 0; index <= TopicDeletions.MAX_DELETION_COUNT; index++) {
      assertThat(createTopic("temporary-" + index)).isEqualTo(Errors.NONE);
      deleteTopic("temporary-" + index);
    }
    for (ClusterNode controller : scenario.cluster.getControllers()) {
      controller.getMachine().crash();
      scenario.startNode(controller);
      scenario.runForMillis(2000);
    }
    assertThat(scenario.cluster.getImage().getHandovers().reservationsByName())
        .containsOnlyKeys("orders");
    assertThat(createTopic("orders")).isEqualTo(Errors.POLICY_VIOLATION);

    stopAndConfirm(2);

    assertThat(createTopic("orders")).isEqualTo(Errors.NONE);
    assertThat(scenario.startProduce(1, "refused").waitForResult().isSuccess()).isFalse();
  }

  @Test
  void reservesNameWhoseReplicasWereUnregisteredBeforeTheDeletion() {
    isolateIsr();
    recovery.unregisterBroker(1);
    recovery.unregisterBroker(2);
    deleteTopic("orders");
    assertThat(createTopic("orders")).isEqualTo(Errors.POLICY_VIOLATION);

    stopAndConfirm(1);
    stopAndConfirm(2);

    assertThat(createTopic("orders")).isEqualTo(Errors.NONE);
  }

  @Test
  void electsOutsideUnregisteredIsrOnlyAfterConfirmation() {
    isolateIsr();
    recovery.unregisterBroker(1);
    recovery.unregisterBroker(2);
    assertThat(scenario.electUncleanLeaders())
        .containsExactly(Errors.ELIGIBLE_LEADERS_NOT_AVAILABLE);

    stopAndConfirm(1);
    stopAndConfirm(2);

    assertThat(scenario.electUncleanLeaders()).containsExactly(Errors.NONE);
    assertThat(scenario.waitForLeader()).isEqualTo(3);
  }

  @Test
  void dropsConfirmationWhenTheBrokerRestarts() {
    for (int brokerId : List.of(1, 2)) {
      scenario.crashAndFence(brokerId);
      assertThat(confirmStopped(brokerId)).isEqualTo(Errors.NONE);
      scenario.startBrokers(brokerId);
      scenario.waitUntilConverged();
    }
    isolateIsr();
    deleteTopic("orders");

    assertThat(createTopic("orders")).isEqualTo(Errors.POLICY_VIOLATION);
  }

  @Test
  void refusesConfirmationOfActiveOrUnknownBroker() {
    assertThat(confirmStopped(1)).isEqualTo(Errors.INVALID_REQUEST);
    assertThat(confirmStopped(77)).isEqualTo(Errors.BROKER_ID_NOT_REGISTERED);
  }

  /** Leaves brokers 1 and 2 fenced and running as the whole ISR, and broker 3 active. */
  private void isolateIsr() {
    recovery.crashAndForget(3);
    scenario.runForMillis(3500);
    scenario.network.partition(
        List.of(scenario.getMachine(1), scenario.getMachine(2)),
        scenario.cluster.getNodes().stream()
            .filter(node -> node.getId() > 2)
            .map(ClusterNode::getMachine)
            .toList());
    scenario.startBrokers(3);
    scenario.cluster.waitUntil(
        "only brokers 1 and 2 are fenced",
        () ->
            scenario.cluster.isFenced(1)
                && scenario.cluster.isFenced(2)
                && !scenario.cluster.isFenced(3));
    scenario.runForMillis(1000);
  }

  private void stopAndConfirm(int brokerId) {
    scenario.getMachine(brokerId).crash();
    assertThat(confirmStopped(brokerId)).isEqualTo(Errors.NONE);
  }

  private Errors confirmStopped(int brokerId) {
    return scenario
        .<IncrementalAlterConfigsResponseData>callClient(
            callback -> admin.confirmStopped(brokerId, callback))
        .error();
  }

  private void deleteTopic(String name) {
    // The history's checkers identify a topic by its name.
    scenario.cluster.stopCheckingHistory();
    assertThat(scenario.<String>callClient(callback -> admin.deleteTopic(name, callback)).error())
        .isEqualTo(Errors.NONE);
  }

  private Errors createTopic(String name) {
    var topic =
        new CreatableTopic().setName(name).setNumPartitions(1).setReplicationFactor((short) 2);
    return scenario.<String>callClient(callback -> admin.createTopic(topic, callback)).error();
  }
}
