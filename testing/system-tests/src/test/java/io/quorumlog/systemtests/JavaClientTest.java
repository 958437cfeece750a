package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.MetricName;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.InvalidTopicException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JavaClientTest extends SharedClusterTest {
  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void storesRecordsAndFindsOffsetsByTime(String codec) throws Exception {
    String topic = "codec-" + codec;
    Clients.createTopic(cluster, topic, 1);
    List<String> values = IntStream.range(0, 2000).mapToObj(index -> "value-" + index).toList();
    long startMillis = System.currentTimeMillis();
    try (var producer = Clients.createProducer(cluster, Map.of("compression.type", codec))) {
      for (int index = 0; index < values.size(); index++) {
        var _ =
            producer.send(
                new ProducerRecord<>(topic, 0, startMillis + 10L * index, null, values.get(index)));
      }
    }

    assertThat(Clients.readValues(cluster, topic)).isEqualTo(values);
    TopicPartition partition = new TopicPartition(topic, 0);
    try (Admin admin = Clients.createAdmin(cluster)) {
      assertThat(
              admin
                  .listOffsets(Map.of(partition, OffsetSpec.forTimestamp(startMillis + 12_341)))
                  .partitionResult(partition)
                  .get()
                  .offset())
          .isEqualTo(1235);
      assertThat(
              admin
                  .listOffsets(Map.of(partition, OffsetSpec.maxTimestamp()))
                  .partitionResult(partition)
                  .get()
                  .offset())
          .isEqualTo(1999);
    }
  }

  /** A crash that closes two connections of a client delays its Metadata request by 100 ms. */
  @Test
  void keepsNoBootstrapConnectionOpen() throws Exception {
    Clients.createTopic(cluster, "bootstrap", 3);
    int brokerCount = 3;
    try (var producer = Clients.createProducer(cluster, Map.of());
        var consumer = Clients.createConsumer(cluster, Map.of("group.id", "bootstrap"))) {
      consumer.subscribe(List.of("bootstrap"));
      Clients.waitUntil(
          "the clients have one connection per broker, and one to the group's coordinator",
          () -> {
            for (int partitionIndex = 0; partitionIndex < 3; partitionIndex++) {
              producer.send(new ProducerRecord<>("bootstrap", partitionIndex, null, "a")).get();
            }
            return !consumer.poll(Duration.ofMillis(100)).isEmpty()
                && getConnectionCount(producer.metrics()) <= brokerCount
                && getConnectionCount(consumer.metrics()) <= brokerCount + 1;
          });
    }
  }

  private static double getConnectionCount(Map<MetricName, ? extends Metric> metrics) {
    return metrics.values().stream()
        .filter(metric -> metric.metricName().name().equals("connection-count"))
        .mapToDouble(metric -> (double) metric.metricValue())
        .findFirst()
        .orElseThrow();
  }

  @Test
  void growsDeletesAndRecreatesTopic() throws Exception {
    Clients.createTopic(cluster, "reused", 1);
    try (Admin admin = Clients.createAdmin(cluster);
        var producer = Clients.createProducer(cluster, Map.of())) {
      admin.createPartitions(Map.of("reused", NewPartitions.increaseTo(4))).all().get();
      assertThat(producer.send(new ProducerRecord<>("reused", 3, null, "grown")).get().offset())
          .isZero();
      producer.send(new ProducerRecord<>("reused", 0, null, "old")).get();

      admin.deleteTopics(List.of("reused")).all().get();
      Clients.createTopic(cluster, "reused", 1);
      assertThat(producer.send(new ProducerRecord<>("reused", 0, null, "new")).get().offset())
          .isZero();
    }
    assertThat(Clients.readValues(cluster, "reused")).containsExactly("new");
  }

  @Test
  void refusesImpossibleTopicsAndCreatesTheOthers() throws Exception {
    Clients.createTopic(cluster, "existing", 1);
    try (Admin admin = Clients.createAdmin(cluster)) {
      var results =
          admin
              .createTopics(
                  List.of(
                      new NewTopic("../escape", 1, (short) 1),
                      new NewTopic("too-wide", 1, (short) 4),
                      new NewTopic("existing", 1, (short) 3),
                      new NewTopic("valid", 1, (short) 3)))
              .values();

      assertThatThrownBy(results.get("../escape")::get)
          .hasCauseInstanceOf(InvalidTopicException.class);
      assertThatThrownBy(results.get("too-wide")::get)
          .hasCauseInstanceOf(InvalidReplicationFactorException.class);
      assertThatThrownBy(results.get("existing")::get)
          .hasCauseInstanceOf(TopicExistsException.class);
      results.get("valid").get();
    }
  }

  @Test
  void refusesRecordAboveTopicLimit() throws Exception {
    Clients.createTopic(cluster, "large", 1);
    try (var producer = Clients.createProducer(cluster, Map.of("max.request.size", 4_000_000))) {
      assertThatThrownBy(producer.send(new ProducerRecord<>("large", "x".repeat(2_000_000)))::get)
          .hasCauseInstanceOf(RecordTooLargeException.class);
      producer.send(new ProducerRecord<>("large", "y".repeat(1_000_000))).get();
    }
    assertThat(Clients.readValues(cluster, "large")).containsExactly("y".repeat(1_000_000));
  }
}
