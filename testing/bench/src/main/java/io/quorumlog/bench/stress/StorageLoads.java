package io.quorumlog.bench.stress;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** Loads that keep a broker's compaction, cleaner and cold reads busy. */
final class StorageLoads {
  static final List<StressLoad> ALL =
      List.of(
          new StressLoad("large-compacted-partition", StorageLoads::fillCompactedPartition),
          new StressLoad("compacted-updates", StorageLoads::updateKeys),
          new StressLoad("sparse-replay", StorageLoads::replaySparsePartitions));

  private static final Map<String, String> COMPACTED =
      Map.of("cleanup.policy", "compact", "segment.ms", "1");

  /** A smaller log may still wait for the checkpoint that precedes its compaction. */
  private static final long MAX_UNCOMPACTED_BYTES = 512 << 20;

  /** The writes to a compacted partition, and its size just after the last one. */
  private record Outcome(int recordCount, long elapsedNanos, long sizeBytes) {
    String describe() {
      return "%d records at %d per second, %d MB left"
          .formatted(
              recordCount, recordCount * 1_000_000_000L / elapsedNanos, sizeBytes / 1_000_000);
    }
  }

  private StorageLoads() {}

  /** Writes 1.3 GB at 40 MB/s, of which a tenth replaces earlier records. */
  private static String fillCompactedPartition(StressTarget target) throws Exception {
    int recordCount = target.scaleCount(1_300_000);
    return writeCompacted(
            target,
            "table",
            recordCount,
            40_000,
            1000,
            index -> index % (recordCount * 9L / 10 + 1))
        .describe();
  }

  /**
   * Writes ten times the size of the latest values, at 220,000 updates per second. Compaction has
   * kept up if less than half of that is left.
   */
  private static String updateKeys(StressTarget target) throws Exception {
    var random = new SplittableRandom(1);
    int keyCount = target.scaleCount(2_000_000);
    int recordCount = 10 * keyCount;
    int valueBytes = 100;
    Outcome outcome =
        writeCompacted(
            target, "changelog", recordCount, 220_000, valueBytes, _ -> random.nextLong(keyCount));
    if (outcome.sizeBytes()
        > Math.max(MAX_UNCOMPACTED_BYTES, (long) recordCount * valueBytes / 2)) {
      throw new IllegalStateException("compaction fell behind: " + outcome.describe());
    }
    return outcome.describe();
  }

  private static Outcome writeCompacted(
      StressTarget target,
      String topic,
      int recordCount,
      int recordsPerSecond,
      int valueBytes,
      LongUnaryOperator keys)
      throws Exception {
    target.createTopicOnMainBroker(topic, 1, COMPACTED);
    long startNanos = System.nanoTime();
    byte[] value = new byte[valueBytes];
    target.produceRecords(
        recordCount,
        index -> {
          if (index % 100 == 0) {
            LockSupport.parkNanos(
                startNanos + index * 1_000_000_000 / recordsPerSecond - System.nanoTime());
          }
          return new ProducerRecord<>(
              topic,
              ByteBuffer.allocate(Long.BYTES).putLong(keys.applyAsLong(index)).array(),
              value);
        });
    long elapsedNanos = System.nanoTime() - startNanos;
    long sizeBytes = readSizeBytes(target, new TopicPartition(topic, 0));
    target.deleteTopics(List.of(topic));
    return new Outcome(recordCount, elapsedNanos, sizeBytes);
  }

  private static long readSizeBytes(StressTarget target, TopicPartition partition)
      throws InterruptedException, ExecutionException {
    return target
        .getAdmin()
        .describeLogDirs(List.of(target.getMainBrokerId()))
        .allDescriptions()
        .get()
        .values()
        .stream()
        .flatMap(directories -> directories.values().stream())
        .map(directory -> directory.replicaInfos().get(partition))
        .filter(Objects::nonNull)
        .mapToLong(replica -> replica.size())
        .sum();
  }

  /** Spreads 6 MB over 1,500 partitions, between 600 MB of other records, and reads them back. */
  private static String replaySparsePartitions(StressTarget target) throws Exception {
    int partitionCount = target.scaleCount(1500);
    int recordCount = 20 * partitionCount;
    target.createTopicOnMainBroker("sparse", partitionCount, Map.of());
    target.createTopicOnMainBroker("dense", 1, Map.of());
    byte[] denseValue = new byte[20_000];
    long startNanos = System.nanoTime();
    try (var sparseProducer = target.createProducer(Map.of())) {
      target.produceRecords(
          recordCount,
          index -> {
            LockSupport.parkNanos(startNanos + index * 500_000 - System.nanoTime());
            var _ =
                sparseProducer.send(
                    new ProducerRecord<>(
                        "sparse", (int) index % partitionCount, null, new byte[200]));
            return new ProducerRecord<>("dense", denseValue);
          });
    }
    long replayStartNanos = System.nanoTime();
    int readCount = 0;
    try (var consumer = target.createConsumer(Map.of("auto.offset.reset", "earliest"))) {
      consumer.assign(
          IntStream.range(0, partitionCount)
              .mapToObj(index -> new TopicPartition("sparse", index))
              .toList());
      while (readCount < recordCount) {
        if (System.nanoTime() - replayStartNanos > StressTarget.TIMEOUT.toNanos()) {
          throw new TimeoutException("read %d of %d records".formatted(readCount, recordCount));
        }
        readCount += consumer.poll(Duration.ofMillis(100)).count();
      }
    }
    long replayMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - replayStartNanos);
    target.deleteTopics(List.of("sparse", "dense"));
    return "%d records replayed in %d ms".formatted(readCount, replayMillis);
  }
}
