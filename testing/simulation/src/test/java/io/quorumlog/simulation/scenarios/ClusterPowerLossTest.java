package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.broker.BrokerNode;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.simulation.ClusterNode;
import java.time.Duration;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The work after a power loss of all machines follows the number of brokers, not of partitions.
 * {@code -Dscenario.brokers=48} gives 24,000 partitions.
 */
class ClusterPowerLossTest {
  private static final int BROKER_COUNT = Integer.getInteger("scenario.brokers", 6);
  private static final int PARTITIONS_PER_BROKER = 500;
  private static final long MAX_ENTRIES_PER_BROKER = 5;

  private final Scenario scenario =
      new Scenario(Scenario.createBuilder().brokerCount(BROKER_COUNT).rackCount(3));

  @BeforeEach
  void losePower() {
    for (int index = 0; index < BROKER_COUNT; index++) {
      scenario.cluster.createTopic(
          new CreatableTopic()
              .setName("topic-" + index)
              .setNumPartitions(PARTITIONS_PER_BROKER)
              .setReplicationFactor((short) 3));
    }
    scenario.waitUntilConverged();
    scenario.runForMillis(1000);
    scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
  }

  @Test
  void becomesWritableOncePowerReturns() {
    assertBecomesWritable(scenario::startStoppedNodes);
  }

  @Test
  void becomesWritableOnceOperatorGoesOnWithoutOneBroker() {
    ClusterNode missing = scenario.cluster.getBroker(1);
    scenario.cluster.getNodes().stream()
        .filter(node -> !node.equals(missing))
        .forEach(scenario::startNode);
    scenario.runForMillis(10_000);
    new RecoveryScenario(scenario).confirmStopped(missing.getId());

    assertBecomesWritable(
        () -> assertThat(scenario.electUncleanLeaders()).containsOnly(Errors.NONE));
  }

  private void assertBecomesWritable(Runnable trigger) {
    long startNanos = scenario.simulator.getNanos();
    long startOffset = scenario.cluster.getImage().getEndOffset();
    trigger.run();
    while (!isWritable()) {
      scenario.runForMillis(10);
      assertThat(Duration.ofNanos(scenario.simulator.getNanos() - startNanos))
          .isLessThan(Duration.ofSeconds(5));
    }
    assertThat(scenario.cluster.getImage().getEndOffset() - startOffset)
        .as("metadata entries")
        .isLessThan(MAX_ENTRIES_PER_BROKER * BROKER_COUNT);
  }

  private boolean isWritable() {
    ClusterImage image = scenario.cluster.getImage();
    for (TopicImage topic : image.getTopics()) {
      for (int index = 0; index < topic.getPartitionCount(); index++) {
        PartitionState state = topic.getPartition(index);
        if (Integer.bitCount(state.isrMask()) < 2
            || state.elrMask() != 0
            || !isServing(state.leaderId())) {
          return false;
        }
      }
    }
    return image.getPartitionCount() >= BROKER_COUNT * PARTITIONS_PER_BROKER;
  }

  /** The image still names the leaders from before the power loss until they have registered. */
  private boolean isServing(int brokerId) {
    BrokerNode broker = scenario.cluster.getBroker(brokerId).findBrokerNode();
    return broker != null && broker.isServingClients();
  }
}
