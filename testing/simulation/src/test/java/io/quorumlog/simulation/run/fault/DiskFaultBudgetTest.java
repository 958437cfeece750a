package io.quorumlog.simulation.run.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.PartitionState;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.run.plan.RunPlan;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Broker 3 has crashed, and its fencing is in the log but cannot commit yet. */
class DiskFaultBudgetTest {
  private final SimulatedCluster cluster = SimulatedCluster.builder().seed(1).build();
  private final TopicPartition partition = cluster.createPartition("orders", List.of(1, 2, 3));
  private final DiskFaultBudget budget =
      new DiskFaultBudget(
          cluster,
          new RunPlan(3, 0, 3, 3, 0, 1, 1, 3, 2, false),
          cluster.getSimulator().createRandom());

  @BeforeEach
  void startFencing() {
    cluster.getSimulator().runFor(Duration.ofSeconds(4));
    for (ClusterNode controller : cluster.getControllers()) {
      controller
          .getMachine()
          .getDisk()
          .setSyncLatency(Duration.ofMillis(50), Duration.ofMillis(51));
    }
    cluster.getBroker(3).getMachine().crash();
    cluster.waitUntil(
        "the fencing is decided",
        () -> cluster.getSimulator().getEventCount("controller.broker_fenced") == 1);
    assertThat(cluster.getState(partition).isInSync(3)).isTrue();
  }

  @Test
  void countsNoReplicaAsIntactWhoseFencingIsDecided() {
    assertThat(budget.mayLoseData(cluster.getBroker(1))).isTrue();
    budget.recordDataLoss(cluster.getBroker(1));

    assertThat(budget.mayLoseData(cluster.getBroker(2))).isFalse();
  }

  /** No controller can know that brokers 1 and 2 have committed nothing without broker 3. */
  @Test
  void partitionNeedsOperatorIfBothRemainingMembersLoseTheirData() {
    for (int brokerId : List.of(1, 2)) {
      cluster.getBroker(brokerId).getMachine().losePower();
      cluster.getBroker(brokerId).getMachine().getDisk().wipe();
    }
    cluster.getBrokers().forEach(ClusterNode::start);
    cluster.getSimulator().runFor(Duration.ofSeconds(20));

    PartitionState state = cluster.getState(partition);
    assertThat(state.leaderId()).isEqualTo(PartitionState.NO_LEADER);
    assertThat(state.selectReplicas(state.getFormerMemberMask())).containsExactly(3);
  }
}
