package io.quorumlog.bench.backlog;

import io.quorumlog.bench.workload.TopicSet;
import io.quorumlog.bench.workload.WeightedSampler;
import io.quorumlog.bench.workload.Workload;
import io.quorumlog.harness.load.ArrivalSchedule;
import io.quorumlog.harness.load.ConsumerLoop;
import io.quorumlog.harness.load.ProducerLoop;
import io.quorumlog.harness.load.RecordChecker;
import io.quorumlog.harness.load.RecordValues;
import io.quorumlog.harness.load.Violations;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Topics with the workload's layout, record sizes and skew, which stock clients fill and later read
 * as fast as they can.
 */
public final class Backlog {
  private static final int READER_COUNT = 2;
  private static final int MAX_PASS_COUNT = 2;
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(60);

  private final Workload workload;
  private final TopicSet topics;
  private final String bootstrapServers;
  private final Violations violations;
  private final RecordChecker checker;
  private final long[] recordCounts;
  private long sizeBytes;

  /** The checker counts each pass over the records as a group of its own. */
  private int passIndex;

  public Backlog(
      Workload workload, TopicSet topics, String bootstrapServers, Violations violations) {
    this.workload = workload;
    this.topics = topics;
    this.bootstrapServers = bootstrapServers;
    this.violations = violations;
    checker =
        new RecordChecker(
            topics.getPartitionCount(),
            topics::getTopicPartition,
            1,
            MAX_PASS_COUNT,
            _ -> true,
            violations);
    recordCounts = new long[topics.getPartitionCount()];
  }

  /** Returns the total size of the values. */
  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns once values of {@code targetBytes} in total have been acknowledged. */
  public void writeRecords(long targetBytes, SplittableRandom random) throws InterruptedException {
    var sampler =
        new WeightedSampler(
            WeightedSampler.createZipfWeights(
                topics.getPartitionCount(), workload.zipfExponent(), random));
    var values = new RecordValues(workload.minRecordBytes(), workload.maxRecordBytes(), random);
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers",
            bootstrapServers,
            "batch.size",
            workload.batchBytes(),
            "linger.ms",
            100,
            "buffer.memory",
            128 << 20,
            "compression.type",
            workload.compression());
    ProducerLoop.RecordSource source =
        (loop, _) -> {
          int index = sampler.drawIndex(random);
          byte[] value = values.createValue(index, 0, checker.assignSequence(0, index), 0, random);
          sizeBytes += value.length;
          recordCounts[index]++;
          loop.sendRecord(
              new ProducerRecord<>(
                  topics.getTopicName(index), topics.getPartition(index), null, value),
              () -> {});
          if (sizeBytes >= targetBytes || violations.getCount() > 0) {
            loop.requestStop(PROGRESS_TIMEOUT);
          }
        };
    var writer =
        new ProducerLoop(
            "backlog-send",
            ProducerLoop.createProducer(config),
            List.of(),
            ArrivalSchedule.createUnlimited(),
            source,
            violations);
    writer.start();
    writer.waitUntilStopped();
  }

  /** Reads and checks every record, with the partitions divided among the consumers. */
  public void readRecords() throws InterruptedException {
    List<ConsumerLoop> readers = new ArrayList<>();
    while (readers.size() < Math.min(READER_COUNT, recordCounts.length)) {
      readers.add(createReader(readers.size()));
      readers.getLast().startWithIdleTimeout(PROGRESS_TIMEOUT);
    }
    for (ConsumerLoop reader : readers) {
      reader.waitUntilStopped();
    }
    passIndex++;
  }

  private ConsumerLoop createReader(int readerIndex) {
    List<TopicPartition> partitions = new ArrayList<>();
    AtomicLong remainingCount = new AtomicLong();
    for (int index = readerIndex; index < recordCounts.length; index += READER_COUNT) {
      partitions.add(topics.getTopicPartition(index));
      remainingCount.addAndGet(recordCounts[index]);
    }
    // Each poll visits all assigned partitions, which at the default of 500 records limits the
    // rate.
    var consumer =
        ConsumerLoop.createConsumer(
            Map.of("bootstrap.servers", bootstrapServers, "max.poll.records", 100_000));
    consumer.assign(partitions);
    partitions.forEach(partition -> consumer.seek(partition, 0));
    return new ConsumerLoop(
        "backlog-read-" + readerIndex,
        consumer,
        POLL_TIMEOUT,
        records -> {
          if (remainingCount.addAndGet(-checkRecords(records)) > 0 && violations.getCount() == 0) {
            return true;
          }
          // A graceful close would add the last Fetch request's wait to the measured time.
          consumer.close(CloseOptions.timeout(Duration.ZERO));
          return false;
        },
        violations);
  }

  /** Returns the number of first deliveries. */
  private int checkRecords(ConsumerRecords<byte[], ByteBuffer> records) {
    int deliveredCount = 0;
    for (TopicPartition partition : records.partitions()) {
      int index = topics.getPartitionIndex(partition.topic(), partition.partition());
      for (ConsumerRecord<byte[], ByteBuffer> record : records.records(partition)) {
        if (checker.checkDelivery(passIndex, index, record.offset(), record.value())) {
          deliveredCount++;
        }
      }
    }
    return deliveredCount;
  }
}
