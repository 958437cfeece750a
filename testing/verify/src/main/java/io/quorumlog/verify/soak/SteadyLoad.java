package io.quorumlog.verify.soak;

import io.quorumlog.operations.AdminCalls;
import io.quorumlog.verify.load.ClientThreads;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.GroupProtocol;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.jspecify.annotations.Nullable;

/**
 * The clients that live for the whole run. A failed send, or a missing or repeated record, ends the
 * run.
 */
final class SteadyLoad {
  private static final Duration SEND_INTERVAL = Duration.ofMillis(2);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration DELETION_INTERVAL = Duration.ofSeconds(10);
  private static final int VALUE_BYTES = 1000;
  private static final int LIVE_KEY_COUNT = 5000;

  private final AtomicLong acknowledgedCount = new AtomicLong();
  private final AtomicLong consumedCount = new AtomicLong();
  private volatile @Nullable Exception sendFailure;

  // Confined to the producer's and the consumer's thread respectively.
  private long nextKey;
  private final long[] expectedKeys = LongStream.range(0, SoakTopic.PARTITION_COUNT).toArray();

  void startClients(SoakClients clients, Admin admin, ClientThreads threads)
      throws InterruptedException {
    AdminCalls.getResult(
        "create the topics",
        admin
            .createTopics(
                Arrays.stream(SoakTopic.values()).map(SoakTopic::createDefinition).toList())
            .all());
    Producer<Long, byte[]> producer = clients.createProducer();
    long startNanos = System.nanoTime();
    threads.startClient(
        () -> {
          producer.close();
          checkSends();
        },
        POLL_INTERVAL,
        () -> {
          checkSends();
          while (nextKey < (System.nanoTime() - startNanos) / SEND_INTERVAL.toNanos()) {
            sendRecords(producer, nextKey++);
          }
        });
    var consumer =
        clients.joinGroup("steady", GroupProtocol.CLASSIC, SoakTopic.RETAINED_BY_TIME.name());
    threads.startClient(
        consumer,
        POLL_INTERVAL,
        () -> {
          consumer.poll(POLL_INTERVAL).forEach(this::checkRecord);
          consumer.commitSync();
        });
    threads.startClient(
        () -> {},
        DELETION_INTERVAL,
        () ->
            AdminCalls.getResult(
                "delete records",
                admin
                    .deleteRecords(
                        SoakTopic.TRUNCATED.listPartitions().stream()
                            .collect(
                                Collectors.toMap(
                                    partition -> partition,
                                    _ ->
                                        RecordsToDelete.beforeOffset(
                                            DeleteRecordsRequest.HIGH_WATERMARK))))
                    .all()));
  }

  long getAcknowledgedCount() {
    return acknowledgedCount.get();
  }

  long getConsumedCount() {
    return consumedCount.get();
  }

  private void sendRecords(Producer<Long, byte[]> producer, long key) {
    byte[] value = new byte[VALUE_BYTES];
    ThreadLocalRandom.current().nextBytes(value);
    EnumSet.complementOf(EnumSet.of(SoakTopic.PERMANENT))
        .forEach(topic -> sendRecord(producer, topic, key, value));
    if (key >= LIVE_KEY_COUNT) {
      sendRecord(producer, SoakTopic.COMPACTED, key - LIVE_KEY_COUNT, null);
    }
  }

  private void sendRecord(
      Producer<Long, byte[]> producer, SoakTopic topic, long key, byte @Nullable [] value) {
    var _ =
        producer.send(
            new ProducerRecord<>(topic.name(), (int) (key % SoakTopic.PARTITION_COUNT), key, value),
            (_, failure) -> {
              if (failure == null) {
                acknowledgedCount.incrementAndGet();
              } else {
                sendFailure = failure;
              }
            });
  }

  private void checkSends() {
    if (sendFailure != null) {
      throw new IllegalStateException("a send failed: " + sendFailure, sendFailure);
    }
  }

  private void checkRecord(ConsumerRecord<Long, byte[]> record) {
    if (record.key() != expectedKeys[record.partition()]) {
      throw new IllegalStateException(
          "expected key %d at offset %d of %s-%d, got %d"
              .formatted(
                  expectedKeys[record.partition()],
                  record.offset(),
                  record.topic(),
                  record.partition(),
                  record.key()));
    }
    expectedKeys[record.partition()] += SoakTopic.PARTITION_COUNT;
    consumedCount.incrementAndGet();
  }
}
