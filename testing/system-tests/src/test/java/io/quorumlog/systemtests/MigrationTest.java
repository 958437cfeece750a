package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.bench.cluster.ClusterKind;
import io.quorumlog.bench.cluster.LocalCluster;
import io.quorumlog.bench.workload.Workload;
import io.quorumlog.launcher.ClusterDirectory;
import io.quorumlog.launcher.FreePorts;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of "Copy the records" in docs/migration.md, as printed, on Apache Kafka. */
class MigrationTest extends SharedClusterTest {
  private static final String TOPIC = "orders";
  private static final String LARGE_VALUE = "x".repeat(2_000_000);

  @Test
  void copiesExactlyTheCommittedRecords(@TempDir Path directory) throws Exception {
    try (LocalCluster kafka = startKafka(directory);
        Admin admin = Clients.createAdmin(cluster)) {
      String kafkaServers = kafka.readManifest().bootstrapServers();
      writeTransactions(kafkaServers);
      Process shell = startDocumentedCommands(directory, kafkaServers);
      try {
        Clients.waitUntil(
            "the last record is copied",
            () ->
                admin.listTopics().names().get().contains(TOPIC)
                    && Clients.readValues(cluster, TOPIC).contains("last"));
      } finally {
        shell.descendants().forEach(ProcessHandle::destroyForcibly);
        shell.destroyForcibly();
      }
    }

    assertThat(Clients.readValues(cluster, TOPIC))
        .map(value -> value.equals(LARGE_VALUE) ? "large" : value)
        .containsExactly("first", "large", "last");
  }

  private static LocalCluster startKafka(Path directory) throws Exception {
    return LocalCluster.startKafka(
        new ClusterDirectory(directory.resolve("kafka")),
        ClusterKind.KAFKA,
        Workload.readWorkload("smoke", Map.of("controllers", "1")),
        FreePorts.findBasePort(7),
        Map.of("message.max.bytes", "3000000", "transaction.state.log.num.partitions", "1"));
  }

  private static void writeTransactions(String servers) throws Exception {
    Map<String, Object> config =
        Map.of("bootstrap.servers", servers, "transactional.id", "t", "max.request.size", 3000000);
    try (Admin admin = Admin.create(config);
        var producer = Clients.createProducer(cluster, config)) {
      admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 3))).all().get();
      producer.initTransactions();
      for (String value : List.of("first", "aborted", LARGE_VALUE, "last")) {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>(TOPIC, value)).get();
        if (value.equals("aborted")) {
          producer.abortTransaction();
        } else {
          producer.commitTransaction();
        }
      }
    }
  }

  private static Process startDocumentedCommands(Path directory, String kafkaServers)
      throws Exception {
    writeToolScript(directory.resolve("kafka-configs.sh"), "org.apache.kafka.tools.ConfigCommand");
    writeToolScript(
        directory.resolve("connect-mirror-maker.sh"),
        "org.apache.kafka.connect.mirror.MirrorMaker");
    String commands =
        Files.readAllLines(Path.of("../../docs/migration.md")).stream()
            .dropWhile(line -> !line.startsWith("## 2."))
            .takeWhile(line -> !line.startsWith("## 3."))
            .filter(line -> line.startsWith("    "))
            .map(String::strip)
            .collect(Collectors.joining("\n", "", "\nwait"));
    var builder = new ProcessBuilder("bash", "-ec", commands).directory(directory.toFile());
    builder.environment().put("KAFKA", kafkaServers);
    builder.environment().put("SERVER", cluster.getBootstrapServers());
    builder.environment().put("PATH", directory + ":" + System.getenv("PATH"));
    return builder
        .redirectErrorStream(true)
        .redirectOutput(Path.of("target/mirror-maker.log").toFile())
        .start();
  }

  private static void writeToolScript(Path file, String mainClassName) throws Exception {
    Files.writeString(
        file,
        "#!/bin/sh\nexec '%s/bin/java' -XX:TieredStopAtLevel=1 -cp '%s' %s \"$@\"\n"
            .formatted(
                System.getProperty("java.home"),
                System.getProperty("java.class.path"),
                mainClassName));
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rwx------"));
  }
}
