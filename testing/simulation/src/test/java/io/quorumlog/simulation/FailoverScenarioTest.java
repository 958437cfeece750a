package io.quorumlog.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.PartitionState;
import io.quorumlog.simulated.SimulatedMachine;
import io.quorumlog.simulated.UnsyncedSurvival;
import io.quorumlog.simulation.client.Acks;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FailoverScenarioTest {
  private final SimulatedCluster cluster =
      SimulatedCluster.builder().seed(41).voterCount(5).brokerCount(3).build();
  private final TopicPartition partition = cluster.createPartition("orders", List.of(1, 2, 3));

  @BeforeEach
  void produceFirstRecord() {
    assertThat(cluster.produceRecord(1, partition, "order-1", Acks.ALL).isSuccess()).isTrue();
  }

  @Test
  void refusesWritesOnAnIsolatedLeader() {
    cluster.isolateNode(cluster.getBroker(1));
    cluster.waitUntil("the old leader is fenced", () -> cluster.isFenced(1));
    cluster.waitUntil("another broker leads", () -> cluster.hasLeaderOtherThan(partition, 1));

    assertThat(cluster.produceRecord(1, partition, "order-2", Acks.LEADER).isSuccess()).isFalse();
    assertThat(cluster.readCommittedValues(partition)).containsExactly("order-1");
  }

  @Test
  void refusesWritesOnALeaderThatResumesAfterItsReplacement() {
    SimulatedMachine oldLeader = cluster.getBroker(1).getMachine();
    oldLeader.pause();
    cluster.waitUntil("another broker leads", () -> cluster.hasLeaderOtherThan(partition, 1));
    cluster.getSimulator().schedule(Duration.ofMillis(100), oldLeader::resume);

    assertThat(cluster.produceRecord(1, partition, "order-2", Acks.LEADER).isSuccess()).isFalse();
    assertThat(cluster.readCommittedValues(partition)).containsExactly("order-1");
  }

  @Test
  void keepsServingWithoutAControllerMajority() {
    cluster
        .getControllers()
        .subList(0, 3)
        .forEach(controller -> controller.getMachine().losePower());
    cluster.getSimulator().runFor(Duration.ofSeconds(30));

    assertThat(cluster.produceRecord(1, partition, "order-2", Acks.ALL).isSuccess()).isTrue();
    assertThat(cluster.readCommittedValues(partition)).containsExactly("order-1", "order-2");
  }

  @Test
  void replacesASilentControllerWithinOneSecondWithoutMovingLeaders() {
    PartitionState stateBefore = cluster.getState(partition);
    cluster.getControllers().stream()
        .filter(ClusterNode::isActiveController)
        .forEach(active -> active.getMachine().losePower());

    cluster
        .getSimulator()
        .waitUntil(
            "another controller is active",
            Duration.ofSeconds(1),
            () -> cluster.getControllers().stream().anyMatch(ClusterNode::isActiveController));
    cluster.getSimulator().runFor(Duration.ofSeconds(5));

    assertThat(cluster.getState(partition)).isEqualTo(stateBefore);
  }

  @Test
  void keepsAcknowledgedRecordsWhenAllNodesLosePowerAndTheLeaderItsDisk() {
    cluster.getNodes().forEach(node -> node.getMachine().losePower(UnsyncedSurvival.NONE));
    cluster.getBroker(1).getMachine().getDisk().wipe();

    cluster.getNodes().forEach(ClusterNode::start);
    cluster.waitUntilConverged();

    assertThat(cluster.readCommittedValues(partition)).containsExactly("order-1");
  }
}
