package io.quorumlog.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.CatchUpProgress;
import io.quorumlog.common.Endpoint;
import io.quorumlog.controller.balancer.BalancerStatus;
import io.quorumlog.controller.load.LoadSummary;
import io.quorumlog.controller.load.LoadSummary.Rates;
import io.quorumlog.controller.placement.PlannedChange;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.monitoring.dashboard.ClusterHealth;
import io.quorumlog.monitoring.dashboard.ControllerExchange.ControllerStatus;
import io.quorumlog.monitoring.dashboard.DashboardFiles;
import io.quorumlog.monitoring.dashboard.DashboardView;
import io.quorumlog.monitoring.dashboard.PartitionLookup;
import io.quorumlog.monitoring.http.HttpAddress;
import io.quorumlog.monitoring.http.HttpEndpoints;
import io.quorumlog.monitoring.http.RequestHandler;
import io.quorumlog.monitoring.http.Response;
import io.quorumlog.monitoring.lag.ClusterLag;
import io.quorumlog.raft.QuorumDescription;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;

/** The page with synthetic data of the design size, and with the longest legal names. */
class DashboardScaleTest {
  private static final int BROKER_COUNT = 400;
  private static final int TOPIC_COUNT = 4000;
  private static final int FENCED_ID = 77;
  private static final String LONG_NAME = "w".repeat(249);

  @Test
  void staysReadableSortableAndSelectable() throws Exception {
    try (var browser = new DashboardBrowser()) {
      browser.openPage(startServer(createImage()));
      browser.waitForText("groups", "Showing 200 of 24,000.");
      browser.waitForText("topics", "Showing 200 of 4,000.");
      browser.waitForText("copying", "60 min");
      browser.waitForText("balancer", "0, 1, 2 and 47 more → 03.0 GB");
      assertThat(browser.countElements("#brokers .broker")).isEqualTo(BROKER_COUNT);
      assertThat(browser.countElements("#quorum .active")).isEqualTo(1);
      browser.waitForText("status", "unknown role after an election: 9002.");

      browser.driver.findElement(By.cssSelector("#topics th .sort")).click();
      browser.driver.findElement(By.cssSelector("#topics th .sort")).click();
      assertThat(browser.readText("topics")).contains("Records written" + LONG_NAME);
      browser.driver.findElement(By.cssSelector("#topics .link")).click();
      browser.waitForText("lookup", LONG_NAME + "-49");
      assertThat(
              browser.driver.executeScript(
                  """
                  return [document.documentElement, ...document.querySelectorAll("section, .scroll")]
                    .filter((element) => element.scrollWidth > element.clientWidth).map((element) => element.id);
                  """))
          .as("elements that overflow")
          .isEqualTo(List.of());
      browser.saveScreenshot("dashboard-design-size");

      browser.driver.executeScript(
          "getSelection().selectAllChildren(document.querySelector('#quorum td.name'))");
      String source = browser.readText("source");
      Clients.waitUntil("the page is refreshed", () -> !browser.readText("source").equals(source));
      assertThat(browser.driver.executeScript("return getSelection().toString()"))
          .isEqualTo("controller-0:9093");
    }
  }

  @Test
  void findsPartitionsByPartOfNameAndByRisk() throws Exception {
    try (var browser = new DashboardBrowser()) {
      browser.openPage(startServer(createImage()));
      browser.waitForText("down", getName("rack", FENCED_ID % 4));
      browser.driver.findElement(By.id("lookup-query")).sendKeys("PIC-3999");
      browser.waitForText("lookup", "topic-3999-49");
      browser.driver.findElement(By.cssSelector("[data-query='at risk']")).click();
      browser.waitForText("lookup", "Showing 200 of 1,500.");
      browser.driver.findElement(By.id("lookup-export")).click();
      assertThat(browser.driver.getPageSource().split("under_replicated", -1)).hasSize(1501);
    }
  }

  @Test
  void sortsAllMatchesInsteadOfFetchedRows() throws Exception {
    try (var browser = new DashboardBrowser()) {
      browser.openPage(startServer(createImage()));
      browser.waitForText("partitions", "Showing 100 of 1,500.");
      browser.driver.findElement(By.cssSelector("[data-query='at risk']")).click();
      browser.waitForText("lookup", "Showing 200 of 1,500.");
      for (String tableId : List.of("lookup", "partitions")) {
        String lastHeading = tableId.equals("lookup") ? "Hosts" : "ISR";
        browser.driver.findElement(By.cssSelector("#" + tableId + " .sort")).sendKeys(Keys.ENTER);
        browser.waitForText(tableId, lastHeading + "topic-26-49under");
        Clients.waitUntil(
            "the heading shows the order",
            () -> browser.countElements("#" + tableId + " [aria-sort=ascending]") == 1);
        browser.driver.switchTo().activeElement().sendKeys(Keys.ENTER);
        browser.waitForText(tableId, lastHeading + "topic-3677-0under");
      }
      browser.driver.findElement(By.cssSelector("#busy-topics .sort")).click();
      browser.waitForText("busy-topics", "Only the top 20 are sorted.");
    }
  }

  @Test
  void findsPartitionInAnyCaseAndReportsFailedSearch() throws Exception {
    try (var browser = new DashboardBrowser()) {
      browser.openPage(startServer(createImage()));
      browser.driver.findElement(By.id("lookup-query")).sendKeys("Topic-3999-4");
      browser.waitForText("lookup", "Hoststopic-3999-4healthy");
      assertThat(browser.countElements("#lookup tbody tr")).isEqualTo(1);

      browser.driver.executeScript("window.fetch = async () => { throw new Error('refused'); };");
      browser.driver.findElement(By.id("lookup-query")).sendKeys("1");
      browser.waitForText("lookup", "Unknown: the search failed (refused).");
    }
  }

  @Test
  void showsLagOnNarrowScreenAndKeepsItWhileStale() throws Exception {
    try (var browser = new DashboardBrowser()) {
      browser.driver.executeCdpCommand(
          "Emulation.setDeviceMetricsOverride",
          Map.of("width", 400, "height", 800, "deviceScaleFactor", 1, "mobile", true));
      browser.openPage(startServer(createImage()));
      browser.waitForText("groups", "Showing 200 of 24,000.");
      assertThat(
              browser.driver.executeScript(
                  """
                  const groups = document.getElementById("groups");
                  return groups.querySelector("td.number").getBoundingClientRect().right <= groups.getBoundingClientRect().right;
                  """))
          .isEqualTo(true);
      assertThat(
              browser.driver.executeScript(
                  """
                  return [...document.querySelectorAll("td.name, td.name *")]
                      .filter((element) => element.scrollWidth > element.clientWidth).length;
                  """))
          .as("the number of truncated names")
          .isEqualTo(0L);
      browser.saveScreenshot("dashboard-narrow");
      browser.driver.executeScript(
          """
          window.fetch = async (path) => {
            if (path === "lag.json") setTimeout(() => document.body.classList.add("lag-failed"));
            throw new Error("refused");
          };
          """);
      Clients.waitUntil("lag.json fails", () -> browser.countElements(".lag-failed .stale") == 1);
      assertThat(browser.readText("groups")).contains("Showing 200 of 24,000.");
    }
  }

  private static String startServer(ClusterImage image) {
    Map<String, RequestHandler> handlers = new HashMap<>(DashboardFiles.createHandlers());
    handlers.put("/dashboard.json", _ -> Response.ofJson(createView(image)));
    handlers.put(
        "/partitions.json",
        query ->
            Response.ofJson(
                PartitionLookup.findPartitions(
                    image,
                    Set.of(),
                    query.get("query"),
                    query.getOrDefault("sort", ""),
                    query.containsKey("all"))));
    List<ClusterLag.GroupLag> groups =
        createRows(
            24_000,
            index ->
                new ClusterLag.GroupLag(
                    getName("group", index / 3),
                    getName("topic", index % TOPIC_COUNT),
                    24_000 - index,
                    24_000L - index,
                    1,
                    0));
    handlers.put(
        "/lag.json", _ -> Response.ofJson(new ClusterLag(groups, Map.of(), 0, 0, 0, null)));
    List<BalancerStatus.Change> changes =
        createRows(
            50,
            index ->
                new BalancerStatus.Change(
                    0,
                    getName("topic", index),
                    PlannedChange.Reason.SHARED_CLIENTS,
                    "its clients also use " + getName("topic", index),
                    50,
                    createRows(50, brokerId -> brokerId),
                    List.of(index),
                    3_000_000_000L));
    var balancer =
        new BalancerStatus(
            BalancerStatus.State.MOVING,
            "It moves replicas.",
            Map.of(),
            Map.of(),
            40,
            10,
            Map.of(),
            changes);
    handlers.put("/balancer.json", _ -> Response.ofJson(balancer));
    return HttpEndpoints.startServer(
        HttpAddress.parse("127.0.0.1:0"), handlers, HttpEndpoints.Security.OPEN);
  }

  private static DashboardView createView(ClusterImage image) {
    long nowMillis = System.currentTimeMillis();
    var rates = new Rates(5000, 1e6, 10_000, 2e6);
    return new DashboardView(
        9001,
        nowMillis,
        new QuorumDescription(
            7, 9001, nowMillis, 0, List.of(), List.of(), List.of(), List.of(), Map.of()),
        createRows(
            5,
            index ->
                new ControllerStatus(
                    9001 + index,
                    "controller-%d:9093".formatted(index),
                    // The second one's last report predates its replacement.
                    index <= 1,
                    nowMillis,
                    nowMillis)),
        ClusterHealth.examineImage(image, Set.of(FENCED_ID)),
        new LoadSummary(
            new Rates(2e6, 4e8, 4e6, 8e8),
            List.of(),
            createRows(
                BROKER_COUNT,
                index ->
                    new LoadSummary.BrokerRow(
                        index,
                        rates,
                        0.3,
                        index == 5
                            ? new CatchUpProgress(1_800_000_000_000L, 500_000_000)
                            : CatchUpProgress.NONE)),
            TOPIC_COUNT,
            createRows(20, index -> new LoadSummary.TopicRow(getName("topic", index), rates)),
            image.getPartitionCount(),
            createRows(
                20,
                index -> new LoadSummary.PartitionRow(getName("topic", index), 0, index, rates)),
            9000,
            createRows(
                20,
                index ->
                    new LoadSummary.ClientRow(
                        "User:" + getName("user", index),
                        getName("client", index),
                        "10.0.0.1",
                        "",
                        1e6,
                        0))),
        List.of(),
        null);
  }

  private static ClusterImage createImage() {
    List<MetadataRecord> records = new ArrayList<>();
    for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
      var id = new UUID(1, brokerId);
      var endpoint =
          new Endpoint("data-%d.eu-central-1.compute.example.com".formatted(brokerId), 9092);
      records.add(
          new MetadataRecord.RegisterBroker(
              new BrokerRegistration(
                  brokerId,
                  brokerId + 1,
                  id,
                  id,
                  endpoint,
                  endpoint,
                  getName("rack", brokerId % 4),
                  brokerId == FENCED_ID
                      ? BrokerRegistration.State.FENCED
                      : BrokerRegistration.State.ACTIVE,
                  0,
                  false)));
    }
    for (int topicIndex = 0; topicIndex < TOPIC_COUNT; topicIndex++) {
      var topicId = new UUID(2, topicIndex);
      int firstId = topicIndex;
      records.add(new MetadataRecord.CreateTopic(topicId, getName("topic", topicIndex), Map.of()));
      records.add(
          new MetadataRecord.AddPartitions(
              topicId, createRows(50, index -> createPartition(firstId + index))));
    }
    return ClusterImages.createEmpty().applyRecords(1, records).image();
  }

  private static MetadataRecord.NewPartition createPartition(int firstId) {
    int[] replicas = IntStream.range(firstId, firstId + 3).map(id -> id % BROKER_COUNT).toArray();
    int isrMask =
        IntStream.range(0, 3)
            .filter(index -> replicas[index] != FENCED_ID)
            .map(index -> 1 << index)
            .sum();
    return new MetadataRecord.NewPartition(
        replicas, replicas[Integer.numberOfTrailingZeros(isrMask)], isrMask);
  }

  private static String getName(String prefix, int index) {
    return index == 1 ? LONG_NAME : prefix + "-" + index;
  }

  private static <T> List<T> createRows(int rowCount, IntFunction<T> createRow) {
    return IntStream.range(0, rowCount).mapToObj(createRow).toList();
  }
}
