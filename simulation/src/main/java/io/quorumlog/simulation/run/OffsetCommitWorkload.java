package io.quorumlog.simulation.run;

import io.quorumlog.simulation.SimulatedCluster;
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
    client.findCoordinator(brokerId, name, callback);
  }

  @Override
  void startOperation(Leader target) {
    if (random.nextInt(3) == 0) {
      client.commitOffset(target.brokerId(), name, partition, nextOffset++, this::finishOperation);
    } else {
      client.readCommittedOffset(target.brokerId(), name, partition, this::finishOperation);
    }
  }
}
