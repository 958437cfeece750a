package io.quorumlog.simulation.run.workload;

import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.check.Observation;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;

/** Follows a partition, sometimes rereads its backlog, and asks for its end offset. */
final class ConsumerWorkload extends Workload {
  private final TopicPartition partition;
  private final LongSupplier maxStartOffset;
  private long position;

  /** Never decreases, as in Kafka's consumer (KIP-320). */
  private int leaderEpoch;

  /**
   * {@code maxStartOffset} supplies the highest offset below which a client has asked to delete.
   */
  ConsumerWorkload(
      SimulatedCluster cluster, TopicPartition partition, LongSupplier maxStartOffset) {
    super("consumer-" + partition, cluster);
    this.partition = partition;
    this.maxStartOffset = maxStartOffset;
  }

  @Override
  void findTarget(int brokerId, Consumer<Outcome<Leader>> callback) {
    client.findLeader(brokerId, partition, callback);
  }

  @Override
  void startOperation(Leader target) {
    if (random.nextInt(3) == 0) {
      client.readEndOffset(target.brokerId(), partition, this::finishOperation);
      return;
    }
    leaderEpoch = Math.max(leaderEpoch, target.leaderEpoch());
    long fetchOffset = random.nextInt(6) == 0 ? random.nextLong(position + 1) : position;
    client.fetchRecords(
        target.brokerId(),
        partition,
        leaderEpoch,
        fetchOffset,
        random.nextInt(1, 16_384),
        outcome -> {
          if (outcome.error() == Errors.OFFSET_OUT_OF_RANGE
              && fetchOffset >= maxStartOffset.getAsLong()) {
            throw new AssertionError(
                "broker %d would reset a consumer of %s at the valid offset %d in leaderEpoch=%d"
                    .formatted(target.brokerId(), partition, fetchOffset, leaderEpoch));
          }
          if (outcome.error() == Errors.OFFSET_OUT_OF_RANGE) {
            history.recordObservation(
                new Observation.StartOffsetRead(partition, fetchOffset + 1, simulator.getNanos()));
          }
          if (outcome.error() == Errors.OFFSET_OUT_OF_RANGE && fetchOffset == position) {
            client.readStartOffset(
                target.brokerId(),
                partition,
                start -> {
                  if (start.isSuccess()) {
                    position = Math.max(position, start.getResult());
                  }
                  finishOperation(outcome);
                });
            return;
          }
          if (outcome.isSuccess() && !outcome.getResult().isEmpty()) {
            position = Math.max(position, outcome.getResult().getLast().offset() + 1);
          }
          finishOperation(outcome);
        });
  }
}
