package io.quorumlog.verify.load;

import io.quorumlog.harness.check.TransactionLedger;
import io.quorumlog.harness.load.ConsumerLoop;
import io.quorumlog.verify.history.Event;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/** Runs exactly-once pipelines and a {@code read_committed} consumer on a topic of their own. */
final class TransactionalClients {
  private static final int PARTITION_COUNT = 4;

  private static final int PIPELINE_COUNT = 3;
  private static final Duration TRANSACTION_INTERVAL = Duration.ofMillis(50);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  /** Covers a transaction timeout that restarted coordinators begin again. */
  private static final Duration COMPLETION_TIMEOUT = Duration.ofSeconds(60);

  private final LoadContext context;
  private final String topic;
  private final List<TopicPartition> partitions;
  private final List<String> pipelines;

  /** Creates the topic and starts the clients. */
  TransactionalClients(LoadContext context, Admin admin, Map<String, String> topicConfig)
      throws InterruptedException, ExecutionException {
    this.context = context;
    topic = context.topic + "-transfers";
    partitions =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(index -> new TopicPartition(topic, index))
            .toList();
    pipelines = IntStream.range(0, PIPELINE_COUNT).mapToObj(index -> topic + "-" + index).toList();
    admin
        .createTopics(List.of(new NewTopic(topic, PARTITION_COUNT, (short) 3).configs(topicConfig)))
        .all()
        .get();
    for (String name : pipelines) {
      var pipeline =
          new Pipeline(context, name, partitions, createConsumer(Map.of("group.id", name)));
      context.threads.startClient(pipeline, TRANSACTION_INTERVAL, pipeline::runTransaction);
    }
    Consumer<byte[], ByteBuffer> reader = createConsumer(Map.of());
    reader.assign(partitions);
    context.threads.startClient(
        reader,
        Duration.ZERO,
        () ->
            reader
                .poll(POLL_TIMEOUT)
                .forEach(
                    record ->
                        context.history.addEvent(
                            new Event.CommittedDelivery(record.partition(), decodeValue(record)))));
  }

  /** Requires that the clients have stopped. */
  void readFinalState() {
    var state =
        new TransactionLedger.FinalState(new TreeMap<>(), new TreeMap<>(), new ArrayList<>());
    for (String pipeline : pipelines) {
      try (var consumer = createConsumer(Map.of("group.id", pipeline))) {
        state
            .stableOffsets()
            .put(
                pipeline,
                Pipeline.readStableOffset(consumer, partitions.getFirst(), COMPLETION_TIMEOUT));
      } catch (org.apache.kafka.common.errors.TimeoutException _) {
        // The missing entry is reported as a violation.
      }
    }
    try (var reader = createConsumer(Map.of());
        var uncommittedReader = createConsumer(Map.of("isolation.level", "read_uncommitted"))) {
      Map<TopicPartition, Long> highWatermarks = uncommittedReader.endOffsets(partitions);
      reader.assign(partitions);
      long deadlineNanos = System.nanoTime() + COMPLETION_TIMEOUT.toNanos();
      do {
        reader
            .poll(POLL_TIMEOUT)
            .forEach(
                record ->
                    state
                        .values()
                        .computeIfAbsent(record.partition(), _ -> new ArrayList<>())
                        .add(decodeValue(record)));
        state.unstablePartitions().clear();
        highWatermarks.forEach(
            (partition, highWatermark) -> {
              if (reader.position(partition) < highWatermark) {
                state.unstablePartitions().add(partition.partition());
              }
            });
      } while (!state.unstablePartitions().isEmpty() && System.nanoTime() < deadlineNanos);
    }
    context.history.addEvent(new Event.FinalTransactions(state));
  }

  private Consumer<byte[], ByteBuffer> createConsumer(Map<String, Object> overrides) {
    Map<String, Object> config =
        context.createClientConfig(
            Map.of(
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest",
                "enable.auto.commit",
                false,
                "allow.auto.create.topics",
                false));
    config.putAll(overrides);
    return ConsumerLoop.createConsumer(config);
  }

  private static String decodeValue(ConsumerRecord<byte[], ByteBuffer> record) {
    return StandardCharsets.UTF_8.decode(record.value()).toString();
  }
}
