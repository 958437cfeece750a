package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.quorumlog.launcher.Signal;
import io.quorumlog.launcher.TemporaryCluster;
import io.quorumlog.launcher.Topology;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;

/** What a browser shows from a standby, while brokers and controllers fail one after another. */
class DashboardOutageTest {
  @Test
  void showsWhatIsDownAndWhyAndWhatIsUnknown() throws Exception {
    try (TemporaryCluster cluster = TemporaryCluster.start(3, 3, Map.of());
        var browser = new DashboardBrowser()) {
      Clients.createTopic(cluster, "orders", 150);
      int activeId;
      try (Admin admin = Clients.createAdmin(cluster)) {
        activeId = admin.describeMetadataQuorum().quorumInfo().get().leaderId();
      }
      int[] standbyIds =
          IntStream.range(Topology.FIRST_CONTROLLER_ID, Topology.FIRST_CONTROLLER_ID + 3)
              .filter(id -> id != activeId)
              .toArray();
      browser.openPage(cluster.getDirectory().readHttpUrl(standbyIds[0]));
      browser.waitForText("status", "Healthy");
      browser.waitForText("balancer", "Only the active controller, %d,".formatted(activeId));
      browser.driver.findElement(By.id("lookup-query")).sendKeys("orders-17");
      browser.waitForText("lookup", "orders-17healthy");

      cluster.killNode(standbyIds[1]);
      browser.waitForText("status", "1 controller unreachable: " + standbyIds[1]);
      assertThat(browser.countElements("#quorum .standby")).isEqualTo(1);

      cluster.killNode(3);
      browser.waitForText("failovers", "Reason: ");
      browser.waitForText("partitions", "Showing 100 of 270.");
      String loss = readLoss(browser);
      browser.saveScreenshot("dashboard-broker-down");

      // The restarted controller replays the fencing, and takes its time and reason from the
      // others.
      cluster.getProcesses().spawnNodes(List.of(cluster.getNode(standbyIds[1])));
      Clients.waitUntil(
          "it is ready", () -> NodeHttp.fetchReadinessStatus(cluster, standbyIds[1]) == 200);
      browser.openPage(cluster.getDirectory().readHttpUrl(standbyIds[1]));
      browser.waitForText("failovers", loss);

      cluster.killNode(activeId);
      cluster.killNode(standbyIds[1]);
      cluster.killNode(2);
      browser.openPage(cluster.getDirectory().readHttpUrl(standbyIds[0]));
      browser.waitForText("status", "knows no active controller");
      browser.waitForText("status", "1 broker without heartbeats, but not fenced: 2.");
      browser.waitForText("totals", "Not writable270");
      browser.waitForText("totals", "Under-replicated270");
      assertThat(browser.countElements("#brokers .healthy, #quorum .standby, #quorum .active"))
          .isZero();
      assertThat(browser.readText("failovers")).contains("Reason: ");
      browser.saveScreenshot("dashboard-no-quorum");

      cluster.getProcesses().signalNodes(List.of(cluster.getNode(standbyIds[0])), Signal.STOP);
      browser.waitForText("status", "does not answer");
      assertThat(browser.countElements("main.stale")).isEqualTo(1);
      browser.saveScreenshot("dashboard-frozen");
    }
  }

  @Test
  void keepsDeadBrokerUnreachableWhileControllerRestartsWithoutQuorum() throws Exception {
    try (TemporaryCluster cluster = TemporaryCluster.start(5, 1, Map.of())) {
      int observerId = Topology.FIRST_CONTROLLER_ID;
      for (int id = observerId + 1; id < observerId + 5; id++) {
        cluster.killNode(id);
      }
      cluster.killNode(1);
      Clients.waitUntil(
          "the broker is unreachable",
          () -> !fetchView(cluster, observerId).at("/health/brokers/0/isReachable").asBoolean());
      cluster.getProcesses().spawnNodes(List.of(cluster.getNode(observerId + 1)));
      Set<Long> reportTimes = new HashSet<>();
      Clients.waitUntil(
          "the restarted controller has reported five times",
          () -> {
            JsonNode view = fetchView(cluster, observerId);
            assertThat(view.at("/health/brokers/0/isReachable").asBoolean(true)).isFalse();
            if (view.at("/controllers/1/metadataOffset").isNumber()) {
              reportTimes.add(view.at("/controllers/1/lastContactMillis").asLong());
            }
            return reportTimes.size() == 5;
          });
    }
  }

  private static JsonNode fetchView(TemporaryCluster cluster, int controllerId) throws Exception {
    return new ObjectMapper()
        .readTree(NodeHttp.fetchText(cluster, controllerId, "/dashboard.json?lag=false"));
  }

  /** Returns the time, the title and the reason of broker 3's loss. */
  private static String readLoss(DashboardBrowser browser) {
    return (String)
        browser.driver.executeScript(
            """
            const loss = [...document.querySelectorAll("article")].find((row) => row.textContent.includes("Broker 3"));
            return loss.children[0].textContent + loss.children[1].textContent;
            """);
  }
}
