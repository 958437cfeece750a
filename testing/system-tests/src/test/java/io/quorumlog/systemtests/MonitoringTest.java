package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.launcher.Topology;
import io.quorumlog.metadata.TopicImage;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;

/** The HTTP endpoints of real nodes, as Prometheus and a browser see them. */
class MonitoringTest {
  private static final int CONTROLLER_ID = Topology.FIRST_CONTROLLER_ID;
  private static final String TOPIC = "orders";
  private static final String GROUP_ID = "<img src=x onerror=\"document.title='run'\">\\\n";
  private static final Path ALERT_RULES = Path.of("../../config/prometheus-alerts.yml");

  private static TemporaryCluster cluster;

  /**
   * The group lags by 7 records in one partition and by 2 in the other. A second group has a commit
   * in only one.
   */
  @BeforeAll
  static void startCluster() throws Exception {
    cluster = TemporaryCluster.start(1, 3, Map.of());
    Clients.createTopic(cluster, TOPIC, 2);
    try (var producer = Clients.createProducer(cluster, Map.of());
        Admin admin = Clients.createAdmin(cluster)) {
      for (int index = 0; index < 20; index++) {
        producer.send(new ProducerRecord<>(TOPIC, index % 2, null, "value")).get();
      }
      admin
          .alterConsumerGroupOffsets(
              GROUP_ID,
              Map.of(
                  new TopicPartition(TOPIC, 0),
                  new OffsetAndMetadata(3),
                  new TopicPartition(TOPIC, 1),
                  new OffsetAndMetadata(8)))
          .all()
          .get();
      admin
          .alterConsumerGroupOffsets(
              "partial", Map.of(new TopicPartition(TOPIC, 0), new OffsetAndMetadata(9)))
          .all()
          .get();
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void exportsMetricsThatPromtoolAcceptsAndTheDocumentationLists() throws Exception {
    Clients.waitUntil(
        "the lag is known",
        () -> fetchText(CONTROLLER_ID, "/metrics/lag").contains("quorumlog_group_lag{"));
    int leaderId;
    try (Admin admin = Clients.createAdmin(cluster);
        var producer = Clients.createProducer(cluster, Map.of())) {
      Clients.createTopic(cluster, "measured", 1);
      producer.send(new ProducerRecord<>("measured", "value")).get();
      assertThatThrownBy(
              () ->
                  producer
                      .send(new ProducerRecord<>("measured", 0, Long.MAX_VALUE, null, "late"))
                      .get())
          .hasCauseInstanceOf(InvalidTimestampException.class);
      leaderId = Clients.fetchLeaderId(admin, "measured");
      assertThatThrownBy(
              () ->
                  admin
                      .describeTopics(TopicCollection.ofTopicIds(List.of(new Uuid(7, 7))))
                      .allTopicIds()
                      .get())
          .hasCauseInstanceOf(UnknownTopicIdException.class);
    }
    Clients.waitUntil(
        "the write is reported",
        () -> fetchText(CONTROLLER_ID, "/metrics/load").contains("topic=\"measured\""));
    String load = fetchText(CONTROLLER_ID, "/metrics/load");
    String broker = fetchText(leaderId, "/metrics");
    String controller = fetchText(CONTROLLER_ID, "/metrics");
    String lag = fetchText(CONTROLLER_ID, "/metrics/lag");

    for (String metrics : List.of(broker, controller, lag, load)) {
      assertThat(runPromtool(metrics, "check", "metrics")).isZero();
    }
    assertThat(runPromtool("# TYPE unnamed counter\nunnamed 1\n", "check", "metrics")).isNotZero();
    assertThat(runPromtool("", "check", "rules", ALERT_RULES.toString())).isZero();
    assertThat(broker)
        .containsPattern("quorumlog_request_duration_seconds_count\\{api=\"Produce\"} [1-9]")
        .contains("quorumlog_request_errors_total{api=\"Produce\",error=\"INVALID_TIMESTAMP\"} 1.0")
        .doesNotContain(TOPIC);
    assertThat(fetchText(1, "/metrics") + fetchText(2, "/metrics") + fetchText(3, "/metrics"))
        .containsPattern("write_stage_seconds_count\\{stage=\"tick\"} [1-9]")
        .containsPattern("write_stage_seconds_count\\{stage=\"replication\"} [1-9]")
        .containsPattern("write_stage_seconds_count\\{stage=\"follower_sync\"} [1-9]")
        .contains(
            "quorumlog_request_errors_total{api=\"Metadata\",error=\"UNKNOWN_TOPIC_ID\"} 1.0");
    assertThat(controller)
        .contains(
            "quorumlog_controller_active 1.0", "quorumlog_cluster_brokers{state=\"active\"} 3.0");
    assertThat(lag)
        .contains("topic=\"orders\"} 9.0", "quorumlog_topic_records_total{topic=\"orders\"} 20.0");
    Set<String> exportedNames = findMetricNames(broker + controller + lag + load);
    // Only a node with TLS has it, and CertificateReloadTest checks its values.
    exportedNames.add("quorumlog_certificate_expiry_timestamp_seconds");
    assertThat(exportedNames)
        .containsAll(findMetricNames(Files.readString(ALERT_RULES)))
        .isEqualTo(findMetricNames(Files.readString(Path.of("../../docs/monitoring.md"))));
  }

  @Test
  void alertsOnBacklogOfGroupWithoutCommits() throws Exception {
    assertThat(runPromtool("", "test", "rules", "src/test/resources/lag-alert-test.yml")).isZero();
  }

  @Test
  void reportsHealth() throws Exception {
    for (int nodeId : List.of(1, CONTROLLER_ID)) {
      assertThat(fetchText(nodeId, "/health/live")).isEqualTo("ok\n");
      Clients.waitUntil("it is ready", () -> NodeHttp.fetchReadinessStatus(cluster, nodeId) == 200);
    }

    cluster.killNode(CONTROLLER_ID);
    assertThat(fetchText(1, "/health/ready")).isEqualTo("ok\n");
    cluster.killNode(1);
    cluster.getProcesses().spawnNodes(List.of(cluster.getNode(1)));
    Clients.waitUntil(
        "the unregistered broker is not ready",
        () -> NodeHttp.fetchReadinessStatus(cluster, 1) == 503);
    assertThat(fetchText(1, "/health/live")).isEqualTo("ok\n");
    cluster.startStoppedNodes();
  }

  @Test
  void refusesForeignHostNameOnLoopback() throws Exception {
    URI url = URI.create(cluster.getDirectory().readHttpUrl(CONTROLLER_ID));
    assertThat(url.getHost()).isEqualTo("127.0.0.1");
    try (var socket = new Socket(url.getHost(), url.getPort())) {
      socket
          .getOutputStream()
          .write(
              "GET /dashboard.json HTTP/1.0\r\nHost: rebound.example\r\n\r\n"
                  .getBytes(StandardCharsets.US_ASCII));
      assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
          .contains(" 403 ")
          .doesNotContain(TOPIC);
    }
  }

  @Test
  void showsLagAndFailoverInBrowserWithNamesAsText() throws Exception {
    try (var browser = new DashboardBrowser()) {
      browser.openPage(cluster.getDirectory().readHttpUrl(CONTROLLER_ID));
      browser.waitForText("groups", GROUP_ID + TOPIC + "97");
      browser.waitForText("groups", "partial" + TOPIC + "unknown (1 to 11)");
      assertThat(browser.driver.findElements(By.tagName("img"))).isEmpty();
      assertThat(browser.driver.getTitle()).isEqualTo("Quorumlog");
      browser.waitForText("partitions", "Every replica is in sync.");

      cluster.killNode(3);
      browser.waitForText("failovers", "outage continues");
      browser.waitForText("partitions", "under replicated");
      assertThat(
              browser.driver.executeScript(
                  "return document.querySelector('.broker.fenced').textContent"))
          .isEqualTo("3");
      cluster.startStoppedNodes();
      Clients.waitUntil(
          "the failover has ended", () -> fetchLatestFailover().get("currentPhase").isNull());
      assertThat(fetchLatestFailover().get("title").asText()).isEqualTo("Broker 3 was fenced");
      assertThat(fetchLatestFailover().get("phases").findValuesAsText("name"))
          .containsExactly("detection", "commit", "handover", "outage", "catch-up");

      assertThat(browser.readText("topics")).contains(TopicImage.OFFSETS_TOPIC_NAME);
      browser.driver.findElement(By.id("topic-filter")).sendKeys("ORD");
      assertThat(browser.readText("topics"))
          .contains(TOPIC)
          .doesNotContain(TopicImage.OFFSETS_TOPIC_NAME);
    }
  }

  private static JsonNode fetchLatestFailover() throws Exception {
    return new ObjectMapper()
        .readTree(fetchText(CONTROLLER_ID, "/dashboard.json"))
        .get("failovers")
        .get(0);
  }

  private static Set<String> findMetricNames(String text) {
    return Pattern.compile("quorumlog_\\w+")
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .map(name -> name.replaceAll("_seconds_(bucket|count|sum)$", "_seconds"))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static int runPromtool(String input, Object... arguments) throws Exception {
    Commands.Result result =
        Commands.runProgram(
            input, List.of(Commands.requireProgram("promtool").toString()), arguments);
    System.out.print(result.errorOutput());
    return result.exitStatus();
  }

  private static String fetchText(int nodeId, String path) throws Exception {
    return NodeHttp.fetchText(cluster, nodeId, path);
  }
}
