package io.quorumlog.fuzz;

import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.storage.BatchHeader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;

/**
 * Produces generated batches. A refused one adds nothing, and Kafka's consumer code can read an
 * accepted one.
 */
final class BatchTarget implements Target {
  private static final String TOPIC = "batches";

  @Override
  public void runInput(FuzzInput input) throws IOException {
    SimulatedCluster cluster = Clusters.startCluster(1, 1);
    cluster.createPartition(TOPIC, List.of(1));
    RawClient client = new RawClient(cluster.getSimulator(), 1);
    long endOffset = 0;
    while (input.hasBytes()) {
      byte[] batch = BatchGenerator.generateBatch(input);
      var result = produceBatch(client, batch);
      // A duplicate of an idempotent producer's batch is answered with its first offset.
      if (result.errorCode() == Errors.NONE.code() && result.baseOffset() >= endOffset) {
        long expectedEndOffset =
            endOffset + ByteBuffer.wrap(batch).getInt(BatchHeader.RECORD_COUNT);
        endOffset = fetchRecords(client, endOffset);
        if (endOffset != expectedEndOffset) {
          throw new AssertionError(
              "endOffset=%d, expected %d".formatted(endOffset, expectedEndOffset));
        }
        findOffsetByTimestamp(client, input.readNumber());
      }
    }
    Clusters.checkNoHandlerFailed(cluster);
  }

  private static ProduceResponseData.PartitionProduceResponse produceBatch(
      RawClient client, byte[] batch) {
    var partition =
        new ProduceRequestData.PartitionProduceData()
            .setRecords(MemoryRecords.readableRecords(ByteBuffer.wrap(batch)));
    var request = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(TOPIC)
                .setPartitionData(List.of(partition)));
    return client
        .exchangeRequest(request, 9, ProduceResponseData.class)
        .responses()
        .iterator()
        .next()
        .partitionResponses()
        .getFirst();
  }

  /** Returns the offset after the last record, once their offsets have proved consecutive. */
  private static long fetchRecords(RawClient client, long fetchOffset) {
    var partition =
        new FetchRequestData.FetchPartition()
            .setFetchOffset(fetchOffset)
            .setPartitionMaxBytes(1 << 20);
    var request =
        new FetchRequestData()
            .setTopics(
                List.of(
                    new FetchRequestData.FetchTopic()
                        .setTopic(TOPIC)
                        .setPartitions(List.of(partition))));
    var result =
        client
            .exchangeRequest(request, 12, FetchResponseData.class)
            .responses()
            .getFirst()
            .partitions()
            .getFirst();
    long nextOffset = fetchOffset;
    for (var stored : ((MemoryRecords) result.records()).records()) {
      if (stored.offset() != nextOffset) {
        throw new AssertionError("offset=%d, expected %d".formatted(stored.offset(), nextOffset));
      }
      nextOffset++;
    }
    return nextOffset;
  }

  private static void findOffsetByTimestamp(RawClient client, long timestampMillis) {
    var partition = new ListOffsetsRequestData.ListOffsetsPartition().setTimestamp(timestampMillis);
    var request =
        new ListOffsetsRequestData()
            .setReplicaId(-1)
            .setTopics(
                List.of(
                    new ListOffsetsRequestData.ListOffsetsTopic()
                        .setName(TOPIC)
                        .setPartitions(List.of(partition))));
    client.exchangeRequest(request, 7, ListOffsetsResponseData.class);
  }
}
