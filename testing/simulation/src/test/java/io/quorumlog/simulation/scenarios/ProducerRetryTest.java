package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.Timing;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.SimulatedClient;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Idempotent producers that give a batch up, or renumber it. */
class ProducerRetryTest {
  private static final int REQUEST_TIMEOUT_MILLIS = 30_000;

  private final Scenario scenario = new Scenario(Scenario.createBuilder().voterCount(3));
  private final SimulatedClient client =
      scenario.cluster.createUncheckedClient(Duration.ofMillis(2 * REQUEST_TIMEOUT_MILLIS));
  private int produceVersion = 11;
  private String topicName = scenario.partition.topic();
  private int brokerId = 1;

  @BeforeEach
  void stopCheckingHistory() {
    scenario.cluster.stopCheckingHistory();
  }

  /** The Java producer raises its epoch only after that error. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void reportsGapAfterTheProducerHasGivenUpItsEarliestBatch(int retryCount) {
    assertThat(produceBatch(0, 0)).isEqualTo(Errors.NONE);
    assertThat(produceBatch(0, 2)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);

    assertThat(produceUntilFinalResult(3, retryCount))
        .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(produceBatch(1, 0)).isEqualTo(Errors.NONE);
  }

  @Test
  void givesJavaProducerAHintAtAGapWhoseEpochNoLeaderGets() {
    announceClient("apache-kafka-java");
    assertThat(produceBatch(0, 0)).isEqualTo(Errors.NONE);
    int leaderEpoch = scenario.getState().leaderEpoch();

    var refusal =
        startProduce(0, 2)
            .waitForResult()
            .getResult()
            .responses()
            .iterator()
            .next()
            .partitionResponses()
            .getFirst();

    assertThat(Errors.forCode(refusal.errorCode())).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(refusal.currentLeader().leaderId()).isEqualTo(1);
    assertThat(refusal.currentLeader().leaderEpoch()).isGreaterThan(leaderEpoch);
    assertThat(produceBatch(0, 1)).isEqualTo(Errors.NONE);
    assertThat(produceBatch(0, 2)).isEqualTo(Errors.NONE);
    scenario.crashAndFence(1);
    assertThat(scenario.getState().leaderEpoch())
        .isGreaterThan(refusal.currentLeader().leaderEpoch());
  }

  @Test
  void givesHintAtGapToJavaProducerWithTooManyPartitionsForOtherHints() {
    topicName = scenario.cluster.createTopic("wide", 1500, 3).getFirst().topic();
    brokerId = scenario.cluster.getState(new TopicPartition(topicName, 0)).leaderId();
    scenario.waitUntilConverged();
    announceClient("apache-kafka-java");
    assertThat(produceBatch(0, 0)).isEqualTo(Errors.NONE);

    var response = startProduce(0, 2).waitForResult().getResult();

    var refusal = response.responses().iterator().next().partitionResponses().getFirst();
    assertThat(Errors.forCode(refusal.errorCode())).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(refusal.currentLeader().leaderId()).isEqualTo(brokerId);
  }

  @Test
  void reportsLaterGapAtItsThirdRefusal() {
    assertThat(produceBatch(0, 0)).isEqualTo(Errors.NONE);
    assertThat(produceBatch(0, 2)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(produceBatch(0, 1)).isEqualTo(Errors.NONE);

    assertThat(produceBatch(0, 5)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(produceBatch(0, 5)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(produceBatch(0, 5)).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  @Test
  void resumesUnknownProducerThatRetriesEachBatchOnce() {
    assertThat(produceUntilFinalResult(10, 1)).isEqualTo(Errors.NONE);
  }

  /** Some clients retry each request by itself, or too few times. */
  @ParameterizedTest
  @ValueSource(strings = {"", "apache-kafka-java"})
  void resumesUnknownProducerAtOnceIfNoBatchCanAwaitRetry(String software) {
    scenario.runForMillis(Timing.PRODUCER_RETRY_PERIOD_MILLIS);
    announceClient(software);

    assertThat(produceBatch(0, 10)).isEqualTo(Errors.NONE);
  }

  @Test
  void resumesUnknownProducerAtNoBatchBehindRefusedOne() {
    scenario.runForMillis(Timing.PRODUCER_RETRY_PERIOD_MILLIS);
    assertThat(waitForError(startProduce(0, 0, createFutureRecord())))
        .isEqualTo(Errors.INVALID_TIMESTAMP);

    assertThat(produceBatch(0, 1)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
  }

  @Test
  void refusesLaterBatchesRetriablyWhileTheEarliestIsRetried() {
    assertThat(produceBatch(0, 0)).isEqualTo(Errors.NONE);
    for (int sequence : new int[] {3, 4, 5, 3, 4, 5, 2, 3, 4, 5, 2, 3, 4, 5}) {
      assertThat(produceBatch(0, sequence)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    }
  }

  @Test
  void storesLibrdkafkaBatchOnceIfOutageIsShorterThanRequestTimeout() {
    assertRenumberingStoresNoDuplicate(REQUEST_TIMEOUT_MILLIS / 2);
  }

  @Test
  @ExpectedToFail("librdkafka renumbers a stored batch whose request has timed out")
  void storesLibrdkafkaBatchOnceIfOutageIsLongerThanRequestTimeout() {
    assertRenumberingStoresNoDuplicate(REQUEST_TIMEOUT_MILLIS + 5000);
  }

  /** In version 11 a reused sequence is refused, so only the wait for the commit stores both. */
  @ParameterizedTest
  @ValueSource(ints = {SequenceReuseTest.KAFKAJS_PRODUCE_VERSION, 11})
  void storesKafkaJsBatchesIfOutageIsShorterThanRequestTimeout(int version) {
    produceVersion = version;
    assertSequenceReuseLosesNoBatch(REQUEST_TIMEOUT_MILLIS / 2);
  }

  @Test
  void storesKafkaJsBatchesIfOutageIsLongerThanRequestTimeout() {
    produceVersion = SequenceReuseTest.KAFKAJS_PRODUCE_VERSION;
    assertSequenceReuseLosesNoBatch(REQUEST_TIMEOUT_MILLIS + 5000);
  }

  /**
   * If the request of an expired batch fails, Java 2.8.2 raises its epoch and renumbers the later
   * batches. No response of the broker is involved.
   */
  @Test
  @ExpectedToFail("a renumbered batch is identical to a new batch with equal records")
  void storesJavaBatchOnceIfConnectionFailsAfterAnEarlierBatchHasExpired() {
    announceClient("apache-kafka-java");
    startProduce(0, 0);
    startProduce(0, 1);
    scenario.runForMillis(100);
    scenario.network.resetConnections(scenario.cluster.getClientMachine(), scenario.getMachine(1));
    scenario.runForMillis(100);
    announceClient("apache-kafka-java");

    byte[] key = "value-1".getBytes(StandardCharsets.UTF_8);
    waitForError(startProduce(1, 0, new SimpleRecord(key, key)));

    assertThat(scenario.readLog(1)).containsExactly("value-0", "value-1");
  }

  /** After a final error, the Java producer renumbers the partition's other pending batches. */
  @ParameterizedTest
  @EnumSource(names = {"INVALID_TIMESTAMP", "MESSAGE_TOO_LARGE"})
  void givesJavaProducerNoFinalErrorWhileAnEarlierBatchAwaitsItsRetry(Errors finalError) {
    SimpleRecord invalid =
        finalError == Errors.INVALID_TIMESTAMP
            ? createFutureRecord()
            : new SimpleRecord(new byte[1_100_000]);
    announceClient("apache-kafka-java");
    scenario.crashAndFence(3);
    scenario.getMachine(2).pause();
    var storedResponse = startProduce(0, 0);
    var invalidResponse = startProduce(0, 1, invalid);
    assertThat(waitForError(storedResponse)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND);
    assertThat(waitForError(invalidResponse)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    scenario.getMachine(2).resume();
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();

    assertThat(produceBatch(0, 0)).isEqualTo(Errors.NONE);
    assertThat(waitForError(startProduce(0, 1, invalid))).isEqualTo(finalError);
    assertThat(waitForError(startProduce(1, 0, invalid)))
        .as("the first batch of an epoch")
        .isEqualTo(finalError);
    assertThat(scenario.readLog(1)).containsExactly("value-0");
  }

  /** A backoff would make the following batches larger, and more likely to be refused too. */
  @Test
  void givesJavaProducerFinalErrorAtOnceAfterItsEarlierBatchesHaveSucceeded() {
    announceClient("apache-kafka-java");
    var storedResponse = startProduce(0, 0);
    var invalidResponse = startProduce(0, 1, createFutureRecord());

    assertThat(waitForError(storedResponse)).isEqualTo(Errors.NONE);
    assertThat(waitForError(invalidResponse)).isEqualTo(Errors.INVALID_TIMESTAMP);
  }

  @Test
  void givesJavaProducerNoFinalErrorAtFirstAttemptOnAnotherConnection() {
    announceClient("apache-kafka-java");
    assertThat(produceBatch(0, 0)).isEqualTo(Errors.NONE);
    scenario.network.resetConnections(scenario.cluster.getClientMachine(), scenario.getMachine(1));
    scenario.runForMillis(100);
    announceClient("apache-kafka-java");
    assertThat(produceBatch(0, 1)).isEqualTo(Errors.NONE);

    assertThat(waitForError(startProduce(0, 2, createFutureRecord())))
        .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(waitForError(startProduce(0, 2, createFutureRecord())))
        .isEqualTo(Errors.INVALID_TIMESTAMP);
  }

  private static SimpleRecord createFutureRecord() {
    return new SimpleRecord(Long.MAX_VALUE / 2, new byte[1]);
  }

  /**
   * Acts as librdkafka does after a final error in another partition: it waits for its request in
   * flight, and sends a batch that has failed again with a new epoch.
   */
  private void assertRenumberingStoresNoDuplicate(int outageMillis) {
    announceClient("librdkafka");
    scenario.crashAndFence(3);
    scenario.getMachine(2).pause();
    var response = startProduce(0, 0);
    scenario.runForMillis(outageMillis);
    scenario.getMachine(2).resume();
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();

    if (waitForError(response) != Errors.NONE) {
      assertThat(produceBatch(1, 0)).isEqualTo(Errors.NONE);
    }
    assertThat(scenario.readLog(1)).containsExactly("value-0");
  }

  private void announceClient(String softwareName) {
    var versions =
        new ApiVersionsRequestData()
            .setClientSoftwareName(softwareName)
            .setClientSoftwareVersion("2.14.1");
    scenario.<ApiVersionsResponseData>callClient(
        callback ->
            client.sendRequest(brokerId, versions, 3, ApiVersionsResponseData.class, callback));
  }

  /** Sends up to five batches in turn, and gives each up after {@code retryCount} retries. */
  private Errors produceUntilFinalResult(int firstSequence, int retryCount) {
    Errors error = Errors.NOT_ENOUGH_REPLICAS;
    for (int attempt = 0;
        attempt < 5 * (retryCount + 1) && error == Errors.NOT_ENOUGH_REPLICAS;
        attempt++) {
      error = produceBatch(0, firstSequence + attempt / (retryCount + 1));
    }
    return error;
  }

  private Errors produceBatch(int producerEpoch, int sequence) {
    return waitForError(startProduce(producerEpoch, sequence));
  }

  /** After any error, KafkaJS gives the failed batch's sequence to the next batch that it sends. */
  private void assertSequenceReuseLosesNoBatch(int outageMillis) {
    scenario.crashAndFence(3);
    scenario.getMachine(2).pause();
    var firstResponse = startProduce(0, 0);
    scenario.runForMillis(outageMillis);
    scenario.getMachine(2).resume();
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();

    int sequence = waitForError(firstResponse) == Errors.NONE ? 1 : 0;
    byte[] key = "value-1".getBytes(StandardCharsets.UTF_8);
    assertThat(waitForError(startProduce(0, sequence, new SimpleRecord(key, key))))
        .isEqualTo(Errors.NONE);

    assertThat(scenario.readLog(1)).containsExactly("value-0", "value-1");
  }

  private Pending<Outcome<ProduceResponseData>> startProduce(int producerEpoch, int sequence) {
    byte[] key = ("value-" + sequence).getBytes(StandardCharsets.UTF_8);
    return startProduce(producerEpoch, sequence, new SimpleRecord(key, key));
  }

  private Pending<Outcome<ProduceResponseData>> startProduce(
      int producerEpoch, int sequence, SimpleRecord record) {
    var records =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, 7, (short) producerEpoch, sequence, record);
    // KafkaJS sends this leader epoch.
    records.batches().iterator().next().setPartitionLeaderEpoch(0);
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(REQUEST_TIMEOUT_MILLIS);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(topicName)
                .setPartitionData(
                    List.of(new ProduceRequestData.PartitionProduceData().setRecords(records))));
    return scenario.startOperation(
        callback ->
            client.sendRequest(
                brokerId, request, produceVersion, ProduceResponseData.class, callback));
  }

  private static Errors waitForError(Pending<Outcome<ProduceResponseData>> response) {
    var topic = response.waitForResult().getResult().responses().iterator().next();
    return Errors.forCode(topic.partitionResponses().getFirst().errorCode());
  }
}
