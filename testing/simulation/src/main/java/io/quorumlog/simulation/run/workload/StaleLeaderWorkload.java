package io.quorumlog.simulation.run.workload;

import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.Errors;

/**
 * Keeps asking one broker for the end offset, without waiting for answers, until that broker
 * refuses. A leader that is paused or cut off therefore has requests that were sent after its
 * successor's first writes.
 */
final class StaleLeaderWorkload extends Workload {
  private static final int MAX_IN_FLIGHT_REQUESTS = 64;

  private final TopicPartition partition;
  private Outcome<Long> lastOutcome = new Outcome<>(Errors.LEADER_NOT_AVAILABLE, null);
  private int inFlightCount;

  StaleLeaderWorkload(SimulatedCluster cluster, TopicPartition partition) {
    super("stale-leader-reader-" + partition, cluster, 2400);
    this.partition = partition;
  }

  @Override
  void findTarget(int brokerId, Consumer<Outcome<Leader>> callback) {
    client.findLeader(brokerId, partition, callback);
  }

  @Override
  void startOperation(Leader target) {
    if (inFlightCount < MAX_IN_FLIGHT_REQUESTS) {
      inFlightCount++;
      client.readEndOffset(
          target.brokerId(),
          partition,
          outcome -> {
            inFlightCount--;
            lastOutcome = outcome;
          });
    }
    finishOperation(lastOutcome);
  }
}
