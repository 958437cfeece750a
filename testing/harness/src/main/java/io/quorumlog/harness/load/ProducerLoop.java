package io.quorumlog.harness.load;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Drives one producer by an {@link ArrivalSchedule}. */
public final class ProducerLoop {
  /** Creates the records. It is called on the loop's thread. */
  @FunctionalInterface
  public interface RecordSource {
    /** Passes the records that are due at {@code scheduledNanos} to {@code loop.sendRecord}. */
    void sendRecords(ProducerLoop loop, long scheduledNanos);
  }

  /** Bounds the delay until the loop notices a changed rate or a stop request. */
  private static final long MAX_SLEEP_NANOS = 10_000_000;

  private final Producer<byte[], byte[]> producer;
  private final Violations violations;
  private final Thread thread;
  private volatile boolean isStopping;
  private volatile Duration closeTimeout = Duration.ZERO;

  /**
   * Creates a loop that has not started.
   *
   * @param producer is closed when the loop ends
   * @param topicNames the topics whose metadata is fetched before the schedule starts
   */
  public ProducerLoop(
      String threadName,
      Producer<byte[], byte[]> producer,
      List<String> topicNames,
      ArrivalSchedule schedule,
      RecordSource source,
      Violations violations) {
    this.producer = producer;
    this.violations = violations;
    thread = violations.createThread(threadName, () -> runLoop(topicNames, schedule, source));
  }

  public static Producer<byte[], byte[]> createProducer(Map<String, Object> config) {
    return new KafkaProducer<>(config, new ByteArraySerializer(), new ByteArraySerializer());
  }

  public void start() {
    thread.start();
  }

  /**
   * Sends {@code record}, and leaves a failure to {@code callback}, on the producer's network
   * thread.
   */
  public void sendRecord(ProducerRecord<byte[], byte[]> record, Callback callback) {
    var _ = producer.send(record, callback);
  }

  /** Sends {@code record}, whose failure is a violation. */
  public void sendRecord(ProducerRecord<byte[], byte[]> record, Runnable onAcknowledged) {
    sendRecord(
        record,
        (metadata, failure) -> {
          if (failure == null) {
            onAcknowledged.run();
          } else {
            violations.addViolation(
                "failed send",
                "%s-%d: %s".formatted(metadata.topic(), metadata.partition(), failure));
          }
        });
  }

  /** Ends the schedule. Sends that are unacknowledged after {@code closeTimeout} fail. */
  public void requestStop(Duration closeTimeout) {
    this.closeTimeout = closeTimeout;
    isStopping = true;
  }

  /** Returns whether the loop has ended within {@code timeout}. */
  public boolean waitUntilStopped(Duration timeout) throws InterruptedException {
    return thread.join(timeout);
  }

  public void waitUntilStopped() throws InterruptedException {
    thread.join();
  }

  /** Ends the schedule, and waits until every send is acknowledged or has failed. */
  public void finishSends() throws InterruptedException {
    requestStop(Duration.ofMillis(Long.MAX_VALUE));
    thread.join();
  }

  private void runLoop(List<String> topicNames, ArrivalSchedule schedule, RecordSource source) {
    try {
      topicNames.forEach(producer::partitionsFor);
      while (!isStopping) {
        long nowNanos = System.nanoTime();
        if (schedule.isRecordDue(nowNanos)) {
          source.sendRecords(this, schedule.takeScheduledNanos());
        } else {
          LockSupport.parkNanos(Math.min(MAX_SLEEP_NANOS, schedule.getDelayNanos(nowNanos)));
        }
      }
    } finally {
      producer.close(closeTimeout);
    }
  }
}
