package io.quorumlog.broker;

import static io.quorumlog.broker.TestRequests.createBatch;
import static io.quorumlog.broker.TestRequests.createProduce;
import static io.quorumlog.broker.TestRequests.sendProduce;
import static io.quorumlog.broker.TestRequests.waitForFirstResult;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a topic's configuration does to produced batches. */
class TopicRulesTest {
  private static final List<String> CODECS = List.of("none", "gzip", "snappy", "lz4", "zstd");

  private final BrokerFixture broker = new BrokerFixture(1, 1, Map.of());

  @ParameterizedTest
  @CsvSource({"uncompressed,none", "gzip,gzip", "snappy,snappy", "lz4,lz4", "zstd,zstd"})
  void storesPipelinedBatchesOfEveryCodecInOrderAndInTheCodecOfTheTopic(
      String compressionType, String expectedCodec) {
    createTopic(Map.of("compression.type", compressionType));
    List<String> values =
        IntStream.range(0, 10).mapToObj(index -> "x".repeat(200_000 >> index)).toList();

    var calls =
        IntStream.range(0, values.size())
            .mapToObj(
                sequence ->
                    MemoryRecords.withIdempotentRecords(
                        Compression.of(CODECS.get(sequence % CODECS.size())).build(),
                        7,
                        (short) 0,
                        sequence,
                        new SimpleRecord(1000, Utils.utf8(values.get(sequence)))))
            .map(batch -> sendProduce(broker.client, createProduce("table", batch, 0)))
            .toList();
    calls.getLast().waitForResponse();

    MemoryRecords log = TestRequests.readLog(broker.getReplica("table", 0));
    assertThat(TestRequests.readValues(log)).isEqualTo(values);
    assertThat(log.batches())
        .allMatch(batch -> batch.isValid() && batch.compressionType().name.equals(expectedCodec))
        .allMatch(batch -> batch.producerId() == 7 && batch.baseSequence() == batch.baseOffset());
  }

  @Test
  void refusesBatchThatExceedsTheSizeLimitOnceConverted() {
    createTopic(Map.of("compression.type", "uncompressed"));
    MemoryRecords batch = createBatch("zstd", List.of("x".repeat(1_100_000)));

    assertThat(
            waitForFirstResult(sendProduce(broker.client, createProduce("table", batch, 0)))
                .errorCode())
        .isEqualTo(Errors.MESSAGE_TOO_LARGE.code());
  }

  @ParameterizedTest
  @CsvSource({"none,8", "zstd,12"})
  void namesEachInvalidRecord(String codec, int version) {
    createTopic(Map.of("cleanup.policy", "compact", "message.timestamp.before.max.ms", "60000"));
    long nowMillis = broker.loop.getWallClockMillis();
    byte[] bytes = {1};
    MemoryRecords batch =
        MemoryRecords.withRecords(
            Compression.of(codec).build(),
            new SimpleRecord(nowMillis, bytes, bytes),
            new SimpleRecord(nowMillis, null, bytes),
            new SimpleRecord(nowMillis, bytes, null),
            new SimpleRecord(nowMillis - 70_000, bytes, bytes),
            new SimpleRecord(nowMillis + 4_000_000, bytes, bytes));

    var result =
        waitForFirstResult(
            broker.client.sendRequest(
                createProduce("table", batch, 0), version, ProduceResponseData.class));

    assertThat(result.errorCode()).isEqualTo(Errors.INVALID_RECORD.code());
    assertThat(result.recordErrors())
        .map(error -> error.batchIndex() + ": " + error.batchIndexErrorMessage())
        .containsExactly(
            "1: a compacted topic needs a key",
            "3: the timestamp is beyond message.timestamp.before.max.ms",
            "4: the timestamp is beyond message.timestamp.after.max.ms");
  }

  private void createTopic(Map<String, String> config) {
    broker.applyRecords(BrokerFixture.createTopicRecords("table", 1, config));
  }
}
