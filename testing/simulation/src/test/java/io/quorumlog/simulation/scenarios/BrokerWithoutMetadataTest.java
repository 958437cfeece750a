package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.client.AdminRequests;
import java.io.IOException;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker loses its metadata directory, while the controllers lose nothing. */
class BrokerWithoutMetadataTest {
  private final Scenario scenario = new Scenario(Scenario.createBuilder().brokerCount(6));
  private final List<ClusterNode> controllers = scenario.cluster.getControllers();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void electsReplicaByCommitBoundIfOneBrokerLosesMetadata(boolean restartsControllers)
      throws IOException {
    var recovery = new RecoveryScenario(scenario);
    if (restartsControllers) {
      controllers.forEach(node -> node.getMachine().crash());
      scenario.startStoppedNodes();
      scenario.runForMillis(5000);
    }
    scenario.produceValues("first");
    scenario.runForMillis(5000);
    recovery.losePower(2, 3);
    recovery.waitForCommitBound();
    scenario.crashAndFence(1);
    new RecoveryScenario(scenario).deleteMetadata(3);

    scenario.startBrokers(3);
    new RecoveryScenario(scenario).waitUntilServingClients(3);
    scenario.startBrokers(2);

    scenario.waitForIsr(2, 3);
    assertThat(recovery.fetchValues(0)).containsExactly("first");
  }

  @Test
  void electsEligibleReplicaWithoutFormerMemberIfNoMetadataIsLost() {
    losePowerAfterBroker3HasLeftIsr();

    assertElectsLeaderWithoutBroker3();
  }

  @Test
  void electsEligibleReplicaWithoutFormerMemberIfOneBrokerLosesMetadata() throws IOException {
    losePowerAfterBroker3HasLeftIsr();
    new RecoveryScenario(scenario).deleteMetadata(1);

    assertElectsLeaderWithoutBroker3();
  }

  @Test
  void electsEligibleReplicaWithoutFormerMemberIfOneBrokerLosesMetadataInFullStop()
      throws IOException {
    losePowerAfterBroker3HasLeftIsr();
    controllers.forEach(controller -> controller.getMachine().losePower());
    new RecoveryScenario(scenario).deleteMetadata(1);
    controllers.forEach(scenario::startNode);

    assertElectsLeaderWithoutBroker3();
  }

  @Test
  void electsIntactReplicaIfOneBrokerLosesMetadataAndAnotherRestartsOnANewDisk()
      throws IOException {
    scenario.produceValues("first");
    scenario.runForMillis(5000);
    scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
    new RecoveryScenario(scenario).deleteMetadata(1);
    scenario.getDisk(2).wipe();
    scenario.cluster.getControllers().forEach(scenario::startNode);
    scenario.startBrokers(1, 2);
    scenario.runForMillis(10_000);
    scenario.getMachine(2).crash();

    scenario.startStoppedNodes();
    scenario.runForMillis(20_000);

    assertThat(scenario.getState().leaderId()).isIn(1, 3);
  }

  @Test
  void electsCompleteReplicaIfBrokerWithoutMetadataNeverCreatedItsLog() throws IOException {
    scenario.produceValues("first");
    scenario.crashAndFence(3);
    var partition = new TopicPartition("later", 0);
    CreatableTopic topic =
        new CreatableTopic()
            .setName(partition.topic())
            .setNumPartitions(-1)
            .setReplicationFactor((short) -1);
    topic.assignments().add(new CreatableReplicaAssignment().setBrokerIds(List.of(1, 2, 3)));
    new AdminRequests(scenario.client, 1).createTopic(topic, _ -> {});
    scenario.runForMillis(5000);
    assertThat(scenario.cluster.getLeaderId(partition)).isOne();
    scenario.cluster.getNodes().forEach(node -> node.getMachine().crash());
    new RecoveryScenario(scenario).deleteMetadata(3);
    controllers.forEach(scenario::startNode);
    scenario.startBrokers(3);
    scenario.runForMillis(10_000);

    scenario.startStoppedNodes();
    scenario.runForMillis(20_000);

    assertThat(scenario.cluster.getLeaderId(partition)).isIn(1, 2);
  }

  private void losePowerAfterBroker3HasLeftIsr() {
    var recovery = new RecoveryScenario(scenario);
    scenario.produceValues("first");
    recovery.crashAndForget(3);
    scenario.produceValues("second");
    scenario.runForMillis(5000);
    recovery.losePower(1, 2);
  }

  private void assertElectsLeaderWithoutBroker3() {
    scenario.startBrokers(1, 2);
    scenario.runForMillis(20_000);

    assertThat(scenario.getState().leaderId()).isIn(1, 2);
    assertThat(new RecoveryScenario(scenario).fetchValues(0)).containsExactly("first", "second");
  }
}
