package io.quorumlog.simulation.run;

import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.check.Observation;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.ProducerBatch;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.CompressionType;

/**
 * Sends a few batches at a time. An idempotent producer retries them until they are acknowledged;
 * any other uses acks=1 and never retries. Some batches are compressed, and a few exceed a WAL
 * file.
 */
final class ProducerWorkload extends Workload {
  private static final long NO_PRODUCER_ID = -1;
  private static final int MAX_IN_FLIGHT_BATCHES = 3;

  private final TopicPartition partition;
  private final boolean idempotent;
  private final List<ProducerBatch> unacknowledged = new ArrayList<>();
  private long producerId = NO_PRODUCER_ID;
  private int nextSequence;
  private long settledOffset;

  ProducerWorkload(SimulatedCluster cluster, TopicPartition partition, boolean idempotent) {
    super((idempotent ? "idempotent-producer-" : "plain-producer-") + partition, cluster);
    this.partition = partition;
    this.idempotent = idempotent;
  }

  /** Returns the offset of an acknowledged batch below which this producer will retry nothing. */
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
            }
            if (outcome.isSuccess() && unacknowledged.isEmpty()) {
              settledOffset = Math.max(settledOffset, outcome.getResult());
            }
            if (batch.equals(lastBatch)) {
              finishOperation(outcome);
            }
          });
    }
  }

  private ProducerBatch createBatch() {
    int firstSequence = nextSequence;
    nextSequence += 1 + random.nextInt(3);
    return new ProducerBatch(
        partition,
        IntStream.range(firstSequence, nextSequence)
            .mapToObj(sequence -> name + "#" + sequence)
            .toList(),
        random.nextInt(random.nextInt(300) == 0 ? 40_000 : random.nextInt(10) == 0 ? 2000 : 50),
        idempotent ? Acks.ALL : Acks.LEADER,
        idempotent ? new Observation.ProducerSequence(producerId, firstSequence) : null,
        random.nextInt(20) == 0
            ? CompressionType.forId(random.nextInt(1, 5))
            : CompressionType.NONE);
  }
}
