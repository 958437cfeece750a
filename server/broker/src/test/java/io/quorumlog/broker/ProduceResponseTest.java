package io.quorumlog.broker;

import static io.quorumlog.broker.BrokerFixture.TOPIC;
import static io.quorumlog.broker.BrokerFixture.createElectionRecords;
import static io.quorumlog.broker.TestRequests.createBatch;
import static io.quorumlog.broker.TestRequests.createProduce;
import static io.quorumlog.broker.TestRequests.produceValue;
import static io.quorumlog.broker.TestRequests.sendProduce;
import static io.quorumlog.broker.TestRequests.waitForFirstResult;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When Produce responds, and with what. */
class ProduceResponseTest extends ProduceFixture {

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void encodesSuccessesErrorsAndLeaderHintsAtEveryVersion(int version) {
    broker.applyRecords(createElectionRecords(1, 2));
    produceValue(broker, "earlier", 0);
    var request = createProduce(TOPIC, createBatch("a"), 0, 1);
    request
        .topicData()
        .add(createProduce("größe", createBatch("a"), 0).topicData().iterator().next().duplicate());

    var response =
        broker.client.sendRequest(request, version, ProduceResponseData.class).waitForResponse();

    var topics = List.copyOf(response.responses());
    assertThat(topics).extracting(topic -> topic.name()).containsExactly(TOPIC, "größe");
    var appended =
        new PartitionProduceResponse()
            .setIndex(0)
            .setBaseOffset(1)
            .setLogStartOffset(version >= 5 ? 0 : -1);
    var refused =
        new PartitionProduceResponse()
            .setIndex(1)
            .setBaseOffset(-1)
            .setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());
    if (version >= 10) {
      refused.currentLeader().setLeaderId(2).setLeaderEpoch(1);
      assertThat(response.nodeEndpoints())
          .singleElement()
          .hasToString(
              new ProduceResponseData.NodeEndpoint()
                  .setNodeId(2)
                  .setHost("broker2")
                  .setPort(9092)
                  .setRack("rack2")
                  .toString());
    }
    assertThat(topics.get(0).partitionResponses()).containsExactly(appended, refused);
    assertThat(topics.get(1).partitionResponses().getFirst().errorCode())
        .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
  }

  @Test
  void waitsForReplicationWithAcksOne() {
    broker.getReplica(0).commitsAutomatically = false;
    var call =
        sendProduce(
            broker.client,
            createProduce(TOPIC, createBatch("a"), 0).setAcks((short) 1).setTimeoutMs(0));
    broker.runForMillis(1000);
    assertThat(call.isAnswered()).isFalse();

    broker.runOnBroker(broker.getReplica(0)::commitAppends);
    assertThat(waitForFirstResult(call).errorCode()).isZero();
  }

  @Test
  void timesOutOnlyTheUncommittedPartitions() {
    broker.getReplica(1).commitsAutomatically = false;
    var call =
        sendProduce(broker.client, createProduce(TOPIC, createBatch("a"), 0, 1).setTimeoutMs(2000));
    broker.runForMillis(1950);
    assertThat(call.isAnswered()).isFalse();
    broker.runForMillis(300);
    assertThat(call.isAnswered()).isTrue();

    assertThat(call.waitForResponse().responses().iterator().next().partitionResponses())
        .extracting(result -> Errors.forCode(result.errorCode()))
        .containsExactly(Errors.NONE, Errors.REQUEST_TIMED_OUT);
    broker.runOnBroker(broker.getReplica(1)::commitAppends);
    assertThat(produceBatch(TOPIC, createBatch("b"))).isEqualTo(Errors.NONE);
  }

  @Test
  void sendsNothingForAcksZeroAndClosesConnectionOnError() {
    broker.client.sendFrame(createProduce(TOPIC, createBatch("a"), 0).setAcks((short) 0), 9, -5);
    assertThat(
            waitForFirstResult(
                    sendProduce(broker.client, createProduce(TOPIC, createBatch("b"), 0)))
                .baseOffset())
        .isEqualTo(1);

    broker.client.sendFrame(createProduce("absent", createBatch("a"), 0).setAcks((short) 0), 9, -5);
    broker.simulator.waitUntil("the connection is closed", () -> broker.client.closeReason != null);
  }
}
