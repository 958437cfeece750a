package io.quorumlog.simulation.run.workload;

import io.quorumlog.simulation.client.CommittedReader;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;

/** Reads a partition of a {@link TransactionTopic}, and sometimes starts again from its start. */
final class CommittedReadWorkload extends Workload {
  private final TransactionTopic topic;
  private final TopicPartition partition;
  private final String rack;
  private CommittedReader reader;

  /** The replica to which the leader has redirected this consumer, or -1. */
  private int readReplicaId = -1;

  CommittedReadWorkload(TransactionTopic topic, TopicPartition partition, String rack) {
    super("read_committed consumer of " + partition, topic.cluster);
    this.topic = topic;
    this.partition = partition;
    this.rack = rack;
    reader = startReader();
  }

  @Override
  void findTarget(int brokerId, Consumer<Outcome<Leader>> callback) {
    client.findLeader(brokerId, partition, callback);
  }

  @Override
  void startOperation(Leader target) {
    if (random.nextInt(40) == 0) {
      reader = startReader();
    }
    reader.fetchValues(
        readReplicaId > 0 ? readReplicaId : target.brokerId(),
        rack,
        outcome -> {
          readReplicaId =
              outcome.isSuccess()
                  ? Math.max(readReplicaId, outcome.getResult().preferredReadReplica())
                  : -1;
          finishOperation(outcome);
        });
  }

  private CommittedReader startReader() {
    var started = new CommittedReader(client, partition, random.nextBoolean() ? 1000 : 1 << 16);
    topic.ledger.addRead(partition.partition(), started.getValues());
    return started;
  }
}
