package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.TemporaryCluster;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Records that take longer to replicate than a follower's stall timeout. */
class LargeRecordTest {
  private static final TopicPartition PARTITION = new TopicPartition("large", 0);
  private static final int SIZE_LIMIT_BYTES = 100_000_000;

  /** The producer is not idempotent, so each batch that fails after its append is a duplicate. */
  @ParameterizedTest
  @CsvSource({"30, 20000000", "8, 90000000"})
  void storesEachRecordOnce(int recordCount, int recordBytes) throws Exception {
    try (var cluster = TemporaryCluster.start(1, 3, Map.of());
        Admin admin = Clients.createAdmin(cluster);
        var producer =
            Clients.createProducer(
                cluster,
                Map.of(
                    "enable.idempotence",
                    false,
                    "max.request.size",
                    SIZE_LIMIT_BYTES,
                    "buffer.memory",
                    4L * SIZE_LIMIT_BYTES))) {
      var topic =
          new NewTopic(PARTITION.topic(), 1, (short) 3)
              .configs(Map.of("max.message.bytes", Integer.toString(SIZE_LIMIT_BYTES)));
      admin.createTopics(List.of(topic)).all().get();
      String value = "x".repeat(recordBytes);
      List<Future<RecordMetadata>> sends = new ArrayList<>();
      for (int index = 0; index < recordCount; index++) {
        sends.add(producer.send(new ProducerRecord<>(PARTITION.topic(), value)));
      }
      for (Future<RecordMetadata> send : sends) {
        send.get();
      }

      var end =
          admin
              .listOffsets(Map.of(PARTITION, OffsetSpec.latest()))
              .partitionResult(PARTITION)
              .get();
      assertThat(end.offset()).isEqualTo(recordCount);
      assertThat(end.leaderEpoch())
          .as(Files.readString(cluster.getDirectory().getLogFile(9001)))
          .hasValue(0);
    }
  }
}
