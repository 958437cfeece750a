package io.quorumlog.simulation.check;

import io.quorumlog.harness.check.ProducerOrder;
import org.apache.kafka.common.TopicPartition;

/** An idempotent producer's records are stored in the order of their sequence numbers. */
final class ProducerOrderChecker implements Checker {
  private final ProducerOrder<TopicPartition> order = new ProducerOrder<>();

  @Override
  public void checkObservation(Observation observation) {
    if (observation instanceof Observation.Acknowledged write
        && write.sequence()
            instanceof Observation.ProducerSequence(long producerId, int sequence)) {
      order
          .checkRecord(write.partition(), producerId, sequence, write.offset())
          .ifPresent(violation -> fail(violation + ": " + write));
    }
  }
}
