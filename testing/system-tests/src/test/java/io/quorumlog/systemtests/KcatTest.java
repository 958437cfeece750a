package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.BrokerConnection;
import io.quorumlog.node.NodeRole;
import java.io.Writer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** librdkafka, through kcat. Skipped where kcat is not installed, except in CI. */
class KcatTest extends SharedClusterTest {
  @BeforeAll
  static void requireKcat() throws Exception {
    Commands.requireProgram("kcat");
  }

  @ParameterizedTest
  @CsvSource({
    "karafka,v2.4.0-rdkafka-ruby-v0.17.0-librdkafka-v2.5.0,KAFKA_STORAGE_ERROR",
    "ClickHouse,25.3,KAFKA_STORAGE_ERROR",
    "librdkafka,1,KAFKA_STORAGE_ERROR",
    "confluent-kafka-python,1,KAFKA_STORAGE_ERROR",
    "apache-kafka-java,1,NOT_COORDINATOR"
  })
  void refusesOffsetFetchWithErrorThatClientRetries(
      String softwareName, String softwareVersion, Errors expected) throws Exception {
    Set<Errors> errors = new HashSet<>();
    for (var broker : cluster.getDirectory().readManifest().listNodes(NodeRole.BROKER)) {
      try (var connection = new BrokerConnection(broker.getEndpoint(), Duration.ofMinutes(1))) {
        connection.sendRequest(
            new ApiVersionsRequestData()
                .setClientSoftwareName(softwareName)
                .setClientSoftwareVersion(softwareVersion),
            3,
            ApiVersionsResponseData.class);
        errors.add(
            Errors.forCode(
                connection
                    .sendRequest(
                        new OffsetFetchRequestData().setGroupId("moved"),
                        7,
                        OffsetFetchResponseData.class)
                    .errorCode()));
      }
    }
    assertThat(errors).containsOnly(Errors.NONE, expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void producesAndConsumesInGroup(String codec) throws Exception {
    String topic = "kcat-" + codec;
    Clients.createTopic(cluster, topic, 1);
    List<String> values =
        IntStream.range(0, 1000).mapToObj(index -> "compressible-value-" + index).toList();

    runKcat(
        String.join("\n", values), "-P", "-t", topic, "-z", codec, "-X", "enable.idempotence=true");

    assertThat(
            runKcat(
                    "",
                    "-G",
                    "group-" + codec,
                    "-X",
                    "auto.offset.reset=earliest",
                    "-e",
                    "-q",
                    topic)
                .lines())
        .isEqualTo(values);
    assertThat(
            runKcat(
                "", "-G", "group-" + codec, "-X", "auto.offset.reset=earliest", "-e", "-q", topic))
        .isEmpty();
    assertThat(Clients.readValues(cluster, topic)).isEqualTo(values);
  }

  /** The producer's sequence continues from the deleted topic. */
  @Test
  void idempotentProducerContinuesInRecreatedTopic() throws Exception {
    String topic = "kcat-recreated";
    // kcat reads its input in blocks of 1,024 bytes, so a shorter line would wait for the next.
    String value = "x".repeat(1023);
    Clients.createTopic(cluster, topic, 1);
    Process producer =
        new ProcessBuilder(
                "kcat",
                "-b",
                cluster.getBootstrapServers(),
                "-P",
                "-t",
                topic,
                "-X",
                "enable.idempotence=true")
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try (Admin admin = Clients.createAdmin(cluster)) {
      try (Writer input = producer.outputWriter()) {
        input.append(value).append('\n').flush();
        Clients.waitUntil(
            "the first record is stored", () -> !Clients.readValues(cluster, topic).isEmpty());
        admin.deleteTopics(List.of(topic)).all().get();
        Clients.createTopic(cluster, topic, 1);
        input.append("new\n");
      }
      assertThat(producer.waitFor(Duration.ofMinutes(1))).isTrue();
      assertThat(producer.exitValue()).isZero();
    } finally {
      producer.destroyForcibly();
    }
    assertThat(Clients.readValues(cluster, topic)).containsExactly("new");
  }

  @Test
  void listsMetadata() throws Exception {
    Clients.createTopic(cluster, "listed", 2);
    assertThat(runKcat("", "-L", "-t", "listed"))
        .contains("3 brokers:", "topic \"listed\" with 2 partitions");
  }

  private static String runKcat(String input, Object... arguments) throws Exception {
    return Commands.runProgram(
            input, List.of("kcat", "-b", cluster.getBootstrapServers()), arguments)
        .getSuccessfulOutput();
  }
}
