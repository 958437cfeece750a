package io.quorumlog.bench.backlog;

import io.quorumlog.bench.cluster.ProduceRequests;
import io.quorumlog.bench.workload.Workload;
import io.quorumlog.common.Endpoint;
import io.quorumlog.launcher.BrokerConnection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * A topic on one broker, with clients that handle whole batches. Stock clients, which decode each
 * record, would be slower than the broker.
 */
public final class ReplayTopic {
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
          DirectConnection.checkError(name, result.index(), result.errorCode());
          endOffsets[result.index()] = result.baseOffset() + records.length;
        }
      }
    }
  }

  /** Returns a consumer of the partitions whose index is {@code memberIndex} modulo the count. */
  public Reader createReader(int memberIndex, int memberCount) {
    return new Reader(memberIndex, memberCount);
  }

  /** A consumer that can repeat its replay. */
  public final class Reader {
    private final List<Integer> partitions;
    private final ByteBuffer buffer;

    private Reader(int memberIndex, int memberCount) {
      partitions =
          IntStream.range(0, endOffsets.length)
              .filter(partition -> partition % memberCount == memberIndex)
              .boxed()
              .toList();
      buffer = BatchFetcher.allocateBuffer(partitions.size());
    }

    /** Checks the offsets and the checksum of every batch, and returns their total size. */
    public long readAllBatches() throws IOException {
      long totalBytes = 0;
      try (var fetcher = new BatchFetcher(broker, name, partitions, buffer)) {
        while (fetcher.retainUnfinished(partition -> endOffsets[partition])) {
          totalBytes += fetcher.fetchBatches();
        }
      }
      return totalBytes;
    }
  }
}
