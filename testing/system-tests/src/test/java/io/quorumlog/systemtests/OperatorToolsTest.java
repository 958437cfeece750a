package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.launcher.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The procedures for partitions without a leader, with Apache Kafka's tools. */
class OperatorToolsTest {
  private static final String TOPIC = "orders";
  private static final Map<String, String> SETTINGS = Map.of("leader.failback.delay.ms", "3600000");

  @Test
  void recoversRecordsFromOriginalDiskAfterBrokerRanOnEmptyOne(@TempDir Path spareDirectory)
      throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, SETTINGS);
        Admin admin = Clients.createAdmin(cluster)) {
      createTopicWithRecord(cluster, admin, List.of(2));
      Path dataDirectory = cluster.getDirectory().getDataDirectory(2);
      cluster.killNode(2);
      Files.move(dataDirectory, spareDirectory.resolve("original"));
      cluster.startStoppedNodes();
      cluster.killNode(2);
      waitForLeader(admin, Node.noNode().id());
      assertThat(runElection(cluster, "unclean").output()).contains("Broker 2 has not reported");

      Files.move(dataDirectory, spareDirectory.resolve("empty"));
      Files.move(spareDirectory.resolve("original"), dataDirectory);
      cluster.startStoppedNodes();

      waitForLeader(admin, 2);
      assertThat(Clients.readValues(cluster, TOPIC)).containsExactly("acknowledged");
    }
  }

  @Test
  void electsSoleCandidateAfterUnregistrationAndThenPreferredReplica() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, SETTINGS);
        Admin admin = Clients.createAdmin(cluster)) {
      createTopicWithRecord(cluster, admin, List.of(2, 3));
      assertThat(runUnregistration(cluster, 2).errorOutput()).contains("stop it before");
      cluster.killNode(2);
      cluster.killNode(3);
      // Without this file, broker 3 has as little proof as after a power loss.
      Files.delete(cluster.getDirectory().getDataDirectory(3).resolve("incarnations"));
      startBroker(cluster, 3);
      Clients.waitUntil(
          "the controller logs why there is no leader",
          () ->
              readControllerLog(cluster)
                  .contains("orders-0 has no leader. It waits for brokers [2]"));

      runUnregistration(cluster, 2).getSuccessfulOutput();
      waitForLeader(admin, 3);

      cluster.startStoppedNodes();
      Clients.waitUntil(
          "the preferred election succeeds",
          () -> runElection(cluster, "preferred").exitStatus() == 0);
      waitForLeader(admin, 2);
      assertThat(Clients.readValues(cluster, TOPIC)).containsExactly("acknowledged");
    }
  }

  @Test
  void restoresGroupCoordinationAfterEveryBrokerIsWiped(@TempDir Path spareDirectory)
      throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, SETTINGS);
        Admin admin = Clients.createAdmin(cluster)) {
      createTopicWithRecord(cluster, admin, List.of(1, 2, 3));
      var partition = new TopicPartition(TOPIC, 0);
      admin
          .alterConsumerGroupOffsets("readers", Map.of(partition, new OffsetAndMetadata(1)))
          .all()
          .get();
      for (int brokerId = 1; brokerId <= 3; brokerId++) {
        cluster.killNode(brokerId);
        Files.move(
            cluster.getDirectory().getDataDirectory(brokerId),
            spareDirectory.resolve("broker-" + brokerId));
      }
      for (int brokerId = 1; brokerId <= 3; brokerId++) {
        startBroker(cluster, brokerId);
      }
      Clients.waitUntil(
          "the controller logs why there is no leader",
          () -> readControllerLog(cluster).contains("wait for no broker"));
      Commands.runQuorumlog(
              "confirm-stopped", "--bootstrap-server", cluster.getBootstrapServers(), 1, 2, 3)
          .getSuccessfulOutput();

      Commands.runKafkaTool(
              "",
              "LeaderElectionCommand",
              "--bootstrap-server",
              cluster.getBootstrapServers(),
              "--election-type",
              "unclean",
              "--all-topic-partitions")
          .getSuccessfulOutput();

      var offsets = Map.of(partition, new OffsetAndMetadata(0));
      admin.alterConsumerGroupOffsets("readers", offsets).all().get();
      assertThat(admin.listConsumerGroupOffsets("readers").partitionsToOffsetAndMetadata().get())
          .isEqualTo(offsets);
    }
  }

  private static void startBroker(TemporaryCluster cluster, int brokerId) throws Exception {
    Commands.runQuorumlog("cluster", "start-node", "--dir", cluster.getDirectory().path(), brokerId)
        .getSuccessfulOutput();
  }

  private static String readControllerLog(TemporaryCluster cluster) throws IOException {
    return Files.readString(cluster.getDirectory().getLogFile(Topology.FIRST_CONTROLLER_ID));
  }

  private static void createTopicWithRecord(
      TemporaryCluster cluster, Admin admin, List<Integer> replicaIds) throws Exception {
    admin.createTopics(List.of(new NewTopic(TOPIC, Map.of(0, replicaIds)))).all().get();
    try (var producer = Clients.createProducer(cluster, Map.of())) {
      producer.send(new ProducerRecord<>(TOPIC, "acknowledged")).get();
    }
  }

  private static void waitForLeader(Admin admin, int leaderId) throws Exception {
    Clients.waitUntil(
        "the leader is " + leaderId, () -> Clients.fetchLeaderId(admin, TOPIC) == leaderId);
  }

  private static Commands.Result runElection(TemporaryCluster cluster, String type)
      throws Exception {
    return Commands.runKafkaTool(
        "",
        "LeaderElectionCommand",
        "--bootstrap-server",
        cluster.getBootstrapServers(),
        "--election-type",
        type,
        "--topic",
        TOPIC,
        "--partition",
        0);
  }

  private static Commands.Result runUnregistration(TemporaryCluster cluster, int brokerId)
      throws Exception {
    return Commands.runKafkaTool(
        "",
        "ClusterTool",
        "unregister",
        "--bootstrap-server",
        cluster.getBootstrapServers(),
        "--id",
        brokerId);
  }
}
