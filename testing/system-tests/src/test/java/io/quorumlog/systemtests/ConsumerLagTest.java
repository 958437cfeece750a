package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.launcher.Topology;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A controller's lag metrics are right or NaN, and no group leaves them without notice. */
class ConsumerLagTest {
  private static final String TOPIC = "orders";
  private static final String LABELS = "{group=\"billing\",topic=\"orders\"} ";

  private TemporaryCluster cluster;
  private Admin admin;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = TemporaryCluster.start(1, 3, Map.of());
    admin = Clients.createAdmin(cluster);
  }

  @AfterEach
  void stopCluster() {
    admin.close();
    cluster.close();
  }

  @Test
  void reportsBoundsWhilePartitionsWithRecordsHaveNoCommit() throws Exception {
    Clients.createTopic(cluster, TOPIC, 6);
    try (var producer = Clients.createProducer(cluster, Map.of())) {
      var sends =
          IntStream.concat(
                  IntStream.generate(() -> 0).limit(100),
                  IntStream.range(0, 5000).map(index -> index % 5))
              .mapToObj(partitionIndex -> producer.send(createRecord(partitionIndex)))
              .toList();
      for (var send : sends) {
        send.get();
      }
    }
    commitOffsets("billing", List.of(TOPIC), 1, 100).get();

    assertThat(fetchLagMetrics())
        .contains(
            "quorumlog_group_lag" + LABELS + "NaN",
            "quorumlog_group_lag_lower_bound" + LABELS + "1000.0",
            "quorumlog_group_lag_upper_bound" + LABELS + "5000.0");
  }

  @Test
  void keepsGroupWhoseOffsetsPartitionHasNoLeader() throws Exception {
    Clients.createTopic(cluster, TOPIC, 1);
    commitOffsets("billing", List.of(TOPIC), 1, 0).get();
    assertThat(fetchLagMetrics()).contains("quorumlog_group_lag" + LABELS + "0.0");

    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      cluster.killNode(brokerId);
    }

    Clients.waitUntil(
        "the lag is unknown",
        () -> fetchLagMetrics().contains("quorumlog_group_lag" + LABELS + "NaN"));
    assertThat(fetchLagMetrics())
        .containsPattern("quorumlog_lag_unavailable_offsets_partitions [1-9]");
  }

  @Test
  void reportsEachOf8000GroupsInThreeTopics() throws Exception {
    List<String> topics = List.of("first", "second", "third");
    for (String topic : topics) {
      Clients.createTopic(cluster, topic, 16);
    }
    for (int batchIndex = 0; batchIndex < 40; batchIndex++) {
      KafkaFuture.allOf(
              IntStream.range(batchIndex * 200, (batchIndex + 1) * 200)
                  .mapToObj(index -> commitOffsets("group-" + index, topics, 16, 0))
                  .toArray(KafkaFuture<?>[]::new))
          .get();
    }

    assertThat(
            fetchLagMetrics()
                .lines()
                .filter(line -> line.startsWith("quorumlog_group_lag{") && line.endsWith(" 0.0"))
                .count())
        .isEqualTo(24_000);
  }

  private static ProducerRecord<String, String> createRecord(int partitionIndex) {
    return new ProducerRecord<>(TOPIC, partitionIndex, null, "value");
  }

  private KafkaFuture<Void> commitOffsets(
      String groupId, List<String> topics, int partitionCount, long offset) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    for (String topic : topics) {
      for (int index = 0; index < partitionCount; index++) {
        offsets.put(new TopicPartition(topic, index), new OffsetAndMetadata(offset));
      }
    }
    return admin.alterConsumerGroupOffsets(groupId, offsets).all();
  }

  private String fetchLagMetrics() throws Exception {
    String url = cluster.getDirectory().readHttpUrl(Topology.FIRST_CONTROLLER_ID);
    try (InputStream input = URI.create(url).resolve("/metrics/lag").toURL().openStream()) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }
}
