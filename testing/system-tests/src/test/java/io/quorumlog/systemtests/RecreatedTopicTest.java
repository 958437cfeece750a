package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.ClusterProcesses;
import io.quorumlog.launcher.Directories;
import io.quorumlog.launcher.TemporaryCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Stock clients that stay running while their topic is deleted and created again. */
class RecreatedTopicTest {
  private static final TopicPartition PARTITION = new TopicPartition("reused", 0);

  /**
   * The new partition has another leader (KAFKA-12257, KAFKA-13488), and more records than the
   * consumer has read in the old one.
   */
  @Test
  void runningClientsFollowRecreatedTopicFromItsStart() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, Map.of("auto.create.topics.enable", "false"));
        Admin admin = Clients.createAdmin(cluster);
        var producer = Clients.createProducer(cluster, Map.of());
        var consumer = Clients.createConsumer(cluster, Map.of("auto.offset.reset", "earliest"))) {
      int oldLeaderEpoch = recreateTopicAfterUse(cluster, admin, producer, consumer);
      assertThat(fetchLeaderEpoch(admin)).isGreaterThan(oldLeaderEpoch);

      List<String> newValues = List.of("0", "1", "2", "3", "4");
      for (String value : newValues) {
        assertThat(producer.send(new ProducerRecord<>(PARTITION.topic(), value)).get().offset())
            .isEqualTo(Long.parseLong(value));
      }
      assertThat(readValuesUntil(consumer, newValues.getLast())).isEqualTo(newValues);
    }
  }

  /** Below level 9, the new partition has a lower leader epoch too. */
  @Test
  void runningClientsFollowTopicWhoseLeaderEpochStartsAgain() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, Map.of("auto.create.topics.enable", "false"))) {
      restartEmptyAtFeatureLevel(cluster, 8);
      try (Admin admin = Clients.createAdmin(cluster);
          var producer = Clients.createProducer(cluster, Map.of());
          var consumer = Clients.createConsumer(cluster, Map.of("auto.offset.reset", "earliest"))) {
        int oldLeaderEpoch = recreateTopicAfterUse(cluster, admin, producer, consumer);
        assertThat(fetchLeaderEpoch(admin)).isLessThan(oldLeaderEpoch);

        assertThat(producer.send(new ProducerRecord<>(PARTITION.topic(), "new")).get().offset())
            .isZero();
        assertThat(readValuesUntil(consumer, "new")).containsExactly("new");
      }
    }
  }

  private static void restartEmptyAtFeatureLevel(TemporaryCluster cluster, int featureLevel)
      throws Exception {
    var nodes = cluster.getDirectory().readManifest().nodes();
    cluster.getProcesses().killNodes(nodes);
    for (var node : nodes) {
      Directories.deleteRecursively(cluster.getDirectory().getDataDirectory(node.id()));
    }
    String options = "QUORUMLOG_JAVA_OPTS=-Dquorumlog.simulated.feature.level.max=" + featureLevel;
    new ClusterProcesses(cluster.getDirectory(), _ -> List.of("env", options))
        .startCluster(Duration.ofMinutes(3));
  }

  /** Returns the last leader epoch of the deleted partition. */
  private static int recreateTopicAfterUse(
      TemporaryCluster cluster,
      Admin admin,
      Producer<String, String> producer,
      Consumer<String, String> consumer)
      throws Exception {
    createTopic(admin, List.of(1, 2));
    cluster.killNode(1);
    cluster.startStoppedNodes();
    for (int count = 0; count < 3; count++) {
      producer.send(new ProducerRecord<>(PARTITION.topic(), "old")).get();
    }
    consumer.assign(List.of(PARTITION));
    Clients.waitUntil(
        "the old records are read",
        () -> {
          consumer.poll(Duration.ofMillis(100));
          return consumer.position(PARTITION) == 3;
        });
    int oldLeaderEpoch = fetchLeaderEpoch(admin);

    admin.deleteTopics(List.of(PARTITION.topic())).all().get();
    createTopic(admin, List.of(3));
    return oldLeaderEpoch;
  }

  private static List<String> readValuesUntil(Consumer<String, String> consumer, String lastValue)
      throws Exception {
    List<String> values = new ArrayList<>();
    Clients.waitUntil(
        "the last new record is read",
        () -> {
          consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
          return values.contains(lastValue);
        });
    return values;
  }

  private static void createTopic(Admin admin, List<Integer> replicaIds) throws Exception {
    admin.createTopics(List.of(new NewTopic(PARTITION.topic(), Map.of(0, replicaIds)))).all().get();
    Clients.waitUntil(
        "the partition has a leader",
        () -> {
          try {
            return fetchLeaderEpoch(admin) >= 0;
          } catch (ExecutionException _) {
            return false;
          }
        });
  }

  private static int fetchLeaderEpoch(Admin admin) throws Exception {
    return admin
        .listOffsets(Map.of(PARTITION, OffsetSpec.latest()))
        .partitionResult(PARTITION)
        .get()
        .leaderEpoch()
        .orElseThrow();
  }
}
