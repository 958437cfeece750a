package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.TemporaryCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Stock Kafka clients for a test cluster. */
public final class Clients {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private Clients() {}

  public static Admin createAdmin(TemporaryCluster cluster) {
    return Admin.create(createConfig(cluster, Map.of()));
  }

  public static KafkaProducer<String, String> createProducer(
      TemporaryCluster cluster, Map<String, Object> overrides) {
    return new KafkaProducer<>(
        createConfig(cluster, overrides), new StringSerializer(), new StringSerializer());
  }

  public static KafkaConsumer<String, String> createConsumer(
      TemporaryCluster cluster, Map<String, Object> overrides) {
    return new KafkaConsumer<>(
        createConfig(cluster, overrides), new StringDeserializer(), new StringDeserializer());
  }

  public static void createTopic(TemporaryCluster cluster, String topic, int partitionCount)
      throws Exception {
    try (Admin admin = createAdmin(cluster)) {
      admin
          .createTopics(List.of(new NewTopic(topic, Optional.of(partitionCount), Optional.empty())))
          .all()
          .get();
    }
  }

  /** Returns the values of partition 0 of {@code topic}, from its start to its end. */
  public static List<String> readValues(TemporaryCluster cluster, String topic) throws Exception {
    return readValues(cluster, topic, IsolationLevel.READ_UNCOMMITTED);
  }

  public static List<String> readValues(
      TemporaryCluster cluster, String topic, IsolationLevel isolationLevel) throws Exception {
    List<TopicPartition> partitions = List.of(new TopicPartition(topic, 0));
    List<String> values = new ArrayList<>();
    try (var consumer =
        createConsumer(
            cluster,
            Map.of(
                "auto.offset.reset", "earliest", "isolation.level", isolationLevel.toString()))) {
      consumer.assign(partitions);
      long endOffset = consumer.endOffsets(partitions).get(partitions.getFirst());
      waitUntil(
          "offset " + endOffset + " of " + topic + " is reached",
          () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
            return consumer.position(partitions.getFirst()) >= endOffset;
          });
    }
    return values;
  }

  /** Returns the leader of partition 0, or -1 if it has none. */
  public static int fetchLeaderId(Admin admin, String topic) throws Exception {
    TopicDescription description =
        admin.describeTopics(List.of(topic)).topicNameValues().get(topic).get();
    Node leader = description.partitions().getFirst().leader();
    return leader == null ? -1 : leader.id();
  }

  public static void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as("time until " + description)
          .isLessThan(TIMEOUT);
      Thread.sleep(20);
    }
  }

  private static Map<String, Object> createConfig(
      TemporaryCluster cluster, Map<String, Object> overrides) {
    Map<String, Object> config = new HashMap<>(overrides);
    config.putIfAbsent("bootstrap.servers", cluster.getBootstrapServers());
    return config;
  }
}
