package io.quorumlog.simulation.run.workload;

import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.check.KeyedValue;
import io.quorumlog.simulation.check.Observation;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.ProducerBatch;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import io.quorumlog.simulation.replica.RefusedRetryCheck;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;

/**
 * Sends a few batches at a time. An idempotent producer retries them until they are acknowledged;
 * any other uses acks=1 and never retries. Some batches are compressed, and a few exceed a WAL
 * file.
 */
final class ProducerWorkload extends Workload {
  private static final long NO_PRODUCER_ID = -1;
  private static final int MAX_IN_FLIGHT_BATCHES = 3;
  private static final int RECORDS_PER_RETIRED_KEY = 10;

  private final SimulatedCluster cluster;
  private final TopicPartition partition;
  private final boolean idempotent;
  private final boolean restampsRetries;

  /** 0 if every record has a key of its own. */
  private final int keyCount;

  private final List<ProducerBatch> unacknowledged = new ArrayList<>();
  private long producerId = NO_PRODUCER_ID;
  private int nextSequence;
  private long settledOffset;

  ProducerWorkload(SimulatedCluster cluster, TopicPartition partition, boolean idempotent) {
    this(
        (idempotent ? "idempotent-producer-" : "plain-producer-") + partition,
        cluster,
        partition,
        idempotent,
        0,
        /* mayRestampRetries= */ false);
  }

  private ProducerWorkload(
      String name,
      SimulatedCluster cluster,
      TopicPartition partition,
      boolean idempotent,
      int keyCount,
      boolean mayRestampRetries) {
    super(name, cluster);
    this.cluster = cluster;
    this.partition = partition;
    this.idempotent = idempotent;
    this.keyCount = keyCount;
    // Brokers answer the Java producer differently below the min ISR.
    boolean isJava = idempotent && partition.partition() % 2 == 1;
    restampsRetries = mayRestampRetries && !isJava;
    if (isJava) {
      client.announceSoftware("apache-kafka-java", "4.4.0");
    } else if (restampsRetries) {
      client.restampRetries();
    }
  }

  /** Returns an idempotent producer that overwrites and deletes {@code keyCount} keys at a time. */
  static ProducerWorkload createKeyed(
      SimulatedCluster cluster, TopicPartition partition, int producerIndex, int keyCount) {
    return new ProducerWorkload(
        "keyed-producer-%d-%s".formatted(producerIndex, partition),
        cluster,
        partition,
        true,
        keyCount,
        /* mayRestampRetries= */ producerIndex > 0);
  }

  /** Returns the offset after an acknowledged batch, which is therefore committed. */
  long getSettledOffset() {
    return settledOffset;
  }

  @Override
  void findTarget(int brokerId, Consumer<Outcome<Leader>> callback) {
    client.findLeader(brokerId, partition, callback);
  }

  @Override
  void startOperation(Leader target) {
    if (idempotent && producerId == NO_PRODUCER_ID) {
      client.createProducerId(
          target.brokerId(),
          outcome -> {
            producerId = outcome.isSuccess() ? outcome.getResult() : NO_PRODUCER_ID;
            finishOperation(outcome);
          });
      return;
    }
    boolean retried = !unacknowledged.isEmpty();
    if (!retried) {
      for (int count = 1 + random.nextInt(MAX_IN_FLIGHT_BATCHES); count > 0; count--) {
        unacknowledged.add(createBatch());
      }
    }
    ProducerBatch lastBatch = unacknowledged.getLast();
    for (ProducerBatch batch : unacknowledged) {
      client.produceBatch(
          target.brokerId(),
          batch,
          retried,
          outcome -> {
            if (outcome.isSuccess() || !idempotent) {
              unacknowledged.remove(batch);
            } else if (retried && isFinalRefusal(batch, outcome)) {
              RefusedRetryCheck.startCheck(cluster, target.brokerId(), batch);
              unacknowledged.remove(batch);
            }
            if (outcome.isSuccess()) {
              settledOffset = Math.max(settledOffset, outcome.getResult() + batch.values().size());
            }
            if (batch.equals(lastBatch)) {
              finishOperation(outcome);
            }
          });
    }
  }

  /**
   * A retry with a new timestamp cannot be recognized once its original is removed. If the batch
   * was not stored, its successors are refused too, and this producer makes no progress.
   */
  private boolean isFinalRefusal(ProducerBatch batch, Outcome<Long> outcome) {
    return restampsRetries
        && outcome.error() == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER
        && batch.equals(unacknowledged.getFirst());
  }

  private ProducerBatch createBatch() {
    int firstSequence = nextSequence;
    nextSequence += 1 + random.nextInt(3);
    return new ProducerBatch(
        partition,
        IntStream.range(firstSequence, nextSequence).mapToObj(this::createValue).toList(),
        random.nextInt(random.nextInt(300) == 0 ? 40_000 : random.nextInt(10) == 0 ? 2000 : 50),
        idempotent ? Acks.ALL : Acks.LEADER,
        idempotent ? new Observation.ProducerSequence(producerId, firstSequence) : null,
        random.nextInt(20) == 0
            ? CompressionType.forId(random.nextInt(1, 5))
            : CompressionType.NONE);
  }

  /**
   * Low keys are far more frequent, so that the last records of the others become old. The range of
   * keys advances, so that some tombstones are never overwritten.
   */
  private String createValue(int sequence) {
    String id = name + "#" + sequence;
    return keyCount == 0
        ? id
        : new KeyedValue(
                "key-"
                    + (sequence / RECORDS_PER_RETIRED_KEY
                        + random.nextInt(1 + random.nextInt(keyCount))),
                random.nextInt(4) == 0,
                id)
            .format();
  }
}
