package io.quorumlog.bench.backlog;

import io.quorumlog.bench.backlog.DirectConnection.EncodedRequest;
import io.quorumlog.common.Endpoint;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.IntToLongFunction;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Reads partitions of one broker from offset 0, and checks the offsets and the checksum of every
 * batch. Like the Java consumer, it has one request in flight and moves served partitions to the
 * end.
 */
final class BatchFetcher implements Closeable {
  private static final short FETCH_VERSION = 12;

  // The Java consumer's defaults.
  private static final int MAX_RESPONSE_BYTES = 50 << 20;
  private static final int MAX_PARTITION_BYTES = 1 << 20;
  private static final int MAX_WAIT_MILLIS = 500;

  private final DirectConnection connection;
  private final String topicName;
  private final SequencedMap<Integer, Long> offsets = new LinkedHashMap<>();

  /** {@code buffer} must come from {@link #allocateBuffer}. */
  BatchFetcher(Endpoint broker, String topicName, List<Integer> partitions, ByteBuffer buffer)
      throws IOException {
    this.connection = new DirectConnection(broker, buffer);
    this.topicName = topicName;
    partitions.forEach(partition -> offsets.put(partition, 0L));
  }

  static ByteBuffer allocateBuffer(int partitionCount) {
    return ByteBuffer.allocateDirect(
        (Math.min(partitionCount, MAX_RESPONSE_BYTES / MAX_PARTITION_BYTES) + 2)
            * MAX_PARTITION_BYTES);
  }

  /**
   * Stops reading the partitions that have reached their end, and returns whether others remain.
   */
  boolean retainUnfinished(IntToLongFunction endOffsets) {
    offsets
        .entrySet()
        .removeIf(entry -> entry.getValue() >= endOffsets.applyAsLong(entry.getKey()));
    return !offsets.isEmpty();
  }

  /** Sends one request, and returns the size of the batches in its response. */
  long fetchBatches() throws IOException {
    var topic = new FetchTopic().setTopic(topicName);
    offsets.forEach(
        (partition, offset) ->
            topic
                .partitions()
                .add(
                    new FetchPartition()
                        .setPartition(partition)
                        .setFetchOffset(offset)
                        .setPartitionMaxBytes(MAX_PARTITION_BYTES)));
    var request =
        new FetchRequestData()
            .setMaxWaitMs(MAX_WAIT_MILLIS)
            .setMinBytes(1)
            .setMaxBytes(MAX_RESPONSE_BYTES)
            .setTopics(List.of(topic));
    var response =
        connection.sendRequest(
            EncodedRequest.encode(request, FETCH_VERSION, "replay-" + hashCode()),
            FetchResponseData.class);
    long sizeBytes = 0;
    for (var topicResult : response.responses()) {
      for (var result : topicResult.partitions()) {
        sizeBytes += checkBatches(result);
      }
    }
    return sizeBytes;
  }

  @Override
  public void close() throws IOException {
    connection.close();
  }

  private long checkBatches(FetchResponseData.PartitionData result) throws IOException {
    int partition = result.partitionIndex();
    DirectConnection.checkError(topicName, partition, result.errorCode());
    long nextOffset = offsets.getOrDefault(partition, -1L);
    long sizeBytes = 0;
    for (RecordBatch batch : ((MemoryRecords) result.records()).batches()) {
      if (batch.baseOffset() != nextOffset || !batch.isValid()) {
        throw new IOException(
            "%s-%d returned baseOffset=%d with isValid=%b, expected %d"
                .formatted(topicName, partition, batch.baseOffset(), batch.isValid(), nextOffset));
      }
      nextOffset = batch.nextOffset();
      sizeBytes += batch.sizeInBytes();
    }
    if (sizeBytes > 0) {
      offsets.putLast(partition, nextOffset);
    }
    return sizeBytes;
  }
}
