package io.quorumlog.fuzz;

import io.quorumlog.common.StartupException;
import io.quorumlog.simulated.Simulator;
import io.quorumlog.simulation.ClusterNode;
import io.quorumlog.simulation.SimulatedCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.TopicPartition;

/**
 * Changes any files of one node in a cluster, the metadata log and its snapshots included, and
 * restarts it. Unless it refuses to start, the cluster converges and keeps every promise.
 *
 * <p>With recomputed checksums the files state another history, so only the form of a failure is
 * checked.
 */
final class DiskTarget implements Target {
  @Override
  public void runInput(FuzzInput input) throws IOException {
    SimulatedCluster cluster = Clusters.startCluster(3, 3);
    Simulator simulator = cluster.getSimulator();
    TopicPartition partition = cluster.createPartition("a", List.of(1, 2, 3));
    Clusters.produceRecords(cluster, partition, 3);
    simulator.runFor(Duration.ofMillis(600));
    cluster.createTopic("b", 2, 3);
    Clusters.produceRecords(cluster, partition, 3);

    ClusterNode node = input.readChoice(cluster.getNodes());
    node.getMachine().crash();
    boolean forged = input.readOneIn(2);
    for (int count = 1 + input.readIndex(2); count > 0; count--) {
      FileMutator.mutateFile(input, node.getMachine().getDisk(), forged);
    }
    if (forged) {
      cluster.stopCheckingHistory();
      simulator.allowHalts(halt -> Clusters.isDeliberateHalt(halt.cause()));
    }
    try {
      node.start();
    } catch (StartupException e) {
      return;
    }
    simulator.runFor(Duration.ofSeconds(1));
    if (!forged) {
      cluster.waitUntilConverged();
      cluster.getBroker(cluster.getLeaderId(partition)).getMachine().crash();
      cluster.readCommittedValues(partition);
    }
  }
}
