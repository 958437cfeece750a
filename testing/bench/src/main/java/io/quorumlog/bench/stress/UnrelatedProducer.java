package io.quorumlog.bench.stress;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * A default stock producer that writes to one partition on each broker in turn. Its load is open
 * loop, and latency counts from the scheduled send.
 */
final class UnrelatedProducer implements AutoCloseable {
  private static final String TOPIC = "unrelated";
  private static final long SEND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final Duration WARMUP = Duration.ofSeconds(5);

  private final KafkaProducer<byte[], byte[]> producer;
  private final int partitionCount;
  private final Thread thread;
  private final AtomicLong maxLatencyNanos = new AtomicLong();
  private final AtomicReference<@Nullable Exception> failure = new AtomicReference<>();
  private volatile boolean stopped;

  UnrelatedProducer(StressTarget target) throws InterruptedException, ExecutionException {
    List<Integer> brokerIds = target.getBrokerIds();
    partitionCount = brokerIds.size();
    target.createTopicLedBy(TOPIC, brokerIds, Map.of());
    producer = target.createProducer(Map.of());
    thread = Thread.ofPlatform().name("unrelated-producer").start(this::sendRecords);
    Thread.sleep(target.scaleDuration(WARMUP));
    takeMaxLatencyMillis(new ArrayList<>());
  }

  /** Returns the worst latency since the last call, once the records sent so far are complete. */
  double takeMaxLatencyMillis(List<String> failures) {
    producer.flush();
    Exception sendFailure = failure.getAndSet(null);
    if (sendFailure != null) {
      failures.add("the unrelated producer failed: " + sendFailure);
    }
    return maxLatencyNanos.getAndSet(0) / 1e6;
  }

  @Override
  public void close() {
    stopped = true;
    thread.interrupt();
    producer.close(Duration.ZERO);
  }

  private void sendRecords() {
    long startNanos = System.nanoTime();
    for (long recordIndex = 0; !stopped; recordIndex++) {
      long scheduledNanos = startNanos + recordIndex * SEND_INTERVAL_NANOS;
      LockSupport.parkNanos(scheduledNanos - System.nanoTime());
      try {
        var _ =
            producer.send(
                new ProducerRecord<>(
                    TOPIC, (int) (recordIndex % partitionCount), null, new byte[100]),
                (_, error) -> {
                  maxLatencyNanos.accumulateAndGet(System.nanoTime() - scheduledNanos, Math::max);
                  failure.compareAndSet(null, error);
                });
      } catch (KafkaException | IllegalStateException e) {
        failure.compareAndSet(null, e);
      }
    }
  }
}
