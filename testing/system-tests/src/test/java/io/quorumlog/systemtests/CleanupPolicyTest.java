package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.TemporaryCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Retention and compaction as the stock Java clients see them. */
class CleanupPolicyTest {
  private static final Map<String, String> SETTINGS =
      Map.of("log.retention.check.interval.ms", "200", "log.checkpoint.interval.ms", "200");

  @Test
  void compactsEveryCodecAndExpiresOldRecords() throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, SETTINGS);
        Admin admin = Clients.createAdmin(cluster)) {
      admin
          .createTopics(
              List.of(
                  new NewTopic("table", 1, (short) 3)
                      .configs(
                          Map.of(
                              "cleanup.policy",
                              "compact",
                              "segment.ms",
                              "1",
                              "delete.retention.ms",
                              "100",
                              "min.cleanable.dirty.ratio",
                              "0")),
                  new NewTopic("events", 1, (short) 3).configs(Map.of("retention.ms", "3600000"))))
          .all()
          .get();
      List<String> codecs = List.of("none", "gzip", "snappy", "lz4", "zstd");
      for (String codec : codecs) {
        try (var producer =
            Clients.createProducer(
                cluster, Map.of("compression.type", codec, "linger.ms", 1_000))) {
          var _ = producer.send(new ProducerRecord<>("table", codec, "superseded"));
          var _ = producer.send(new ProducerRecord<>("table", "deleted", codec));
          var _ = producer.send(new ProducerRecord<>("table", codec, codec));
        }
      }
      try (var producer = Clients.createProducer(cluster, Map.of())) {
        var _ = producer.send(new ProducerRecord<>("table", "deleted", null));
        // A log's last record is never removed.
        var _ = producer.send(new ProducerRecord<>("table", "last", "last"));
        var _ = producer.send(new ProducerRecord<>("events", 0, 1L, "key", "expired"));
        var _ = producer.send(new ProducerRecord<>("events", "key", "recent"));
      }

      TopicPartition events = new TopicPartition("events", 0);
      Clients.waitUntil(
          "the old record has expired",
          () ->
              admin
                      .listOffsets(Map.of(events, OffsetSpec.earliest()))
                      .partitionResult(events)
                      .get()
                      .offset()
                  == 1);
      assertThat(Clients.readValues(cluster, "events")).containsExactly("recent");
      Clients.waitUntil(
          "only the latest value of each key remains",
          () ->
              Clients.readValues(cluster, "table")
                  .equals(Stream.concat(codecs.stream(), Stream.of("last")).toList()));
    }
  }
}
