package io.quorumlog.broker;

import static io.quorumlog.broker.TestRequests.createBatch;
import static io.quorumlog.broker.TestRequests.createProduce;
import static io.quorumlog.broker.TestRequests.sendProduce;
import static io.quorumlog.broker.TestRequests.waitForFirstResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.runtime.MemoryBudget;
import io.quorumlog.storage.BatchHeader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A broker with the least memory accepts only batches that its later readers can decode. */
class BatchMemoryTest {
  private static final List<String> LARGE_VALUES = List.of("x".repeat(10 << 20));
  private static final int ZSTD_WINDOW_DESCRIPTOR_INDEX = BatchHeader.SIZE_BYTES + 5;

  private final BrokerFixture broker = new BrokerFixture(1, 1, Map.of());

  @BeforeEach
  void limitMemory() {
    broker.machine.setMemoryBudget(new MemoryBudget(128 << 20, 128 << 20));
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "snappy", "lz4", "zstd"})
  void acceptsLargeBatchThatDecodesAsStream(String codec) {
    assertThat(produceBatch(Map.of(), createBatch(codec, LARGE_VALUES)).errorCode()).isZero();
  }

  @Test
  void refusesZstdWindowOnlyIfRecordsFillIt() {
    assertThat(produceBatch(Map.of(), createBatchWithLargeWindow(List.of("x"))).errorCode())
        .isZero();
    assertRefusal(
        waitForFirstResult(
            sendProduce(
                broker.client,
                createProduce("table", createBatchWithLargeWindow(LARGE_VALUES), 0))));
  }

  @Test
  void refusesLargeSnappyBlock() {
    // One literal byte, and copies of 64 bytes from offset 1.
    int copyCount = 200_000;
    ByteBuffer declaredSize = ByteBuffer.allocate(5);
    ByteUtils.writeUnsignedVarint(1 + 64 * copyCount, declaredSize);
    ByteBuf batch =
        Unpooled.buffer()
            .writeBytes(createBatch("snappy", List.of("x")).buffer().limit(BatchHeader.SIZE_BYTES))
            .writeBytes(declaredSize.flip())
            .writeShort(0);
    for (int index = 0; index < copyCount; index++) {
      batch.writeByte(0xFE).writeShortLE(1);
    }
    batch.setInt(BatchHeader.LENGTH, batch.writerIndex() - BatchHeader.LEADER_EPOCH);
    batch.setInt(BatchHeader.CRC, BatchHeader.computeChecksum(batch, 0));

    assertRefusal(produceBatch(Map.of(), MemoryRecords.readableRecords(batch.nioBuffer())));
  }

  @Test
  void refusesConversionBeyondCodecMemory() {
    assertRefusal(
        produceBatch(
            Map.of("compression.type", "uncompressed", "max.message.bytes", "100000000"),
            createBatch("gzip", LARGE_VALUES)));
  }

  @ParameterizedTest
  @CsvSource({"zstd,MESSAGE_TOO_LARGE", "gzip,NONE"})
  void limitsBatchThatCompactionMayEncodeLessDensely(String codec, Errors expectedError) {
    MemoryRecords batch =
        MemoryRecords.withRecords(
            Compression.of(codec).build(), new SimpleRecord(0, new byte[1], new byte[17 << 20]));

    assertThat(Errors.forCode(produceBatch(Map.of("cleanup.policy", "compact"), batch).errorCode()))
        .isEqualTo(expectedError);
  }

  @Test
  void lowersZstdLevelToFitCodecMemory() {
    produceBatch(
        Map.of("compression.type", "zstd", "compression.zstd.level", "22"), createBatch("x"));

    ByteBuffer stored = TestRequests.readLog(broker.getReplica("table", 0)).buffer();
    int windowBytes = 1024 << (Byte.toUnsignedInt(stored.get(ZSTD_WINDOW_DESCRIPTOR_INDEX)) >> 3);
    assertThat(windowBytes).isEqualTo(2 << 20);
  }

  private static MemoryRecords createBatchWithLargeWindow(List<String> values) {
    return TestRequests.mutateBatch(
        createBatch("zstd", values), batch -> batch.setByte(ZSTD_WINDOW_DESCRIPTOR_INDEX, 17 << 3));
  }

  private PartitionProduceResponse produceBatch(Map<String, String> config, MemoryRecords batch) {
    broker.applyRecords(BrokerFixture.createTopicRecords("table", 1, config));
    return waitForFirstResult(sendProduce(broker.client, createProduce("table", batch, 0)));
  }

  private static void assertRefusal(PartitionProduceResponse result) {
    assertThat(Errors.forCode(result.errorCode())).isEqualTo(Errors.MESSAGE_TOO_LARGE);
    assertThat(result.errorMessage()).contains("maxBufferBytes=4194304");
  }
}
