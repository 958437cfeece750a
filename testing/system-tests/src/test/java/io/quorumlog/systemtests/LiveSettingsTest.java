package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.launcher.PropertiesFiles;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.node.config.PropertiesReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Cluster-wide topic defaults, connection limits and log levels change while the nodes run. */
class LiveSettingsTest {
  private static final ConfigResource CLUSTER = new ConfigResource(ConfigResource.Type.BROKER, "");
  private static TemporaryCluster cluster;
  private static Admin admin;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TemporaryCluster.start(1, 3, Map.of("log.retention.hours", "2"));
    admin = Clients.createAdmin(cluster);
  }

  @AfterAll
  static void stopCluster() {
    admin.close();
    cluster.close();
  }

  @Test
  void prefersTopicToDynamicDefaultToControllerFile() throws Exception {
    Clients.createTopic(cluster, "layered", 1);
    var topic = new ConfigResource(ConfigResource.Type.TOPIC, "layered");
    assertThat(describeKey(topic, "retention.ms")).isEqualTo("7200000 STATIC_BROKER_CONFIG");

    setKey(CLUSTER, "log.retention.ms", "60000");
    assertThat(describeKey(topic, "retention.ms")).isEqualTo("60000 DYNAMIC_DEFAULT_BROKER_CONFIG");
    setKey(topic, "retention.ms", "5");
    assertThat(describeKey(topic, "retention.ms")).isEqualTo("5 DYNAMIC_TOPIC_CONFIG");

    setKey(topic, "retention.ms", null);
    setKey(CLUSTER, "log.retention.ms", null);
    assertThat(describeKey(topic, "retention.ms")).isEqualTo("7200000 STATIC_BROKER_CONFIG");
  }

  @Test
  void appliesDefaultToExistingTopicButNotToOffsets() throws Exception {
    Clients.createTopic(cluster, "limited", 1);
    var record = new ProducerRecord<String, String>("limited", "x".repeat(2000));
    try (var producer = Clients.createProducer(cluster, Map.of())) {
      producer.send(record).get();

      setKey(CLUSTER, "message.max.bytes", "1000");
      waitUntilAllBrokersAreCurrent();
      assertThatThrownBy(() -> producer.send(record).get())
          .hasCauseInstanceOf(RecordTooLargeException.class);
      assertThat(
              describeKey(
                  new ConfigResource(ConfigResource.Type.TOPIC, TopicImage.OFFSETS_TOPIC_NAME),
                  "max.message.bytes"))
          .isEqualTo("1048588 DEFAULT_CONFIG");

      setKey(CLUSTER, "message.max.bytes", null);
      waitUntilAllBrokersAreCurrent();
      producer.send(record).get();
    }
  }

  @Test
  void namesAlternativeOfRefusedKey() {
    assertThatThrownBy(() -> setKey(createBrokerResource(1), "min.insync.replicas", "1"))
        .hasMessageContaining("--entity-default");
    assertThatThrownBy(() -> setKey(CLUSTER, "log.retention.hours", "1"))
        .hasMessageContaining("use log.retention.ms");
    assertThatThrownBy(() -> setKey(CLUSTER, "min.insync.replicas", "0"))
        .hasMessageContaining("expected an integer from 1");
    assertThatThrownBy(() -> setKey(CLUSTER, "max.connections.per.ip", "0"))
        .hasMessageContaining("only together with");
  }

  @Test
  void appliesConnectionLimitOfOneBroker() throws Exception {
    setKey(createBrokerResource(2), "max.connections.per.ip.overrides", "127.0.0.9:0");

    try (var socket = new Socket()) {
      socket.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.9"), 0));
      socket.connect(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), cluster.getNode(2).port()));
      socket.setSoTimeout(60_000);
      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void changesLogLevelWithKafkasTool() throws Exception {
    Commands.runKafkaTool(
            "",
            "ConfigCommand",
            "--bootstrap-server",
            cluster.getBootstrapServers(),
            "--alter",
            "--broker-logger",
            1,
            "--add-config",
            "io.quorumlog.raft=DEBUG")
        .getSuccessfulOutput();

    assertThat(describeLogger(1, "io.quorumlog.raft.observer")).startsWith("DEBUG");
    assertThat(describeLogger(2, "io.quorumlog.raft.observer")).startsWith("INFO");
  }

  @Test
  void followsLogLevelsInFile() throws Exception {
    Path file = cluster.getDirectory().getConfigFile(3);
    Map<String, String> values = PropertiesReader.readValues(file);
    values.put("logger.levels", "io.quorumlog.storage:TRACE");
    PropertiesFiles.writeValues(file, values);
    Clients.waitUntil(
        "it is set", () -> describeLogger(3, "io.quorumlog.storage").startsWith("TRACE"));

    values.remove("logger.levels");
    PropertiesFiles.writeValues(file, values);
    Clients.waitUntil(
        "it is reset", () -> describeLogger(3, "io.quorumlog.storage").startsWith("INFO"));
  }

  /** A broker describes itself only after it has applied the committed metadata. */
  private static void waitUntilAllBrokersAreCurrent() throws Exception {
    for (int brokerId = 1; brokerId <= 3; brokerId++) {
      describeKey(createBrokerResource(brokerId), "message.max.bytes");
    }
  }

  private static ConfigResource createBrokerResource(int brokerId) {
    return new ConfigResource(ConfigResource.Type.BROKER, Integer.toString(brokerId));
  }

  private static String describeLogger(int brokerId, String name) throws Exception {
    return describeKey(
        new ConfigResource(ConfigResource.Type.BROKER_LOGGER, Integer.toString(brokerId)), name);
  }

  private static String describeKey(ConfigResource resource, String key) throws Exception {
    ConfigEntry entry = admin.describeConfigs(List.of(resource)).all().get().get(resource).get(key);
    return entry.value() + " " + entry.source();
  }

  /** Deletes the key if {@code value} is null. */
  private static void setKey(ConfigResource resource, String key, String value) throws Exception {
    var operation =
        new AlterConfigOp(
            new ConfigEntry(key, value),
            value == null ? AlterConfigOp.OpType.DELETE : AlterConfigOp.OpType.SET);
    admin.incrementalAlterConfigs(Map.of(resource, List.of(operation))).all().get();
  }
}
