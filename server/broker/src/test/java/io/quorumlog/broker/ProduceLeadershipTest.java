package io.quorumlog.broker;

import static io.quorumlog.broker.BrokerFixture.TOPIC;
import static io.quorumlog.broker.BrokerFixture.createElectionRecords;
import static io.quorumlog.broker.BrokerFixture.createTopicRecords;
import static io.quorumlog.broker.TestRequests.createBatch;
import static io.quorumlog.broker.TestRequests.createProduce;
import static io.quorumlog.broker.TestRequests.readLog;
import static io.quorumlog.broker.TestRequests.readValues;
import static io.quorumlog.broker.TestRequests.sendProduce;
import static io.quorumlog.broker.TestRequests.waitForFirstResult;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Produce requests that arrive while leaderships or topics change. */
class ProduceLeadershipTest extends ProduceFixture {

  /**
   * A client can learn of a leader before the leader does. Refusing the first of its pipelined
   * batches and accepting the second would reorder them.
   */
  @Test
  void parksPipelinedBatchesUntilLeadershipIsApplied() {
    broker.applyRecords(createElectionRecords(0, 2));
    broker.commitWithoutApplying(createElectionRecords(0, 1));
    for (int index = 0; index < 10; index++) {
      sendProduce(broker.client, createProduce(TOPIC, createBatch("v" + index), 0));
      broker.runForMillis(4);
    }
    broker.runForMillis(100);

    assertThat(broker.simulator.getEventCount("broker.produce_parked")).isBetween(1L, 9L);
    assertThat(readValues(readLog(broker.getReplica(0))))
        .isEqualTo(IntStream.range(0, 10).mapToObj(index -> "v" + index).toList());
  }

  @Test
  void claimsUnknownTopicOnlyWithCurrentMetadata() {
    broker.commitWithoutApplying(createTopicRecords("new", 1, Map.of()));
    broker.quorumReachable = false;
    assertThat(produceBatch("new", createBatch("a"))).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);

    broker.quorumReachable = true;
    assertThat(produceBatch("new", createBatch("a"))).isEqualTo(Errors.NONE);
    assertThat(produceBatch("absent", createBatch("a")))
        .isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
  }

  @Test
  void waitsForLeaderHintWhenDeposedByPeer() {
    broker.getReplica(0).commitsAutomatically = false;
    var call = sendProduce(broker.client, createProduce(TOPIC, createBatch("a"), 0));
    broker.runForMillis(100);
    broker.commitWithoutApplying(createElectionRecords(0, 2));
    broker.runOnBroker(() -> broker.getReplica(0).setRole(false, 0));

    assertThat(waitForFirstResult(call).currentLeader().leaderId()).isEqualTo(2);
  }

  @Test
  void refusesWithoutWaitingForMetadataJustAfterLosingLeadership() {
    broker.applyRecords(createElectionRecords(0, 2));
    broker.getReplica(0).recentlyDeposed = true;

    var result =
        waitForFirstResult(sendProduce(broker.client, createProduce(TOPIC, createBatch("a"), 0)));

    assertThat(result.errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(result.currentLeader().leaderId()).isEqualTo(2);
    assertThat(broker.simulator.getEventCount("broker.produce_parked")).isZero();
  }

  @ParameterizedTest
  @CsvSource({"apache-kafka-java, 900, 2", "apache-kafka-java, 1100, -1", "librdkafka, 1100, 2"})
  void omitsLeaderHintsOnlyForJavaProducersWithManyPartitions(
      String softwareName, int partitionCount, int expectedLeaderId) {
    broker.applyRecords(createTopicRecords("wide", partitionCount, Map.of()));
    broker.applyRecords(createElectionRecords(0, 2));
    broker.client.sendRequest(
        new ApiVersionsRequestData().setClientSoftwareName(softwareName),
        3,
        ApiVersionsResponseData.class);
    for (String value : List.of("a", "b")) {
      assertThat(produceBatch("wide", createBatch(value))).isEqualTo(Errors.NONE);
    }

    var result =
        waitForFirstResult(sendProduce(broker.client, createProduce(TOPIC, createBatch("c"), 0)));

    assertThat(result.errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(result.currentLeader().leaderId()).isEqualTo(expectedLeaderId);
  }
}
