package io.quorumlog.node.warmup;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * A stock producer and a group member on one thread. They send what real clients send in a
 * failover: duplicates, batches for a deposed leader, refreshes, epoch queries and new sessions.
 */
final class ScratchClients implements AutoCloseable {
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(10);
  private static final int RECORDS_PER_ROUND = 8;
  private static final byte[] VALUE = new byte[100];

  private final List<String> topics;
  private final int partitionCount;
  private final Map<String, Object> commonConfig;
  private final AtomicLong consumedCount = new AtomicLong();
  private final FutureTask<Boolean> task = new FutureTask<>(this::runClients);
  private volatile boolean isClosed;

  ScratchClients(String bootstrapServers, List<String> topics, int partitionCount) {
    this.topics = topics;
    this.partitionCount = partitionCount;
    commonConfig = createConfig(bootstrapServers);
  }

  static Map<String, Object> createConfig(String bootstrapServers) {
    return Map.of(
        "bootstrap.servers", bootstrapServers,
        "metric.reporters", "",
        "enable.metrics.push", false,
        "retry.backoff.ms", 20,
        "retry.backoff.max.ms", 50,
        "reconnect.backoff.ms", 20,
        "reconnect.backoff.max.ms", 50);
  }

  void startClients() {
    Thread.ofPlatform().name("scratch-clients").daemon().start(task);
  }

  long getConsumedCount() {
    return consumedCount.get();
  }

  @Override
  public void close() throws ExecutionException {
    isClosed = true;
    try {
      task.get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean runClients() throws InterruptedException {
    var producerConfig = new HashMap<>(commonConfig);
    producerConfig.putAll(
        Map.of(
            "batch.size",
            1024,
            "buffer.memory",
            1 << 20,
            "linger.ms",
            0,
            "max.block.ms",
            ScratchCluster.TIMEOUT.toMillis()));
    var consumerConfig = new HashMap<>(commonConfig);
    consumerConfig.putAll(
        Map.of(
            "group.id", "scratch",
            "auto.offset.reset", "earliest",
            "auto.commit.interval.ms", 200,
            "heartbeat.interval.ms", 200,
            "fetch.max.wait.ms", 100));
    var producer =
        new KafkaProducer<>(producerConfig, new ByteArraySerializer(), new ByteArraySerializer());
    try (AutoCloser _ = () -> producer.close(Duration.ZERO)) {
      var consumer =
          new KafkaConsumer<>(
              consumerConfig, new ByteArrayDeserializer(), new ByteArrayDeserializer());
      try (AutoCloser _ = () -> consumer.close(CloseOptions.timeout(Duration.ZERO))) {
        consumer.subscribe(topics);
        while (!isClosed) {
          sendRecords(producer);
          consumedCount.addAndGet(consumer.poll(Duration.ZERO).count());
          Thread.sleep(ROUND_INTERVAL);
        }
      }
    }
    return true;
  }

  /** Low partitions get most records, so several of their batches are in flight at a failure. */
  @SuppressWarnings("FutureReturnValueIgnored") // The consumer shows the progress.
  private void sendRecords(KafkaProducer<byte[], byte[]> producer) {
    var random = ThreadLocalRandom.current();
    for (int count = 0; count < RECORDS_PER_ROUND; count++) {
      producer.send(
          new ProducerRecord<>(
              topics.get(random.nextInt(topics.size())),
              (int) Math.pow(partitionCount + 1, random.nextDouble()) - 1,
              null,
              VALUE));
    }
  }

  /** Closes a client without the default wait for its requests. */
  private interface AutoCloser extends AutoCloseable {
    @Override
    void close();
  }
}
