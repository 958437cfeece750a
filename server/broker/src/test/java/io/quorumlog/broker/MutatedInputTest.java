package io.quorumlog.broker;

import static io.quorumlog.broker.BrokerFixture.ENDPOINT;
import static io.quorumlog.broker.BrokerFixture.TOPIC;
import static io.quorumlog.broker.TestRequests.createBatch;
import static io.quorumlog.broker.TestRequests.createFetch;
import static io.quorumlog.broker.TestRequests.createPosition;
import static io.quorumlog.broker.TestRequests.createProduce;
import static io.quorumlog.broker.TestRequests.mutateBatch;
import static io.quorumlog.broker.TestRequests.readLog;
import static io.quorumlog.broker.TestRequests.readValues;
import static io.quorumlog.broker.TestRequests.sendProduce;
import static io.quorumlog.broker.TestRequests.waitForFirstResult;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.protocol.ClientCodec;
import io.quorumlog.runtime.Connection;
import io.quorumlog.runtime.ConnectionHandler;
import io.quorumlog.storage.BatchHeader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Seeded property tests. The simulator fails a run in which the node halts. */
class MutatedInputTest {
  private static final List<String> CODECS = List.of("none", "gzip", "snappy", "lz4", "zstd");

  private record Template(ApiMessage request, int minVersion, int maxVersion) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void answersOrClosesOnEveryMutatedFrame(long seed) {
    BrokerFixture broker = new BrokerFixture(seed, 2, Map.of());
    RandomGenerator random = broker.simulator.createRandom();
    List<Template> templates = createTemplates();
    AtomicInteger answeredCount = new AtomicInteger();
    AtomicInteger closedCount = new AtomicInteger();
    int frameCount = 3000;
    for (int index = 0; index < frameCount; index++) {
      Template template = templates.get(random.nextInt(templates.size()));
      ByteBuf frame = Unpooled.buffer();
      ClientCodec.encodeRequest(
          frame,
          template.request(),
          (short) random.nextInt(template.minVersion(), template.maxVersion() + 1),
          index,
          "c");
      mutateBytes(frame, 0, random);
      AtomicBoolean ended = new AtomicBoolean();
      Connection connection =
          broker.clientLoop.connectAsClient(
              ENDPOINT,
              new ConnectionHandler() {
                @Override
                public void handleFrame(ByteBuf response) {
                  countOutcome(answeredCount);
                }

                @Override
                public void handleClose(CloseReason reason) {
                  countOutcome(closedCount);
                }

                private void countOutcome(AtomicInteger count) {
                  count.incrementAndGet();
                  ended.set(true);
                }
              });
      broker.clientLoop.execute(() -> connection.sendFrame(output -> output.writeBytes(frame)));
      // A mutation to acks=0 is the only request with no outcome.
      if (!broker.simulator.runUntil(Duration.ofSeconds(70), ended::get)) {
        assertThat(frame.getShort(0)).isEqualTo(ApiKeys.PRODUCE.id);
      }
      broker.clientLoop.execute(connection::close);
    }

    assertThat(answeredCount).hasValueGreaterThan(frameCount / 10);
    assertThat(closedCount).hasValueGreaterThan(frameCount / 10);
    assertThat(broker.simulator.getEventCount("protocol.handler_failure")).isZero();
    assertThat(
            waitForFirstResult(
                    sendProduce(broker.connectClient(), createProduce(TOPIC, createBatch("a"), 0)))
                .errorCode())
        .isZero();
  }

  /**
   * The CRC is recomputed after each mutation, so only the structural checks can refuse the batch.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void storesOnlyBatchesThatConsumersCanRead(long seed) {
    BrokerFixture broker = new BrokerFixture(seed, 1, Map.of());
    RandomGenerator random = broker.simulator.createRandom();
    int refusedCount = 0;
    for (int index = 0; index < 3000; index++) {
      MemoryRecords batch =
          mutateBatch(
              createBatch(
                  CODECS.get(index % CODECS.size()),
                  List.of("first value", "", "third ".repeat(20))),
              bytes ->
                  mutateBytes(
                      bytes,
                      random.nextInt(4) == 0 ? BatchHeader.ATTRIBUTES : BatchHeader.SIZE_BYTES,
                      random));
      refusedCount +=
          waitForFirstResult(sendProduce(broker.client, createProduce(TOPIC, batch, 0))).errorCode()
                  == 0
              ? 0
              : 1;
    }

    MemoryRecords log = readLog(broker.getReplica(0));
    assertThat(refusedCount).isBetween(1000, 2900);
    assertThat(readValues(log)).hasSize((int) broker.getReplica(0).getEndOffset());
    long expectedOffset = 0;
    for (var record : log.records()) {
      assertThat(record.offset()).isEqualTo(expectedOffset++);
    }
  }

  private static void mutateBytes(ByteBuf bytes, int startIndex, RandomGenerator random) {
    int index = random.nextInt(startIndex, bytes.writerIndex());
    switch (random.nextInt(5)) {
      case 0 -> bytes.writerIndex(index);
      case 1 -> bytes.setByte(index, random.nextInt(256));
      case 2 -> bytes.setByte(index, bytes.getByte(index) ^ (1 << random.nextInt(8)));
      case 3 ->
          bytes
              .ensureWritable(Integer.BYTES)
              .setInt(index, random.nextBoolean() ? Integer.MAX_VALUE : -random.nextInt(3));
      default ->
          bytes.ensureWritable(5).setInt(index, -1).setByte(index + 4, 7); // the varint 2^31 - 1
    }
  }

  private static List<Template> createTemplates() {
    var epochRequest = new OffsetForLeaderEpochRequestData();
    epochRequest
        .topics()
        .add(
            new OffsetForLeaderEpochRequestData.OffsetForLeaderTopic()
                .setTopic(TOPIC)
                .setPartitions(
                    List.of(new OffsetForLeaderEpochRequestData.OffsetForLeaderPartition())));
    return List.of(
        new Template(createProduce(TOPIC, createBatch("a"), 0, 1), 3, 12),
        new Template(
            createFetch(TOPIC, createPosition(0, 0), createPosition(1, 0))
                .setSessionEpoch(0)
                .setMaxWaitMs(10),
            4,
            17),
        new Template(
            new ListOffsetsRequestData()
                .setTopics(
                    List.of(
                        new ListOffsetsRequestData.ListOffsetsTopic()
                            .setName(TOPIC)
                            .setPartitions(
                                List.of(new ListOffsetsRequestData.ListOffsetsPartition())))),
            1,
            7),
        new Template(epochRequest, 2, 4),
        new Template(
            new DeleteRecordsRequestData()
                .setTopics(
                    List.of(
                        new DeleteRecordsRequestData.DeleteRecordsTopic()
                            .setName(TOPIC)
                            .setPartitions(
                                List.of(new DeleteRecordsRequestData.DeleteRecordsPartition())))),
            0,
            2),
        new Template(new InitProducerIdRequestData(), 0, 5),
        new Template(new ApiVersionsRequestData(), 0, 5));
  }
}
