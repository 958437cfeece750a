package io.quorumlog.verify.load;

import io.quorumlog.harness.load.ArrivalSchedule;
import io.quorumlog.harness.load.ConsumerLoop;
import io.quorumlog.harness.load.ProducerLoop;
import io.quorumlog.harness.load.Violations;
import io.quorumlog.verify.history.Event;
import io.quorumlog.verify.history.Event.Delivery;
import io.quorumlog.verify.history.Event.FinalRecord;
import io.quorumlog.verify.history.Event.Write;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects the harness's producer and consumer loops to the history. */
final class StockClients {
  private static final Logger LOG = LoggerFactory.getLogger(StockClients.class);
  private static final int MEMBER_COUNT = 2;
  private static final int BURSTS_PER_SECOND = 100;
  private static final int RECORDS_PER_BURST = 4;
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  /** How long a client may make no progress outside of a fault, or while it starts. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(60);

  private final LoadContext context;
  private final String group;
  private final Violations failures = new Violations();
  private final List<ProducerLoop> producers = new ArrayList<>();
  private final List<ConsumerLoop> members = new ArrayList<>();

  /** The deliveries to {@code group} go into the history. */
  StockClients(LoadContext context, String group) {
    this.context = context;
    this.group = group;
  }

  /** Starts the clients that run through all faults. Each record gets {@code paddingBytes}. */
  void startClients(int paddingBytes) {
    for (String compressionType : List.of("none", "lz4", "zstd")) {
      AtomicLong values = context.createValueSource();
      producers.add(
          createProducerLoop(
              compressionType,
              (loop, _) -> {
                for (int count = 0; count < RECORDS_PER_BURST; count++) {
                  sendRecord(loop, values.incrementAndGet(), paddingBytes, () -> {});
                }
              },
              failures));
    }
    while (members.size() < MEMBER_COUNT) {
      members.add(
          new ConsumerLoop(
              "stock-poll",
              joinGroup(group),
              POLL_TIMEOUT,
              records -> {
                records.forEach(record -> context.history.addEvent(createDelivery(record)));
                return true;
              },
              failures));
    }
    producers.forEach(ProducerLoop::start);
    members.forEach(ConsumerLoop::start);
  }

  /** Waits for the outstanding sends, and throws if a client has failed. */
  void stopClients() throws InterruptedException {
    producers.forEach(loop -> loop.requestStop(IDLE_TIMEOUT));
    members.forEach(ConsumerLoop::requestStop);
    for (ProducerLoop loop : producers) {
      loop.waitUntilStopped();
    }
    for (ConsumerLoop loop : members) {
      loop.waitUntilStopped();
    }
    failures.requireNone();
  }

  /** Returns whether a new producer is acknowledged. */
  boolean tryNewProducer() throws InterruptedException {
    AtomicBoolean isAcknowledged = new AtomicBoolean();
    Violations loopFailures = new Violations();
    ProducerLoop producer =
        createProducerLoop(
            "none",
            (loop, _) -> {
              sendRecord(
                  loop,
                  context.createValueSource().incrementAndGet(),
                  0,
                  () -> isAcknowledged.set(true));
              loop.requestStop(IDLE_TIMEOUT);
            },
            loopFailures);
    producer.start();
    producer.waitUntilStopped();
    return reportFailures(loopFailures) && isAcknowledged.get();
  }

  /** Returns whether the new group {@code groupId} receives a record and commits its offset. */
  boolean tryNewGroup(String groupId) throws InterruptedException {
    var consumer = createConsumer(Map.of("group.id", groupId));
    consumer.subscribe(List.of(context.topic));
    return runConsumer(
        consumer,
        records -> {
          if (!records.isEmpty()) {
            consumer.commitSync();
          }
          return records.isEmpty();
        });
  }

  /** Lets the group finish and reads the final logs. Returns false if either stops progressing. */
  boolean readFinalRecords() throws InterruptedException {
    if (!readToEnd(joinGroup(group), this::createDelivery)) {
      return false;
    }
    var logReader = createConsumer(Map.of());
    logReader.assign(
        IntStream.range(0, LoadContext.PARTITION_COUNT)
            .mapToObj(partition -> new TopicPartition(context.topic, partition))
            .toList());
    return readToEnd(
        logReader,
        record ->
            new FinalRecord(
                record.partition(),
                record.offset(),
                record.leaderEpoch().orElseThrow(),
                decodeValue(record)));
  }

  private ProducerLoop createProducerLoop(
      String compressionType, ProducerLoop.RecordSource source, Violations loopFailures) {
    // A batch that expires may still be stored later, which would hide a reordering, so none may
    // expire.
    Map<String, Object> overrides =
        Map.of("compression.type", compressionType, "delivery.timeout.ms", Integer.MAX_VALUE);
    return new ProducerLoop(
        "stock-send",
        ProducerLoop.createProducer(context.createClientConfig(overrides)),
        List.of(),
        ArrivalSchedule.createUniform(BURSTS_PER_SECOND),
        source,
        loopFailures);
  }

  /** Sends {@code value} to the next partition in turn, with a key that does not compress. */
  private void sendRecord(
      ProducerLoop loop, long value, int paddingBytes, Runnable onAcknowledged) {
    int partition = (int) (value % LoadContext.PARTITION_COUNT);
    byte[] padding = new byte[paddingBytes];
    ThreadLocalRandom.current().nextBytes(padding);
    long startMicros = context.history.getMicros();
    loop.sendRecord(
        new ProducerRecord<>(
            context.topic,
            partition,
            padding,
            ByteBuffer.allocate(Long.BYTES).putLong(value).array()),
        (metadata, failure) -> {
          context.history.addEvent(
              new Write(
                  startMicros,
                  context.history.getMicros(),
                  Write.STOCK_CLIENT,
                  -1,
                  partition,
                  value,
                  failure == null ? Event.Outcome.ACKNOWLEDGED : Event.Outcome.UNKNOWN,
                  failure == null ? Errors.NONE.name() : failure.getClass().getSimpleName(),
                  metadata.offset()));
          if (failure == null) {
            onAcknowledged.run();
          }
        });
  }

  private Consumer<byte[], ByteBuffer> joinGroup(String groupId) {
    var consumer =
        createConsumer(
            Map.of(
                "group.id", groupId, "auto.commit.interval.ms", 500, "session.timeout.ms", 10_000));
    consumer.subscribe(List.of(context.topic));
    return consumer;
  }

  private Consumer<byte[], ByteBuffer> createConsumer(Map<String, Object> overrides) {
    Map<String, Object> config = context.createClientConfig(overrides);
    config.putAll(
        Map.of(
            "auto.offset.reset",
            "earliest",
            "max.poll.records",
            5000,
            "allow.auto.create.topics",
            false));
    return ConsumerLoop.createConsumer(config);
  }

  /** Reads all partitions to their present ends. A group must have no other member. */
  private boolean readToEnd(
      Consumer<byte[], ByteBuffer> consumer,
      Function<ConsumerRecord<byte[], ByteBuffer>, Event> eventFactory)
      throws InterruptedException {
    Map<TopicPartition, Long> endOffsets = new HashMap<>();
    return runConsumer(
        consumer,
        records -> {
          records.forEach(record -> context.history.addEvent(eventFactory.apply(record)));
          if (consumer.assignment().size() < LoadContext.PARTITION_COUNT) {
            return true;
          }
          if (endOffsets.isEmpty()) {
            endOffsets.putAll(consumer.endOffsets(consumer.assignment()));
          }
          return endOffsets.entrySet().stream()
              .anyMatch(entry -> consumer.position(entry.getKey()) < entry.getValue());
        });
  }

  /** Returns whether {@code handler} ended the loop, rather than a failure or the idle timeout. */
  private static boolean runConsumer(
      Consumer<byte[], ByteBuffer> consumer, ConsumerLoop.RecordHandler handler)
      throws InterruptedException {
    Violations loopFailures = new Violations();
    ConsumerLoop loop =
        new ConsumerLoop("stock-poll", consumer, POLL_TIMEOUT, handler, loopFailures);
    loop.startWithIdleTimeout(IDLE_TIMEOUT);
    loop.waitUntilStopped();
    return reportFailures(loopFailures);
  }

  /** Returns true if there are none. */
  private static boolean reportFailures(Violations loopFailures) {
    loopFailures
        .getDescriptions()
        .forEach(failure -> LOG.warn("A stock client has failed: {}", failure));
    return loopFailures.getCount() == 0;
  }

  private Delivery createDelivery(ConsumerRecord<byte[], ByteBuffer> record) {
    return new Delivery(
        context.history.getMicros(),
        group,
        record.partition(),
        record.offset(),
        decodeValue(record));
  }

  private static long decodeValue(ConsumerRecord<byte[], ByteBuffer> record) {
    ByteBuffer value = record.value();
    if (value.remaining() != Long.BYTES) {
      throw new IllegalStateException(
          "offset %d of partition %d has a value of %d bytes, expected %d"
              .formatted(record.offset(), record.partition(), value.remaining(), Long.BYTES));
    }
    return value.getLong(value.position());
  }
}
