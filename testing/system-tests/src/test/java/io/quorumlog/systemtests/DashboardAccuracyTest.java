package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.launcher.Signal;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.launcher.Topology;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;

/** Compares what a browser shows with what was done to the cluster. */
class DashboardAccuracyTest {
  private static final List<Integer> CONTROLLER_IDS =
      IntStream.range(0, 3).mapToObj(index -> Topology.FIRST_CONTROLLER_ID + index).toList();

  @Test
  void namesFullBrokerAndCountsNoMoveAsRisk() throws Exception {
    try (TemporaryCluster cluster = TemporaryCluster.start(1, 3, Map.of());
        var browser = new DashboardBrowser();
        Admin admin = Clients.createAdmin(cluster);
        var producer = Clients.createProducer(cluster, Map.of())) {
      admin
          .createTopics(
              List.of(
                  new NewTopic("refused", Map.of(0, List.of(3))),
                  new NewTopic("moved", Map.of(0, List.of(1)))))
          .all()
          .get();
      producer.send(new ProducerRecord<>("moved", "value")).get();
      Files.writeString(
          cluster.getDirectory().getConfigFile(3),
          "\nlog.disk.min.free.bytes=%d\n".formatted(1L << 50),
          StandardOpenOption.APPEND);
      cluster.getProcesses().restartNodes(List.of(cluster.getNode(3)));
      browser.openPage(cluster.getDirectory().readHttpUrl(Topology.FIRST_CONTROLLER_ID));
      browser.waitForText("status", "1 broker refusing producers for lack of disk space: 3.");
      browser.waitForText("status", "1 partition led by a broker that lacks disk space");
      browser.waitForText("totals", "Not writable1Under");

      admin
          .alterPartitionReassignments(
              Map.of(
                  new TopicPartition("moved", 0),
                  Optional.of(new NewPartitionReassignment(List.of(3)))))
          .all()
          .get();
      browser.driver.findElement(By.id("lookup-query")).sendKeys("moved-0");
      // The leader is 1, and the replicas are 1 and 3.
      browser.waitForText("lookup", "moved-0healthy113");
    }
  }

  @Test
  void ranksByRecordsAndListsGroupsWithoutCommits() throws Exception {
    try (TemporaryCluster cluster = TemporaryCluster.start(1, 3, Map.of());
        var browser = new DashboardBrowser();
        var producer = Clients.createProducer(cluster, Map.of())) {
      List<String> largeTopics =
          IntStream.range(0, 22).mapToObj(index -> "large-" + index).toList();
      for (String topic : largeTopics) {
        Clients.createTopic(cluster, topic, 1);
      }
      Clients.createTopic(cluster, "small", 1);
      browser.openPage(cluster.getDirectory().readHttpUrl(Topology.FIRST_CONTROLLER_ID));
      Clients.waitUntil(
          "the topic with the most records is first of all 23",
          () -> {
            for (String topic : largeTopics) {
              producer.send(new ProducerRecord<>(topic, "x".repeat(20_000))).get();
            }
            for (int index = 0; index < 10; index++) {
              producer.send(new ProducerRecord<>("small", "x")).get();
            }
            browser.driver.executeScript(
                "document.querySelector('#busy-topics th:nth-child(2)[aria-sort=none] .sort')?.click()");
            return browser.readText("busy-topics").matches("Showing 20 of 23.*Fetchedsmall.*");
          });

      for (String protocol : List.of("classic", "consumer")) {
        try (var consumer =
            Clients.createConsumer(
                cluster,
                Map.of(
                    "group.id",
                    protocol,
                    "group.protocol",
                    protocol,
                    "enable.auto.commit",
                    false))) {
          consumer.subscribe(List.of("small"));
          Clients.waitUntil(
              "the group is listed with an unknown lag",
              () -> {
                consumer.poll(Duration.ofMillis(100));
                return browser.readText("groups").contains(protocol + "smallunknown (0 to ");
              });
        }
      }
    }
  }

  @Test
  void keepsLossAcrossControllerRestartsAndTimesWholeElection() throws Exception {
    try (TemporaryCluster cluster = TemporaryCluster.start(3, 3, Map.of());
        var browser = new DashboardBrowser();
        Admin admin = Clients.createAdmin(cluster)) {
      Clients.createTopic(cluster, "orders", 7);
      int activeId = admin.describeMetadataQuorum().quorumInfo().get().leaderId();
      browser.openPage(cluster.getDirectory().readHttpUrl(activeId));
      browser.waitForText("status", "Healthy");
      var standbys =
          CONTROLLER_IDS.stream().filter(id -> id != activeId).map(cluster::getNode).toList();
      cluster.getProcesses().signalNodes(standbys, Signal.STOP);
      browser.waitForText("status", "knows no active controller");
      // 7 partitions with 3 replicas, of which an unknown number is at risk.
      browser.waitForText("topics", "orders73unknown");
      Thread.sleep(4000);
      cluster.getProcesses().signalNodes(standbys, Signal.CONT);
      browser.waitForText("status", "Healthy");
      // The peers' accounts of the election arrive with their next reports.
      Thread.sleep(2500);
      assertThat(browser.readText("failovers"))
          .containsPattern("after controller \\d+\\.election (([4-9]|\\d\\d+)\\.\\d s|unknown)");

      cluster.killNode(3);
      browser.waitForText("failovers", "outage continues");
      browser.waitForText("failovers", "Reason: ");
      assertThat(browser.readText("failovers")).doesNotContain("handover 0.0 ms");
      // Until then only the deciding controller, which may restart first, has the reason.
      waitForReportAdoption();
      for (int controllerId : CONTROLLER_IDS) {
        cluster.getProcesses().restartNodes(List.of(cluster.getNode(controllerId)));
        Clients.waitUntil(
            "it is ready", () -> NodeHttp.fetchReadinessStatus(cluster, controllerId) == 200);
        browser.openPage(cluster.getDirectory().readHttpUrl(controllerId));
        browser.waitForText("failovers", "outage continues");
        waitForReportAdoption();
      }
      assertThat(browser.readText("down")).contains("none").doesNotContain("unknown");
      cluster.startStoppedNodes();
      Clients.waitUntil(
          "the loss has ended", () -> !browser.readText("failovers").contains("continues"));
      assertThat(browser.readText("failovers")).contains("Broker 3 was fenced", "catch-up");
    }
  }

  @Test
  void marksEveryBlockedGroupAndRanksByUpperBound() throws Exception {
    try (TemporaryCluster cluster = TemporaryCluster.start(1, 3, Map.of());
        var browser = new DashboardBrowser();
        Admin admin = Clients.createAdmin(cluster);
        var producer = Clients.createProducer(cluster, Map.of());
        var older = Clients.createProducer(cluster, Map.of("transactional.id", "older"));
        var newer = Clients.createProducer(cluster, Map.of("transactional.id", "newer"))) {
      for (String topic : List.of("first", "second", "partial", "small")) {
        Clients.createTopic(cluster, topic, 2);
        admin
            .alterConsumerGroupOffsets(
                topic + "-group", Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(0)))
            .all()
            .get();
      }
      for (var transactional : List.of(older, newer)) {
        transactional.initTransactions();
        transactional.beginTransaction();
        String topic = transactional.equals(older) ? "first" : "second";
        transactional.send(new ProducerRecord<>(topic, 0, null, "open")).get();
      }
      for (int index = 0; index < 10; index++) {
        producer.send(new ProducerRecord<>("second", 0, null, "blocked")).get();
        producer.send(new ProducerRecord<>("partial", 1, null, "uncommitted")).get();
      }
      for (int index = 0; index < 2; index++) {
        producer.send(new ProducerRecord<>("small", 0, null, "value")).get();
      }

      browser.openPage(cluster.getDirectory().readHttpUrl(Topology.FIRST_CONTROLLER_ID));
      // Each row is a group, its topic, its lag and that of its worst partition.
      String expectedRows =
          "second-groupsecond0 + 11 blocked0"
              + "partial-grouppartialunknown (0 to 10)unknown"
              + "small-groupsmall22"
              + "first-groupfirst0 + 1 blocked0";
      browser.waitForText("groups", expectedRows);
      browser.driver.findElement(By.cssSelector("#groups th.number .sort")).click();
      browser.waitForText("groups", expectedRows);
    }
  }

  @Test
  void showsUnknownRiskAndUnobservedTimesAfterLossOfQuorum() throws Exception {
    try (TemporaryCluster cluster = TemporaryCluster.start(3, 3, Map.of());
        var browser = new DashboardBrowser()) {
      Clients.createTopic(cluster, "orders", 1);
      int observerId = CONTROLLER_IDS.getFirst();
      browser.openPage(cluster.getDirectory().readHttpUrl(observerId));
      browser.waitForText("status", "Healthy");
      cluster.killNode(CONTROLLER_IDS.get(1));
      cluster.killNode(CONTROLLER_IDS.get(2));
      browser.waitForText("status", "knows no active controller");
      browser.driver.findElement(By.cssSelector("[data-query='at risk']")).click();
      browser.waitForText("lookup", "Unknown without an active controller.");

      cluster.killNode(3);
      cluster.killNode(observerId);
      cluster.getProcesses().spawnNodes(CONTROLLER_IDS.stream().map(cluster::getNode).toList());
      Clients.waitUntil(
          "it is ready", () -> NodeHttp.fetchReadinessStatus(cluster, observerId) == 200);
      browser.openPage(cluster.getDirectory().readHttpUrl(observerId));
      browser.waitForText("down", "before 2");
      browser.waitForText("failovers", "election unknown");
    }
  }

  /** A controller adopts its peers' reports at its next sample. */
  private static void waitForReportAdoption() throws InterruptedException {
    Thread.sleep(2500);
  }
}
