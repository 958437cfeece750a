package io.quorumlog.broker;

import static io.quorumlog.broker.BrokerFixture.TOPIC;
import static io.quorumlog.broker.BrokerFixture.createElectionRecords;
import static io.quorumlog.broker.BrokerFixture.createTopicRecords;
import static io.quorumlog.broker.TestRequests.createBatch;
import static io.quorumlog.broker.TestRequests.createProduce;
import static io.quorumlog.broker.TestRequests.mutateBatch;
import static io.quorumlog.broker.TestRequests.produceValue;
import static io.quorumlog.broker.TestRequests.readLog;
import static io.quorumlog.broker.TestRequests.readValues;
import static io.quorumlog.broker.TestRequests.sendProduce;
import static io.quorumlog.broker.TestRequests.waitForFirstResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.controllerclient.ControllerSession;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.storage.BatchHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ProduceTest {
  private final BrokerFixture broker =
      new BrokerFixture(1, 3, Map.of("message.max.decompressed.bytes", "2000000"));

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

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void storesBatchesUnchangedAndInOrderWhetherValidatedInlineOrOnWorker(String codec) {
    List<String> values = List.of("first", "x".repeat(900_000), "small", "y".repeat(40_000));
    for (int round = 0; round < 2; round++) {
      var calls =
          values.stream()
              .map(
                  value ->
                      sendProduce(
                          broker.client,
                          createProduce(TOPIC, createBatch(codec, List.of(value)), 0)))
              .toList();
      calls.getLast().waitForResponse();
    }

    assertThat(readValues(readLog(broker.getReplica(0))))
        .isEqualTo(Stream.concat(values.stream(), values.stream()).toList());
    assertThat(readLog(broker.getReplica(0)).batches())
        .allMatch(batch -> batch.compressionType().name.equals(codec));
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "snappy", "lz4", "zstd"})
  void refusesBatchAboveDecompressedLimit(String codec) {
    assertThat(produceBatch(TOPIC, createBatch(codec, List.of("x".repeat(2_100_000)))))
        .isEqualTo(Errors.MESSAGE_TOO_LARGE);
  }

  @Test
  void refusesSnappyBlockThatDeclaresGigabytes() {
    var batch =
        mutateBatch(
            createBatch("snappy", List.of("a")),
            bytes ->
                bytes.writerIndex(BatchHeader.SIZE_BYTES).writeInt(-1).writeByte(7).writeLong(0));
    assertThat(produceBatch(TOPIC, batch)).isEqualTo(Errors.INVALID_RECORD);
  }

  @Test
  void refusesInvalidBatches() {
    MemoryRecords valid = createBatch("a", "b");
    List<Consumer<ByteBuf>> mutations =
        List.of(
            bytes -> bytes.setByte(BatchHeader.MAGIC, 1),
            bytes -> bytes.setShort(BatchHeader.ATTRIBUTES, 0x10),
            bytes -> bytes.setShort(BatchHeader.ATTRIBUTES, 0x20),
            bytes -> bytes.setInt(BatchHeader.LAST_OFFSET_DELTA, 5),
            bytes ->
                bytes.setInt(BatchHeader.RECORD_COUNT, 3).setInt(BatchHeader.LAST_OFFSET_DELTA, 2),
            bytes ->
                bytes.setInt(BatchHeader.RECORD_COUNT, 1).setInt(BatchHeader.LAST_OFFSET_DELTA, 0),
            bytes -> bytes.setLong(BatchHeader.PRODUCER_ID, 5),
            bytes ->
                bytes.setByte(BatchHeader.SIZE_BYTES + 3, 2), // the first record's offset delta
            bytes -> bytes.setByte(BatchHeader.SIZE_BYTES, 2), // the first record's length
            bytes -> bytes.writeByte(0));
    for (Consumer<ByteBuf> mutation : mutations) {
      assertThat(produceBatch(TOPIC, mutateBatch(valid, mutation)))
          .as("mutation %d", mutations.indexOf(mutation))
          .isEqualTo(Errors.INVALID_RECORD);
    }
    assertThat(produceBatch(TOPIC, null)).isEqualTo(Errors.INVALID_RECORD);
    assertThat(produceBatch(TOPIC, MemoryRecords.EMPTY)).isEqualTo(Errors.INVALID_RECORD);
    assertThat(
            produceBatch(
                TOPIC,
                MemoryRecords.readableRecords(
                    Unpooled.copiedBuffer(valid.buffer(), valid.buffer()).nioBuffer())))
        .isEqualTo(Errors.INVALID_RECORD);
    assertThat(
            produceBatch(
                TOPIC, mutateBatch(valid, bytes -> bytes.setShort(BatchHeader.ATTRIBUTES, 6))))
        .isEqualTo(Errors.UNSUPPORTED_COMPRESSION_TYPE);
    assertThat(produceBatch(TOPIC, createBatch("x".repeat(1_100_000))))
        .isEqualTo(Errors.MESSAGE_TOO_LARGE);
    assertThat(produceBatch(TopicImage.OFFSETS_TOPIC_NAME, valid))
        .isEqualTo(Errors.INVALID_TOPIC_EXCEPTION);
    assertThat(sendRequest(createProduce(TOPIC, valid, 0).setAcks((short) 2)))
        .isEqualTo(Errors.INVALID_REQUIRED_ACKS);
    assertThat(sendRequest(createProduce(TOPIC, valid, 0).setTransactionalId("t")))
        .isEqualTo(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
    valid.buffer().put(BatchHeader.CRC, (byte) ~valid.buffer().get(BatchHeader.CRC));
    assertThat(produceBatch(TOPIC, valid)).isEqualTo(Errors.CORRUPT_MESSAGE);
    assertThat(broker.getReplica(0).getEndOffset()).isZero();
  }

  @Test
  void requiresKeysOnCompactedTopic() {
    broker.applyRecords(createTopicRecords("table", 1, Map.of("cleanup.policy", "compact")));
    var tombstone =
        new SimpleRecord(1, new byte[] {1}, null, new Header[] {new RecordHeader("name", null)});

    assertThat(produceBatch("table", createBatch("no key"))).isEqualTo(Errors.INVALID_RECORD);
    assertThat(produceBatch("table", MemoryRecords.withRecords(Compression.NONE, tombstone)))
        .isEqualTo(Errors.NONE);
  }

  @Test
  void limitsTheTimestampOfEveryRecord() {
    broker.applyRecords(
        createTopicRecords("recent", 1, Map.of("message.timestamp.before.max.ms", "60000")));
    broker.applyRecords(createTopicRecords("plain", 1, Map.of()));
    broker.applyRecords(
        createTopicRecords("stamped", 1, Map.of("message.timestamp.type", "LogAppendTime")));
    long nowMillis = broker.loop.getWallClockMillis();

    assertThat(
            List.of(
                produceTimestamps("plain", nowMillis, nowMillis * 1000),
                produceTimestamps("recent", nowMillis, -1, nowMillis - 61_000)))
        .containsOnly(Errors.INVALID_TIMESTAMP);
    assertThat(
            List.of(
                produceTimestamps("plain", 0, nowMillis + 3_600_000),
                produceTimestamps("recent", nowMillis - 30_000, -1),
                produceTimestamps("stamped", nowMillis * 1000)))
        .containsOnly(Errors.NONE);
  }

  private Errors produceTimestamps(String topicName, long... timestampsMillis) {
    return produceBatch(
        topicName,
        MemoryRecords.withRecords(
            Compression.NONE,
            LongStream.of(timestampsMillis)
                .mapToObj(timestampMillis -> new SimpleRecord(timestampMillis, new byte[1]))
                .toArray(SimpleRecord[]::new)));
  }

  @Test
  void stampsLogAppendTime() {
    broker.applyRecords(
        createTopicRecords("stamped", 1, Map.of("message.timestamp.type", "LogAppendTime")));

    var result =
        waitForFirstResult(
            sendProduce(
                broker.client,
                createProduce("stamped", createBatch("gzip", List.of("a", "b")), 0)));

    MemoryRecords log = readLog(broker.getReplica("stamped", 0));
    assertThat(readValues(log)).containsExactly("a", "b");
    assertThat(result.logAppendTimeMs())
        .isBetween(broker.loop.getWallClockMillis() - 1000, broker.loop.getWallClockMillis());
    assertThat(log.records()).allMatch(record -> record.timestamp() == result.logAppendTimeMs());
  }

  @Test
  void stampsBatchWithoutTimestampsSoThatItCanExpire() {
    broker.applyRecords(createTopicRecords("plain", 1, Map.of()));
    long startMillis = broker.loop.getWallClockMillis();

    assertThat(produceTimestamps("plain", -1, -1)).isEqualTo(Errors.NONE);

    assertThat(readLog(broker.getReplica("plain", 0)).records())
        .hasSize(2)
        .allMatch(record -> record.timestamp() >= startMillis);
  }

  @Test
  void correctsUnsetMaxTimestamp() {
    produceBatch(
        TOPIC,
        mutateBatch(createBatch("a"), bytes -> bytes.setLong(BatchHeader.MAX_TIMESTAMP, -1)));

    assertThat(readLog(broker.getReplica(0)).batches())
        .singleElement()
        .matches(batch -> batch.isValid() && batch.maxTimestamp() == 1000);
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
  void delaysOnlyNewProducersWhileProducerStateGrowsTooFast() {
    IntFunction<MemoryRecords> batches =
        sequence ->
            MemoryRecords.withIdempotentRecords(
                Compression.NONE, 7, (short) 0, sequence, new SimpleRecord(1, new byte[1]));
    assertThat(produceBatch(TOPIC, batches.apply(0))).isEqualTo(Errors.NONE);
    broker.setAcceptingNewProducers(false);

    assertThat(produceBatch(TOPIC, batches.apply(1))).isEqualTo(Errors.NONE);
    var first =
        sendProduce(
            broker.client,
            createProduce(
                TOPIC,
                MemoryRecords.withIdempotentRecords(
                    Compression.NONE, 8, (short) 0, 0, new SimpleRecord(1, new byte[1])),
                0));
    broker.runForMillis(100);
    assertThat(broker.getReplica(0).getEndOffset()).isEqualTo(2);

    broker.setAcceptingNewProducers(true);
    assertThat(waitForFirstResult(first).baseOffset()).isEqualTo(2);
  }

  @Test
  void discardsWaitingBatchWhoseRequestHasTimedOut() {
    broker.setAcceptingAppends(false);
    assertThat(produceBatch(TOPIC, createBatch("a"))).isEqualTo(Errors.REQUEST_TIMED_OUT);

    broker.setAcceptingAppends(true);
    assertThat(produceBatch(TOPIC, createBatch("b"))).isEqualTo(Errors.NONE);
    assertThat(readValues(readLog(broker.getReplica(0)))).containsExactly("b");
  }

  /** A restart forgets the counter, but has a new broker epoch. */
  @Test
  void admitsFurtherProducerIdsAsTheLimitRefills() {
    var limited =
        new BrokerFixture(
            1, 1, Map.of("max.producer.ids.per.client", "2", "producer.id.expiration.ms", "60000"));
    List<Errors> errors = new ArrayList<>();
    for (int delayMillis : new int[] {0, 0, 0, 30_000, 0}) {
      limited.runForMillis(delayMillis);
      MemoryRecords batch =
          MemoryRecords.withIdempotentRecords(
              Compression.NONE, errors.size(), (short) 0, 0, new SimpleRecord(1, new byte[1]));
      errors.add(
          Errors.forCode(
              waitForFirstResult(sendProduce(limited.client, createProduce(TOPIC, batch, 0)))
                  .errorCode()));
    }
    assertThat(errors)
        .containsExactly(
            Errors.NONE,
            Errors.NONE,
            Errors.POLICY_VIOLATION,
            Errors.NONE,
            Errors.POLICY_VIOLATION);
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
  void unregisteredBrokerMakesProducerRetryWithoutCoordinatorLookup() {
    broker.brokerEpoch = ControllerSession.UNREGISTERED;

    var call =
        broker.client.sendRequest(
            new InitProducerIdRequestData().setTransactionalId(null),
            5,
            InitProducerIdResponseData.class);

    assertThat(call.waitForResponse().errorCode())
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
  }

  @Test
  void neverReissuesProducerId() {
    BrokerFixture restarted = new BrokerFixture(2, 1, Map.of());
    restarted.brokerEpoch = 3;
    List<Long> producerIds = new ArrayList<>();
    for (short version = 0; version <= 5; version++) {
      for (BrokerFixture process : List.of(broker, restarted)) {
        producerIds.add(
            process
                .client
                .sendRequest(
                    new InitProducerIdRequestData().setTransactionalId(null),
                    version,
                    InitProducerIdResponseData.class)
                .waitForResponse()
                .producerId());
      }
    }

    assertThat(producerIds).doesNotHaveDuplicates().allMatch(id -> id >= 0);
    assertThat(
            broker
                .client
                .sendRequest(
                    new InitProducerIdRequestData().setTransactionalId("t"),
                    4,
                    InitProducerIdResponseData.class)
                .waitForResponse()
                .errorCode())
        .isEqualTo(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED.code());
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

  private Errors produceBatch(String topicName, MemoryRecords batch) {
    return sendRequest(createProduce(topicName, batch, 0));
  }

  private Errors sendRequest(ProduceRequestData request) {
    return Errors.forCode(waitForFirstResult(sendProduce(broker.client, request)).errorCode());
  }
}
