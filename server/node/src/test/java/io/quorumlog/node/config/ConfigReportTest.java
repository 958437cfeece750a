package io.quorumlog.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorumlog.common.config.Settings;
import io.quorumlog.node.NodeRole;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConfigReportTest {
  private static final String REQUIRED_LINES =
      """
      node.id=1
      controller.quorum.voters=9001@localhost:9093
      cluster.secret.file=secret
      """;

  @TempDir Path directory;

  @Test
  void reportsEveryKeyOfKafkaFileAtOnce() throws Exception {
    String text =
        """
        process.roles=broker,controller
        broker.id=1
        controller.quorum.bootstrap.servers=localhost:9093
        listeners=PLAINTEXT://:9092,CONTROLLER://:9093
        inter.broker.listener.name=PLAINTEXT
        num.io.threads=8
        broker.heartbeat.interval.ms=2000
        socket.request.max.bytes=104857600
        log.dirs=/nonexistent/kafka
        num.partitions=1
        log.retention.hours=72
        min.insync.replicas=3
        transaction.state.log.min.isr=1
        unclean.leader.election.enable=true
        delete.topic.enable=true
        auto.create.topic.enable=false
        max.connections=many
        """;

    assertThatThrownBy(() -> checkFile(text).getSettings())
        .hasMessageContainingAll(
            "applied  socket.request.max.bytes=104857600\n",
            "applied  broker.heartbeat.interval.ms=2000: at this interval",
            "ignored  num.io.threads: ",
            "ignored  num.partitions: ",
            "applied  delete.topic.enable=true\n",
            "ignored  transaction.state.log.min.isr: transactions are stored with the groups",
            "refused  broker.id: use node.id",
            "refused  controller.quorum.bootstrap.servers: use controller.quorum.voters",
            "refused  listeners: it names the listener CONTROLLER",
            "refused  log.retention.hours: it applies to a controller",
            "refused  unclean.leader.election.enable: ",
            "the closest is auto.create.topics.enable",
            "refused  max.connections: invalid value 'many'",
            "refused  node.id: missing",
            "refused  cluster.secret.file: missing",
            "4 applied, 3 ignored, 13 refused");
  }

  @Test
  void startsWithoutIgnoredKeys() throws Exception {
    assertThat(checkFile(REQUIRED_LINES + "log.dirs=new\nnum.io.threads=8").getSettings().values())
        .containsKey("log.dirs")
        .doesNotContainKey("num.io.threads");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"DIR/data\"",
        "'DIR/data'",
        "DIR/data # the second disk",
        "DIR/data;",
        "=DIR/data",
        "${HOME}/data",
        "~/data",
        "DIR/dtaa",
        "DIR/Data",
        "DIR/data, ~/other"
      })
  void refusesMistypedDataDirectory(String value) throws Exception {
    createDataDirectory("data");

    ConfigReport report =
        checkFile(REQUIRED_LINES + "log.dirs=" + value.replace("DIR", directory.toString()));

    assertThat(report.formatReport()).contains("refused  log.dirs: ").endsWith("1 refused");
  }

  @ParameterizedTest
  @ValueSource(strings = {"data-1", "data-2", "data-1 # old", "other/nested"})
  void acceptsExistingOrClearlyNewDataDirectory(String name) throws Exception {
    createDataDirectory("data-1");
    createDataDirectory("data-1 # old");

    assertThat(checkFile(REQUIRED_LINES + "log.dirs=" + directory.resolve(name)).hasRefusedKeys())
        .isFalse();
  }

  @Test
  void refusesQuotesAndCommentsInOtherValuesAndHidesSecrets() {
    String report =
        ConfigReport.checkValues(
                NodeRole.BROKER,
                Map.of(
                    "broker.rack",
                    "\"east\"",
                    "super.users",
                    "User:admin # for now",
                    "ssl.key.password",
                    "example",
                    "sasl.jaas.config",
                    "password=example"))
            .formatReport();

    assertThat(report)
        .contains("refused  broker.rack", "refused  super.users", "refused  sasl.jaas.config")
        .doesNotContain("example");
  }

  @Test
  void derivesIdAndPortsOfEachDirectory() throws Exception {
    Settings all =
        checkFile(
                REQUIRED_LINES
                    + "log.dirs=/a,,/c\nadvertised.listeners=PLAINTEXT://host:7000\nhttp.listener=[::1]:8000")
            .getSettings();

    assertThat(DirectorySettings.deriveSettings(all, 2).values())
        .containsEntry("node.id", "2000000102")
        .containsEntry("log.dirs", "/c")
        .containsEntry("listeners", "INTERNAL://127.0.0.1:9194,PLAINTEXT://127.0.0.1:9094")
        .containsEntry("advertised.listeners", "PLAINTEXT://host:7002")
        .containsEntry("http.listener", "[::1]:8002-8002");
  }

  @Test
  void refusesDirectoriesWithoutDistinctIdsOrPorts() throws Exception {
    assertThat(
            checkFile(
                    REQUIRED_LINES
                        + "log.dirs=/a,/b\nlisteners=PLAINTEXT://host:9092,INTERNAL://host:9093")
                .formatReport())
        .contains(
            "refused  log.dirs: with log.dirs.port.step=1, the directory at index 1 would get port 9093");
    assertThat(
            checkFile(REQUIRED_LINES.replace("node.id=1", "node.id=1000000") + "log.dirs=/a,/b")
                .formatReport())
        .contains("refused  log.dirs: several directories need a node.id of at most 999999");
    assertThat(
            checkFile(REQUIRED_LINES.replace("node.id=1", "node.id=2000000101") + "log.dirs=/a")
                .formatReport())
        .contains("refused  node.id: the ids from 2000000000");
    assertThat(
            ConfigReport.checkStart(
                    NodeRole.CONTROLLER,
                    Files.writeString(
                        directory.resolve("controller.properties"),
                        REQUIRED_LINES + "log.dirs=/a,/b"),
                    Map.of())
                .formatReport())
        .contains("refused  log.dirs: a controller has exactly one directory");
  }

  private void createDataDirectory(String name) throws Exception {
    Files.createFile(Files.createDirectory(directory.resolve(name)).resolve("identity"));
  }

  private ConfigReport checkFile(String text) throws Exception {
    return ConfigReport.checkStart(
        NodeRole.BROKER, Files.writeString(directory.resolve("server.properties"), text), Map.of());
  }
}
