package io.quorumlog.broker;

import static io.quorumlog.broker.BrokerFixture.TOPIC;
import static io.quorumlog.broker.BrokerFixture.getKafkaTopicId;
import static io.quorumlog.broker.TestRequests.createBatch;
import static io.quorumlog.broker.TestRequests.createProduce;
import static io.quorumlog.broker.TestRequests.readLog;
import static io.quorumlog.broker.TestRequests.readValues;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.MetadataRecord;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class ProduceByTopicIdTest extends ProduceFixture {
  @Test
  void reportsEachTopicByItsId() {
    var call = sendValue("a", "absent", "deleted", TOPIC);

    assertThat(waitForErrors(call))
        .containsExactly(Errors.UNKNOWN_TOPIC_ID, Errors.UNKNOWN_TOPIC_ID, Errors.NONE);
    assertThat(List.copyOf(call.waitForResponse().responses()))
        .map(topic -> topic.topicId())
        .containsExactly(
            getKafkaTopicId("absent"), getKafkaTopicId("deleted"), getKafkaTopicId(TOPIC));
    assertThat(readValues(readLog(broker.getReplica(0)))).containsExactly("a");
  }

  @Test
  void appendsInOrderToTopicThatTheBrokerHasNotAppliedYet() {
    broker.commitWithoutApplying(BrokerFixture.createTopicRecords("new", 1, Map.of()));
    var calls = List.of(sendValue("a", "new"), sendValue("b", "new"));

    assertThat(calls).flatMap(ProduceByTopicIdTest::waitForErrors).containsOnly(Errors.NONE);
    assertThat(readValues(readLog(broker.getReplica("new", 0)))).containsExactly("a", "b");
  }

  @Test
  void callsNoIdUnknownWithoutCurrentMetadata() {
    broker.quorumReachable = false;

    assertThat(waitForErrors(sendValue("a", "absent", TOPIC)))
        .containsExactly(Errors.NOT_LEADER_OR_FOLLOWER, Errors.NONE);
  }

  @Test
  void appendsNoDeferredBatchToRecreatedTopic() {
    broker.setAcceptingAppends(false);
    var call = sendValue("a", TOPIC);
    broker.runForMillis(100);
    var newId = new UUID(1, 1);
    var partitions =
        (MetadataRecord.AddPartitions)
            BrokerFixture.createTopicRecords(TOPIC, 1, Map.of()).getLast();
    broker.applyRecords(
        List.of(
            new MetadataRecord.DeleteTopic(BrokerFixture.getTopicId(TOPIC)),
            new MetadataRecord.CreateTopic(newId, TOPIC, Map.of()),
            new MetadataRecord.AddPartitions(newId, partitions.partitions())));
    broker.setAcceptingAppends(true);

    assertThat(waitForErrors(call)).containsExactly(Errors.UNKNOWN_TOPIC_ID);
  }

  private TestClient.Call<ProduceResponseData> sendValue(String value, String... topicNames) {
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    for (String name : topicNames) {
      var topic = createProduce("", createBatch(value), 0).topicData().iterator().next();
      request.topicData().add(topic.duplicate().setTopicId(getKafkaTopicId(name)));
    }
    return broker.client.sendRequest(request, 13, ProduceResponseData.class);
  }

  private static List<Errors> waitForErrors(TestClient.Call<ProduceResponseData> call) {
    return call.waitForResponse().responses().stream()
        .map(topic -> Errors.forCode(topic.partitionResponses().getFirst().errorCode()))
        .toList();
  }
}
