package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.ProducerBatch;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.junit.jupiter.api.Test;

/** A second broker fails while the first one copies the backlogs of many partitions. */
class CatchUpOrderTest {
  private static final int WRITABLE_PARTITION_COUNT = 200;
  private static final int BATCH_COUNT = 20;

  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder()
              .setting("replica.chunk.bytes", 2000)
              .setting("replica.window.bytes", 8192));

  @Test
  void copiesPartitionBelowMinIsrBeforeWritableOnes() {
    List<TopicPartition> writablePartitions = createPartitions(List.of(1, 3, 4));
    scenario.getMachine(3).losePower();
    scenario.runForMillis(3000);
    scenario.produceValues(Scenario.createValues("value", BATCH_COUNT));
    writablePartitions.forEach(this::produceBacklog);
    scenario.network.setDelay(Duration.ofMillis(5), Duration.ofMillis(5));
    scenario.startBrokers(3);
    scenario.waitForReplica(3);
    scenario.cluster.waitUntil(
        "the catch-up has started", () -> scenario.getLog(3).getEndOffset() > 0);

    scenario.crashAndFence(2);
    scenario.waitForIsr(1);
    long stallMillis = 0;
    while (!scenario.getState().isInSync(3) && stallMillis < 120_000) {
      scenario.runForMillis(100);
      stallMillis += 100;
    }

    assertThat(stallMillis).isLessThan(2000);
    scenario.produceValues("resumed");
  }

  private List<TopicPartition> createPartitions(List<Integer> replicaIds) {
    CreatableTopic topic =
        new CreatableTopic()
            .setName("writable")
            .setNumPartitions(-1)
            .setReplicationFactor((short) -1);
    for (int index = 0; index < WRITABLE_PARTITION_COUNT; index++) {
      topic
          .assignments()
          .add(new CreatableReplicaAssignment().setPartitionIndex(index).setBrokerIds(replicaIds));
    }
    return scenario.cluster.createTopic(topic);
  }

  private void produceBacklog(TopicPartition partition) {
    for (String value : Scenario.createValues(partition.toString(), BATCH_COUNT)) {
      var batch = new ProducerBatch(partition, List.of(value), 500, Acks.ALL, null);
      assertThat(scenario.startProduce(1, batch, false).waitForResult().isSuccess()).isTrue();
    }
  }
}
