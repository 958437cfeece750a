package io.quorumlog.broker.admin;

import static io.quorumlog.broker.admin.AdminApisFixture.ORDERS_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.protocol.KafkaUuids;
import io.quorumlog.protocol.admin.AdminRequest.DeleteTopics;
import io.quorumlog.protocol.admin.AdminRequest.GrowTopics;
import io.quorumlog.protocol.admin.AdminRequest.TopicGrowth;
import io.quorumlog.protocol.admin.TopicResult;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.message.CreatePartitionsRequestData;
import org.apache.kafka.common.message.CreatePartitionsRequestData.CreatePartitionsTopic;
import org.apache.kafka.common.message.CreatePartitionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Creation, growth and deletion of topics, at every advertised version. */
class TopicApisTest {
  private final AdminApisFixture broker = new AdminApisFixture(Map.of());

  @Test
  void refusesDeletionIfDisabled() {
    var disabled = new AdminApisFixture(Map.of("delete.topic.enable", "false"));
    for (int version : disabled.listVersions(ApiKeys.DELETE_TOPICS)) {
      var request =
          version < 6
              ? new DeleteTopicsRequestData().setTopicNames(List.of("orders"))
              : new DeleteTopicsRequestData()
                  .setTopics(
                      List.of(new DeleteTopicsRequestData.DeleteTopicState().setName("orders")));
      assertThat(
              disabled
                  .sendRequest(request, version, DeleteTopicsResponseData.class)
                  .responses()
                  .find("orders")
                  .errorCode())
          .isEqualTo(
              (version < 3 ? Errors.INVALID_REQUEST : Errors.TOPIC_DELETION_DISABLED).code());
    }
    assertThat(disabled.forwardedRequests).isEmpty();
  }

  @Test
  void createsTopics() {
    broker.controller =
        _ ->
            new TopicResult(
                (short) 0, null, new TopicResult.CreatedTopic(new UUID(7, 7), 4, 3, Map.of()));
    var request = new CreateTopicsRequestData();
    var withGap = new CreatableTopic().setName("gap");
    withGap
        .assignments()
        .add(new CreatableReplicaAssignment().setPartitionIndex(1).setBrokerIds(List.of(1)));
    request.topics().add(withGap);
    request
        .topics()
        .add(
            new CreatableTopic()
                .setName("new")
                .setNumPartitions(-1)
                .setReplicationFactor((short) -1));

    for (int version : broker.listVersions(ApiKeys.CREATE_TOPICS)) {
      var topics = broker.sendRequest(request, version, CreateTopicsResponseData.class).topics();
      assertThat(topics)
          .extracting(topic -> Errors.forCode(topic.errorCode()))
          .containsExactly(Errors.INVALID_REPLICA_ASSIGNMENT, Errors.NONE);
      assertThat(topics.find("new").numPartitions()).isEqualTo(version >= 5 ? 4 : -1);
    }
  }

  @Test
  void forwardsLargeCreationInSlicesAndKeepsTheOrderOfResults() {
    broker.controller =
        _ ->
            broker.forwardedRequests.size() == 2
                ? TopicResult.createFailure(Errors.POLICY_VIOLATION, "limit")
                : TopicResult.SUCCESS;
    var request = new CreateTopicsRequestData();
    for (String name : List.of("a", "b", "c")) {
      request.topics().add(new CreatableTopic().setName(name).setNumPartitions(5_000));
    }

    var topics = broker.sendRequest(request, 7, CreateTopicsResponseData.class).topics();

    assertThat(broker.forwardedRequests).hasSize(3);
    assertThat(topics)
        .extracting(topic -> Errors.forCode(topic.errorCode()))
        .containsExactly(Errors.NONE, Errors.POLICY_VIOLATION, Errors.NONE);
  }

  @Test
  void growsTopics() {
    var request = new CreatePartitionsRequestData();
    request.topics().add(createGrowth("orders", 2));
    request.topics().add(createGrowth("absent", 3));
    request.topics().add(createGrowth("orders", 3));
    request.topics().add(createGrowth("orders", 3).setAssignments(List.of()));

    for (int version : broker.listVersions(ApiKeys.CREATE_PARTITIONS)) {
      assertThat(broker.sendRequest(request, version, CreatePartitionsResponseData.class).results())
          .extracting(topic -> Errors.forCode(topic.errorCode()))
          .containsExactly(
              Errors.INVALID_PARTITIONS,
              Errors.UNKNOWN_TOPIC_OR_PARTITION,
              Errors.NONE,
              Errors.INVALID_REPLICA_ASSIGNMENT);
    }
    assertThat(broker.forwardedRequests)
        .containsOnly(new GrowTopics(List.of(new TopicGrowth(ORDERS_ID, 3, List.of())), false));
  }

  @Test
  void deletesTopics() {
    var request = new DeleteTopicsRequestData().setTopicNames(List.of("absent", "orders"));
    var requestById =
        new DeleteTopicsRequestData()
            .setTopics(
                List.of(
                    new DeleteTopicState().setName("absent"),
                    new DeleteTopicState().setTopicId(KafkaUuids.convertToKafka(ORDERS_ID))));

    for (int version : broker.listVersions(ApiKeys.DELETE_TOPICS)) {
      assertThat(
              broker
                  .sendRequest(
                      version < 6 ? request : requestById, version, DeleteTopicsResponseData.class)
                  .responses())
          .extracting(topic -> topic.name() + " " + Errors.forCode(topic.errorCode()))
          .containsExactly("absent UNKNOWN_TOPIC_OR_PARTITION", "orders NONE");
    }
    assertThat(broker.forwardedRequests).containsOnly(new DeleteTopics(List.of(ORDERS_ID)));
  }

  @Test
  void resolvesNamesOnlyInACurrentImage() {
    UUID recreatedId = new UUID(8, 8);
    broker.duringMetadataWait =
        () -> {
          broker.applyRecords(new MetadataRecord.DeleteTopic(ORDERS_ID));
          broker.createTopic(recreatedId, "orders", 1);
        };
    var request = new DeleteTopicsRequestData().setTopicNames(List.of("orders"));

    broker.quorumReachable = false;
    assertThat(
            broker
                .sendRequest(request, 5, DeleteTopicsResponseData.class)
                .responses()
                .find("orders")
                .errorCode())
        .isEqualTo(Errors.REQUEST_TIMED_OUT.code());
    broker.quorumReachable = true;
    broker.sendRequest(request, 5, DeleteTopicsResponseData.class);

    assertThat(broker.forwardedRequests).containsExactly(new DeleteTopics(List.of(recreatedId)));
  }

  private static CreatePartitionsTopic createGrowth(String name, int partitionCount) {
    return new CreatePartitionsTopic().setName(name).setCount(partitionCount).setAssignments(null);
  }
}
