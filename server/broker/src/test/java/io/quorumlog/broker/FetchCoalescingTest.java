package io.quorumlog.broker;

import static io.quorumlog.broker.BrokerFixture.TOPIC;
import static io.quorumlog.broker.BrokerFixture.createElectionRecords;
import static io.quorumlog.broker.TestRequests.createBatch;
import static io.quorumlog.broker.TestRequests.createFetch;
import static io.quorumlog.broker.TestRequests.createPosition;
import static io.quorumlog.broker.TestRequests.createProduce;
import static io.quorumlog.broker.TestRequests.produceValue;
import static io.quorumlog.broker.TestRequests.sendProduce;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How a busy broker spaces its Fetch responses. */
class FetchCoalescingTest extends FetchFixture {

  @Test
  void doesNotDelayAConsumerThatValidatesItsPosition() {
    TestClient consumer = broker.connectClient();
    var request = createFetch(TOPIC, createPosition(0, 0));
    var earlierFetch = consumer.sendRequest(request, 16, FetchResponseData.class);
    broker.runForMillis(50);
    assertThat(earlierFetch.isAnswered()).isFalse();

    var query = sendEpochQuery(consumer);
    broker.runForMillis(20);
    assertThat(query.isAnswered()).isTrue();

    var nextFetch = consumer.sendRequest(request, 16, FetchResponseData.class);
    broker.runForMillis(20);
    assertThat(nextFetch.isAnswered()).isTrue();

    var laterFetch = consumer.sendRequest(request, 16, FetchResponseData.class);
    broker.runForMillis(100);
    assertThat(laterFetch.isAnswered()).isFalse();
  }

  @Test
  void answersTheFirstFetchAfterAnEpochQueryAlsoBehindAnotherRequest() {
    TestClient consumer = broker.connectClient();
    sendEpochQuery(consumer);
    consumer.sendRequest(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class);
    var fetch =
        consumer.sendRequest(createFetch(TOPIC, createPosition(0, 0)), 16, FetchResponseData.class);
    broker.runForMillis(50);

    assertThat(fetch.isAnswered()).isTrue();
  }

  @Test
  void doesNotDelayAnEpochQueryThatArrivedBeforeTheFetchStarted() {
    TestClient consumer = broker.connectClient();
    var request = createFetch(TOPIC, createPosition(0, 0));
    consumer.sendRequest(request, 16, FetchResponseData.class);
    consumer.sendRequest(request, 16, FetchResponseData.class);
    var query = sendEpochQuery(consumer);
    broker.runForMillis(50);

    assertThat(query.isAnswered()).isTrue();
  }

  private static TestClient.Call<OffsetForLeaderEpochResponseData> sendEpochQuery(
      TestClient consumer) {
    return consumer.sendRequest(
        new OffsetForLeaderEpochRequestData(), 4, OffsetForLeaderEpochResponseData.class);
  }

  @Test
  void busyBrokerAnswersASessionOncePerTick() {
    openSession(PARTITION_COUNT);
    broker.tickIntervalNanos = 200_000_000;
    var first = sendFetch(createIncrementalFetch());
    produceValue(broker, "a", 3);
    produceValue(broker, "b", 7);
    assertThat(listValues(first.waitForResponse())).containsExactly("3:a", "7:b");

    produceValue(broker, "c", 3);
    var second = sendFetch(createIncrementalFetch(createPosition(3, 1), createPosition(7, 1)));
    broker.runForMillis(50);
    produceValue(broker, "d", 3);
    broker.runForMillis(150);

    assertThat(second.isAnswered()).isTrue();
    assertThat(listValues(second.waitForResponse())).containsExactly("3:c", "3:d");
  }

  @ParameterizedTest
  @CsvSource({
    "0, 70, 0, 4",
    "8, 2, 5, 9",
    "8, 10, 15, 17",
    "16, 10, 11, 17",
    "16, 20, 30, 34",
    "8, 300, 15, 17",
    "32, 10, 23, 33",
    "32, 12, 60, 68",
    "128, 300, 95, 129",
    "4, 70, 7, 9"
  })
  void responseIntervalGrowsWithTickAndConsumerCount(
      int tickMillis, int consumerCount, double minIntervalMillis, double maxIntervalMillis) {
    int roundCount = 20;
    List<TestClient> consumers =
        Stream.generate(broker::connectClient).limit(consumerCount).toList();
    broker.tickIntervalNanos = tickMillis * 1_000_000L;
    long startNanos = broker.simulator.getNanos();

    for (int offset = 0; offset < roundCount; offset++) {
      runFetchRound(consumers, offset, () -> {});
    }

    assertThat((broker.simulator.getNanos() - startNanos) / 1e6 / (roundCount - 1))
        .isBetween(minIntervalMillis, maxIntervalMillis);
  }

  @Test
  void tickDelaysNeitherABacklogNorALeaderChangeNorTheEndOfAWait() {
    openSession(PARTITION_COUNT);
    broker.tickIntervalNanos = 2_000_000_000;
    var first = sendFetch(createIncrementalFetch());
    produceValue(broker, "a", 3);
    produceValue(broker, "b", 3);
    first.waitForResponse();
    long startNanos = broker.simulator.getNanos();

    var backlog = sendFetch(createIncrementalFetch(createPosition(3, 0).setPartitionMaxBytes(1)));
    assertThat(listValues(backlog.waitForResponse())).containsExactly("3:a");
    var shortWait = sendFetch(createIncrementalFetch(createPosition(3, 1)).setMaxWaitMs(10));
    assertThat(listValues(shortWait.waitForResponse())).containsExactly("3:b");
    var moved = sendFetch(createIncrementalFetch(createPosition(3, 2)));
    broker.runForMillis(10);
    broker.applyRecords(createElectionRecords(3, 2));

    assertThat(listPartitions(moved.waitForResponse()).getFirst().errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(broker.simulator.getNanos() - startNanos).isLessThan(100_000_000);
  }

  /**
   * The loop is so late that the load ends and the timer of the next run expires in one iteration.
   */
  @Test
  void answersEveryFetchOnceIfTheTickEndsWhileARunIsOverdue() {
    List<TestClient> consumers = Stream.generate(broker::connectClient).limit(300).toList();
    broker.tickIntervalNanos = 16_000_000;
    runFetchRound(consumers, 0, () -> {});
    runFetchRound(consumers, 1, this::endTickDuringPause);
  }

  /** Asserts that every consumer that waits at {@code offset} receives the next produced record. */
  private void runFetchRound(List<TestClient> consumers, int offset, Runnable afterProduce) {
    var request = createFetch(TOPIC, createPosition(0, offset));
    var calls =
        consumers.stream()
            .map(consumer -> consumer.sendRequest(request, 16, FetchResponseData.class))
            .toList();
    broker.runForMillis(1);
    produceValue(broker, "value-" + offset, 0);
    afterProduce.run();
    for (var call : calls) {
      assertThat(listValues(call.waitForResponse())).containsExactly("0:value-" + offset);
    }
  }

  /** Wakes one more fetch in the first iteration after a pause, in which the tick is 0. */
  private void endTickDuringPause() {
    var request = createFetch(TOPIC, createPosition(1, 0));
    var call = broker.connectClient().sendRequest(request, 16, FetchResponseData.class);
    StubReplica replica = broker.getReplica(1);
    replica.commitsAutomatically = false;
    var _ = sendProduce(broker.connectClient(), createProduce(TOPIC, createBatch("last"), 1));
    broker.runForMillis(2);
    broker.tickIntervalNanos = 0;
    broker.loop.schedule(1, replica::commitAppends);
    broker.machine.pause();
    broker.runForMillis(100);
    broker.machine.resume();
    assertThat(listValues(call.waitForResponse())).containsExactly("1:last");
  }
}
