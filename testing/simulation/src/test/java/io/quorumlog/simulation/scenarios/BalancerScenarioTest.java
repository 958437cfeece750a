package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.controller.ControllerNode;
import io.quorumlog.controller.balancer.BalancerStatus;
import io.quorumlog.controller.balancer.BalancerStatus.State;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.ProducerBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.junit.jupiter.api.Test;

/** Three of six brokers hold all partitions of a busy topic, and one of them leads them all. */
class BalancerScenarioTest {
  private static final int PARTITION_COUNT = 12;

  /** A follower's cost relative to a leader's, at this test's traffic. */
  private static final double FOLLOWER_LOAD = 0.6;

  /** No broker may stay above 135% of the mean (docs/placement.md). The initial layout has 273%. */
  private static final double MAX_PEAK_TO_MEAN_LOAD = 1.35;

  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder()
              .brokerCount(6)
              .setting("leader.failback.delay.ms", 100)
              .setting("load.report.interval.ms", 500)
              .setting("balancer.min.load.micros", 1));
  private final Map<TopicPartition, List<String>> acknowledgedValues = new HashMap<>();
  private int valueCount;

  @Test
  void spreadsAHotTopicAcrossAControllerFailoverAndLosesNoRecord() {
    List<TopicPartition> partitions = createHotTopic("automatic");

    produceUntil(partitions, () -> scenario.getEventCount("controller.balancer_moves_started") > 0);
    scenario.waitForActiveController().getMachine().crash();
    produceUntil(
        partitions,
        () ->
            computePeakToMeanLoad(partitions) <= MAX_PEAK_TO_MEAN_LOAD
                && getStatus().state() == State.BALANCED);

    assertThat(getStatus().recentChanges())
        .isNotEmpty()
        .allMatch(change -> change.explanation().contains("of its share"));
    long batchCount = scenario.getEventCount("controller.balancer_moves_started");
    produceFor(partitions, 10);
    assertThat(scenario.getEventCount("controller.balancer_moves_started")).isEqualTo(batchCount);
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    acknowledgedValues.forEach(
        (partition, values) ->
            assertThat(scenario.cluster.readCommittedValues(partition))
                .containsSubsequence(values));
  }

  @Test
  void leavesAnExplicitAssignmentAlone() {
    List<TopicPartition> partitions = createHotTopic("inferred");

    produceFor(partitions, 8);

    assertThat(scenario.getEventCount("controller.balancer_moves_started")).isZero();
  }

  @Test
  void waitsWhileABrokerIsDown() {
    List<TopicPartition> partitions = createHotTopic("automatic");
    scenario.crashAndFence(3);

    produceFor(partitions, 8);

    assertThat(scenario.getEventCount("controller.balancer_moves_started")).isZero();
    assertThat(getStatus().detail()).contains("broker 3 is down");
    scenario.startStoppedNodes();
    produceUntil(partitions, () -> countLeaders(partitions) > 1);
  }

  private List<TopicPartition> createHotTopic(String placementMode) {
    var topic =
        new CreatableTopic().setName("hot").setNumPartitions(-1).setReplicationFactor((short) -1);
    topic
        .configs()
        .add(new CreatableTopicConfig().setName("placement.mode").setValue(placementMode));
    for (int index = 0; index < PARTITION_COUNT; index++) {
      topic
          .assignments()
          .add(
              new CreatableReplicaAssignment()
                  .setPartitionIndex(index)
                  .setBrokerIds(List.of(1, 2, 3)));
    }
    return scenario.cluster.createTopic(topic);
  }

  private void produceFor(List<TopicPartition> partitions, int durationSeconds) {
    long endNanos = scenario.simulator.getNanos() + TimeUnit.SECONDS.toNanos(durationSeconds);
    produceUntil(partitions, () -> scenario.simulator.getNanos() >= endNanos);
  }

  /** Sends 20 records per second to each partition, for at most a minute. */
  private void produceUntil(List<TopicPartition> partitions, BooleanSupplier condition) {
    for (int round = 0; !condition.getAsBoolean(); round++) {
      assertThat(round).as("rounds until the condition holds; %s", getStatus()).isLessThan(1200);
      for (TopicPartition partition : partitions) {
        String value = "value-" + valueCount++;
        scenario.client.produceBatch(
            scenario.cluster.getLeaderId(partition),
            new ProducerBatch(partition, List.of(value), 0, Acks.ALL, null),
            false,
            outcome -> {
              if (outcome.isSuccess()) {
                acknowledgedValues.computeIfAbsent(partition, _ -> new ArrayList<>()).add(value);
              }
            });
      }
      scenario.runForMillis(50);
    }
  }

  /** Derives the loads from the layout alone, because all partitions have the same traffic. */
  private double computePeakToMeanLoad(List<TopicPartition> partitions) {
    double[] loads = new double[scenario.cluster.getBrokers().size()];
    for (TopicPartition partition : partitions) {
      PartitionState state = scenario.cluster.getState(partition);
      for (int brokerId : state.replicas()) {
        loads[brokerId - 1] += brokerId == state.leaderId() ? 1 : FOLLOWER_LOAD;
      }
    }
    DoubleSummaryStatistics statistics = Arrays.stream(loads).summaryStatistics();
    return statistics.getMax() / statistics.getAverage();
  }

  private long countLeaders(List<TopicPartition> partitions) {
    return partitions.stream().map(scenario.cluster::getLeaderId).distinct().count();
  }

  private BalancerStatus getStatus() {
    return ((ControllerNode) scenario.waitForActiveController().getNode())
        .getBalancer()
        .getStatus();
  }
}
