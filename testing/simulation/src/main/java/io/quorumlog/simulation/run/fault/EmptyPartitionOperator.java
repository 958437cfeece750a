package io.quorumlog.simulation.run.fault;

import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.simulation.SimulatedCluster;
import io.quorumlog.simulation.client.AdminRequests;
import io.quorumlog.simulation.client.SimulatedClient;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersResponseData;

/**
 * Elects a leader uncleanly, as an operator must, for a partition that was created on brokers that
 * had all lost their disks or lost them before the creation committed. No controller can tell it
 * from a partition whose records are gone. All other partitions must recover by themselves.
 */
final class EmptyPartitionOperator {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  private final SimulatedCluster cluster;
  private final SimulatedClient client;
  private final Supplier<Set<TopicPartition>> partitions;

  EmptyPartitionOperator(SimulatedCluster cluster, Supplier<Set<TopicPartition>> partitions) {
    this.cluster = cluster;
    this.client = cluster.createClient(Duration.ofSeconds(2));
    this.partitions = partitions;
  }

  void scheduleCheck() {
    cluster
        .getSimulator()
        .schedule(
            CHECK_INTERVAL,
            () -> {
              partitions.get().stream().filter(this::isLeaderless).forEach(this::electLeader);
              scheduleCheck();
            });
  }

  private boolean isLeaderless(TopicPartition partition) {
    TopicImage topic = cluster.getImage().getTopic(partition.topic());
    return topic != null
        && partition.partition() < topic.getPartitionCount()
        && topic.getPartition(partition.partition()).leaderId() == PartitionState.NO_LEADER;
  }

  private void electLeader(TopicPartition partition) {
    cluster.getSimulator().countEvent("workload.empty_partition_election");
    new AdminRequests(client, 1).confirmReplacedProcesses(cluster.getImage());
    var request =
        new ElectLeadersRequestData()
            .setElectionType(ElectionType.UNCLEAN.value)
            .setTimeoutMs(1000);
    request
        .topicPartitions()
        .add(
            new ElectLeadersRequestData.TopicPartitions()
                .setTopic(partition.topic())
                .setPartitions(List.of(partition.partition())));
    client.sendRequest(1, request, 2, ElectLeadersResponseData.class, _ -> {});
  }
}
