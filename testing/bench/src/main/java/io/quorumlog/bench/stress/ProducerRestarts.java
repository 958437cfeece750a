package io.quorumlog.bench.stress;

import io.quorumlog.bench.cluster.ProduceRequests;
import io.quorumlog.launcher.BrokerConnection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;

/**
 * A day of producer restarts, as fast as one broker accepts them: each idempotent producer writes
 * once to every partition. Some of them then repeat their request, which must store nothing.
 */
final class ProducerRestarts {
  private static final String TOPIC = "restarts";
  private static final int CONCURRENT_PRODUCER_COUNT = 2;

  /** One of this many producers repeats its request. */
  private static final int SAMPLING_INTERVAL = 500;

  private final StressTarget target;
  private final int partitionCount;
  private final int producerCount;
  private final AtomicInteger retriableErrorCount = new AtomicInteger();

  /** A producer's request, and the offset that each of its batches got. */
  private record Write(ProduceRequestData request, List<Long> baseOffsets) {}

  private ProducerRestarts(StressTarget target) {
    this.target = target;
    partitionCount = target.scaleCount(1500);
    producerCount = target.scaleCount(20_000);
  }

  static String applyLoad(StressTarget target) throws Exception {
    return new ProducerRestarts(target).runProducers();
  }

  private String runProducers() throws Exception {
    target.createTopicOnMainBroker(TOPIC, partitionCount, Map.of());
    AtomicInteger nextProducerIndex = new AtomicInteger();
    Queue<Write> sampledWrites = new ConcurrentLinkedQueue<>();
    StressTarget.runClients(
        CONCURRENT_PRODUCER_COUNT,
        _ -> {
          try (BrokerConnection connection = target.connect(target.getMainBrokerId())) {
            for (int index = nextProducerIndex.getAndIncrement();
                index < producerCount;
                index = nextProducerIndex.getAndIncrement()) {
              Write write = sendBatches(connection, createRequestOfNewProducer(connection));
              if (index % SAMPLING_INTERVAL == 0) {
                sampledWrites.add(write);
              }
            }
          }
        });
    try (BrokerConnection connection = target.connect(target.getMainBrokerId())) {
      for (Write write : sampledWrites) {
        if (!sendBatches(connection, write.request()).baseOffsets().equals(write.baseOffsets())) {
          throw new IllegalStateException("a repeated request did not get its original offsets");
        }
      }
    }
    checkEndOffsets();
    return "%d producers on %d partitions, %d repeated, %s retriable errors"
        .formatted(producerCount, partitionCount, sampledWrites.size(), retriableErrorCount);
  }

  private ProduceRequestData createRequestOfNewProducer(BrokerConnection connection)
      throws Exception {
    InitProducerIdResponseData producer =
        connection.sendRequest(
            new InitProducerIdRequestData().setTransactionalId(null),
            4,
            InitProducerIdResponseData.class);
    Errors.forCode(producer.errorCode()).maybeThrow();
    MemoryRecords batch =
        MemoryRecords.withIdempotentRecords(
            Compression.NONE,
            producer.producerId(),
            producer.producerEpoch(),
            0,
            new SimpleRecord(System.currentTimeMillis(), new byte[10]));
    ProduceRequestData request = ProduceRequests.createRequest();
    for (int index = 0; index < partitionCount; index++) {
      ProduceRequests.addBatch(request, TOPIC, index, batch);
    }
    return request;
  }

  private Write sendBatches(BrokerConnection connection, ProduceRequestData request)
      throws Exception {
    AtomicReference<List<PartitionProduceResponse>> results = new AtomicReference<>(List.of());
    StressTarget.retryUntilSuccess(
        () -> {
          List<PartitionProduceResponse> partitions =
              connection
                  .sendRequest(request, ProduceRequests.VERSION, ProduceResponseData.class)
                  .responses()
                  .iterator()
                  .next()
                  .partitionResponses();
          results.set(partitions);
          for (PartitionProduceResponse partition : partitions) {
            if (partition.errorCode() != Errors.NONE.code()) {
              retriableErrorCount.incrementAndGet();
              return partition.errorCode();
            }
          }
          return Errors.NONE.code();
        });
    return new Write(
        request,
        Objects.requireNonNull(results.get()).stream()
            .map(PartitionProduceResponse::baseOffset)
            .toList());
  }

  /** Each partition must have exactly one record of each producer. */
  private void checkEndOffsets() throws InterruptedException, ExecutionException {
    target
        .getAdmin()
        .listOffsets(
            IntStream.range(0, partitionCount)
                .boxed()
                .collect(
                    Collectors.toMap(
                        index -> new TopicPartition(TOPIC, index), _ -> OffsetSpec.latest())))
        .all()
        .get()
        .forEach(
            (partition, end) -> {
              if (end.offset() != producerCount) {
                throw new IllegalStateException(
                    "%s has %d records, expected %d"
                        .formatted(partition, end.offset(), producerCount));
              }
            });
  }
}
