package io.quorumlog.verify.load;

import io.quorumlog.verify.history.Event.Delivery;
import io.quorumlog.verify.history.Event.FinalRecord;
import java.io.Closeable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.LongDeserializer;

/** A Java consumer of the test topic. */
final class StockReader implements Closeable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

  private final KafkaConsumer<byte[], Long> consumer;
  private final Consumer<ConsumerRecord<byte[], Long>> recordHandler;

  private StockReader(
      LoadContext context,
      Map<String, Object> overrides,
      Consumer<ConsumerRecord<byte[], Long>> recordHandler) {
    Map<String, Object> config = context.createClientConfig(overrides);
    config.putAll(
        Map.of(
            "auto.offset.reset",
            "earliest",
            "max.poll.records",
            5000,
            "allow.auto.create.topics",
            false));
    this.consumer =
        new KafkaConsumer<>(config, new ByteArrayDeserializer(), new LongDeserializer());
    this.recordHandler = recordHandler;
  }

  /** Joins {@code group}, whose deliveries go into the history. */
  static StockReader joinGroup(LoadContext context, String group) {
    StockReader reader =
        new StockReader(
            context,
            Map.of("group.id", group, "auto.commit.interval.ms", 500, "session.timeout.ms", 10_000),
            record ->
                context.history.addEvent(
                    new Delivery(
                        context.history.getMicros(),
                        group,
                        record.partition(),
                        record.offset(),
                        record.value())));
    reader.consumer.subscribe(List.of(context.topic));
    return reader;
  }

  /** Reads all partitions from their start, as the final logs. */
  static StockReader assignAllPartitions(LoadContext context) {
    StockReader reader =
        new StockReader(
            context,
            Map.of(),
            record ->
                context.history.addEvent(
                    new FinalRecord(
                        record.partition(),
                        record.offset(),
                        record.leaderEpoch().orElseThrow(),
                        record.value())));
    reader.consumer.assign(
        IntStream.range(0, LoadContext.PARTITION_COUNT)
            .mapToObj(partition -> new TopicPartition(context.topic, partition))
            .toList());
    return reader;
  }

  /** Returns whether any record arrived. */
  boolean pollRecords() {
    var records = consumer.poll(POLL_TIMEOUT);
    records.forEach(recordHandler);
    return !records.isEmpty();
  }

  /**
   * Reads all partitions to their present ends, and returns false if that stops making progress. It
   * must be its group's only member.
   */
  boolean readToEnd() {
    Map<TopicPartition, Long> endOffsets = Map.of();
    for (long lastProgressNanos = System.nanoTime();
        System.nanoTime() - lastProgressNanos < IDLE_TIMEOUT.toNanos(); ) {
      if (pollRecords()) {
        lastProgressNanos = System.nanoTime();
      }
      if (consumer.assignment().size() == LoadContext.PARTITION_COUNT) {
        endOffsets = endOffsets.isEmpty() ? consumer.endOffsets(consumer.assignment()) : endOffsets;
        if (endOffsets.entrySet().stream()
            .allMatch(entry -> consumer.position(entry.getKey()) >= entry.getValue())) {
          return true;
        }
      }
    }
    return false;
  }

  /** Joins a new group, and returns whether it receives a record and commits its offset. */
  static boolean startNewGroup(LoadContext context, String group) {
    try (StockReader reader = new StockReader(context, Map.of("group.id", group), _ -> {})) {
      reader.consumer.subscribe(List.of(context.topic));
      for (long startNanos = System.nanoTime();
          System.nanoTime() - startNanos < IDLE_TIMEOUT.toNanos(); ) {
        if (reader.pollRecords()) {
          reader.consumer.commitSync();
          return true;
        }
      }
      return false;
    }
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ofSeconds(5)));
  }
}
