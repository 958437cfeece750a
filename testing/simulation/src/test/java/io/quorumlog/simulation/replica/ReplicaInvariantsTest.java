package io.quorumlog.simulation.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.common.PartitionId;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.ProducerBatch;
import io.quorumlog.storage.PartitionLog;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Puts replicas into states that the protocol forbids, by writing to their logs directly. */
final class ReplicaInvariantsTest {
  private final SimulatedCluster cluster = SimulatedCluster.builder().seed(5).build();
  private final TopicPartition partition = cluster.createPartition("orders", List.of(1, 2, 3));

  ReplicaInvariantsTest() {
    ReplicaInvariants.install(cluster);
  }

  @Test
  void acceptsFailover() {
    assertThat(cluster.produceRecord(1, partition, "first", Acks.ALL).isSuccess()).isTrue();
    cluster.getBroker(1).getMachine().losePower();

    assertThat(cluster.readCommittedValues(partition)).containsExactly("first");
  }

  @Test
  void rejectsCommitThatIsrMemberHasNotReceived() {
    cluster.isolateNode(cluster.getBroker(3));
    startWrite();
    cluster.getSimulator().runFor(Duration.ofMillis(20));

    getLog(1).advanceHighWatermark(1);

    assertRunFails("broker 3 has endOffset=0");
  }

  @Test
  void rejectsCommitThatIsrMemberHasNotSynced() {
    cluster.getBroker(3).getMachine().getDisk().setStalled(true);
    startWrite();
    cluster.getSimulator().runFor(Duration.ofMillis(20));

    getLog(1).advanceHighWatermark(1);

    assertRunFails("broker 3 has synced only to offset 0");
  }

  @Test
  void rejectsIsrMemberThatHasNotCaughtUpToTheCommitEpoch() {
    cluster.getBroker(1).getMachine().crash();
    cluster.waitUntil("broker 2 leads", () -> cluster.getLeaderId(partition) == 2);
    cluster.getSimulator().runFor(Duration.ofMillis(100));
    getLog(3).resetTo(0);

    assertThatThrownBy(() -> cluster.produceRecord(2, partition, "first", Acks.ALL))
        .hasMessageContaining("broker 3 has synced only caughtUpEpoch=-1");
  }

  private void startWrite() {
    cluster
        .createClient(Duration.ofSeconds(1))
        .produceBatch(
            1, new ProducerBatch(partition, List.of("first"), 0, Acks.ALL, null), false, _ -> {});
    cluster.waitUntil("the leader has appended", () -> getLog(1).getEndOffset() == 1);
  }

  private PartitionLog getLog(int brokerId) {
    TopicImage topic = Objects.requireNonNull(cluster.getImage().getTopic(partition.topic()));
    return Objects.requireNonNull(cluster.getBroker(brokerId).findBrokerNode())
        .getLogStore()
        .openLog(new PartitionId(topic.getId(), 0));
  }

  private void assertRunFails(String expectedMessage) {
    assertThatThrownBy(() -> cluster.getSimulator().runFor(Duration.ofMillis(100)))
        .hasMessageContaining(expectedMessage);
  }
}
