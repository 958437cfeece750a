package io.quorumlog.harness.load;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * A {@link ProducerLoop} with default client settings that writes small records at a fixed rate to
 * the partitions of one empty topic in turn. A {@link GroupReader} checks them.
 */
public final class RecordStream {
  private final String topic;
  private final int partitionCount;
  private final Producer<byte[], byte[]> producer;
  private final ProducerLoop loop;
  private final Violations violations = new Violations();
  private final AtomicLong acknowledgedCount = new AtomicLong();
  private final AtomicLong maxLatencyNanos = new AtomicLong();

  // Confined to the loop's thread.
  private final SplittableRandom random = new SplittableRandom(1);
  private final RecordValues values =
      new RecordValues(RecordValues.HEADER_BYTES, RecordValues.HEADER_BYTES, random);
  private int sentCount;

  /** Starts sending. */
  public RecordStream(String bootstrapServers, String topic, int recordsPerSecond) {
    this.topic = topic;
    producer = ProducerLoop.createProducer(Map.of("bootstrap.servers", bootstrapServers));
    partitionCount = producer.partitionsFor(topic).size();
    loop =
        new ProducerLoop(
            "record-stream",
            producer,
            List.of(topic),
            ArrivalSchedule.createUniform(recordsPerSecond),
            this::sendNextRecord,
            violations);
    loop.start();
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
   * @throws IllegalStateException if any send failed
   */
  public long finishStream() throws InterruptedException {
    loop.finishSends();
    violations.requireNone();
    return acknowledgedCount.get();
  }

  private void sendNextRecord(ProducerLoop sender, long scheduledNanos) {
    int partition = sentCount % partitionCount;
    int sequence = sentCount++ / partitionCount;
    byte[] value = values.createValue(partition, 0, sequence, scheduledNanos, random);
    sender.sendRecord(
        new ProducerRecord<>(topic, partition, null, value),
        () -> {
          maxLatencyNanos.accumulateAndGet(System.nanoTime() - scheduledNanos, Math::max);
          acknowledgedCount.incrementAndGet();
        });
  }
}
