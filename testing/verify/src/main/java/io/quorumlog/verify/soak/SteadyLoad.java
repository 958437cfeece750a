package io.quorumlog.verify.soak;

import io.quorumlog.harness.load.ArrivalSchedule;
import io.quorumlog.harness.load.ConsumerLoop;
import io.quorumlog.harness.load.ProducerLoop;
import io.quorumlog.harness.load.RecordChecker;
import io.quorumlog.harness.load.RecordValues;
import io.quorumlog.harness.load.Violations;
import io.quorumlog.operations.AdminCalls;
import io.quorumlog.verify.load.ClientThreads;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.GroupProtocol;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.jspecify.annotations.Nullable;

/**
 * The clients that live for the whole run. A failed send, or a missing or repeated record, ends the
 * run.
 */
final class SteadyLoad {
  private static final int KEYS_PER_SECOND = 500;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration DELETION_INTERVAL = Duration.ofSeconds(10);
  private static final int VALUE_BYTES = 1000;
  private static final int LIVE_KEY_COUNT = 5000;

  private final AtomicLong acknowledgedCount = new AtomicLong();
  private final AtomicLong consumedCount = new AtomicLong();
  private final Violations violations = new Violations();
  private final RecordChecker checker =
      RecordChecker.createForTopic(
          SoakTopic.RETAINED_BY_TIME.name(), SoakTopic.PARTITION_COUNT, violations);

  // Confined to the producer loop's thread.
  private final SplittableRandom random = new SplittableRandom();
  private final RecordValues values = new RecordValues(VALUE_BYTES, VALUE_BYTES, random);
  private long nextKey;

  void startClients(SoakClients clients, Admin admin, ClientThreads threads)
      throws InterruptedException {
    AdminCalls.getResult(
        "create the topics",
        admin
            .createTopics(
                Arrays.stream(SoakTopic.values()).map(SoakTopic::createDefinition).toList())
            .all());
    var producerLoop =
        new ProducerLoop(
            "steady-send",
            ProducerLoop.createProducer(clients.createBaseConfig()),
            List.of(),
            ArrivalSchedule.createUniform(KEYS_PER_SECOND),
            this::sendRecords,
            violations);
    var consumer =
        ConsumerLoop.createConsumer(clients.createGroupConfig("steady", GroupProtocol.CLASSIC));
    consumer.subscribe(List.of(SoakTopic.RETAINED_BY_TIME.name()));
    var consumerLoop =
        new ConsumerLoop(
            "steady-poll",
            consumer,
            POLL_INTERVAL,
            records -> {
              records.forEach(this::checkRecord);
              consumer.commitSync();
              LockSupport.parkNanos(POLL_INTERVAL.toNanos());
              return true;
            },
            violations);
    producerLoop.start();
    consumerLoop.start();
    threads.startClient(
        () -> {
          consumerLoop.requestStop();
          producerLoop.finishSends();
          consumerLoop.waitUntilStopped();
          violations.requireNone();
        },
        POLL_INTERVAL,
        violations::requireNone);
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

  private void sendRecords(ProducerLoop loop, long scheduledNanos) {
    long key = nextKey++;
    int partition = getPartition(key);
    byte[] value =
        values.createValue(
            partition, 0, checker.assignSequence(0, partition), scheduledNanos, random);
    EnumSet.complementOf(EnumSet.of(SoakTopic.PERMANENT))
        .forEach(topic -> sendRecord(loop, topic, key, value));
    if (key >= LIVE_KEY_COUNT) {
      sendRecord(loop, SoakTopic.COMPACTED, key - LIVE_KEY_COUNT, null);
    }
  }

  private void sendRecord(ProducerLoop loop, SoakTopic topic, long key, byte @Nullable [] value) {
    loop.sendRecord(
        new ProducerRecord<>(topic.name(), getPartition(key), encodeKey(key), value),
        acknowledgedCount::incrementAndGet);
  }

  private void checkRecord(ConsumerRecord<byte[], ByteBuffer> record) {
    long expectedKey = record.offset() * SoakTopic.PARTITION_COUNT + record.partition();
    if (checker.checkExclusiveDelivery(record.partition(), record.offset(), record.value())
        && Arrays.equals(record.key(), encodeKey(expectedKey))) {
      consumedCount.incrementAndGet();
    } else {
      violations.addViolation(
          "expected the first delivery of key %d at offset %d of %s-%d"
              .formatted(expectedKey, record.offset(), record.topic(), record.partition()));
    }
  }

  private static int getPartition(long key) {
    return (int) (key % SoakTopic.PARTITION_COUNT);
  }

  private static byte[] encodeKey(long key) {
    return ByteBuffer.allocate(Long.BYTES).putLong(key).array();
  }
}
