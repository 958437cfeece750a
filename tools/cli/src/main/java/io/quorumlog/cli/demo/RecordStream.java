package io.quorumlog.cli.demo;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.LongSerializer;
import org.jspecify.annotations.Nullable;

/**
 * Sends the numbers 0, 1, 2, ... at a fixed rate through a Java producer with default settings.
 * Number n goes to partition n modulo the partition count.
 */
public final class RecordStream {
  private final KafkaProducer<Long, Long> producer;
  private final Thread sender;
  private final AtomicLong acknowledgedCount = new AtomicLong();
  private final AtomicLong maxLatencyNanos = new AtomicLong();
  private final AtomicReference<@Nullable Exception> firstFailure = new AtomicReference<>();
  private volatile boolean stopping;

  /** Starts sending. */
  public RecordStream(String bootstrapServers, String topic, int recordsPerSecond) {
    producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", bootstrapServers),
            new LongSerializer(),
            new LongSerializer());
    int partitionCount = producer.partitionsFor(topic).size();
    sender =
        Thread.ofPlatform()
            .name("record-stream")
            .daemon()
            .start(
                () ->
                    sendRecords(
                        topic, partitionCount, TimeUnit.SECONDS.toNanos(1) / recordsPerSecond));
  }

  public long getAcknowledgedCount() {
    return acknowledgedCount.get();
  }

  /**
   * Returns the longest time from a record's scheduled send to its acknowledgement since the
   * previous call.
   */
  public Duration takeMaxLatency() {
    return Duration.ofNanos(maxLatencyNanos.getAndSet(0));
  }

  /** Waits until every record sent so far is acknowledged or has failed. */
  public void flush() {
    producer.flush();
  }

  /**
   * Stops sending and returns the number of records, all of them acknowledged.
   *
   * @throws IOException if any send failed
   */
  public long finishStream() throws IOException, InterruptedException {
    stopping = true;
    sender.join();
    producer.close();
    Exception failure = firstFailure.get();
    if (failure != null) {
      throw new IOException("a send failed: " + failure, failure);
    }
    return acknowledgedCount.get();
  }

  private void sendRecords(String topic, int partitionCount, long intervalNanos) {
    long startNanos = System.nanoTime();
    for (long number = 0; !stopping; number++) {
      long scheduledNanos = startNanos + number * intervalNanos;
      while (System.nanoTime() - scheduledNanos < 0) {
        LockSupport.parkNanos(scheduledNanos - System.nanoTime());
      }
      var _ =
          producer.send(
              new ProducerRecord<>(topic, (int) (number % partitionCount), null, number),
              (_, failure) -> {
                maxLatencyNanos.accumulateAndGet(System.nanoTime() - scheduledNanos, Math::max);
                if (failure == null) {
                  acknowledgedCount.incrementAndGet();
                } else {
                  firstFailure.compareAndSet(null, failure);
                }
              });
    }
  }
}
