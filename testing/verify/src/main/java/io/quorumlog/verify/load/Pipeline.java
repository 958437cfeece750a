package io.quorumlog.verify.load;

import io.quorumlog.harness.check.TransactionLedger;
import io.quorumlog.harness.check.TransactionLedger.Outcome;
import io.quorumlog.verify.history.Event;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * A pipeline of {@link TransactionLedger} on the stock producer. It starts a new instance after any
 * failure, and sometimes just before a commit, which must then be fenced.
 */
final class Pipeline implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 10_000;

  private final LoadContext context;
  private final String name;
  private final List<TopicPartition> partitions;
  private final Consumer<byte[], ByteBuffer> groupClient;
  private @Nullable Producer<byte[], byte[]> producer;
  private int instanceNumber;
  private int transactionCount;

  /** The next input offset, or -1 if it must be read from the group. */
  private long inputOffset = -1;

  Pipeline(
      LoadContext context,
      String name,
      List<TopicPartition> partitions,
      Consumer<byte[], ByteBuffer> groupClient) {
    this.context = context;
    this.name = name;
    this.partitions = partitions;
    this.groupClient = groupClient;
  }

  static long readStableOffset(
      Consumer<byte[], ByteBuffer> groupClient, TopicPartition partition, Duration timeout) {
    OffsetAndMetadata committed = groupClient.committed(Set.of(partition), timeout).get(partition);
    return committed == null ? 0 : committed.offset();
  }

  void runTransaction() {
    try {
      Producer<byte[], byte[]> current = producer == null ? startInstance() : producer;
      if (inputOffset < 0) {
        inputOffset =
            readStableOffset(groupClient, partitions.getFirst(), Duration.ofMillis(TIMEOUT_MILLIS));
      }
      try {
        writeTransaction(current);
      } finally {
        if (!current.equals(producer)) {
          current.close(Duration.ZERO);
        }
      }
    } catch (KafkaException e) {
      context.history.addEvent(
          new Event.PipelineFailure(context.history.getMicros(), name, e.toString()));
      closeProducer();
    }
  }

  @Override
  public void close() {
    closeProducer();
    groupClient.close();
  }

  private void writeTransaction(Producer<byte[], byte[]> current) {
    int instance = instanceNumber;
    long offset = inputOffset;
    inputOffset = -1;
    transactionCount++;
    List<String> values = new ArrayList<>();
    Outcome outcome = Outcome.ABORTED;
    long commitNanos = 0;
    try {
      current.beginTransaction();
      for (int index = 0; index <= transactionCount % partitions.size(); index++) {
        TopicPartition partition =
            partitions.get(ThreadLocalRandom.current().nextInt(partitions.size()));
        values.add("%s/%d/%d".formatted(name, transactionCount, index));
        var _ =
            current.send(
                new ProducerRecord<>(
                    partition.topic(),
                    partition.partition(),
                    null,
                    values.getLast().getBytes(StandardCharsets.UTF_8)));
      }
      current.sendOffsetsToTransaction(
          Map.of(partitions.getFirst(), new OffsetAndMetadata(offset + 1)),
          groupClient.groupMetadata());
      current.flush();
      if (transactionCount % 7 == 0) {
        current.abortTransaction();
        return;
      }
      if (transactionCount % 50 == 0) {
        startInstance();
      }
      outcome = Outcome.UNKNOWN;
      commitNanos = getNanos();
      current.commitTransaction();
      outcome = Outcome.COMMITTED;
      inputOffset = offset + 1;
    } finally {
      context.history.addEvent(
          new Event.TransactionEnd(
              new TransactionLedger.Transaction(
                  name, instance, offset, values, commitNanos, outcome)));
    }
  }

  /** Leaves the previous instance open. */
  private Producer<byte[], byte[]> startInstance() {
    var started =
        new KafkaProducer<>(
            context.createClientConfig(
                Map.of(
                    "transactional.id",
                    name,
                    "transaction.timeout.ms",
                    TIMEOUT_MILLIS,
                    "max.block.ms",
                    TIMEOUT_MILLIS,
                    "delivery.timeout.ms",
                    TIMEOUT_MILLIS)),
            new ByteArraySerializer(),
            new ByteArraySerializer());
    producer = started;
    inputOffset = -1;
    instanceNumber++;
    long sendNanos = getNanos();
    started.initTransactions();
    context.history.addEvent(
        new Event.PipelineStart(
            new TransactionLedger.Start(name, instanceNumber, sendNanos, getNanos())));
    return started;
  }

  private void closeProducer() {
    if (producer != null) {
      producer.close(Duration.ZERO);
      producer = null;
    }
  }

  private long getNanos() {
    return TimeUnit.MICROSECONDS.toNanos(context.history.getMicros());
  }
}
