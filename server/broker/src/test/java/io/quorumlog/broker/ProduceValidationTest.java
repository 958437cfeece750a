package io.quorumlog.broker;

import static io.quorumlog.broker.BrokerFixture.TOPIC;
import static io.quorumlog.broker.BrokerFixture.createTopicRecords;
import static io.quorumlog.broker.TestRequests.createBatch;
import static io.quorumlog.broker.TestRequests.createProduce;
import static io.quorumlog.broker.TestRequests.mutateBatch;
import static io.quorumlog.broker.TestRequests.readLog;
import static io.quorumlog.broker.TestRequests.readValues;
import static io.quorumlog.broker.TestRequests.sendProduce;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.storage.BatchHeader;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which batches Produce stores, and which it refuses as invalid. */
class ProduceValidationTest extends ProduceFixture {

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
    assertThat(
            produceBatch(
                TOPIC,
                MemoryRecords.withTransactionalRecords(
                    Compression.NONE, 1, (short) 0, 0, new SimpleRecord(1, new byte[1]))))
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
}
