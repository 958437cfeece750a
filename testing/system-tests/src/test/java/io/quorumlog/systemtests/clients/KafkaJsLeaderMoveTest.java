package io.quorumlog.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.systemtests.Clients;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * One KafkaJS send has records for two partitions, one of which has moved to the other's leader.
 */
class KafkaJsLeaderMoveTest {
  private static final String TOPIC = "events";

  private long movedEndOffset;

  @BeforeEach
  void sendRecordsBeforeAndAfterMove() throws Exception {
    Driver.KAFKAJS.skipTestUnlessAvailable();
    try (TemporaryCluster cluster = TemporaryCluster.start(1, 2, Map.of());
        Admin admin = Clients.createAdmin(cluster)) {
      admin
          .createTopics(List.of(new NewTopic(TOPIC, Map.of(0, List.of(1), 1, List.of(2)))))
          .all()
          .get();
      try (var producer =
          new ClientProcess(
              Driver.createNodeCommand(
                  "clients/kafkajs_two_partitions.js", cluster.getBootstrapServers(), TOPIC))) {
        producer.sendRecord("key", "before");
        producer.waitUntil("the first send succeeds", () -> producer.getDeliveries().size() == 2);
        moveSecondPartition(admin);
        producer.sendRecord("key", "after");
        producer.stop();
      }
      assertThat(fetchEndOffset(admin, 0)).isEqualTo(2);
      movedEndOffset = fetchEndOffset(admin, 1);
    }
    assertThat(movedEndOffset).isPositive();
  }

  @Test
  @ExpectedToFail("KafkaJS retries no record at a broker that has already answered the same send")
  void storesAllRecordsOfSuccessfulSend() {
    assertThat(movedEndOffset).isEqualTo(2);
  }

  private static long fetchEndOffset(Admin admin, int partitionIndex) throws Exception {
    var partition = new TopicPartition(TOPIC, partitionIndex);
    return admin
        .listOffsets(Map.of(partition, OffsetSpec.latest()))
        .partitionResult(partition)
        .get()
        .offset();
  }

  private static void moveSecondPartition(Admin admin) throws Exception {
    var partition = new TopicPartition(TOPIC, 1);
    admin
        .alterPartitionReassignments(
            Map.of(partition, Optional.of(new NewPartitionReassignment(List.of(1)))))
        .all()
        .get();
    Clients.waitUntil(
        "broker 2 has removed its replica",
        () ->
            admin.describeLogDirs(List.of(2)).allDescriptions().get().values().stream()
                .flatMap(directories -> directories.values().stream())
                .noneMatch(directory -> directory.replicaInfos().containsKey(partition)));
  }
}
