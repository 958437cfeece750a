package io.quorumlog.verify.load;

import io.quorumlog.verify.history.Event;
import io.quorumlog.verify.history.Event.Write;
import java.io.Closeable;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.LongSerializer;

/** An idempotent Java producer whose writes go into the history. */
final class StockWriter implements Closeable {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(30);

  private final LoadContext context;
  private final AtomicLong values;
  private final int paddingBytes;
  private final KafkaProducer<byte[], Long> producer;

  StockWriter(LoadContext context, String compressionType, int paddingBytes) {
    this.paddingBytes = paddingBytes;
    this.context = context;
    this.values = context.createValueSource();
    // A batch that expires may still be stored later, which would excuse a reordering, so none may
    // expire.
    this.producer =
        new KafkaProducer<>(
            context.createClientConfig(
                Map.of(
                    "compression.type", compressionType, "delivery.timeout.ms", Integer.MAX_VALUE)),
            new ByteArraySerializer(),
            new LongSerializer());
  }

  /** Sends one record to the next partition in turn. */
  CompletableFuture<Write> sendRecord() {
    long value = values.incrementAndGet();
    int partition = (int) (value % LoadContext.PARTITION_COUNT);
    long startMicros = context.history.getMicros();
    CompletableFuture<Write> result = new CompletableFuture<>();
    var _ =
        producer.send(
            new ProducerRecord<>(context.topic, partition, createPadding(), value),
            (metadata, failure) -> {
              Write write =
                  new Write(
                      startMicros,
                      context.history.getMicros(),
                      Write.STOCK_CLIENT,
                      -1,
                      partition,
                      value,
                      failure == null ? Event.Outcome.ACKNOWLEDGED : Event.Outcome.UNKNOWN,
                      failure == null ? Errors.NONE.name() : failure.getClass().getSimpleName(),
                      metadata.offset());
              context.history.addEvent(write);
              result.complete(write);
            });
    return result;
  }

  /** Returns a key that does not compress. */
  private byte[] createPadding() {
    byte[] padding = new byte[paddingBytes];
    ThreadLocalRandom.current().nextBytes(padding);
    return padding;
  }

  @Override
  public void close() {
    producer.close(CLOSE_TIMEOUT);
  }
}
