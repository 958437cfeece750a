package io.quorumlog.broker;

import static io.quorumlog.broker.BrokerFixture.TOPIC;
import static io.quorumlog.broker.BrokerFixture.createElectionRecords;
import static io.quorumlog.broker.BrokerFixture.getKafkaTopicId;
import static io.quorumlog.broker.BrokerFixture.getTopicId;
import static io.quorumlog.broker.TestRequests.createBatch;
import static io.quorumlog.broker.TestRequests.createFetch;
import static io.quorumlog.broker.TestRequests.createPosition;
import static io.quorumlog.broker.TestRequests.createProduce;
import static io.quorumlog.broker.TestRequests.produceValue;
import static io.quorumlog.broker.TestRequests.readLog;
import static io.quorumlog.broker.TestRequests.readValues;
import static io.quorumlog.broker.TestRequests.sendProduce;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.metadata.MetadataRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FetchTest {
  private static final int PARTITION_COUNT = 20;

  private final BrokerFixture broker =
      new BrokerFixture(
          1,
          PARTITION_COUNT,
          Map.of(
              "max.incremental.fetch.session.cache.slots",
              "2",
              "max.incremental.fetch.session.cache.partitions",
              "25",
              "fetch.max.disk.read.bytes",
              "1048576"));
  private int sessionId;
  private int sessionEpoch;

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17})
  void encodesRecordsErrorsAndLeaderHintsAtEveryVersion(int version) {
    produceValue(broker, "x".repeat(300), 0);
    broker.applyRecords(createElectionRecords(2, 2));
    var request =
        createFetch(TOPIC, createPosition(0, 0), createPosition(1, 0), createPosition(2, 0));
    request.setTopics(
        List.of(
            request.topics().getFirst(),
            createFetch("absent", createPosition(0, 0)).topics().getFirst()));

    var response =
        broker.client.sendRequest(request, version, FetchResponseData.class).waitForResponse();

    assertThat(response.responses())
        .extracting(topic -> version >= 13 ? topic.topicId().toString() : topic.topic())
        .isEqualTo(
            Stream.of(TOPIC, "absent")
                .map(name -> version >= 13 ? getKafkaTopicId(name).toString() : name)
                .toList());
    List<PartitionData> partitions = listPartitions(response);
    assertThat(partitions.get(0))
        .isEqualTo(
            new PartitionData()
                .setHighWatermark(1)
                .setLastStableOffset(1)
                .setLogStartOffset(version >= 5 ? 0 : -1)
                .setRecords(readLog(broker.getReplica(0))));
    assertThat(partitions)
        .extracting(partition -> Errors.forCode(partition.errorCode()))
        .containsExactly(
            Errors.NONE,
            Errors.NONE,
            Errors.NOT_LEADER_OR_FOLLOWER,
            version >= 13 ? Errors.UNKNOWN_TOPIC_ID : Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(partitions.get(2).currentLeader().leaderId()).isEqualTo(version >= 16 ? 2 : -1);
    assertThat(response.nodeEndpoints())
        .extracting(endpoint -> endpoint.host())
        .isEqualTo(version >= 16 ? List.of("broker2") : List.of());
  }

  @Test
  void answersWaitingSessionOnceWithTheGrownPartitionsAndReadsNoOther() {
    openSession(PARTITION_COUNT);
    var call = sendFetch(createIncrementalFetch());
    broker.runForMillis(100);
    int idleReadCount = broker.getReplica(5).readCount;
    assertThat(call.isAnswered()).isFalse();

    produceValue(broker, "a", 3, 7);
    broker.runForMillis(50);

    assertThat(call.isAnswered()).isTrue();
    assertThat(listValues(call.waitForResponse())).containsExactly("3:a", "7:a");
    assertThat(listPartitions(call.waitForResponse())).hasSize(2);
    assertThat(broker.getReplica(5).readCount).isEqualTo(idleReadCount);
  }

  @Test
  void doesNotDelayAConsumerThatValidatesItsPosition() {
    TestClient consumer = broker.connectClient();
    var request = createFetch(TOPIC, createPosition(0, 0));
    var earlierFetch = consumer.sendRequest(request, 16, FetchResponseData.class);
    broker.runForMillis(50);
    assertThat(earlierFetch.isAnswered()).isFalse();

    var query =
        consumer.sendRequest(
            new OffsetForLeaderEpochRequestData(), 4, OffsetForLeaderEpochResponseData.class);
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
    "32, 300, 23, 33",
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
      var request = createFetch(TOPIC, createPosition(0, offset));
      var calls =
          consumers.stream()
              .map(consumer -> consumer.sendRequest(request, 16, FetchResponseData.class))
              .toList();
      broker.runForMillis(1);
      produceValue(broker, "value-" + offset, 0);
      for (var call : calls) {
        assertThat(listValues(call.waitForResponse())).containsExactly("0:value-" + offset);
      }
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

  @Test
  void resendsRecordsUntilPositionAdvancesOrPartitionIsForgotten() {
    openSession(3);
    produceValue(broker, "a", 0, 1, 2);
    sendFetch(createIncrementalFetch()).waitForResponse();
    var request = createIncrementalFetch(createPosition(0, 1));
    request
        .forgottenTopicsData()
        .add(
            new FetchRequestData.ForgottenTopic()
                .setTopicId(getKafkaTopicId(TOPIC))
                .setPartitions(List.of(1)));

    assertThat(listValues(sendFetch(request).waitForResponse())).containsExactly("2:a");
    assertThat(broker.getReplica(1).listeners).isEmpty();
  }

  @Test
  void hidesUncommittedRecordsAndAcceptsPositionsUpToLogEnd() {
    broker.getReplica(0).commitsAutomatically = false;
    sendProduce(broker.connectClient(), createProduce(TOPIC, createBatch("a", "b"), 0));
    broker.runForMillis(100);

    for (long offset = 0; offset <= 2; offset++) {
      PartitionData partition = fetchPartition(createPosition(0, offset));
      assertThat(partition.errorCode()).isZero();
      assertThat(partition.records().sizeInBytes()).isZero();
    }
    assertThat(broker.getReplica(0).listeners).isEmpty();
  }

  /** A deposed leader's log can end below a position that the consumer reached on its successor. */
  @Test
  void reportsOffsetBeyondLogEndOnlyWithConfirmedLeadership() {
    assertThat(fetchPartition(createPosition(0, 5)).errorCode())
        .isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
    broker.getReplica(0).confirmsLeadership = false;
    assertThat(fetchPartition(createPosition(0, 5)).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
    assertThat(fetchPartition(createPosition(0, -1)).errorCode())
        .isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
  }

  @Test
  void checksLeaderEpochsAndReportsDivergence() {
    produceValue(broker, "a", 0);
    broker.commitWithoutApplying(createElectionRecords(0, 1));

    assertThat(fetchPartition(createPosition(0, 0).setCurrentLeaderEpoch(1)).errorCode()).isZero();
    assertThat(fetchPartition(createPosition(0, 0).setCurrentLeaderEpoch(0)).errorCode())
        .isEqualTo(Errors.FENCED_LEADER_EPOCH.code());
    assertThat(fetchPartition(createPosition(0, 0).setCurrentLeaderEpoch(2)).errorCode())
        .isEqualTo(Errors.UNKNOWN_LEADER_EPOCH.code());
    assertThat(fetchPartition(createPosition(0, 1).setLastFetchedEpoch(0)).divergingEpoch().epoch())
        .isEqualTo(-1);
    assertThat(fetchPartition(createPosition(0, 4).setLastFetchedEpoch(0)).divergingEpoch())
        .isEqualTo(new FetchResponseData.EpochEndOffset().setEpoch(0).setEndOffset(1));
  }

  @Test
  void waitsForMinBytesUntilMaxWait() {
    var satisfied = sendFetch(createFetch(TOPIC, createPosition(0, 0)).setMinBytes(100));
    var unsatisfied =
        sendFetch(createFetch(TOPIC, createPosition(0, 0)).setMinBytes(10_000).setMaxWaitMs(1000));
    produceValue(broker, "a", 0);
    broker.runForMillis(100);
    assertThat(satisfied.isAnswered()).isFalse();

    produceValue(broker, "b", 0);
    broker.runForMillis(100);
    assertThat(satisfied.isAnswered()).isTrue();
    assertThat(unsatisfied.isAnswered()).isFalse();
    broker.runForMillis(1000);
    assertThat(unsatisfied.isAnswered()).isTrue();
    assertThat(listValues(unsatisfied.waitForResponse())).containsExactly("0:a", "0:b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rotatesPartitionsWhenResponsesAreFull(boolean readsFromDisk) {
    openSession(3);
    for (int index = 0; index < 3; index++) {
      produceValue(broker, "a", index);
      produceValue(broker, "b", index);
      broker.getReplica(index).memoryStartOffset = readsFromDisk ? 2 : 0;
    }
    List<String> values = new ArrayList<>();
    FetchPartition[] updates = {};
    for (int round = 0; round < 6; round++) {
      var response = sendFetch(createIncrementalFetch(updates).setMaxBytes(1)).waitForResponse();
      values.addAll(listValues(response));
      updates = new FetchPartition[] {createPosition(round % 3, round / 3 + 1)};
    }

    assertThat(values).containsExactly("0:a", "1:a", "2:a", "0:b", "1:b", "2:b");
  }

  @Test
  void completesWaitingFetchOnLeadershipLossAndTopicDeletion() {
    openSession(2);
    var call = sendFetch(createIncrementalFetch());
    broker.runForMillis(100);
    broker.applyRecords(createElectionRecords(1, 2));
    broker.runForMillis(50);
    assertThat(call.isAnswered()).isTrue();
    assertThat(listPartitions(call.waitForResponse()))
        .singleElement()
        .matches(partition -> partition.currentLeader().leaderId() == 2);

    call = sendFetch(createFetch(TOPIC, createPosition(0, 0)));
    broker.runForMillis(100);
    broker.applyRecords(List.of(new MetadataRecord.DeleteTopic(getTopicId(TOPIC))));
    assertThat(listPartitions(call.waitForResponse()).getFirst().errorCode())
        .isEqualTo(Errors.UNKNOWN_TOPIC_ID.code());
  }

  @Test
  void combinesDiskAndMemoryReadsAndRedirectsFromDamagedLog() {
    produceValue(broker, "a", 0, 1, 2);
    broker.getReplica(0).memoryStartOffset = 1;
    broker.getReplica(2).memoryStartOffset = 1;
    broker.getReplica(2).damaged = true;

    var response =
        sendFetch(
                createFetch(TOPIC, createPosition(0, 0), createPosition(1, 0), createPosition(2, 0))
                    .setMaxWaitMs(0))
            .waitForResponse();

    assertThat(listValues(response)).containsExactly("0:a", "1:a");
    assertThat(listPartitions(response).get(2).errorCode())
        .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
  }

  @Test
  void readsSmallBacklogsOfAllPartitionsFromDiskTogether() {
    var positions = new FetchPartition[PARTITION_COUNT];
    for (int index = 0; index < PARTITION_COUNT; index++) {
      produceValue(broker, "a", index);
      broker.getReplica(index).memoryStartOffset = 1;
      positions[index] = createPosition(index, 0);
    }

    var call = sendFetch(createFetch(TOPIC, positions));
    broker.simulator.waitUntil(
        "a read starts", () -> broker.getReplica(0).runningDiskReadCount > 0);

    assertThat(broker.getReplica(PARTITION_COUNT - 1).runningDiskReadCount).isOne();
    assertThat(listValues(call.waitForResponse())).hasSize(PARTITION_COUNT);
  }

  @Test
  void queuesDiskReadsBeyondMemoryBudget() {
    produceValue(broker, "a", 0);
    StubReplica replica = broker.getReplica(0);
    replica.memoryStartOffset = 1;
    broker.simulator.addInvariantCheck(
        () -> assertThat(replica.runningDiskReadCount).isLessThanOrEqualTo(1));

    var calls =
        IntStream.range(0, 5)
            .mapToObj(
                _ ->
                    broker
                        .connectClient()
                        .sendRequest(
                            createFetch(TOPIC, createPosition(0, 0)), 16, FetchResponseData.class))
            .toList();

    assertThat(calls)
        .allSatisfy(call -> assertThat(listValues(call.waitForResponse())).containsExactly("0:a"));
  }

  @Test
  void runsOneDiskReadingRequestOfEachConnectionAtOnce() {
    produceValue(broker, "a", 0);
    StubReplica replica = broker.getReplica(0);
    replica.memoryStartOffset = 1;
    broker.simulator.addInvariantCheck(
        () -> assertThat(replica.runningDiskReadCount).isLessThanOrEqualTo(1));

    // All five together are within the memory budget.
    var request = createFetch(TOPIC, createPosition(0, 0)).setMaxBytes(1);
    var calls = IntStream.range(0, 5).mapToObj(_ -> sendFetch(request)).toList();

    assertThat(calls)
        .allSatisfy(call -> assertThat(listValues(call.waitForResponse())).containsExactly("0:a"));
  }

  @Test
  void refusesRequestsThatDoNotMatchTheirSession() {
    openSession(1);
    var request = createFetch(TOPIC).setSessionId(sessionId);

    assertThat(sendFetch(request.setSessionEpoch(7)).waitForResponse().errorCode())
        .isEqualTo(Errors.INVALID_FETCH_SESSION_EPOCH.code());
    assertThat(
            broker
                .client
                .sendRequest(request.setSessionEpoch(1), 12, FetchResponseData.class)
                .waitForResponse()
                .errorCode())
        .isEqualTo(Errors.FETCH_SESSION_TOPIC_ID_ERROR.code());
    var superseded = sendFetch(request);
    sendFetch(request.setSessionEpoch(-1));
    broker.runForMillis(100);
    assertThat(superseded.isAnswered()).isTrue();
    assertThat(sendFetch(request.setSessionEpoch(2)).waitForResponse().errorCode())
        .isEqualTo(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
    assertThat(broker.getReplica(0).listeners).isEmpty();
  }

  @Test
  void boundsSessionsAndExpiresIdleOnes() {
    assertThat(openSession(20)).isNotZero();
    assertThat(openSession(6)).as("beyond the partition limit").isZero();
    assertThat(openSession(1)).isNotZero();
    var growth = createIncrementalFetch(createPositions(6));
    assertThat(openSession(1)).as("beyond the session limit").isZero();
    assertThat(sendFetch(growth).waitForResponse().errorCode())
        .isEqualTo(Errors.FETCH_SESSION_ID_NOT_FOUND.code());

    broker.runForMillis(200_000);
    assertThat(openSession(20)).isNotZero();
  }

  private int openSession(int partitionCount) {
    var response =
        sendFetch(
                createFetch(TOPIC, createPositions(partitionCount))
                    .setSessionEpoch(0)
                    .setMaxWaitMs(0))
            .waitForResponse();
    assertThat(listPartitions(response)).hasSize(partitionCount);
    sessionId = response.sessionId();
    sessionEpoch = 0;
    return sessionId;
  }

  private static FetchPartition[] createPositions(int partitionCount) {
    return IntStream.range(0, partitionCount)
        .mapToObj(index -> createPosition(index, 0))
        .toArray(FetchPartition[]::new);
  }

  private FetchRequestData createIncrementalFetch(FetchPartition... updates) {
    return createFetch(TOPIC, updates).setSessionId(sessionId).setSessionEpoch(++sessionEpoch);
  }

  private TestClient.Call<FetchResponseData> sendFetch(FetchRequestData request) {
    return broker.client.sendRequest(request, 16, FetchResponseData.class);
  }

  private PartitionData fetchPartition(FetchPartition position) {
    return listPartitions(
            sendFetch(createFetch(TOPIC, position).setMaxWaitMs(10)).waitForResponse())
        .getFirst();
  }

  private static List<PartitionData> listPartitions(FetchResponseData response) {
    return response.responses().stream().flatMap(topic -> topic.partitions().stream()).toList();
  }

  private static List<String> listValues(FetchResponseData response) {
    return listPartitions(response).stream()
        .flatMap(
            partition ->
                readValues(partition.records()).stream()
                    .map(value -> partition.partitionIndex() + ":" + value))
        .toList();
  }
}
