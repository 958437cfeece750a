package io.quorumlog.cli.demo;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.LongDeserializer;

/**
 * Reads the topic of a {@link RecordStream} from its start, as the only member of a consumer group,
 * and checks every record.
 */
public final class GroupReader {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

  private final CompletableFuture<Long> verifiedCount;
  private volatile long expectedCount = Long.MAX_VALUE;

  /** Starts reading. */
  public GroupReader(String bootstrapServers, String topic, String groupId) {
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers",
            bootstrapServers,
            "group.id",
            groupId,
            "auto.offset.reset",
            "earliest");
    verifiedCount =
        CompletableFuture.supplyAsync(
            () -> readRecords(config, topic),
            task -> Thread.ofPlatform().name("group-reader").daemon().start(task));
  }

  /**
   * Waits until {@code recordCount} records are verified, commits their offsets, and returns the
   * verified count.
   */
  public long finishReading(long recordCount) throws InterruptedException, ExecutionException {
    expectedCount = recordCount;
    return verifiedCount.get();
  }

  private long readRecords(Map<String, Object> config, String topic) {
    try (var consumer =
        new KafkaConsumer<>(config, new LongDeserializer(), new LongDeserializer())) {
      SequenceChecker checker = new SequenceChecker(consumer.partitionsFor(topic).size());
      consumer.subscribe(List.of(topic));
      long lastDeliveryNanos = System.nanoTime();
      while (checker.getVerifiedCount() < expectedCount) {
        for (var record : consumer.poll(Duration.ofMillis(100))) {
          checker.checkRecord(record.partition(), record.offset(), record.value());
          lastDeliveryNanos = System.nanoTime();
        }
        if (System.nanoTime() - lastDeliveryNanos > IDLE_TIMEOUT.toNanos()) {
          throw new IllegalStateException(
              "no record for %d s after %d records"
                  .formatted(IDLE_TIMEOUT.toSeconds(), checker.getVerifiedCount()));
        }
      }
      consumer.commitSync();
      return checker.getVerifiedCount();
    }
  }
}
