package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.operations.ClusterState;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class ReadinessTest {
  @Test
  void isNotReadyOutsideIsrOfPartitionWithoutLeader() throws Exception {
    try (var cluster =
            TemporaryCluster.start(
                1, 3, Map.of("offsets.topic.num.partitions", "1", "min.insync.replicas", "1"));
        Admin admin = Clients.createAdmin(cluster)) {
      admin.createTopics(List.of(new NewTopic("orders", Map.of(0, List.of(1, 2))))).all().get();
      cluster.getProcesses().stopNodes(List.of(cluster.getNode(2)));
      try (var producer = Clients.createProducer(cluster, Map.of())) {
        producer.send(new ProducerRecord<>("orders", "value")).get();
      }
      cluster.getProcesses().stopNodes(List.of(cluster.getNode(1)));

      cluster.getProcesses().spawnNodes(List.of(cluster.getNode(2)));
      Clients.waitUntil(
          "broker 2 is in the ISR of the offsets topic",
          () -> ClusterState.readState(admin).partitions().getFirst().isrIds().contains(2));

      assertThat(NodeHttp.fetchReadinessStatus(cluster, 2)).isEqualTo(503);
    }
  }

  @Test
  void ignoresLeaderlessPartitionToWhichBrokerIsBeingAdded() throws Exception {
    try (var cluster =
            TemporaryCluster.start(
                1, 3, Map.of("offsets.topic.num.partitions", "1", "min.insync.replicas", "1"));
        Admin admin = Clients.createAdmin(cluster)) {
      admin.createTopics(List.of(new NewTopic("orders", Map.of(0, List.of(1))))).all().get();
      cluster.getProcesses().stopNodes(List.of(cluster.getNode(2)));
      admin
          .alterPartitionReassignments(
              Map.of(
                  new TopicPartition("orders", 0),
                  Optional.of(new NewPartitionReassignment(List.of(2)))))
          .all()
          .get();
      cluster.getProcesses().stopNodes(List.of(cluster.getNode(1)));

      cluster.getProcesses().spawnNodes(List.of(cluster.getNode(2)));
      Clients.waitUntil("broker 2 runs", () -> ClusterState.readState(admin).isRunning(2));

      Clients.waitUntil(
          "broker 2 is ready", () -> NodeHttp.fetchReadinessStatus(cluster, 2) == 200);
      assertThat(ClusterState.readState(admin).partitions().getLast().leaderId()).isEqualTo(-1);
    }
  }
}
