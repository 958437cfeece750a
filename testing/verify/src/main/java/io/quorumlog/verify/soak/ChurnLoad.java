package io.quorumlog.verify.soak;

import io.quorumlog.operations.AdminCalls;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.GroupProtocol;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TopicExistsException;

/**
 * Uses each topic, producer and consumer group once, so that whatever a node keeps of them
 * accumulates. Thread-safe.
 */
final class ChurnLoad {
  private static final int PARTITION_COUNT = 20;
  private static final int VALUE_BYTES = 10_000;
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(2);

  private final SoakClients clients;
  private final Admin admin;
  private final AtomicInteger cycleCount = new AtomicInteger();

  ChurnLoad(SoakClients clients, Admin admin) {
    this.clients = clients;
    this.admin = admin;
  }

  int getCycleCount() {
    return cycleCount.get();
  }

  /**
   * Creates, fills, reads and deletes a topic. The producer and the group also leave state in a
   * permanent topic, which only expiry removes.
   */
  void runCycle(GroupProtocol protocol) throws InterruptedException {
    int cycleIndex = cycleCount.getAndIncrement();
    String name = "churn-" + cycleIndex;
    TopicPartition permanent =
        SoakTopic.PERMANENT.listPartitions().get(cycleIndex % SoakTopic.PARTITION_COUNT);
    // The admin client repeats a request whose response was lost, and then sees its own change.
    AdminCalls.findResult(
        "create topic " + name,
        admin.createTopics(List.of(new NewTopic(name, PARTITION_COUNT, (short) 3))).all(),
        TopicExistsException.class);
    try (Producer<Long, byte[]> producer = clients.createProducer()) {
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        var _ = producer.send(new ProducerRecord<>(name, partition, 0L, new byte[VALUE_BYTES]));
      }
      var _ =
          producer.send(
              new ProducerRecord<>(permanent.topic(), permanent.partition(), 0L, new byte[0]));
    }
    try (var consumer = clients.joinGroup(name, protocol, name)) {
      readRecords(consumer, name);
      consumer.commitSync(Map.of(permanent, new OffsetAndMetadata(0)));
    }
    AdminCalls.findTopicResult("delete topic " + name, admin.deleteTopics(List.of(name)).all());
  }

  private static void readRecords(KafkaConsumer<Long, byte[]> consumer, String topicName) {
    long startNanos = System.nanoTime();
    int recordCount = 0;
    while (recordCount < PARTITION_COUNT
        && System.nanoTime() - startNanos < READ_TIMEOUT.toNanos()) {
      recordCount += consumer.poll(POLL_TIMEOUT).count();
    }
    if (recordCount != PARTITION_COUNT) {
      throw new IllegalStateException(
          "expected %d records in topic %s, got %d"
              .formatted(PARTITION_COUNT, topicName, recordCount));
    }
  }
}
