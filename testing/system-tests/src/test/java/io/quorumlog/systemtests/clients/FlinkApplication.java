package io.quorumlog.systemtests.clients;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.sink.TransactionNamingStrategy;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/**
 * A Flink job that copies a topic with the exactly-once sink, and continues from its latest
 * checkpoint. Its arguments are the bootstrap servers, the input topic, the output topic, the
 * checkpoint directory and the sink's naming strategy.
 */
public final class FlinkApplication {
  static final String KAFKA_CLIENT_VERSION = "4.2.0";

  private FlinkApplication() {}

  public static void main(String[] arguments) throws Exception {
    Path checkpointDirectory = Path.of(arguments[3]);
    var settings =
        Configuration.fromMap(
            Map.of(
                "execution.checkpointing.interval", "300 ms",
                "execution.checkpointing.dir", checkpointDirectory.toUri().toString(),
                "execution.checkpointing.externalized-checkpoint-retention",
                    "RETAIN_ON_CANCELLATION",
                "restart-strategy.type", "fixed-delay",
                "restart-strategy.fixed-delay.attempts", "1000",
                "io.tmp.dirs", arguments[3]));
    findLatestCheckpoint(checkpointDirectory)
        .ifPresent(
            path -> settings.setString("execution.state-recovery.path", path.toUri().toString()));
    var environment = StreamExecutionEnvironment.createLocalEnvironment(2, settings);
    environment
        .fromSource(
            KafkaSource.<String>builder()
                .setBootstrapServers(arguments[0])
                .setTopics(arguments[1])
                .setGroupId(arguments[2])
                .setValueOnlyDeserializer(new SimpleStringSchema())
                .build(),
            WatermarkStrategy.noWatermarks(),
            "input")
        .sinkTo(
            KafkaSink.<String>builder()
                .setBootstrapServers(arguments[0])
                .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
                .setTransactionalIdPrefix(arguments[2])
                .setTransactionNamingStrategy(TransactionNamingStrategy.valueOf(arguments[4]))
                // Flink's default of one hour exceeds transaction.max.timeout.ms.
                .setProperty("transaction.timeout.ms", "900000")
                .setRecordSerializer(
                    KafkaRecordSerializationSchema.<String>builder()
                        .setTopic(arguments[2])
                        .setKeySerializationSchema(new SimpleStringSchema())
                        .setValueSerializationSchema(new SimpleStringSchema())
                        .build())
                .build());
    environment.execute();
  }

  /** Each job has a directory, and continues the checkpoint numbers of the one that it restores. */
  private static Optional<Path> findLatestCheckpoint(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files
          .filter(file -> file.endsWith("_metadata"))
          .map(Path::getParent)
          .max(
              Comparator.comparingLong(
                  path -> Long.parseLong(path.getFileName().toString().replace("chk-", ""))));
    }
  }
}
