package io.quorumlog.broker;

import static io.quorumlog.broker.BrokerFixture.TOPIC;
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
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** Produce requests that the broker cannot append at once. */
class ProduceBackpressureTest extends ProduceFixture {

  @Test
  void refusesBatchesBeyondDeferralLimit() {
    BrokerFixture limited = new BrokerFixture(2, 1, Map.of("produce.max.deferred.bytes", "1024"));
    limited.commitWithoutApplying(createTopicRecords("new", 2, Map.of()));

    var response =
        sendProduce(limited.client, createProduce("new", createBatch("x".repeat(2000)), 0, 1))
            .waitForResponse();

    assertThat(response.responses().iterator().next().partitionResponses())
        .extracting(result -> Errors.forCode(result.errorCode()))
        .containsExactly(Errors.NONE, Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void refusesBatchesBeyondDeferralLimitWithoutVisitingQueuesAndFreesTimedOutOnes() {
    BrokerFixture limited = new BrokerFixture(2, 1, Map.of("produce.max.deferred.bytes", "65536"));
    limited.applyRecords(createTopicRecords("wide", 1000, Map.of()));
    limited.setAcceptingAppends(false);
    limited.replicaLookupCount = 0;
    var request = createProduce("wide", createBatch("a"), IntStream.range(0, 1000).toArray());

    sendProduce(limited.client, request.setTimeoutMs(100)).waitForResponse();

    long overflowCount = limited.simulator.getEventCount("broker.produce_deferral_overflow");
    assertThat(overflowCount).isGreaterThan(500);
    assertThat(limited.replicaLookupCount).isLessThan(2000);

    sendProduce(limited.client, createProduce("wide", createBatch("b"), 999).setTimeoutMs(100))
        .waitForResponse();
    assertThat(limited.simulator.getEventCount("broker.produce_deferral_overflow"))
        .isEqualTo(overflowCount);
  }

  @Test
  void letsOneKafkaJsRequestAtATimeExceedDeferralLimit() {
    BrokerFixture limited = new BrokerFixture(1, 4, Map.of("produce.max.deferred.bytes", "1024"));
    var request = createProduce(TOPIC, createBatch("x".repeat(2000)), 0, 1, 2, 3);
    for (int round = 1; round <= 2; round++) {
      limited.setAcceptingAppends(false);
      for (int index = 0; index < 2; index++) {
        limited.connectClient().sendRequest(request, 7, ProduceResponseData.class);
      }
      limited.runForMillis(100);
      limited.setAcceptingAppends(true);
      limited.runForMillis(100);

      assertThat(limited.getReplica(3).getEndOffset()).isEqualTo(round);
      assertThat(limited.simulator.getEventCount("broker.produce_deferral_overflow"))
          .isEqualTo(4L * round);
    }
  }

  @Test
  void convertsAllBatchesOfKafkaJsRequestThatExceedsDeferralLimit() {
    BrokerFixture limited = new BrokerFixture(1, 1, Map.of("produce.max.deferred.bytes", "1024"));
    limited.applyRecords(createTopicRecords("converted", 4, Map.of("compression.type", "lz4")));
    byte[] value = new byte[2000];
    new Random(1).nextBytes(value);
    var batch = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(1000, value));

    var response =
        limited
            .client
            .sendRequest(
                createProduce("converted", batch, 0, 1, 2, 3), 7, ProduceResponseData.class)
            .waitForResponse();

    assertThat(response.responses().iterator().next().partitionResponses())
        .extracting(result -> Errors.forCode(result.errorCode()))
        .containsExactly(Errors.NONE, Errors.NONE, Errors.NONE, Errors.NONE);
  }

  @Test
  void boundsGrowthOfConvertedBatchesBeyondDeferralLimit() {
    BrokerFixture limited = new BrokerFixture(1, 1, Map.of("produce.max.deferred.bytes", "1024"));
    limited.applyRecords(
        createTopicRecords("converted", 3, Map.of("compression.type", "uncompressed")));
    var batch =
        MemoryRecords.withRecords(
            Compression.gzip().build(), new SimpleRecord(1000, new byte[100_000]));
    for (int round = 0; round < 2; round++) {
      limited.setAcceptingAppends(false);
      var call =
          limited.client.sendRequest(
              createProduce("converted", batch, 0, 1, 2), 7, ProduceResponseData.class);
      limited.runForMillis(100);
      limited.setAcceptingAppends(true);

      assertThat(call.waitForResponse().responses().iterator().next().partitionResponses())
          .extracting(result -> Errors.forCode(result.errorCode()))
          .containsExactlyInAnyOrder(
              Errors.NONE, Errors.REQUEST_TIMED_OUT, Errors.REQUEST_TIMED_OUT);
    }
  }

  @Test
  void slowsProducerInsteadOfRefusingItWhileStoreIsOverloaded() {
    BrokerFixture limited = new BrokerFixture(2, 1, Map.of("produce.max.deferred.bytes", "8192"));
    limited.setAcceptingAppends(false);
    List<String> values =
        IntStream.range(0, 100).mapToObj(index -> index + "x".repeat(1000)).toList();
    values.forEach(
        value ->
            limited.client.sendFrame(
                createProduce(TOPIC, createBatch(value), 0).setAcks((short) 0), 9, -5));
    limited.runForMillis(1000);
    assertThat(limited.getReplica(0).getEndOffset()).isZero();

    limited.setAcceptingAppends(true);
    limited.runForMillis(1000);
    assertThat(readValues(readLog(limited.getReplica(0)))).isEqualTo(values);
  }

  @Test
  void discardsWaitingBatchWhoseRequestHasTimedOut() {
    broker.setAcceptingAppends(false);
    assertThat(produceBatch(TOPIC, createBatch("a"))).isEqualTo(Errors.REQUEST_TIMED_OUT);

    broker.setAcceptingAppends(true);
    assertThat(produceBatch(TOPIC, createBatch("b"))).isEqualTo(Errors.NONE);
    assertThat(readValues(readLog(broker.getReplica(0)))).containsExactly("b");
  }

  @Test
  void reportsFullDiskWithAnErrorThatTheVersionKnows() {
    broker.diskNearlyFull = true;

    assertThat(List.of(3, 4))
        .map(
            version ->
                broker.client.sendRequest(
                    createProduce(TOPIC, createBatch("a"), 0), version, ProduceResponseData.class))
        .map(call -> Errors.forCode(waitForFirstResult(call).errorCode()))
        .containsExactly(Errors.NOT_LEADER_OR_FOLLOWER, Errors.KAFKA_STORAGE_ERROR);
  }

  @Test
  void appendsRequestWithThousandsOfPartitionsBeforeTheNextOne() {
    int partitionCount = 10_000;
    var wideBroker = new BrokerFixture(1, partitionCount, Map.of());
    var large =
        createProduce(TOPIC, createBatch("a"), IntStream.range(0, partitionCount).toArray());
    var largeCall = wideBroker.client.sendRequest(large, 12, ProduceResponseData.class);
    var nextCall =
        wideBroker.client.sendRequest(
            createProduce(TOPIC, createBatch("b"), partitionCount - 1),
            12,
            ProduceResponseData.class);

    assertThat(largeCall.waitForResponse().responses().iterator().next().partitionResponses())
        .hasSize(partitionCount)
        .allMatch(result -> result.errorCode() == Errors.NONE.code() && result.baseOffset() == 0);
    assertThat(waitForFirstResult(nextCall).baseOffset()).isEqualTo(1);
    assertThat(readValues(readLog(wideBroker.getReplica(partitionCount - 1))))
        .containsExactly("a", "b");
  }
}
