package io.quorumlog.bench.backlog;

import io.quorumlog.bench.backlog.DirectConnection.EncodedRequest;
import io.quorumlog.bench.cluster.ClusterView;
import io.quorumlog.bench.cluster.ProduceRequests;
import io.quorumlog.bench.report.Latencies;
import io.quorumlog.bench.workload.Workload;
import io.quorumlog.common.Endpoint;
import io.quorumlog.harness.load.RecordValues;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.HdrHistogram.Recorder;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * Writes one topic in a closed loop, with prebuilt batches, while groups read and check them. It
 * finds a cluster's highest rate with little CPU time of its own.
 */
public final class BulkLoad {
  /** The Java producer's default. */
  private static final int MAX_REQUEST_BYTES = 1 << 20;

  private static final int MAX_PRODUCE_RESPONSE_BYTES = 1 << 20;
  private static final long FINISH_TIMEOUT_SECONDS = 60;

  private final Workload workload;
  private final String topicName;
  private final int recordsPerBatch;
  private final AtomicLongArray endOffsets;
  private final LongAdder acknowledgedBytes = new LongAdder();
  private final LongAdder deliveredBytes = new LongAdder();
  private final Recorder latencyMicros = new Recorder(2);
  private final List<Future<?>> producers = new ArrayList<>();
  private final List<Future<?>> consumers = new ArrayList<>();
  private volatile boolean isStopping;
  private volatile boolean areEndOffsetsFinal;

  public BulkLoad(Workload workload, String topicName) {
    this.workload = workload;
    this.topicName = topicName;
    this.recordsPerBatch = Math.max(1, workload.batchBytes() / workload.maxRecordBytes());
    this.endOffsets = new AtomicLongArray(workload.partitionsPerTopic());
  }

  /** Each producer and each group member gets one connection to every leader. */
  public void startClients(ClusterView view, ExecutorService threads) {
    var random = new SplittableRandom();
    var values = new RecordValues(workload.minRecordBytes(), workload.maxRecordBytes(), random);
    List<Callable<Boolean>> producerTasks = new ArrayList<>();
    view.brokers()
        .forEach(
            (brokerId, broker) -> {
              List<Integer> partitions =
                  view
                      .selectPartitions((_, partition) -> partition.leaderId() == brokerId)
                      .partitions()
                      .keySet()
                      .stream()
                      .map(TopicPartition::partition)
                      .toList();
              if (!partitions.isEmpty()) {
                startConsumers(broker, partitions, threads);
                List<BulkRequest> requests = encodeRequests(partitions, values, random);
                IntStream.range(0, workload.producers())
                    .forEach(
                        index -> producerTasks.add(() -> runProducer(broker, requests, index)));
              }
            });
    producerTasks.forEach(task -> producers.add(threads.submit(task)));
  }

  /** Returns the size of the batches as they were sent, which may be compressed. */
  public long getAcknowledgedBytes() {
    return acknowledgedBytes.sum();
  }

  /** Returns the size of the batches that the average group has received. */
  public long getDeliveredBytes() {
    return deliveredBytes.sum() / Math.max(1, workload.groupsPerTopic());
  }

  /** Returns the durations of the Produce requests since the previous call. */
  public Latencies takeLatencies() {
    return Latencies.fromHistogram(latencyMicros.getIntervalHistogram());
  }

  /** Stops the producers, and waits until each group has every acknowledged batch. */
  public void finishClients() throws InterruptedException, ExecutionException, TimeoutException {
    isStopping = true;
    for (Future<?> producer : producers) {
      producer.get(FINISH_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
    areEndOffsetsFinal = true;
    for (Future<?> consumer : consumers) {
      consumer.get(FINISH_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }

  private record BulkRequest(EncodedRequest encoded, long batchBytes) {}

  /** Returns requests that together have one batch for each partition. */
  private List<BulkRequest> encodeRequests(
      List<Integer> partitions, RecordValues values, SplittableRandom random) {
    int requestCount =
        Math.ceilDiv(partitions.size(), Math.max(1, MAX_REQUEST_BYTES / workload.batchBytes()));
    List<BulkRequest> requests = new ArrayList<>();
    for (int index = 0; index < requestCount; index++) {
      var request = ProduceRequests.createRequest();
      long batchBytes = 0;
      for (int partition : selectShare(partitions, index, requestCount)) {
        MemoryRecords batch = createBatch(partition, values, random);
        ProduceRequests.addBatch(request, topicName, partition, batch);
        batchBytes += batch.sizeInBytes();
      }
      requests.add(
          new BulkRequest(
              EncodedRequest.encode(request, ProduceRequests.VERSION, "bulk").copyToDirectBuffer(),
              batchBytes));
    }
    return requests;
  }

  private MemoryRecords createBatch(int partition, RecordValues values, SplittableRandom random) {
    var records = new SimpleRecord[recordsPerBatch];
    for (int index = 0; index < records.length; index++) {
      byte[] value = values.createValue(partition, 0, index, 0, random);
      records[index] = new SimpleRecord(System.currentTimeMillis(), value);
    }
    return MemoryRecords.withRecords(Compression.of(workload.compression()).build(), records);
  }

  private static List<Integer> selectShare(List<Integer> partitions, int index, int shareCount) {
    return partitions.subList(
        index * partitions.size() / shareCount, (index + 1) * partitions.size() / shareCount);
  }

  private boolean runProducer(Endpoint broker, List<BulkRequest> requests, int firstIndex)
      throws IOException {
    try (var connection =
        new DirectConnection(broker, ByteBuffer.allocateDirect(MAX_PRODUCE_RESPONSE_BYTES))) {
      for (int index = firstIndex; !isStopping; index++) {
        BulkRequest request = requests.get(index % requests.size());
        long startNanos = System.nanoTime();
        var response = connection.sendRequest(request.encoded(), ProduceResponseData.class);
        latencyMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos));
        for (var result : response.responses().iterator().next().partitionResponses()) {
          DirectConnection.checkError(topicName, result.index(), result.errorCode());
          endOffsets.accumulateAndGet(
              result.index(), result.baseOffset() + recordsPerBatch, Math::max);
        }
        acknowledgedBytes.add(request.batchBytes());
      }
    }
    return true;
  }

  private void startConsumers(Endpoint broker, List<Integer> partitions, ExecutorService threads) {
    int memberCount = Math.min(partitions.size(), workload.membersPerGroup());
    for (int index = 0; index < workload.groupsPerTopic() * memberCount; index++) {
      List<Integer> assigned = selectShare(partitions, index % memberCount, memberCount);
      consumers.add(threads.submit(() -> runConsumer(broker, assigned)));
    }
  }

  private boolean runConsumer(Endpoint broker, List<Integer> partitions) throws IOException {
    ByteBuffer buffer = BatchFetcher.allocateBuffer(partitions.size());
    try (var fetcher = new BatchFetcher(broker, topicName, partitions, buffer)) {
      while (!areEndOffsetsFinal || fetcher.retainUnfinished(endOffsets::get)) {
        deliveredBytes.add(fetcher.fetchBatches());
      }
    }
    return true;
  }
}
