package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.MetadataSnapshots;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.junit.jupiter.api.Test;

/** Snapshots and restarts that have left nodes with different metadata in other systems. */
class MetadataReplayTest {
  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder().setting("metadata.log.max.entries.between.snapshots", 4));

  /** The snapshot has no user topic left, and every controller restarts from one (KAFKA-13357). */
  @Test
  void replacesAllStateBySnapshotAndReissuesNoProducerId() {
    List<Long> producerIds = new ArrayList<>(createProducerIds());
    scenario.produceValues("deleted");
    ClusterNode lagging = scenario.cluster.getBroker(3);
    scenario.cluster.isolateNode(lagging);
    assertThat(deleteTopic("orders").isSuccess()).isTrue();
    for (String topicName : Scenario.createValues("temporary", 10)) {
      assertThat(createTopic(topicName).isSuccess()).isTrue();
      assertThat(deleteTopic(topicName).isSuccess()).isTrue();
    }
    scenario.runForMillis(3000);
    assertThat(lagging.getImage().getTopic("orders")).isNotNull();
    long installedCount = scenario.getEventCount("raft.snapshot_installed");

    scenario.network.heal();
    scenario.waitUntilConverged();

    assertThat(scenario.getEventCount("raft.snapshot_installed")).isGreaterThan(installedCount);
    assertThat(lagging.getImage().getTopics())
        .extracting(TopicImage::getName)
        .containsExactly(TopicImage.OFFSETS_TOPIC_NAME);
    assertThat(scenario.getEventCount("replication.log_deleted")).isGreaterThanOrEqualTo(3);

    scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();
    producerIds.addAll(createProducerIds());
    assertThat(producerIds).hasSize(10).doesNotHaveDuplicates();
  }

  /**
   * Power fails between any two disk operations of applying entries and writing snapshots (etcd
   * issue 13766).
   */
  @Test
  void skipsNoEntryAfterPowerLossAtAnyDiskOperation() {
    int topicCount = 0;
    for (int operationCount = 0; operationCount < 30; operationCount++) {
      List<ClusterNode> victims =
          List.of(scenario.waitForActiveController(), scenario.cluster.getBroker(5));
      for (ClusterNode victim : victims) {
        victim
            .getMachine()
            .getDisk()
            .interruptOperation(operationCount, victim.getMachine()::losePower);
      }
      while (victims.stream().anyMatch(victim -> victim.getMachine().isRunning())) {
        createTopic("topic-" + topicCount++);
      }
      scenario.startStoppedNodes();
      scenario.waitUntilConverged();

      assertThat(victims)
          .extracting(victim -> MetadataSnapshots.encode(victim.getImage()))
          .containsOnly(MetadataSnapshots.encode(scenario.cluster.getBroker(1).getImage()));
    }
    assertThat(scenario.getEventCount("raft.snapshot_written")).isPositive();
    assertThat(scenario.getEventCount("raft.log_damaged")).isZero();
  }

  private List<Long> createProducerIds() {
    return scenario.cluster.getBrokers().stream()
        .map(
            broker ->
                scenario
                    .<Long>callClient(
                        callback -> scenario.client.createProducerId(broker.getId(), callback))
                    .getResult())
        .toList();
  }

  private Outcome<String> createTopic(String topicName) {
    var topic =
        new CreateTopicsRequestData.CreatableTopic()
            .setName(topicName)
            .setNumPartitions(1)
            .setReplicationFactor((short) 3);
    return scenario.callClient(
        callback -> new AdminRequests(scenario.client, 4).createTopic(topic, callback));
  }

  private Outcome<String> deleteTopic(String topicName) {
    return scenario.callClient(
        callback -> new AdminRequests(scenario.client, 4).deleteTopic(topicName, callback));
  }
}
