package io.quorumlog.bench.backlog;

import io.quorumlog.bench.cluster.ProduceRequests;
import io.quorumlog.bench.workload.Workload;
import io.quorumlog.common.Endpoint;
import io.quorumlog.launcher.BrokerConnection;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.SplittableRandom;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/**
 * A topic on one broker, with clients that handle whole batches. Stock clients, which decode each
 * record, would be slower than the broker.
 */
public final class ReplayTopic {
  private static final short FETCH_VERSION = 12;

  // The Java consumer's defaults.
  private static final int MAX_RESPONSE_BYTES = 50 << 20;
  private static final int MAX_PARTITION_BYTES = 1 << 20;
  private static final int MAX_WAIT_MILLIS = 500;

  private static final int MAX_REQUEST_BYTES = 4 << 20;

  private final Endpoint broker;
  private final String name;
  private final long[] endOffsets;

  public ReplayTopic(Endpoint broker, String name, int partitionCount) {
    this.broker = broker;
    this.name = name;
    this.endOffsets = new long[partitionCount];
  }

  /** Writes about {@code targetBytes} of random values, to all partitions in turn. */
  public void writeBatches(Workload workload, long targetBytes) throws IOException {
    var random = new SplittableRandom();
    var records = new SimpleRecord[Math.max(1, workload.batchBytes() / workload.maxRecordBytes())];
    for (int index = 0; index < records.length; index++) {
      byte[] value = new byte[workload.maxRecordBytes()];
      random.nextBytes(value);
      records[index] = new SimpleRecord(System.currentTimeMillis(), value);
    }
    MemoryRecords batch = MemoryRecords.withRecords(Compression.NONE, records);
    int batchCount = Math.clamp(MAX_REQUEST_BYTES / batch.sizeInBytes(), 1, endOffsets.length);
    try (var connection = new BrokerConnection(broker, Duration.ofMinutes(1))) {
      for (long number = 0; number * batch.sizeInBytes() < targetBytes; ) {
        var request = ProduceRequests.createRequest();
        for (int count = 0; count < batchCount; count++) {
          ProduceRequests.addBatch(request, name, (int) (number++ % endOffsets.length), batch);
        }
        var response =
            connection.sendRequest(request, ProduceRequests.VERSION, ProduceResponseData.class);
        for (var result : response.responses().iterator().next().partitionResponses()) {
          checkError(result.index(), result.errorCode());
          endOffsets[result.index()] = result.baseOffset() + records.length;
        }
      }
    }
  }

  /** Returns a consumer of the partitions whose index is {@code memberIndex} modulo the count. */
  public Reader createReader(int memberIndex, int memberCount) {
    return new Reader(memberIndex, memberCount);
  }

  private void checkError(int partition, short errorCode) throws IOException {
    if (errorCode != Errors.NONE.code()) {
      throw new IOException(
          "%s-%d failed with %s".formatted(name, partition, Errors.forCode(errorCode)));
    }
  }

  /** Has one request in flight, and moves served partitions to the end, as the Java consumer. */
  public final class Reader {
    private final int memberIndex;
    private final int memberCount;
    private final ByteBuffer buffer =
        ByteBuffer.allocateDirect(MAX_RESPONSE_BYTES + 2 * MAX_PARTITION_BYTES);

    private Reader(int memberIndex, int memberCount) {
      this.memberIndex = memberIndex;
      this.memberCount = memberCount;
    }

    /** Checks the offsets and the checksum of every batch, and returns their total size. */
    public long readAllBatches() throws IOException {
      SequencedMap<Integer, Long> offsets = new LinkedHashMap<>();
      for (int partition = memberIndex; partition < endOffsets.length; partition += memberCount) {
        if (endOffsets[partition] > 0) {
          offsets.put(partition, 0L);
        }
      }
      long totalBytes = 0;
      try (var channel = SocketChannel.open(new InetSocketAddress(broker.host(), broker.port()))) {
        while (!offsets.isEmpty()) {
          for (var topic : fetchBatches(channel, offsets).responses()) {
            for (var result : topic.partitions()) {
              totalBytes += checkBatches(result, offsets);
            }
          }
        }
      }
      return totalBytes;
    }

    private long checkBatches(
        FetchResponseData.PartitionData result, SequencedMap<Integer, Long> offsets)
        throws IOException {
      int partition = result.partitionIndex();
      checkError(partition, result.errorCode());
      long nextOffset = offsets.getOrDefault(partition, -1L);
      long sizeBytes = 0;
      for (RecordBatch batch : ((MemoryRecords) result.records()).batches()) {
        if (batch.baseOffset() != nextOffset || !batch.isValid()) {
          throw new IOException(
              "%s-%d returned baseOffset=%d with isValid=%b, expected %d"
                  .formatted(name, partition, batch.baseOffset(), batch.isValid(), nextOffset));
        }
        nextOffset = batch.nextOffset();
        sizeBytes += batch.sizeInBytes();
      }
      if (nextOffset >= endOffsets[partition]) {
        offsets.remove(partition);
      } else if (sizeBytes > 0) {
        offsets.putLast(partition, nextOffset);
      }
      return sizeBytes;
    }

    /** The response refers to {@link #buffer}. */
    private FetchResponseData fetchBatches(
        SocketChannel channel, SequencedMap<Integer, Long> offsets) throws IOException {
      var topic = new FetchTopic().setTopic(name);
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
      var header = new RequestHeader(ApiKeys.FETCH, FETCH_VERSION, "replay-" + hashCode(), 0);
      ByteBuffer frame =
          RequestUtils.serialize(header.data(), header.headerVersion(), request, FETCH_VERSION);
      channel.write(buffer.clear().putInt(frame.remaining()).put(frame).flip());
      int sizeBytes = readBytes(channel, Integer.BYTES).getInt();
      return (FetchResponseData)
          AbstractResponse.parseResponse(readBytes(channel, sizeBytes), header).data();
    }

    private ByteBuffer readBytes(SocketChannel channel, int sizeBytes) throws IOException {
      buffer.clear().limit(sizeBytes);
      while (buffer.hasRemaining()) {
        if (channel.read(buffer) < 0) {
          throw new EOFException(broker + " closed the connection");
        }
      }
      return buffer.flip();
    }
  }
}
