package io.quorumlog.simulation.run.workload;

import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;

/** Raises a partition's start offset, sometimes past batches that a producer still retries. */
final class RecordDeletionWorkload extends Workload {
  private final TopicPartition partition;
  private final ProducerWorkload producer;
  private long requestedOffset;

  RecordDeletionWorkload(
      SimulatedCluster cluster, TopicPartition partition, ProducerWorkload producer) {
    super("record-deleter-" + partition, cluster);
    this.partition = partition;
    this.producer = producer;
  }

  long getRequestedOffset() {
    return requestedOffset;
  }

  @Override
  void findTarget(int brokerId, Consumer<Outcome<Leader>> callback) {
    client.findLeader(brokerId, partition, callback);
  }

  @Override
  void startOperation(Leader target) {
    long offset =
        Math.min(
            producer.getSettledOffset(),
            requestedOffset + random.nextInt(random.nextInt(20) == 0 ? 500 : 5));
    requestedOffset = offset;
    client.deleteRecords(target.brokerId(), partition, offset, this::finishOperation);
  }
}
