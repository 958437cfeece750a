package io.quorumlog.controller.balancer;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.controller.admin.AdminFixture;
import io.quorumlog.controller.placement.PlannedChange;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.PartitionState;
import io.quorumlog.metadata.TopicImage;
import java.util.Arrays;
import java.util.Comparator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each broker has the design size's load: 500 partitions and 5,200 records per second. */
class BalancerConvergenceTest {
  private static final int TIMEOUT_SECONDS = 600;

  /** A topic that a relief has displaced on the way may return only after a pause of 600 s. */
  private static final int MIXED_TIMEOUT_SECONDS = 1200;

  private static final double RECORD_RATE_PER_TOPIC = 520;

  @ParameterizedTest
  @CsvSource({
    // seed, brokers, hosts, racks, applications
    "1, 48, 8, 3, 4",
    "3, 48, 8, 4, 5",
    "5, 400, 64, 8, 32"
  })
  void gathersRandomlyPlacedTopicsAndThenStaysStill(
      long seed, int brokerCount, int hostCount, int rackCount, int applicationCount) {
    ModelCluster cluster =
        createKeyedCluster(seed, brokerCount, hostCount, rackCount, applicationCount);
    cluster.createTopicsOneByOne();

    runUntilStill(cluster, "one by one", TIMEOUT_SECONDS);

    ModelCluster hinted =
        createKeyedCluster(seed, brokerCount, hostCount, rackCount, applicationCount);
    hinted.createTopicsByApplication();
    assertThat(cluster.load.computeRequestRate(cluster.getImage()))
        .isLessThan(1.05 * hinted.load.computeRequestRate(hinted.getImage()));
    assertThat(cluster.countLeadersPerApplication().getAverage())
        .isLessThanOrEqualTo(1.25 * brokerCount / applicationCount);
    assertThat(cluster.copiedReplicaCount).isLessThan((long) (1.05 * 1500 * brokerCount));
    assertSoundLayout(cluster);
  }

  @ParameterizedTest
  @CsvSource({"1, 48, 8, 3, 4", "3, 12, 12, 3, 1"})
  void narrowsTheTopicsOfAClusterWithoutCells(
      long seed, int brokerCount, int hostCount, int rackCount, int applicationCount) {
    ModelCluster cluster =
        createKeyedCluster(seed, brokerCount, hostCount, rackCount, applicationCount);
    cluster.createWideTopics();

    runUntilStill(cluster, "wide", TIMEOUT_SECONDS);

    assertThat(
            cluster.load.topics.stream()
                .mapToInt(topic -> cluster.listLeaders(topic).size())
                .average()
                .orElseThrow())
        .isLessThan(1.3);
    assertThat(cluster.countLeadersPerApplication().getAverage())
        .isLessThan(1.3 * brokerCount / applicationCount);
    assertThat(cluster.copiedReplicaCount).isLessThan((long) (1.15 * 1500 * brokerCount));
    assertSoundLayout(cluster);
  }

  @ParameterizedTest
  @CsvSource({"2, 48, 8, 8, 4", "3, 400, 64, 8, 32"})
  void hardlyMovesApplicationsThatWereCreatedInTheirCells(
      long seed, int brokerCount, int hostCount, int rackCount, int applicationCount) {
    ModelCluster cluster =
        createKeyedCluster(seed, brokerCount, hostCount, rackCount, applicationCount);
    cluster.createTopicsByApplication();
    printLayout("by application", cluster);

    cluster.runForSeconds(150);

    printLayout("by application", cluster);
    assertThat(cluster.startedCount).isLessThan(cluster.getImage().getPartitionCount() / 50);
    assertThat(cluster.lastMoveSeconds).isLessThan(60);
  }

  @ParameterizedTest
  @CsvSource({"2, 48, 8, 10, 3", "3, 48, 8, 2.33, 1", "5, 400, 64, 2.33, 1"})
  void settlesUnderAMixedLoadAndSpreadsATopicThatTurnsHot(
      long seed, int brokerCount, int hostCount, double topicsPerBroker, int sizeSkew) {
    var cluster = new ModelCluster(seed, brokerCount, hostCount, 4);
    int[] sizes = {30, 1, 6, 2, 1, 5, 3, 12, 20};
    for (int application = 0, remainingCount = brokerCount; remainingCount > 0; application++) {
      int size = Math.min(remainingCount, sizes[application % sizes.length]);
      cluster.load.addMixedApplication(
          application,
          (int) Math.round(topicsPerBroker * size),
          10 * size * RECORD_RATE_PER_TOPIC,
          sizeSkew);
      remainingCount -= size;
    }
    cluster.load.addCrossTraffic();
    cluster.createTopicsByApplication();
    runUntilStill(cluster, "mixed", MIXED_TIMEOUT_SECONDS);
    assertThat(cluster.computeImbalance()).isLessThan(1.6);

    SyntheticLoad.Topic hot =
        cluster.load.topics.stream()
            .filter(topic -> topic.recordRates.length >= 50)
            .min(Comparator.comparingDouble(topic -> Math.abs(topic.sumRates() - 4000)))
            .orElseThrow();
    Arrays.setAll(hot.recordRates, index -> 20 * hot.recordRates[index]);
    double hotImbalance = cluster.computeImbalance();
    printLayout("hot topic", cluster);
    cluster.runForSeconds(55);
    printLayout("hot topic on %d leaders".formatted(cluster.listLeaders(hot).size()), cluster);

    assertThat(hotImbalance).isGreaterThan(1.6);
    assertThat(cluster.computeImbalance()).isLessThan(1.6);
    runUntilStill(cluster, "after the hot topic", MIXED_TIMEOUT_SECONDS);
    assertSoundLayout(cluster);
  }

  @ParameterizedTest
  @CsvSource({"4, false", "40, true"})
  void gathersSmallApplicationsOnlyIfTheClusterGains(int applicationCount, boolean isGathered) {
    var cluster = new ModelCluster(1, 48, 8, 4);
    for (int application = 0; application < 120; application++) {
      cluster.load.addKeyedApplication(application, 4, 4 * RECORD_RATE_PER_TOPIC);
    }
    for (SyntheticLoad.Topic topic : cluster.load.topics) {
      topic.writerShares.clear();
      topic.writerShares.put(
          topic.application < applicationCount ? "shared-" + topic.application : topic.name, 1.0);
    }
    cluster.createTopicsOneByOne();

    cluster.runForSeconds(120);

    assertThat(
            cluster
                .getStatus()
                .movedPartitionCounts()
                .containsKey(PlannedChange.Reason.SHARED_CLIENTS))
        .isEqualTo(isGathered);
  }

  @Test
  void movesNothingForProducersThatWriteEverything() {
    var cluster = new ModelCluster(1, 48, 8, 4);
    cluster.load.addKeyedApplication(0, 480, 480 * RECORD_RATE_PER_TOPIC);
    cluster.createTopicsOneByOne();

    runUntilStill(cluster, "scattered", TIMEOUT_SECONDS);

    assertThat(cluster.getStatus().movedPartitionCounts())
        .doesNotContainKey(PlannedChange.Reason.SHARED_CLIENTS);
  }

  @Test
  void convergesAcrossControllerFailoversAndIgnoresTheDailyCycle() {
    ModelCluster cluster = createKeyedCluster(6, 48, 8, 4, 4);
    cluster.createTopicsOneByOne();
    for (int count = 0; count < 6; count++) {
      cluster.runForSeconds(43);
      cluster.failOverController();
    }
    runUntilStill(cluster, "failovers", TIMEOUT_SECONDS);
    assertThat(cluster.countLeadersPerApplication().getAverage()).isLessThan(15);
    assertThat(cluster.copiedReplicaCount).isLessThan(72_000);

    long startedCount = cluster.startedCount;
    for (double rateFactor : new double[] {0.5, 0.1, 0.01, 0.5, 1}) {
      cluster.load.rateFactor = rateFactor;
      cluster.runForSeconds(120);
    }

    printLayout("daily cycle", cluster);
    assertThat(cluster.startedCount - startedCount).isLessThan(100);
  }

  static ModelCluster createKeyedCluster(
      long seed, int brokerCount, int hostCount, int rackCount, int applicationCount) {
    var cluster = new ModelCluster(seed, brokerCount, hostCount, rackCount);
    int topicCount = 10 * brokerCount / applicationCount;
    for (int application = 0; application < applicationCount; application++) {
      cluster.load.addKeyedApplication(application, topicCount, topicCount * RECORD_RATE_PER_TOPIC);
    }
    return cluster;
  }

  /** Requires the last move within {@code timeoutSeconds}, and then a period without one. */
  private static void runUntilStill(ModelCluster cluster, String label, int timeoutSeconds) {
    int startSeconds = cluster.elapsedSeconds;
    int stillSeconds = cluster.getImage().getBrokers().size() > 100 ? 90 : 300;
    printLayout(label, cluster);
    while (cluster.elapsedSeconds < Math.max(startSeconds, cluster.lastMoveSeconds) + stillSeconds
        && cluster.lastMoveSeconds - startSeconds < timeoutSeconds) {
      cluster.runForSeconds(30);
    }
    printLayout(label, cluster);
    assertThat(cluster.lastMoveSeconds - startSeconds)
        .as("%s", cluster.getStatus().recentChanges().stream().limit(4).toList())
        .isLessThan(timeoutSeconds);
  }

  private static void assertSoundLayout(ModelCluster cluster) {
    ClusterImage image = cluster.getImage();
    assertThat(cluster.computeImbalance()).isLessThan(1.6);
    for (TopicImage topic : image.getTopics()) {
      for (PartitionState state : AdminFixture.listPartitions(topic)) {
        assertThat(
                Arrays.stream(state.replicas())
                    .mapToObj(id -> image.getBroker(id).rack())
                    .distinct()
                    .count())
            .isEqualTo(3);
        assertThat(Arrays.stream(state.replicas()).map(cluster::getCell).distinct().count())
            .as("cells of %s", topic.getName())
            .isEqualTo(1);
      }
    }
    assertThat(SyntheticLoad.groupByLeader(image.getTopic(TopicImage.OFFSETS_TOPIC_NAME)))
        .hasSize(image.getBrokers().size());
  }

  private static void printLayout(String label, ModelCluster cluster) {
    System.out.println(label + ", " + cluster.describeLayout());
  }
}
