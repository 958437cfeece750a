package io.quorumlog.harness.load;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;

/**
 * A {@link ConsumerLoop} that reads the topic of a {@link RecordStream} from its start, as the only
 * member of a consumer group, and checks every record.
 */
public final class GroupReader {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

  private final Consumer<byte[], ByteBuffer> consumer;
  private final Violations violations = new Violations();
  private final RecordChecker checker;
  private final ConsumerLoop loop;
  private volatile long expectedCount = Long.MAX_VALUE;

  // Confined to the loop's thread until it ends.
  private long verifiedCount;

  /** Starts reading. */
  public GroupReader(String bootstrapServers, String topic, String groupId) {
    consumer =
        ConsumerLoop.createConsumer(
            Map.of(
                "bootstrap.servers",
                bootstrapServers,
                "group.id",
                groupId,
                "auto.offset.reset",
                "earliest"));
    checker = RecordChecker.createForTopic(topic, consumer.partitionsFor(topic).size(), violations);
    consumer.subscribe(List.of(topic));

    loop = new ConsumerLoop("group-reader", consumer, POLL_TIMEOUT, this::checkRecords, violations);
    loop.startWithIdleTimeout(IDLE_TIMEOUT);
  }

  /**
   * Waits until {@code recordCount} records are verified, commits their offsets, and returns the
   * verified count.
   *
   * @throws IllegalStateException if a record is missing, duplicated, reordered or corrupt
   */
  public long finishReading(long recordCount) throws InterruptedException {
    expectedCount = recordCount;
    loop.waitUntilStopped();
    violations.requireNone();
    return verifiedCount;
  }

  private boolean checkRecords(ConsumerRecords<byte[], ByteBuffer> records) {
    for (var record : records) {
      if (checker.checkExclusiveDelivery(record.partition(), record.offset(), record.value())) {
        verifiedCount++;
      }
    }
    if (verifiedCount >= expectedCount) {
      consumer.commitSync();
      return false;
    }
    return violations.getCount() == 0;
  }
}
