package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.MetadataFootprint;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.client.AdminRequests;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.AlterClientQuotasRequestData;
import org.apache.kafka.common.message.AlterClientQuotasResponseData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsRequestData;
import org.apache.kafka.common.message.AlterPartitionReassignmentsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** The node with the smallest heap limits the metadata that clients can create. */
class MetadataHeapLimitTest {
  private static final long HEAP_BYTES = 8L << 20;

  private final Scenario scenario = new Scenario();

  @Test
  void refusesReplicasBeyondHeapOfTheirBroker() {
    restartWithSmallHeap(scenario.cluster.getBroker(4));

    assertThat(createTopic("wide", 3000, "")).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(createTopic("narrow", 10, "")).isEqualTo(Errors.NONE);
  }

  @Test
  void refusesTopicSettingsBeyondHeapOfStandbyController() {
    ClusterNode active = scenario.waitForActiveController();
    restartWithSmallHeap(
        scenario.cluster.getVoters().stream()
            .filter(node -> node.getId() != active.getId())
            .findFirst()
            .orElseThrow());
    String replicas =
        IntStream.range(0, 4000).mapToObj(index -> index + ":1").collect(Collectors.joining(","));

    assertRefusedAtLimit(
        index -> createTopic("topic-" + index, 1, replicas + ",0:" + (100 + index)));

    scenario.cluster.stopCheckingHistory();
    scenario.<String>callClient(
        callback -> new AdminRequests(scenario.client, 1).deleteTopic("topic-0", callback));
    assertThat(createTopic("replacement", 1, replicas)).isEqualTo(Errors.NONE);
  }

  @Test
  void refusesQuotasBeyondHeapOfFencedBroker() {
    restartWithSmallHeap(scenario.cluster.getBroker(4));
    scenario.crashAndFence(4);

    assertRefusedAtLimit(this::createQuotas);
  }

  @Test
  void keepsEmptyBrokerFencedWhoseHeapCannotHoldMetadata() {
    createMetadataBeyondSmallHeap();
    scenario.crashAndFence(5);

    restartEmptyWithSmallHeap(5);

    assertThat(scenario.cluster.isFenced(5)).isTrue();
  }

  @Test
  void admitsMetadataAfterExitOfEmptyBrokerWhoseHeapCannotHoldIt() {
    createMetadataBeyondSmallHeap();
    scenario.crashAndFence(5);

    restartEmptyWithSmallHeap(5);

    assertThat(createQuotas(100)).isEqualTo(Errors.NONE);
  }

  @Test
  void refusesAddedBrokerWhoseHeapCannotHoldMetadata() {
    createMetadataBeyondSmallHeap();
    scenario.crashAndFence(5);
    new RecoveryScenario(scenario).confirmStoppedAndUnregister(5);

    restartEmptyWithSmallHeap(5);

    assertThat(scenario.cluster.getImage().getBroker(5)).isNull();
    assertThat(createQuotas(100)).isEqualTo(Errors.NONE);
  }

  @Test
  void admitsTopicSettingWhileReplicasExceedHeap() {
    assertThat(createTopic("wide", 3000, "")).isEqualTo(Errors.NONE);
    restartWithSmallHeap(scenario.cluster.getBroker(4));
    assertThat(createTopic("narrow", 1, "")).isEqualTo(Errors.POLICY_VIOLATION);

    configureWideTopic("min.insync.replicas", "1");

    assertThat(scenario.cluster.getImage().getTopic("wide").getConfig().minInSyncReplicas())
        .isEqualTo(1);
  }

  @Test
  void refusesReassignmentBeyondHeapOfReceiver() {
    restartWithSmallHeap(scenario.cluster.getBroker(4));
    var topic =
        new CreateTopicsRequestData.CreatableTopic()
            .setName("wide")
            .setNumPartitions(-1)
            .setReplicationFactor((short) -1);
    var moves = new AlterPartitionReassignmentsRequestData.ReassignableTopic().setName("wide");
    for (int index = 0; index < 3000; index++) {
      topic
          .assignments()
          .add(
              new CreateTopicsRequestData.CreatableReplicaAssignment()
                  .setPartitionIndex(index)
                  .setBrokerIds(List.of(1)));
      moves
          .partitions()
          .add(
              new AlterPartitionReassignmentsRequestData.ReassignablePartition()
                  .setPartitionIndex(index)
                  .setReplicas(List.of(4)));
    }
    createTopic(topic).maybeThrow();
    var request = new AlterPartitionReassignmentsRequestData().setTopics(List.of(moves));

    scenario.<AlterPartitionReassignmentsResponseData>callClient(
        callback ->
            scenario.client.sendRequest(
                1, request, 0, AlterPartitionReassignmentsResponseData.class, callback));
    scenario.runForMillis(1000);

    var moved = scenario.cluster.getImage().getTopic("wide");
    int replicaCount =
        (int) IntStream.range(0, 3000).filter(index -> moved.hasReplica(index, 4)).count();
    assertThat(MemoryBudget.computeStoredStateBytes(replicaCount, 0))
        .isBetween(HEAP_BYTES / 2, MemoryBudget.computeStoredStateLimit(HEAP_BYTES));

    String throttledReplicas =
        IntStream.range(0, 100).mapToObj(index -> index + ":1").collect(Collectors.joining(","));
    // The metadata holds the response with the refusals until the broker's next change.
    configureWideTopic("min.insync.replicas", "1");
    configureWideTopic("leader.replication.throttled.replicas", throttledReplicas);
    assertThat(
            scenario.cluster.getImage().getTopic("wide").getConfig().throttledLeaders().replicas())
        .hasSize(100);
  }

  private void configureWideTopic(String key, String value) {
    scenario.<IncrementalAlterConfigsResponseData>callClient(
        callback ->
            new AdminRequests(scenario.client, 1)
                .changeConfig(
                    new ConfigResource(ConfigResource.Type.TOPIC, "wide"), key, value, callback));
  }

  private void createMetadataBeyondSmallHeap() {
    for (int index = 0;
        MetadataFootprint.estimateImage(scenario.cluster.getImage()) < HEAP_BYTES;
        index++) {
      createQuotas(index).maybeThrow();
    }
  }

  private void restartEmptyWithSmallHeap(int brokerId) {
    scenario.getDisk(brokerId).wipe();
    String advice = "give node.id=%d more memory".formatted(brokerId);
    scenario.simulator.allowHalts(
        halt -> String.valueOf(halt.cause().getMessage()).endsWith(advice));
    restartWithSmallHeap(scenario.cluster.getBroker(brokerId));
  }

  private void restartWithSmallHeap(ClusterNode node) {
    node.getMachine().crash();
    node.getMachine().setMemoryBudget(new MemoryBudget(HEAP_BYTES, 128L << 20));
    node.start();
    scenario.runForMillis(5000);
  }

  private void assertRefusedAtLimit(IntFunction<Errors> request) {
    Errors error = Errors.NONE;
    for (int index = 0; index < 30 && error == Errors.NONE; index++) {
      error = request.apply(index);
    }
    assertThat(error).isEqualTo(Errors.POLICY_VIOLATION);
    assertThat(MetadataFootprint.estimateImage(scenario.cluster.getImage()))
        .isBetween(HEAP_BYTES * 4 / 8, HEAP_BYTES * 6 / 8);
  }

  private Errors createTopic(String name, int partitionCount, String throttledReplicas) {
    var topic =
        new CreateTopicsRequestData.CreatableTopic()
            .setName(name)
            .setNumPartitions(partitionCount)
            .setReplicationFactor((short) 5);
    topic
        .configs()
        .add(
            new CreateTopicsRequestData.CreatableTopicConfig()
                .setName("leader.replication.throttled.replicas")
                .setValue(throttledReplicas));
    return createTopic(topic);
  }

  private Errors createTopic(CreateTopicsRequestData.CreatableTopic topic) {
    var request = new CreateTopicsRequestData();
    request.topics().add(topic);
    var outcome =
        scenario.<CreateTopicsResponseData>callClient(
            callback ->
                scenario.client.sendRequest(
                    1, request, 7, CreateTopicsResponseData.class, callback));
    return Errors.forCode(outcome.getResult().topics().find(topic.name()).errorCode());
  }

  private Errors createQuotas(int requestIndex) {
    var request = new AlterClientQuotasRequestData();
    for (int index = 0; index < 200; index++) {
      request
          .entries()
          .add(
              new AlterClientQuotasRequestData.EntryData()
                  .setEntity(
                      List.of(
                          new AlterClientQuotasRequestData.EntityData()
                              .setEntityType("client-id")
                              .setEntityName(requestIndex + "x".repeat(200) + index)))
                  .setOps(
                      List.of(
                          new AlterClientQuotasRequestData.OpData()
                              .setKey("producer_byte_rate")
                              .setValue(1000))));
    }
    var outcome =
        scenario.<AlterClientQuotasResponseData>callClient(
            callback ->
                scenario.client.sendRequest(
                    1, request, 1, AlterClientQuotasResponseData.class, callback));
    return Errors.forCode(outcome.getResult().entries().getLast().errorCode());
  }
}
