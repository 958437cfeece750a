package io.quorumlog.simulation.run.workload;

import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.SimulatedClient.FetchResult;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;

/**
 * Follows a partition with a {@code client.rack}, from the broker that it was last redirected to
 * (KIP-392). Only records count as progress, so a stale follower that keeps it fails the run.
 */
final class RackConsumerWorkload extends Workload {
  private final TopicPartition partition;
  private final String rack;
  private final LongSupplier maxStartOffset;
  private long position;
  private int leaderEpoch;
  private int readReplicaId = FetchResult.NO_REDIRECT;

  /**
   * {@code maxStartOffset} supplies the highest offset below which a client has asked to delete.
   */
  RackConsumerWorkload(
      SimulatedCluster cluster,
      TopicPartition partition,
      String rack,
      LongSupplier maxStartOffset) {
    super("rack-consumer-" + partition, cluster);
    this.partition = partition;
    this.rack = rack;
    this.maxStartOffset = maxStartOffset;
  }

  @Override
  void findTarget(int brokerId, Consumer<Outcome<Leader>> callback) {
    client.findLeader(brokerId, partition, callback);
  }

  @Override
  void startOperation(Leader target) {
    leaderEpoch = Math.max(leaderEpoch, target.leaderEpoch());
    int brokerId = readReplicaId == FetchResult.NO_REDIRECT ? target.brokerId() : readReplicaId;
    long fetchOffset = random.nextInt(6) == 0 ? random.nextLong(position + 1) : position;
    client.fetchInRack(
        brokerId,
        partition,
        rack,
        leaderEpoch,
        fetchOffset,
        100,
        outcome -> handleOutcome(brokerId, fetchOffset, outcome));
  }

  private void handleOutcome(int brokerId, long fetchOffset, Outcome<FetchResult> outcome) {
    if (outcome.error() == Errors.OFFSET_OUT_OF_RANGE) {
      resetPosition(brokerId, fetchOffset, outcome);
    } else if (!outcome.isSuccess()) {
      readReplicaId = FetchResult.NO_REDIRECT;
      finishOperation(outcome);
    } else if (outcome.getResult().records().isEmpty()) {
      if (outcome.getResult().readReplicaId() != FetchResult.NO_REDIRECT) {
        readReplicaId = outcome.getResult().readReplicaId();
        simulator.countEvent("client.fetch_redirected");
      }
      finishOperation(new Outcome<>(Errors.OFFSET_NOT_AVAILABLE, null));
    } else {
      position = Math.max(position, outcome.getResult().records().getLast().offset() + 1);
      finishOperation(outcome);
    }
  }

  private void resetPosition(int brokerId, long fetchOffset, Outcome<FetchResult> outcome) {
    if (fetchOffset >= maxStartOffset.getAsLong()) {
      throw new AssertionError(
          "broker %d would reset a consumer of %s in rack %s at the valid offset %d"
              .formatted(brokerId, partition, rack, fetchOffset));
    }
    client.readStartOffset(
        brokerId,
        partition,
        start -> {
          if (start.isSuccess() && start.getResult() > position) {
            position = start.getResult();
            // After each pause, RecordDeletionWorkload could have raised the start offset again.
            startOperation(new Leader(brokerId, leaderEpoch));
          } else {
            finishOperation(outcome);
          }
        });
  }
}
