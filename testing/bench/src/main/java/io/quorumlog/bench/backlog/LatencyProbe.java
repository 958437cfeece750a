package io.quorumlog.bench.backlog;

import io.quorumlog.bench.report.Latencies;
import io.quorumlog.bench.workload.Workload;
import java.io.IOException;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Recorder;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** A stock producer without linger, whose latency shows how much other work delays writes. */
public final class LatencyProbe implements AutoCloseable {
  private final KafkaProducer<byte[], byte[]> producer;
  private final String topicName;
  private final Workload workload;
  private final Recorder latencyMicros = new Recorder(2);
  private final AtomicReference<Exception> failure = new AtomicReference<>();

  public LatencyProbe(String bootstrapServers, String topicName, Workload workload) {
    this.topicName = topicName;
    this.workload = workload;
    producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", bootstrapServers, "linger.ms", 0),
            new ByteArraySerializer(),
            new ByteArraySerializer());
  }

  /** Sends records on a Poisson schedule until {@code work} is done, and waits for the last one. */
  public void sendRecordsDuring(Future<?> work) throws IOException {
    var random = new SplittableRandom();
    byte[] value = new byte[workload.maxRecordBytes()];
    for (long dueNanos = System.nanoTime(); !work.isDone(); ) {
      dueNanos += (long) (random.nextExponential() * 1e9 / workload.recordsPerSecond());
      long scheduledNanos = dueNanos;
      while (System.nanoTime() < scheduledNanos) {
        LockSupport.parkNanos(scheduledNanos - System.nanoTime());
      }
      var _ =
          producer.send(
              new ProducerRecord<>(topicName, value),
              (_, error) -> {
                failure.compareAndSet(null, error);
                latencyMicros.recordValue(
                    TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - scheduledNanos));
              });
    }
    producer.flush();
    if (failure.get() != null) {
      throw new IOException("a send to %s failed".formatted(topicName), failure.get());
    }
  }

  /** Returns the latencies since the previous call. */
  public Latencies takeLatencies() {
    return Latencies.fromHistogram(latencyMicros.getIntervalHistogram());
  }

  @Override
  public void close() {
    producer.close();
  }
}
