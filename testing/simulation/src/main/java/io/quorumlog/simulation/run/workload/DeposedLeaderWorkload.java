package io.quorumlog.simulation.run.workload;

import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.Acks;
import io.quorumlog.simulation.client.OffsetRequests;
import io.quorumlog.simulation.client.Outcome;
import io.quorumlog.simulation.client.ProducerBatch;
import io.quorumlog.simulation.client.SimulatedClient;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;

/**
 * Writes to the current leader or coordinator, and after each acknowledgement reads from the
 * previous one, which must refuse or include that write.
 */
final class DeposedLeaderWorkload extends Workload {
  /** What the client writes and reads. */
  enum Subject {
    END_OFFSET,
    COMMITTED_OFFSET
  }

  private final SimulatedCluster cluster;
  private final TopicPartition partition;
  private final Subject subject;
  private final SimulatedClient shortTimeoutClient;
  private int currentBrokerId = 1;
  private int previousBrokerId = 1;
  private long writeCount;

  DeposedLeaderWorkload(SimulatedCluster cluster, TopicPartition partition, Subject subject) {
    super("deposed-reader-" + subject + "-" + partition, cluster);
    this.cluster = cluster;
    this.partition = partition;
    this.subject = subject;
    this.shortTimeoutClient = cluster.createClient(Duration.ofMillis(300));
  }

  @Override
  void findTarget(int brokerId, Consumer<Outcome<Leader>> callback) {
    if (subject == Subject.END_OFFSET) {
      shortTimeoutClient.findLeader(brokerId, partition, callback);
    } else {
      new OffsetRequests(shortTimeoutClient, brokerId).findCoordinator(name, callback);
    }
  }

  @Override
  void startOperation(Leader ignoredTarget) {
    ClusterNode bestInformed =
        Collections.max(
            cluster.getBrokers(), Comparator.comparingLong(node -> node.getImage().getEndOffset()));
    findTarget(
        bestInformed.getId(),
        answer -> {
          if (answer.isSuccess() && answer.getResult().brokerId() > 0) {
            writeValue(answer.getResult().brokerId());
          } else {
            start();
          }
        });
  }

  private void writeValue(int brokerId) {
    Consumer<Outcome<Long>> callback = outcome -> handleWrite(brokerId, outcome);
    if (subject == Subject.END_OFFSET) {
      var batch =
          new ProducerBatch(partition, List.of(name + "#" + writeCount++), 0, Acks.ALL, null);
      shortTimeoutClient.produceBatch(brokerId, batch, /* retried= */ false, callback);
    } else {
      new OffsetRequests(shortTimeoutClient, brokerId)
          .commitOffset(name, partition, writeCount++, callback);
    }
  }

  private void handleWrite(int brokerId, Outcome<Long> outcome) {
    if (!outcome.isSuccess()) {
      start();
      return;
    }
    if (brokerId != currentBrokerId) {
      previousBrokerId = currentBrokerId;
      currentBrokerId = brokerId;
    }
    Consumer<Outcome<Long>> callback = _ -> finishOperation(outcome);
    if (subject == Subject.END_OFFSET) {
      shortTimeoutClient.readEndOffset(previousBrokerId, partition, callback);
    } else {
      new OffsetRequests(shortTimeoutClient, previousBrokerId)
          .readCommittedOffset(name, partition, callback);
    }
  }
}
