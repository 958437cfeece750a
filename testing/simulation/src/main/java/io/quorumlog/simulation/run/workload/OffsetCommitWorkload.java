package io.quorumlog.simulation.run.workload;

import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.OffsetRequests;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;

/** Commits rising offsets for a group of its own, and reads them back. */
final class OffsetCommitWorkload extends Workload {
  private final TopicPartition partition;
  private long nextOffset;

  OffsetCommitWorkload(SimulatedCluster cluster, TopicPartition partition) {
    super("group-" + partition, cluster);
    this.partition = partition;
  }

  @Override
  void findTarget(int brokerId, Consumer<Outcome<Leader>> callback) {
    new OffsetRequests(client, brokerId).findCoordinator(name, callback);
  }

  @Override
  void startOperation(Leader target) {
    if (random.nextInt(3) == 0) {
      new OffsetRequests(client, target.brokerId())
          .commitOffset(name, partition, nextOffset++, this::finishOperation);
    } else {
      new OffsetRequests(client, target.brokerId())
          .readCommittedOffset(name, partition, this::finishOperation);
    }
  }
}
