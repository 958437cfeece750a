package io.quorumlog.broker.admin;

import static io.quorumlog.broker.admin.AdminApisFixture.ORDERS_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.BrokerRegistration.State;
import io.quorumlog.metadata.MetadataRecord.ChangeBroker;
import io.quorumlog.metadata.MetadataRecord.ChangePartitions;
import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.KafkaUuids;
import io.quorumlog.protocol.admin.AdminRequest;
import io.quorumlog.protocol.admin.TopicResult;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MetadataApiTest {
  private final AdminApisFixture broker =
      new AdminApisFixture(
          Map.of(
              "metadata.response.offload.partitions",
              "100",
              "metadata.response.cache.bytes",
              "2000"));

  @ParameterizedTest
  @ValueSource(shorts = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13})
  void encodesWhatKafkasCodecEncodes(short version) {
    broker.applyRecords(
        new ChangeBroker(3, State.FENCED, 0, false),
        new ChangeBroker(1, State.SHUTTING_DOWN, 0, false),
        new ChangePartitions(
            ORDERS_ID,
            List.of(
                new PartitionChange(0, 2, true, 0b011, 0, 0),
                new PartitionChange(1, PartitionState.NO_LEADER, true, 0, 0b100, 0))));
    var expected =
        new MetadataResponseData()
            .setClusterId(KafkaUuids.convertToKafka(AdminApisFixture.CLUSTER_ID).toString())
            .setControllerId(2);
    expected
        .brokers()
        .add(
            new MetadataResponseBroker()
                .setNodeId(1)
                .setHost("broker1")
                .setPort(9092)
                .setRack("east"));
    expected
        .brokers()
        .add(new MetadataResponseBroker().setNodeId(2).setHost("broker2").setPort(9092));
    var partition =
        new MetadataResponsePartition()
            .setLeaderEpoch(1)
            .setReplicaNodes(List.of(1, 2, 3))
            .setOfflineReplicas(List.of(3));
    expected
        .topics()
        .add(
            new MetadataResponseTopic()
                .setName("orders")
                .setTopicId(KafkaUuids.convertToKafka(ORDERS_ID))
                .setPartitions(
                    List.of(
                        partition.duplicate().setLeaderId(2).setIsrNodes(List.of(1, 2)),
                        partition
                            .duplicate()
                            .setPartitionIndex(1)
                            .setLeaderId(-1)
                            .setErrorCode(Errors.LEADER_NOT_AVAILABLE.code()))));
    expected
        .topics()
        .add(
            new MetadataResponseTopic()
                .setName("a b")
                .setErrorCode(Errors.INVALID_TOPIC_EXCEPTION.code()));

    MetadataResponseData response =
        broker.sendRequest(
            createRequest("orders", "a b", "orders"), version, MetadataResponseData.class);

    assertThat(response)
        .isEqualTo(
            new MetadataResponseData(MessageUtil.toByteBufferAccessor(expected, version), version));
  }

  @Test
  void listsAllTopicsOfALargeCluster() {
    broker.createTopic(new UUID(5, 5), TopicImage.OFFSETS_TOPIC_NAME, 300);

    assertThat(broker.sendRequest(createRequest(), 0, MetadataResponseData.class).topics())
        .hasSize(2);
    assertThat(fetchMetadata(createRequest()).topics()).isEmpty();
    for (int attempt = 0; attempt < 2; attempt++) {
      MetadataResponseTopic topic =
          fetchMetadata(createRequest().setTopics(null))
              .topics()
              .find(TopicImage.OFFSETS_TOPIC_NAME);
      assertThat(topic.isInternal()).isTrue();
      assertThat(topic.partitions()).hasSize(300);
    }
  }

  @ParameterizedTest
  @ValueSource(shorts = {0, 8, 13})
  void answersWithResponseAboveTheClientMemory(short version) {
    var spacious = new AdminApisFixture(Map.of());
    broker.maxResponseBytes = 20_000;
    for (AdminApisFixture fixture : List.of(broker, spacious)) {
      fixture.createTopic(new UUID(5, 5), "large", 1300);
      fixture.applyRecords(new ChangeBroker(1, State.FENCED, 0, false));
    }
    MetadataRequestData request =
        createRequest("large", "a b", "orders").setIncludeTopicAuthorizedOperations(version >= 8);

    assertThat(broker.sendRequest(request, version, MetadataResponseData.class))
        .isNotNull()
        .isEqualTo(spacious.sendRequest(request, version, MetadataResponseData.class));
  }

  @Test
  void findsTopicsById() {
    var request =
        new MetadataRequestData()
            .setTopics(
                Stream.of(KafkaUuids.convertToKafka(ORDERS_ID), new Uuid(9, 9))
                    .map(topicId -> new MetadataRequestTopic().setName(null).setTopicId(topicId))
                    .toList());

    List<MetadataResponseTopic> topics = List.copyOf(fetchMetadata(request).topics());

    assertThat(topics).extracting(MetadataResponseTopic::name).containsExactly("orders", null);
    assertThat(topics.getLast().errorCode()).isEqualTo(Errors.UNKNOWN_TOPIC_ID.code());
  }

  @Test
  void replacesCachedTopicWhenItOrTheLiveBrokersChange() {
    assertThat(fetchTopic("orders").partitions().getFirst().leaderId()).isEqualTo(1);

    broker.duringMetadataWait =
        () ->
            broker.applyRecords(
                new ChangePartitions(
                    ORDERS_ID, List.of(new PartitionChange(0, 2, true, 0b010, 0, 0))));
    assertThat(fetchTopic("orders").partitions().getFirst().leaderId()).isEqualTo(2);

    broker.duringMetadataWait =
        () -> broker.applyRecords(new ChangeBroker(3, State.FENCED, 0, false));
    assertThat(fetchTopic("orders").partitions().getFirst().offlineReplicas()).containsExactly(3);
  }

  /** A broker that is cut off from the cluster must not keep sending clients back to itself. */
  @Test
  void isolatedBrokerClosesTheConnection() {
    broker.isolated = true;

    assertThat(fetchMetadata(createRequest("orders"))).isNull();
  }

  @Test
  void withoutQuorumServesKnownTopicsAndCallsNoTopicUnknown() {
    broker.quorumReachable = false;

    assertThat(fetchTopic("orders").errorCode()).isZero();
    assertThat(fetchTopic("new").errorCode()).isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
  }

  @Test
  void describesTopicsToOperationsCommandsOnlyFromConfirmedMetadata() {
    broker.clientId = AdminRequest.ReassignPartitions.PLANNER_CLIENT_ID;
    assertThat(fetchTopic("orders").errorCode()).isZero();

    broker.quorumReachable = false;

    assertThat(fetchMetadata(createRequest("orders"))).isNull();
    assertThat(fetchMetadata(createRequest()).brokers()).isNotEmpty();
  }

  @Test
  void createsUnknownTopicOnlyIfClientAndBrokerPermitIt() {
    broker.controller =
        _ -> {
          broker.createTopic(new UUID(6, 6), "new", 1);
          return TopicResult.SUCCESS;
        };
    var strictBroker = new AdminApisFixture(Map.of("auto.create.topics.enable", "false"));
    short unknownCode = Errors.UNKNOWN_TOPIC_OR_PARTITION.code();

    assertThat(
            strictBroker
                .sendRequest(createRequest("new"), 13, MetadataResponseData.class)
                .topics()
                .find("new")
                .errorCode())
        .isEqualTo(unknownCode);
    assertThat(strictBroker.forwardedRequests).isEmpty();
    assertThat(
            fetchMetadata(createRequest("new").setAllowAutoTopicCreation(false))
                .topics()
                .find("new")
                .errorCode())
        .isEqualTo(unknownCode);
    assertThat(fetchTopic("new").partitions()).hasSize(1);
  }

  @Test
  void timedOutAutomaticCreationIsRetriable() {
    broker.controller = _ -> null;

    assertThat(fetchTopic("new").errorCode()).isEqualTo(Errors.LEADER_NOT_AVAILABLE.code());
  }

  private MetadataResponseTopic fetchTopic(String name) {
    return fetchMetadata(createRequest(name)).topics().find(name);
  }

  private MetadataResponseData fetchMetadata(MetadataRequestData request) {
    return broker.sendRequest(request, 13, MetadataResponseData.class);
  }

  private static MetadataRequestData createRequest(String... names) {
    return new MetadataRequestData()
        .setTopics(
            Arrays.stream(names).map(name -> new MetadataRequestTopic().setName(name)).toList());
  }
}
