package io.quorumlog.harness.load;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;

/** Polls one consumer. An exception from the consumer or the handler is a violation. */
public final class ConsumerLoop {
  /** Receives the result of every poll, also an empty one, on the loop's thread. */
  @FunctionalInterface
  public interface RecordHandler {
    /** Returns false to end the loop. */
    boolean handleRecords(ConsumerRecords<byte[], ByteBuffer> records);
  }

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  private final Consumer<byte[], ByteBuffer> consumer;
  private final Violations violations;
  private final Thread thread;
  private long idleTimeoutNanos = Long.MAX_VALUE;
  private volatile boolean isStopping;

  /**
   * Creates a loop that has not started.
   *
   * @param consumer has subscribed already, and is closed when the loop ends
   */
  public ConsumerLoop(
      String threadName,
      Consumer<byte[], ByteBuffer> consumer,
      Duration pollTimeout,
      RecordHandler handler,
      Violations violations) {
    this.consumer = consumer;
    this.violations = violations;
    thread = violations.createThread(threadName, () -> runLoop(pollTimeout, handler));
  }

  public static Consumer<byte[], ByteBuffer> createConsumer(Map<String, Object> config) {
    return new KafkaConsumer<>(config, new ByteArrayDeserializer(), new ByteBufferDeserializer());
  }

  public void start() {
    thread.start();
  }

  /** Starts a loop that ends with a violation if no record arrives for {@code idleTimeout}. */
  public void startWithIdleTimeout(Duration idleTimeout) {
    idleTimeoutNanos = idleTimeout.toNanos();
    thread.start();
  }

  /** Ends the loop, and interrupts a poll or commit in progress. */
  public void requestStop() {
    isStopping = true;
    consumer.wakeup();
  }

  /** Returns whether the loop has ended within {@code timeout}. */
  public boolean waitUntilStopped(Duration timeout) throws InterruptedException {
    return thread.join(timeout);
  }

  public void waitUntilStopped() throws InterruptedException {
    thread.join();
  }

  private void runLoop(Duration pollTimeout, RecordHandler handler) {
    try {
      long lastRecordNanos = System.nanoTime();
      while (!isStopping) {
        var records = consumer.poll(pollTimeout);
        if (!handler.handleRecords(records)) {
          return;
        }
        if (!records.isEmpty()) {
          lastRecordNanos = System.nanoTime();
        } else if (System.nanoTime() - lastRecordNanos > idleTimeoutNanos) {
          violations.addViolation(
              "%s received no record for %d ms"
                  .formatted(thread.getName(), TimeUnit.NANOSECONDS.toMillis(idleTimeoutNanos)));
          return;
        }
      }
    } catch (WakeupException e) {
      // Only requestStop wakes the consumer.
    } finally {
      consumer.close(CloseOptions.timeout(CLOSE_TIMEOUT));
    }
  }
}
