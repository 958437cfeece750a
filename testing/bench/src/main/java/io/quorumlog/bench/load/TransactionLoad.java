package io.quorumlog.bench.load;

import io.quorumlog.bench.workload.TopicSet;
import io.quorumlog.bench.workload.Workload;
import io.quorumlog.harness.load.ArrivalSchedule;
import io.quorumlog.harness.load.ConsumerLoop;
import io.quorumlog.harness.load.Violations;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Transactional producers that each write to one topic, and a {@code read_committed} consumer for
 * each of those topics. Producer i gets a share of the rate in proportion to 1 / sqrt(i + 1).
 */
public final class TransactionLoad {
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(30);
  private static final int PLAIN_RECORDS_PER_SECOND = 1000;
  private static final int HEADER_BYTES = 2 * Long.BYTES;

  private final String servers;
  private final Workload workload;
  private final List<TopicSet.Topic> topics;
  private final int transactionsPerSecond;
  private final int recordCount;
  private final Histogram commitMicros = new ConcurrentHistogram(3);
  private final Histogram deliveryMicros = new ConcurrentHistogram(3);
  private final Histogram plainWriteMicros = new ConcurrentHistogram(3);
  private final AtomicLong commitCount = new AtomicLong();
  private final AtomicLong sentCount = new AtomicLong();
  private final Set<Long> deliveredIds = ConcurrentHashMap.newKeySet();
  private final Violations violations = new Violations();
  private final List<Thread> producerThreads = new ArrayList<>();
  private final List<Thread> consumerThreads = new ArrayList<>();
  private volatile long measurementStartNanos = Long.MAX_VALUE;
  private volatile boolean isProducing = true;
  private volatile long consumerEndNanos = Long.MAX_VALUE;

  public TransactionLoad(
      String servers,
      Workload workload,
      TopicSet topics,
      int transactionsPerSecond,
      int recordCount) {
    this.servers = servers;
    this.workload = workload;
    this.topics = topics.getTopics().stream().limit(workload.producers()).toList();
    this.transactionsPerSecond = transactionsPerSecond;
    this.recordCount = recordCount;
  }

  /** Returns once every producer is initialized. */
  public void startClients() {
    double weightSum =
        IntStream.range(0, workload.producers()).mapToDouble(TransactionLoad::getWeight).sum();
    for (int index = 0; index < workload.producers(); index++) {
      String name = "bench-" + index;
      Producer<byte[], byte[]> producer = createProducer(Map.of("transactional.id", name));
      producer.initTransactions();
      TopicSet.Topic topic = topics.get(index % topics.size());
      double rate = transactionsPerSecond * getWeight(index) / weightSum;
      producerThreads.add(
          violations.createThread(name, () -> writeTransactions(producer, name, topic, rate)));
    }
    topics.forEach(
        topic ->
            consumerThreads.add(violations.createThread(topic.name(), () -> readRecords(topic))));
    consumerThreads.forEach(Thread::start);
    producerThreads.forEach(Thread::start);
  }

  /** Adds a producer without transactions on the same partitions, whose stall is the baseline. */
  public void startPlainProducer() {
    Thread thread = violations.createThread("plain", this::writePlainRecords);
    producerThreads.add(thread);
    thread.start();
  }

  /** Only the transactions that are scheduled from now on are measured. */
  public void startMeasurement() {
    measurementStartNanos = System.nanoTime();
    commitCount.set(0);
  }

  /** Returns the commits since {@link #startMeasurement}, also of transactions that were late. */
  public long getCommitCount() {
    return commitCount.get();
  }

  public Histogram getCommitMicros() {
    return commitMicros;
  }

  public Histogram getDeliveryMicros() {
    return deliveryMicros;
  }

  public Histogram getPlainWriteMicros() {
    return plainWriteMicros;
  }

  /** Waits for the outstanding records, and returns each failure or wrong delivery. */
  public List<String> stopClients() throws InterruptedException {
    isProducing = false;
    for (Thread thread : producerThreads) {
      thread.join();
    }
    consumerEndNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
    for (Thread thread : consumerThreads) {
      thread.join();
    }
    if (deliveredIds.size() != sentCount.get()) {
      violations.addViolation(
          "%d of %d records were delivered".formatted(deliveredIds.size(), sentCount.get()));
    }
    return new ArrayList<>(violations.getDescriptions());
  }

  private void writeTransactions(
      Producer<byte[], byte[]> producer, String name, TopicSet.Topic topic, double rate) {
    var random = new SplittableRandom();
    var schedule = ArrivalSchedule.createPoisson(() -> rate, random.split());
    var inputPartition = new TopicPartition(topic.name(), 0);
    try (producer;
        var groupClient = createConsumer(Map.of("group.id", name + "-group"))) {
      for (long offset = 1; waitUntilDue(schedule); ) {
        long scheduledNanos = schedule.takeScheduledNanos();
        producer.beginTransaction();
        for (int count = 0; count < recordCount; count++) {
          byte[] value =
              new byte
                  [Math.max(
                      HEADER_BYTES,
                      random.nextInt(workload.minRecordBytes(), workload.maxRecordBytes() + 1))];
          random.nextBytes(value);
          ByteBuffer.wrap(value).putLong(sentCount.getAndIncrement()).putLong(scheduledNanos);
          var _ =
              producer.send(
                  new ProducerRecord<>(
                      topic.name(), random.nextInt(topic.partitionCount()), null, value));
        }
        producer.sendOffsetsToTransaction(
            Map.of(inputPartition, new OffsetAndMetadata(offset++)), groupClient.groupMetadata());
        producer.commitTransaction();
        commitCount.incrementAndGet();
        recordLatency(commitMicros, scheduledNanos);
      }
    }
  }

  private void writePlainRecords() {
    var random = new SplittableRandom();
    var schedule = ArrivalSchedule.createPoisson(() -> PLAIN_RECORDS_PER_SECOND, random.split());
    try (var producer = createProducer(Map.of())) {
      while (waitUntilDue(schedule)) {
        long scheduledNanos = schedule.takeScheduledNanos();
        TopicSet.Topic topic = topics.get(random.nextInt(topics.size()));
        var _ =
            producer.send(
                new ProducerRecord<>(
                    topic.name(), random.nextInt(topic.partitionCount()), null, null),
                (_, error) -> {
                  if (error == null) {
                    recordLatency(plainWriteMicros, scheduledNanos);
                  } else {
                    violations.addViolation("a plain write failed: " + error);
                  }
                });
      }
    }
  }

  /** Returns false once the producers are stopped. */
  private boolean waitUntilDue(ArrivalSchedule schedule) {
    while (isProducing && !schedule.isRecordDue(System.nanoTime())) {
      LockSupport.parkNanos(
          Math.min(schedule.getDelayNanos(System.nanoTime()), TimeUnit.SECONDS.toNanos(1)));
    }
    return isProducing;
  }

  private void readRecords(TopicSet.Topic topic) {
    try (var consumer =
        createConsumer(
            Map.of("isolation.level", "read_committed", "auto.offset.reset", "earliest"))) {
      consumer.assign(
          IntStream.range(0, topic.partitionCount())
              .mapToObj(index -> new TopicPartition(topic.name(), index))
              .toList());
      while (consumerEndNanos == Long.MAX_VALUE
          || (deliveredIds.size() < sentCount.get() && System.nanoTime() < consumerEndNanos)) {
        for (ConsumerRecord<byte[], ByteBuffer> record : consumer.poll(Duration.ofMillis(100))) {
          // The plain producer and the check that a partition is writable send no value.
          if (record.value() == null) {
            continue;
          }
          long recordId = record.value().getLong();
          if (!deliveredIds.add(recordId)) {
            violations.addViolation("record %d was delivered twice".formatted(recordId));
          }
          recordLatency(deliveryMicros, record.value().getLong());
        }
      }
    }
  }

  private Producer<byte[], byte[]> createProducer(Map<String, Object> overrides) {
    Map<String, Object> config = new HashMap<>(workload.producerConfig());
    config.put("bootstrap.servers", servers);
    config.putAll(overrides);
    return new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
  }

  private Consumer<byte[], ByteBuffer> createConsumer(Map<String, Object> overrides) {
    Map<String, Object> config = new HashMap<>(overrides);
    config.put("bootstrap.servers", servers);
    return ConsumerLoop.createConsumer(config);
  }

  private void recordLatency(Histogram micros, long scheduledNanos) {
    if (scheduledNanos >= measurementStartNanos) {
      micros.recordValue(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - scheduledNanos));
    }
  }

  private static double getWeight(int producerIndex) {
    return 1 / Math.sqrt(producerIndex + 1);
  }
}
