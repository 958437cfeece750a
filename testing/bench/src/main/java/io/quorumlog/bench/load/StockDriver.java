package io.quorumlog.bench.load;

import io.quorumlog.bench.workload.TopicSet;
import io.quorumlog.bench.workload.Workload;
import java.io.Closeable;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/** Runs unmodified Java producers and consumer groups, each client on its own thread. */
public final class StockDriver implements Closeable {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);
  private static final long MAX_SLEEP_NANOS = 10_000_000;

  private final Traffic traffic;
  private final String bootstrapServers;
  private final List<Thread> threads = new ArrayList<>();
  private final List<KafkaConsumer<byte[], ByteBuffer>> consumers = new ArrayList<>();
  private final List<KafkaProducer<byte[], byte[]>> producers = new ArrayList<>();
  private volatile boolean isClosed;

  public StockDriver(Traffic traffic, String bootstrapServers) {
    this.traffic = traffic;
    this.bootstrapServers = bootstrapServers;
  }

  public void startClients() {
    for (int index = 0; index < traffic.producerCount; index++) {
      int producerIndex = traffic.plan.firstProducerIndex() + index;
      KafkaProducer<byte[], byte[]> producer = createProducer();
      producers.add(producer);
      ArrivalSchedule schedule = traffic.createSchedule(producerIndex);
      SplittableRandom random = traffic.splitRandom();
      startThread(
          "stock-send-" + index, () -> runProducer(producer, producerIndex, schedule, random));
    }
    for (TopicSet.Topic topic : traffic.plan.listOwnTopics()) {
      String topicName = topic.name();
      for (int index = 0;
          index < traffic.workload.groupsPerTopic() * traffic.workload.membersPerGroup();
          index++) {
        int groupIndex = index / traffic.workload.membersPerGroup();
        KafkaConsumer<byte[], ByteBuffer> consumer =
            createConsumer(traffic.getGroupId(topicName, groupIndex));
        consumers.add(consumer);
        traffic.unassignedMemberCount.incrementAndGet();
        startThread(
            "stock-poll-" + consumers.size(), () -> runConsumer(consumer, topicName, groupIndex));
      }
    }
  }

  /** Returns the leaders of {@code partition} in the producers' cached metadata. */
  public List<Integer> listKnownLeaderIds(TopicPartition partition) {
    return producers.stream()
        .flatMap(producer -> producer.partitionsFor(partition.topic()).stream())
        .filter(info -> info.partition() == partition.partition() && info.leader() != null)
        .map(info -> info.leader().id())
        .toList();
  }

  @Override
  public void close() {
    isClosed = true;
    consumers.forEach(KafkaConsumer::wakeup);
    try {
      for (Thread thread : threads) {
        thread.join(CLOSE_TIMEOUT);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void startThread(String name, Runnable client) {
    threads.add(
        Thread.ofPlatform()
            .name(name)
            .daemon()
            .uncaughtExceptionHandler(
                (_, cause) -> traffic.violations.addViolation(name + " failed: " + cause))
            .start(client));
  }

  private KafkaProducer<byte[], byte[]> createProducer() {
    Workload workload = traffic.workload;
    Map<String, Object> config =
        new HashMap<>(
            Map.of(
                "bootstrap.servers",
                bootstrapServers,
                "linger.ms",
                workload.lingerMs(),
                "batch.size",
                workload.batchBytes(),
                "compression.type",
                workload.compression()));
    // Otherwise a send to a rarely written topic would block the schedule for a metadata request.
    config.put("metadata.max.idle.ms", Duration.ofDays(1).toMillis());
    config.putAll(workload.producerConfig());
    return new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
  }

  private KafkaConsumer<byte[], ByteBuffer> createConsumer(String groupId) {
    Workload workload = traffic.workload;
    Map<String, Object> config =
        new HashMap<>(
            Map.of(
                "bootstrap.servers",
                bootstrapServers,
                "group.id",
                groupId,
                "auto.offset.reset",
                "earliest",
                "fetch.min.bytes",
                workload.fetchMinBytes(),
                "fetch.max.wait.ms",
                workload.fetchMaxWaitMs(),
                "enable.auto.commit",
                workload.commitIntervalMs() > 0,
                "auto.commit.interval.ms",
                workload.commitIntervalMs()));
    config.putAll(workload.consumerConfig());
    return new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteBufferDeserializer());
  }

  private void runProducer(
      KafkaProducer<byte[], byte[]> producer,
      int producerIndex,
      ArrivalSchedule schedule,
      SplittableRandom random) {
    LatencySeries.Meter meter = traffic.produceLatencies.createMeter();
    PartitionChooser chooser = traffic.createPartitionChooser(producerIndex);
    try {
      traffic.topics.getNames().forEach(producer::partitionsFor);
      while (!isClosed) {
        long nowNanos = System.nanoTime();
        if (!schedule.isRecordDue(nowNanos)) {
          LockSupport.parkNanos(Math.min(MAX_SLEEP_NANOS, schedule.getDelayNanos(nowNanos)));
          continue;
        }
        long scheduledNanos = schedule.takeScheduledNanos();
        int partitionIndex = chooser.choosePartitionIndex();
        byte[] value =
            traffic.values.createValue(
                partitionIndex,
                producerIndex,
                traffic.checker.assignSequence(producerIndex, partitionIndex),
                scheduledNanos,
                random);
        var _ =
            producer.send(
                new ProducerRecord<>(
                    traffic.topics.getTopicName(partitionIndex),
                    traffic.topics.getPartition(partitionIndex),
                    null,
                    value),
                (_, failure) -> {
                  if (failure != null) {
                    traffic.violations.addViolation(
                        "failed send: %s: %s"
                            .formatted(traffic.topics.getTopicPartition(partitionIndex), failure));
                    return;
                  }
                  meter.recordLatency(partitionIndex, System.nanoTime() - scheduledNanos);
                  traffic.checker.countAcknowledged(producerIndex, partitionIndex, 1);
                });
      }
    } finally {
      producer.close(CLOSE_TIMEOUT);
    }
  }

  private void runConsumer(
      KafkaConsumer<byte[], ByteBuffer> consumer, String topicName, int groupIndex) {
    LatencySeries.Meter meter = traffic.endToEndLatencies.createMeter();
    int firstPartitionIndex = traffic.topics.getPartitionIndex(topicName, 0);
    try {
      consumer.subscribe(List.of(topicName), new RebalanceCounter());
      while (!isClosed) {
        var records = consumer.poll(POLL_TIMEOUT);
        long nowNanos = System.nanoTime();
        for (ConsumerRecord<byte[], ByteBuffer> record : records) {
          traffic.consumeRecord(
              groupIndex,
              firstPartitionIndex + record.partition(),
              record.offset(),
              record.value(),
              meter,
              nowNanos);
        }
      }
    } catch (WakeupException e) {
      // Only close() wakes a consumer.
    } finally {
      consumer.close(CloseOptions.timeout(CLOSE_TIMEOUT));
    }
  }

  /** Counts every assignment of one member after its first. */
  private final class RebalanceCounter implements ConsumerRebalanceListener {
    private boolean wasAssigned;

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
      if (wasAssigned) {
        traffic.rebalanceCount.increment();
      } else {
        wasAssigned = true;
        traffic.unassignedMemberCount.decrementAndGet();
      }
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}
  }
}
