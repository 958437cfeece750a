package io.quorumlog.broker;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorumlog.storage.BatchHeader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;

/** Builds requests and batches with Kafka's own classes. */
final class TestRequests {
  private TestRequests() {}

  static MemoryRecords createBatch(String... values) {
    return createBatch("none", List.of(values));
  }

  static MemoryRecords createBatch(String codec, List<String> values) {
    return MemoryRecords.withRecords(
        Compression.of(codec).build(),
        values.stream()
            .map(value -> new SimpleRecord(1000, Utils.utf8(value)))
            .toArray(SimpleRecord[]::new));
  }

  /**
   * Returns a copy of {@code batch} that {@code mutation} has changed, with a matching length and
   * CRC.
   */
  static MemoryRecords mutateBatch(MemoryRecords batch, Consumer<ByteBuf> mutation) {
    ByteBuf bytes = Unpooled.buffer().writeBytes(batch.buffer());
    mutation.accept(bytes);
    bytes.setInt(BatchHeader.LENGTH, bytes.writerIndex() - BatchHeader.LEADER_EPOCH);
    bytes.setInt(BatchHeader.CRC, BatchHeader.computeChecksum(bytes, 0));
    return MemoryRecords.readableRecords(bytes.nioBuffer());
  }

  /** Reads the values as a consumer does, checking each batch's CRC. */
  static List<String> readValues(BaseRecords records) {
    List<String> values = new ArrayList<>();
    for (var batch : ((MemoryRecords) records).batches()) {
      batch.ensureValid();
      batch.forEach(record -> values.add(record.hasValue() ? Utils.utf8(record.value()) : null));
    }
    return values;
  }

  static MemoryRecords readLog(StubReplica replica) {
    return MemoryRecords.readableRecords(ByteBuffer.wrap(replica.getLogBytes()));
  }

  static ProduceRequestData createProduce(
      String topicName, MemoryRecords batch, int... partitionIndexes) {
    ProduceRequestData request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    request
        .topicData()
        .add(
            new TopicProduceData()
                .setName(topicName)
                .setPartitionData(
                    Arrays.stream(partitionIndexes)
                        .mapToObj(
                            index -> new PartitionProduceData().setIndex(index).setRecords(batch))
                        .toList()));
    return request;
  }

  static TestClient.Call<ProduceResponseData> sendProduce(
      TestClient client, ProduceRequestData request) {
    return client.sendRequest(request, 12, ProduceResponseData.class);
  }

  static PartitionProduceResponse waitForFirstResult(TestClient.Call<ProduceResponseData> call) {
    return call.waitForResponse().responses().iterator().next().partitionResponses().getFirst();
  }

  /** Commits one batch to each of the partitions, all in one iteration of the broker's loop. */
  static void produceValue(BrokerFixture broker, String value, int... partitionIndexes) {
    sendProduce(
            broker.connectClient(),
            createProduce(BrokerFixture.TOPIC, createBatch(value), partitionIndexes))
        .waitForResponse();
  }

  static FetchPartition createPosition(int partitionIndex, long fetchOffset) {
    return new FetchPartition()
        .setPartition(partitionIndex)
        .setFetchOffset(fetchOffset)
        .setPartitionMaxBytes(1 << 20);
  }

  static FetchRequestData createFetch(String topicName, FetchPartition... positions) {
    return new FetchRequestData()
        .setMinBytes(1)
        .setMaxWaitMs(10_000)
        .setTopics(
            List.of(
                new FetchTopic()
                    .setTopic(topicName)
                    .setTopicId(BrokerFixture.getKafkaTopicId(topicName))
                    .setPartitions(List.of(positions))));
  }
}
