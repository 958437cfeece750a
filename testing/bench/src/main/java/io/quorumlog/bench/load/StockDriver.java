package io.quorumlog.bench.load;

import io.quorumlog.bench.workload.TopicSet;
import io.quorumlog.bench.workload.Workload;
import io.quorumlog.harness.load.ConsumerLoop;
import io.quorumlog.harness.load.ProducerLoop;
import java.io.Closeable;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * Runs the stock Java producers and consumer groups of a workload, each in a loop of the harness.
 */
public final class StockDriver implements Closeable {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  private final Traffic traffic;
  private final String bootstrapServers;
  private final List<Producer<byte[], byte[]>> producers = new ArrayList<>();
  private final List<ProducerLoop> producerLoops = new ArrayList<>();
  private final List<ConsumerLoop> consumerLoops = new ArrayList<>();

  public StockDriver(Traffic traffic, String bootstrapServers) {
    this.traffic = traffic;
    this.bootstrapServers = bootstrapServers;
  }

  public void startClients() {
    for (int index = 0; index < traffic.producerCount; index++) {
      int producerIndex = traffic.plan.firstProducerIndex() + index;
      var producer = createProducer();
      producers.add(producer);
      producerLoops.add(
          new ProducerLoop(
              "stock-send-" + index,
              producer,
              traffic.topics.getNames(),
              traffic.createSchedule(producerIndex),
              createRecordSource(producerIndex),
              traffic.violations));
      producerLoops.getLast().start();
    }
    for (TopicSet.Topic topic : traffic.plan.listOwnTopics()) {
      String topicName = topic.name();
      for (int index = 0;
          index < traffic.workload.groupsPerTopic() * traffic.workload.membersPerGroup();
          index++) {
        int groupIndex = index / traffic.workload.membersPerGroup();
        var consumer = createConsumer(traffic.getGroupId(topicName, groupIndex));
        consumer.subscribe(List.of(topicName), new RebalanceCounter());
        traffic.unassignedMemberCount.incrementAndGet();
        consumerLoops.add(
            new ConsumerLoop(
                "stock-poll-" + (consumerLoops.size() + 1),
                consumer,
                POLL_TIMEOUT,
                createRecordHandler(consumer, topicName, groupIndex),
                traffic.violations));
        consumerLoops.getLast().start();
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
    producerLoops.forEach(loop -> loop.requestStop(CLOSE_TIMEOUT));
    consumerLoops.forEach(ConsumerLoop::requestStop);
    try {
      for (ProducerLoop loop : producerLoops) {
        loop.waitUntilStopped(CLOSE_TIMEOUT);
      }
      for (ConsumerLoop loop : consumerLoops) {
        loop.waitUntilStopped(CLOSE_TIMEOUT);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private Producer<byte[], byte[]> createProducer() {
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
    return ProducerLoop.createProducer(config);
  }

  private Consumer<byte[], ByteBuffer> createConsumer(String groupId) {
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
    return ConsumerLoop.createConsumer(config);
  }

  private ProducerLoop.RecordSource createRecordSource(int producerIndex) {
    SplittableRandom random = traffic.splitRandom();
    LatencySeries.Meter meter = traffic.produceLatencies.createMeter();
    PartitionChooser chooser = traffic.createPartitionChooser(producerIndex);
    // For each partition, a scheduled time no later than that of its oldest unacknowledged record.
    AtomicLongArray waitStartNanos = new AtomicLongArray(traffic.topics.getPartitionCount());
    return (loop, scheduledNanos) -> {
      int partitionIndex = chooser.choosePartitionIndex();
      if (!traffic.checker.hasUnacknowledgedRecords(producerIndex, partitionIndex)) {
        waitStartNanos.setRelease(partitionIndex, scheduledNanos);
      }
      if (traffic.shedder.shedRecord(System.nanoTime() - waitStartNanos.get(partitionIndex))) {
        return;
      }
      int sequence = traffic.checker.assignSequence(producerIndex, partitionIndex);
      byte[] value =
          traffic.values.createValue(
              partitionIndex, producerIndex, sequence, scheduledNanos, random);
      loop.sendRecord(
          new ProducerRecord<>(
              traffic.topics.getTopicName(partitionIndex),
              traffic.topics.getPartition(partitionIndex),
              null,
              value),
          () -> {
            meter.recordLatency(partitionIndex, System.nanoTime() - scheduledNanos);
            waitStartNanos.setRelease(partitionIndex, scheduledNanos);
            traffic.checker.countAcknowledged(producerIndex, partitionIndex, 1);
          });
    };
  }

  private ConsumerLoop.RecordHandler createRecordHandler(
      Consumer<?, ?> consumer, String topicName, int groupIndex) {
    LatencySeries.Meter meter = traffic.endToEndLatencies.createMeter();
    int firstPartitionIndex = traffic.topics.getPartitionIndex(topicName, 0);
    return records -> {
      long nowNanos = System.nanoTime();
      for (ConsumerRecord<byte[], ByteBuffer> record : records) {
        int partitionIndex = firstPartitionIndex + record.partition();
        traffic.checker.skipExpiredBefore(
            groupIndex,
            partitionIndex,
            record.offset(),
            () -> queryStartOffset(consumer, new TopicPartition(topicName, record.partition())));
        traffic.consumeRecord(
            groupIndex, partitionIndex, record.offset(), record.value(), meter, nowNanos);
      }
      return true;
    };
  }

  private static long queryStartOffset(Consumer<?, ?> consumer, TopicPartition partition) {
    return Objects.requireNonNull(consumer.beginningOffsets(List.of(partition)).get(partition));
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
