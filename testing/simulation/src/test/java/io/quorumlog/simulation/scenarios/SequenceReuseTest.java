package io.quorumlog.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.coordinator.state.ProducerIdentity;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.SimulatedClient;
import io.quorumlog.simulation.client.TransactionRequests;
import io.quorumlog.storage.PartitionLog;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableReplicaAssignment;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopicConfig;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * KafkaJS gives the sequence numbers of a failed request to the next batches that it sends. Other
 * clients restart their sequences.
 */
class SequenceReuseTest {
  static final int KAFKAJS_PRODUCE_VERSION = 7;

  private final Scenario scenario =
      new Scenario(
          Scenario.createBuilder()
              .voterCount(3)
              .setting("log.retention.check.interval.ms", 500)
              .setting("log.checkpoint.interval.ms", 500));
  private final SimulatedClient client =
      scenario.cluster.createUncheckedClient(Duration.ofSeconds(10));
  private Compression compression = Compression.NONE;
  private String topicName = scenario.partition.topic();
  private long producerId = 7;
  private short producerEpoch;
  private @Nullable String transactionalId;
  private long timestampMillis = 1;

  /** The header field of each batch, which KafkaJS sets to 0. */
  private int batchLeaderEpoch;

  @BeforeEach
  void prepareTopic() {
    scenario.cluster.stopCheckingHistory();
    alterTopic(Map.of("retention.ms", "-1"));
  }

  @Test
  void storesOtherRecordsOnceAndContinuesTheSequenceAtTheNextLeader() {
    assertThat(produceBatch(0, "a=1", "b=1")).isZero();
    assertThat(produceBatch(0, "a=1", "b=2")).isEqualTo(2);
    scenario.runForMillis(3000);
    scenario.crashAndFence(1);
    int leaderId = scenario.waitForLeaderOtherThan(1);
    scenario.runForMillis(1000);

    assertThat(produceBatch(0, "a=1", "b=1")).isZero();
    assertThat(produceBatch(0, "a=1", "b=2")).isEqualTo(2);
    assertThat(produceBatch(0, "a=1", "c=2")).isEqualTo(4);
    assertThat(produceBatch(2, "d=1")).isEqualTo(6);
    assertThat(scenario.readLog(leaderId)).containsExactly("a", "b", "a", "b", "a", "c", "d");
  }

  @Test
  void comparesBatchesOnDiskAfterRestart() {
    assertThat(produceBatch(0, "a=1")).isZero();
    assertThat(produceBatch(0, "b=1")).isEqualTo(1);
    scenario.runForMillis(3000);
    List.of(1, 2, 3).forEach(scenario::crashAndFence);
    scenario.startStoppedNodes();
    scenario.waitUntilConverged();

    assertThat(produceBatch(0, "c=1")).isEqualTo(2);
    assertThat(produceBatch(0, "a=1")).isZero();
    assertThat(produceBatch(0, "b=1")).isEqualTo(1);
    assertThat(produceBatch(1, "d=1")).isEqualTo(3);
  }

  /** On a busy machine, each read of a stored batch waits for several cores. */
  @Test
  void recognizesManyRetriesOnDiskWithinRequestTimeout() {
    batchLeaderEpoch = -1;
    var batches = new MemoryRecords[600];
    Arrays.setAll(
        batches,
        index ->
            MemoryRecords.withIdempotentRecords(
                compression, producerId, (short) 0, 0, new SimpleRecord(1, new byte[index])));
    createWideTopic(batches.length);
    assertStoresAllAtOffsetZero(batches);
    topicName = scenario.partition.topic();
    // The broker's partitions share one cache, so these batches displace the earlier ones.
    do {
      waitForOffset(
          startProduce(
              MemoryRecords.withRecords(compression, new SimpleRecord(1, new byte[200_000]))));
    } while (scenario.getLog(1).readFromMemory(0, 1, 1) != null);
    topicName = "wide";
    scenario.getMachine(1).setThreadStalls(1, Duration.ofMillis(10));

    assertStoresAllAtOffsetZero(batches);
  }

  @Test
  void storesRecordThatDiffersOnlyInAHeader() {
    for (byte index = 0; index < 2; index++) {
      Header[] headers = {new RecordHeader("id", new byte[] {index})};
      var record = new SimpleRecord(1, new byte[1], new byte[10_000], headers);
      var batch =
          MemoryRecords.withIdempotentRecords(compression, producerId, (short) 0, 0, record);
      assertThat(waitForOffset(startProduce(batch))).isEqualTo(index);
    }
  }

  /** Sarama applies its interceptors again at a retry. */
  @ParameterizedTest
  @CsvSource({"1, -1", "-1, 1"})
  void storesNoChangedBatchThatLacksOnlyItsMaxTimestamp(
      long firstTimestampMillis, long expectedOffset) {
    for (byte attempt = 0; attempt < 2; attempt++) {
      Header[] headers = {new RecordHeader("span", new byte[] {attempt})};
      var record = new SimpleRecord(firstTimestampMillis, new byte[1], new byte[1], headers);
      var batch =
          MemoryRecords.withIdempotentRecords(compression, producerId, (short) 0, 0, record);
      batch.batches().iterator().next().setMaxTimestamp(TimestampType.CREATE_TIME, -1);
      assertThat(waitForFirstPartition(startProduce(batch)).baseOffset())
          .isEqualTo(attempt == 0 ? 0 : expectedOffset);
    }
    assertThat(scenario.getLog(1).getEndOffset()).isEqualTo(expectedOffset < 0 ? 1 : 2);
  }

  @Test
  void storesChangedRetryOfSaramaOnce() {
    client.setClientId("sarama");
    assertThat(produceBatch(0, "a=1")).isZero();
    assertRefusesBatch(0, "a=2");
    assertThat(produceBatch(0, "a=1")).isZero();
    deleteRecordsBefore(1);
    assertRefusesBatch(0, "a=3");
  }

  /** Sarama restarts its sequence after a leader change, and franz-go after a purge. */
  @ParameterizedTest
  @CsvSource({"'', 3", "'', 20", "kgo, 3", "kgo, 20", "librdkafka, 3", "librdkafka, 20"})
  void refusesNewRecordsWithRestartedSequenceAtOnce(String softwareName, int batchCount) {
    client.setClientId("sarama");
    if (!softwareName.isEmpty()) {
      announceSoftware(softwareName);
    }
    for (int sequence = 0; sequence < batchCount; sequence++) {
      assertThat(produceBatch(sequence, "a=" + sequence)).isEqualTo(sequence);
    }

    assertThat(waitForError(startProduce(createBatch(0, "b=1"))))
        .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(produceBatch(batchCount - 1, "a=" + (batchCount - 1))).isEqualTo(batchCount - 1);
    assertThat(produceBatch(batchCount, "b=1")).isEqualTo(batchCount);
  }

  /** Java 2.1 to 2.3 and aiokafka differ from KafkaJS only in the batch's leader epoch. */
  @Test
  void storesNoChangedRetryOfOtherClientWithProduceVersionOfKafkaJs() {
    batchLeaderEpoch = -1;
    assertThat(produceBatch(0, "a=1")).isZero();

    assertRefusesBatch(0, "a=2");
  }

  @Test
  void recognizesRetryOfDeletedBatchByItsTimestampAtTheNextLeader() {
    batchLeaderEpoch = -1;
    MemoryRecords batch = createBatch(0, "a=1");
    assertThat(waitForOffset(startProduce(batch))).isZero();
    deleteRecordsBefore(1);
    assertThat(waitForOffset(startProduce(batch))).isZero();
    assertRefusesBatch(0, "b=1");
    scenario.crashAndFence(1);
    scenario.waitForLeaderOtherThan(1);
    scenario.runForMillis(1000);

    assertThat(waitForOffset(startProduce(batch))).isZero();
  }

  /** Sarama requests its producer id without a transaction timeout, and KafkaJS with one. */
  @ParameterizedTest
  @CsvSource({"0, -1", "60000, 1"})
  void storesChangedBatchOnlyIfInitProducerIdMayBeFromKafkaJs(
      int timeoutMillis, long expectedOffset) {
    var request =
        new InitProducerIdRequestData()
            .setTransactionalId(null)
            .setTransactionTimeoutMs(timeoutMillis);
    InitProducerIdResponseData identity =
        scenario
            .<InitProducerIdResponseData>callClient(
                callback ->
                    client.sendRequest(2, request, 1, InitProducerIdResponseData.class, callback))
            .getResult();
    producerId = identity.producerId();
    producerEpoch = identity.producerEpoch();

    assertThat(produceBatch(0, "a=1")).isZero();
    assertThat(waitForFirstPartition(startProduce(createBatch(0, "a=2"))).baseOffset())
        .isEqualTo(expectedOffset);
    assertThat(scenario.getLog(1).getEndOffset()).isEqualTo(expectedOffset < 0 ? 1 : 2);
  }

  @Test
  void storesConcurrentCopiesOfReusingBatchOnce() {
    assertThat(produceBatch(0, "a=1")).isZero();
    var responses =
        List.of(startProduce(createBatch(0, "b=1")), startProduce(createBatch(0, "b=1")));

    assertThat(responses).map(SequenceReuseTest::waitForOffset).containsExactly(1L, 1L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"producer", "uncompressed", "snappy", "lz4", "zstd"})
  void recognizesRetryWithOtherTimestampsAndCodec(String codecName) {
    alterTopic(Map.of("compression.type", codecName, "message.timestamp.type", "LogAppendTime"));
    assertThat(produceBatch(0, "a=1", "b=1")).isZero();
    alterTopic(Map.of("compression.type", "producer"));
    compression = Compression.gzip().build();

    assertThat(produceBatch(0, "a=1", "b=1")).isZero();
    assertThat(produceBatch(0, "a=1", "b=2")).isEqualTo(2);
  }

  @Test
  void acknowledgesOversizedBatchOnlyIfItWasStored() {
    String value = "x".repeat(2000);
    assertThat(produceBatch(0, "a=1", "b=" + value)).isZero();
    alterTopic(Map.of("max.message.bytes", "1000"));

    assertThat(produceBatch(0, "a=1", "b=" + value)).isZero();
    assertThat(waitForError(startProduce(createBatch(0, "a=1", "c=" + value))))
        .isEqualTo(Errors.MESSAGE_TOO_LARGE);
  }

  /** Such a batch may come from an abandoned connection. */
  @Test
  void refusesOtherRecordsThatWouldRewindTheSequence() {
    assertThat(produceBatch(0, "a=1")).isZero();
    assertThat(produceBatch(1, "b=1")).isEqualTo(1);

    assertThat(waitForError(startProduce(createBatch(0, "c=1"))))
        .isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(produceBatch(2, "c=1")).isEqualTo(2);
  }

  @Test
  void storesNoReusingBatchOfRequestThatFailsInAnotherPartition() {
    assertThat(produceBatch(0, "a=1")).isZero();

    assertThat(waitForError(startProduce(createBatch(0, "b=1"), MemoryRecords.EMPTY)))
        .isEqualTo(Errors.INVALID_RECORD);
    assertThat(scenario.readLog(1)).containsExactly("a");
  }

  /** KafkaJS repeats the whole request. Compressed batches also wait for their validation. */
  @ParameterizedTest
  @CsvSource({"none, false", "gzip, false", "none, true"})
  void acknowledgesEachAttemptOfRequestThatExceedsQueueLimits(
      String codecName, boolean spillsProducers) {
    scenario.crashAndFence(1);
    if (spillsProducers) {
      scenario.cluster.getBroker(1).setSetting("log.cache.bytes", "2048");
    }
    scenario.getMachine(1).setMemoryBudget(new MemoryBudget(128 << 20, 128 << 20));
    scenario.startBrokers(1);
    scenario.waitUntilConverged();
    scenario.electLeaders(4, ElectionType.PREFERRED);
    assertThat(scenario.waitForLeader()).isEqualTo(1);
    var batches = new MemoryRecords[spillsProducers ? 200 : 40];
    for (int index = 0; index < batches.length; index++) {
      byte[] value = new byte[4_000_000 / batches.length];
      new Random(index).nextBytes(value);
      batches[index] =
          MemoryRecords.withIdempotentRecords(
              Compression.of(codecName).build(),
              producerId,
              (short) 0,
              0,
              new SimpleRecord(1, value));
    }
    createWideTopic(batches.length);

    for (int attempt = 0; attempt < 3; attempt++) {
      assertStoresAllAtOffsetZero(batches);
      scenario.runForMillis(spillsProducers ? 3000 : 0);
    }
    assertThat(scenario.getEventCount("storage.producer_lookup") > 0).isEqualTo(spillsProducers);
  }

  @Test
  void refusesBatchThatMayDifferInRecordsThatCompactionHasRemoved() {
    alterTopic(
        Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
    assertThat(produceBatch(0, "a=1", "b=1")).isZero();
    supersedeRecords(8, "z=1");
    assertThat(produceBatch(0, "a=1", "b=1")).isZero();
    supersedeRecords(9, "a=3");
    assertRefusesBatch(0, "c=1", "b=1");
    assertRefusesBatch(0, "a=1", "b=1");
    assertThat(produceBatch(0, "a=1", "b=2")).isEqualTo(4);

    supersedeRecords(10, "a=4", "b=4");
    assertRefusesBatch(0, "a=1", "b=2");
    assertRefusesBatch(0, "d=1", "e=1");
    assertThat(produceBatch(2, "d=1", "e=1")).isEqualTo(8);
  }

  @Test
  void recognizesRetryOfPartlyDeletedBatch() {
    assertThat(produceBatch(0, "a=1", "b=1")).isZero();
    deleteRecordsBefore(1);
    assertThat(produceBatch(0, "a=1", "b=1")).isZero();
    assertThat(produceBatch(0, "a=2", "b=1")).isEqualTo(2);
    assertThat(produceBatch(0, "a=1", "b=2")).isEqualTo(4);
  }

  /** Storing the batch would duplicate a retry, and acknowledging it would lose other records. */
  @ParameterizedTest
  @ValueSource(strings = {"a=1", "b=1"})
  void refusesBatchWithTheSequenceOfDeletedBatch(String keyValuePair) {
    assertThat(produceBatch(0, "a=1")).isZero();
    deleteRecordsBefore(1);

    assertRefusesBatch(0, keyValuePair);
  }

  /** A transactional Sarama producer with its own client id sends the requests of KafkaJS. */
  @Test
  void refusesChangedRetryInTransaction() {
    beginTransaction();
    assertThat(produceBatch(0, "a=1")).isZero();

    assertRefusesBatch(0, "a=2");
    assertThat(produceBatch(0, "a=1")).isZero();
    assertThat(produceBatch(1, "b=1")).isEqualTo(1);
  }

  /** The first batch stands for a delayed one of an aborted transaction with the same epoch. */
  @Test
  void refusesJavaBatchWhoseSequenceAnotherBatchOfItsTransactionHasTaken() {
    announceSoftware("apache-kafka-java");
    for (int brokerId = 1; brokerId <= 5; brokerId++) {
      // Otherwise TransactionRequests sends its own ApiVersions request, which names no software.
      int targetId = brokerId;
      scenario.<Long>callClient(callback -> client.createProducerId(targetId, callback));
    }
    beginTransaction();
    assertThat(produceBatch(0, "a=1")).isZero();

    assertRefusesBatch(0, "b=1");
    assertThat(produceBatch(0, "a=1")).isZero();
  }

  @Test
  @ExpectedToFail("a renumbered batch is identical to a new batch with equal records")
  void storesBatchOnceIfConcurrentSendHasTakenItsSequence() {
    produceBatch(0, "a=1");
    produceBatch(0, "b=1");
    produceBatch(1, "a=1");

    assertThat(scenario.readLog(1)).containsExactly("a", "b");
  }

  /** Asserts that the retries of a batch end with a final error, and that none is stored. */
  private void assertRefusesBatch(int baseSequence, String... keyValuePairs) {
    long endOffset = scenario.getLog(1).getEndOffset();
    assertThat(
            Stream.generate(() -> createBatch(baseSequence, keyValuePairs))
                .limit(3)
                .map(batch -> waitForError(startProduce(batch))))
        .doesNotContain(Errors.NONE)
        .endsWith(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(scenario.getLog(1).getEndOffset()).isEqualTo(endOffset);
  }

  /** Only a new connection starts with the announcement. */
  private void announceSoftware(String softwareName) {
    client.announceSoftware(softwareName, "1");
    scenario.network.resetConnections(scenario.cluster.getClientMachine(), scenario.getMachine(1));
    scenario.runForMillis(100);
  }

  private void beginTransaction() {
    transactionalId = "transaction";
    var requests = new TransactionRequests(client, transactionalId, /* usesVersion2= */ false);
    int coordinatorId = scenario.cluster.getCoordinatorId(transactionalId);
    ProducerIdentity producer =
        scenario
            .<ProducerIdentity>callClient(
                callback ->
                    requests.initProducer(coordinatorId, ProducerIdentity.NONE, 60_000, callback))
            .getResult();
    producerId = producer.producerId();
    producerEpoch = producer.epoch();
    assertThat(
            scenario
                .<Boolean>callClient(
                    callback ->
                        requests.addPartition(
                            coordinatorId, producer, scenario.partition, callback))
                .error())
        .isEqualTo(Errors.NONE);
  }

  private void supersedeRecords(long otherProducerId, String... keyValuePairs) {
    long originalProducerId = producerId;
    producerId = otherProducerId;
    long endOffset = produceBatch(0, keyValuePairs) + keyValuePairs.length;
    producerId = originalProducerId;
    scenario.cluster.waitUntil(
        "the log is compacted",
        () -> ((PartitionLog) scenario.getLog(1)).getCompactedOffset() >= endOffset);
  }

  private void deleteRecordsBefore(long offset) {
    client.deleteRecords(1, scenario.partition, offset, _ -> {});
    scenario.cluster.waitUntil(
        "the records are deleted", () -> scenario.getLog(1).getStartOffset() == offset);
  }

  private void alterTopic(Map<String, String> config) {
    var resource =
        new IncrementalAlterConfigsRequestData.AlterConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(scenario.partition.topic());
    new TreeMap<>(config)
        .forEach(
            (key, value) ->
                resource
                    .configs()
                    .add(
                        new IncrementalAlterConfigsRequestData.AlterableConfig()
                            .setName(key)
                            .setValue(value)));
    var request = new IncrementalAlterConfigsRequestData();
    request.resources().add(resource);
    var response =
        scenario.<IncrementalAlterConfigsResponseData>callClient(
            callback ->
                client.sendRequest(
                    1, request, 1, IncrementalAlterConfigsResponseData.class, callback));
    assertThat(response.getResult().responses().getFirst().errorCode()).isZero();
    scenario.runForMillis(100);
  }

  /** Broker 1 is the preferred leader of each partition. */
  private void createWideTopic(int partitionCount) {
    topicName = "wide";
    var topic =
        new CreatableTopic()
            .setName(topicName)
            .setNumPartitions(-1)
            .setReplicationFactor((short) -1);
    topic.configs().add(new CreatableTopicConfig().setName("retention.ms").setValue("-1"));
    for (int index = 0; index < partitionCount; index++) {
      topic
          .assignments()
          .add(
              new CreatableReplicaAssignment()
                  .setPartitionIndex(index)
                  .setBrokerIds(List.of(1, 2, 3)));
    }
    scenario.cluster.createTopic(topic);
    scenario.runForMillis(1000);
  }

  private void assertStoresAllAtOffsetZero(MemoryRecords[] batches) {
    assertThat(startProduce(batches).waitForResult().getResult().responses())
        .flatMap(ProduceResponseData.TopicProduceResponse::partitionResponses)
        .hasSize(batches.length)
        .allMatch(result -> result.errorCode() == Errors.NONE.code() && result.baseOffset() == 0);
  }

  /** Returns the acknowledged offset. */
  private long produceBatch(int baseSequence, String... keyValuePairs) {
    return waitForOffset(startProduce(createBatch(baseSequence, keyValuePairs)));
  }

  /** No two batches have the same timestamps or timestamp deltas. */
  private MemoryRecords createBatch(int baseSequence, String... keyValuePairs) {
    SimpleRecord[] records =
        Arrays.stream(keyValuePairs)
            .map(pair -> pair.split("=", 2))
            .map(
                fields ->
                    new SimpleRecord(
                        timestampMillis *= 2,
                        fields[0].getBytes(StandardCharsets.UTF_8),
                        fields[1].getBytes(StandardCharsets.UTF_8)))
            .toArray(SimpleRecord[]::new);
    return transactionalId == null
        ? MemoryRecords.withIdempotentRecords(
            compression, producerId, producerEpoch, baseSequence, records)
        : MemoryRecords.withTransactionalRecords(
            compression, producerId, producerEpoch, baseSequence, records);
  }

  /** Sends each batch to the partition with its index. */
  private Pending<Outcome<ProduceResponseData>> startProduce(MemoryRecords... batches) {
    var topic = new ProduceRequestData.TopicProduceData().setName(topicName);
    for (int index = 0; index < batches.length; index++) {
      batches[index].batches().forEach(batch -> batch.setPartitionLeaderEpoch(batchLeaderEpoch));
      topic
          .partitionData()
          .add(
              new ProduceRequestData.PartitionProduceData()
                  .setIndex(index)
                  .setRecords(batches[index]));
    }
    var request =
        new ProduceRequestData()
            .setTransactionalId(transactionalId)
            .setAcks((short) -1)
            .setTimeoutMs(5000);
    request.topicData().add(topic);
    int leaderId = scenario.waitForLeader();
    return scenario.startOperation(
        callback ->
            client.sendRequest(
                leaderId, request, KAFKAJS_PRODUCE_VERSION, ProduceResponseData.class, callback));
  }

  private static long waitForOffset(Pending<Outcome<ProduceResponseData>> response) {
    assertThat(waitForError(response)).isEqualTo(Errors.NONE);
    return waitForFirstPartition(response).baseOffset();
  }

  private static Errors waitForError(Pending<Outcome<ProduceResponseData>> response) {
    return Errors.forCode(waitForFirstPartition(response).errorCode());
  }

  private static PartitionProduceResponse waitForFirstPartition(
      Pending<Outcome<ProduceResponseData>> response) {
    return response
        .waitForResult()
        .getResult()
        .responses()
        .iterator()
        .next()
        .partitionResponses()
        .getFirst();
  }
}
