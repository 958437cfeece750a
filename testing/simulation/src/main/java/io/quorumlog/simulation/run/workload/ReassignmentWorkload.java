package io.quorumlog.simulation.run.workload;

import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.SimulatedClient.Leader;
import io.quorumlog.simulation.run.plan.RunPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * Moves partitions, those of the offsets topic included, to random brokers and replication factors.
 * It redirects and cancels moves, and changes the throttle so that moves last while faults occur.
 */
final class ReassignmentWorkload extends Workload {
  private final List<TopicPartition> partitions;
  private final RunPlan plan;

  /** The operations, of every 8, that start or cancel a move. */
  private final int changeWeight;

  private boolean settled;

  ReassignmentWorkload(SimulatedCluster cluster, List<TopicPartition> partitions, RunPlan plan) {
    super("reassigner", cluster);
    this.partitions = new ArrayList<>(partitions);
    this.partitions.add(new TopicPartition(TopicImage.OFFSETS_TOPIC_NAME, random.nextInt(2)));
    this.plan = plan;
    this.changeWeight = random.nextInt(1, 8);
  }

  void addPartitions(List<TopicPartition> additionalPartitions) {
    partitions.addAll(additionalPartitions);
  }

  /** Lifts the throttle and starts no more moves, so that the cluster can converge. */
  void settle() {
    settled = true;
  }

  @Override
  void startOperation(Leader target) {
    var requests = new AdminRequests(client, drawBrokerId());
    if (settled || random.nextInt(8) >= changeWeight) {
      String rate =
          settled || random.nextBoolean() ? null : Integer.toString(random.nextInt(1000, 200_000));
      requests.changeConfig(
          AdminRequests.ALL_BROKERS,
          BrokerConfigs.REASSIGNMENT_RATE.key(),
          rate,
          this::finishOperation);
    } else {
      requests.reassignPartition(
          partitions.get(random.nextInt(partitions.size())),
          random.nextInt(4) == 0 ? null : drawReplicas(),
          this::finishOperation);
    }
  }

  private List<Integer> drawReplicas() {
    int replicationFactor =
        random.nextBoolean()
            ? plan.replicationFactor()
            : random.nextInt(plan.lowestMinIsr(), plan.brokerNodeCount() + 1);
    return SimulatedCluster.selectSeparateNodes(
        Stream.generate(this::drawBrokerId), replicationFactor);
  }
}
