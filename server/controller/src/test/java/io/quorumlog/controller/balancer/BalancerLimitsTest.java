package io.quorumlog.controller.balancer;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.PartitionId;
import io.quorumlog.common.config.Setting;
import io.quorumlog.controller.admin.AdminFixture;
import io.quorumlog.controller.balancer.BalancerStatus.State;
import io.quorumlog.controller.placement.PartitionMove;
import io.quorumlog.controller.placement.PlannedChange;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.TopicImage;
import io.quorumlog.protocol.admin.AdminRequest;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two applications start out scattered over two cells, so the balancer has reason to move. */
class BalancerLimitsTest {
  private final ModelCluster cluster = BalancerConvergenceTest.createKeyedCluster(1, 24, 8, 4, 2);

  @BeforeEach
  void createTopics() {
    cluster.createTopicsOneByOne();
  }

  @Test
  void startsNoMoveWhilePaused() {
    cluster.runForSeconds(25);
    assertThat(cluster.getStatus().waitingMoveCount()).isPositive();
    setClusterDefault(BrokerConfigs.BALANCER_ENABLED, "false");
    cluster.runForSeconds(5);
    ClusterImage paused = cluster.getImage();

    cluster.runForSeconds(60);

    assertThat(cluster.getImage()).isSameAs(paused);
    assertThat(cluster.getStatus().state()).isEqualTo(State.PAUSED);
    setClusterDefault(BrokerConfigs.BALANCER_ENABLED, "true");
    long startedCount = cluster.startedCount;
    cluster.runForSeconds(20);
    assertThat(cluster.startedCount).isGreaterThan(startedCount);
  }

  @Test
  void keepsToTheCopyRate() {
    setClusterDefault(BrokerConfigs.BALANCER_COPY_RATE, Integer.toString(256 << 10));

    cluster.runForSeconds(60);

    assertThat(cluster.getStatus().movedPartitionCounts())
        .doesNotContainKey(PlannedChange.Reason.HOT_BROKER);
    assertThat(cluster.copiedReplicaCount)
        .as("at most one per broker and second")
        .isBetween(24L, 24L * 60);
  }

  @Test
  void limitsRunningMovesOfLateBrokers() {
    cluster.getImage().getBrokers().forEach(broker -> cluster.lateBrokerIds.add(broker.brokerId()));

    // Moves begin once the brokers have had two minutes to compile their code.
    for (int second = 0; second < 180; second++) {
      cluster.runForSeconds(1);
      ClusterImage image = cluster.getImage();
      for (int brokerId : cluster.lateBrokerIds) {
        assertThat(
                image.listPartitionsOfBroker(brokerId).stream()
                    .filter(partitionId -> image.getPartition(partitionId).reassignment() != null)
                    .count())
            .as("running moves of broker %d", brokerId)
            .isLessThanOrEqualTo(4);
      }
    }

    assertThat(cluster.copiedReplicaCount).isPositive();
  }

  @Test
  void addsNoCopiesToOverloadOfColdCluster() {
    cluster.getImage().getBrokers().forEach(broker -> cluster.lateBrokerIds.add(broker.brokerId()));

    cluster.runForSeconds(60);

    assertThat(cluster.copiedReplicaCount).isZero();
  }

  @Test
  void movesNothingInTheFirstMinuteOfLoad() {
    cluster.load.rateFactor = 0.0001;
    cluster.runForSeconds(30);
    long startedCount = cluster.startedCount;
    cluster.load.rateFactor = 1;

    cluster.runForSeconds(60);
    assertThat(cluster.startedCount).isEqualTo(startedCount);
    assertThat(cluster.getStatus().detail()).contains("warming up");

    cluster.runForSeconds(30);
    assertThat(cluster.startedCount).isGreaterThan(startedCount);
  }

  @Test
  void buildsNoModelWhileEveryCellLacksABroker() {
    cluster.runForSeconds(10);
    long planBytes = cluster.lastPlanAllocatedBytes;
    cluster.getImage().getBrokers().stream()
        .filter(broker -> broker.rack().equals("rack0"))
        .toList()
        .forEach(broker -> cluster.admin.fenceBroker(broker.brokerId()));

    cluster.runForSeconds(30);

    assertThat(cluster.lastPlanAllocatedBytes).isLessThan(planBytes / 5);
    assertThat(cluster.getStatus().detail()).contains("is down");
  }

  @Test
  void plansLessOftenForMorePartitions() {
    for (int index = 0; index < 25; index++) {
      cluster.admin.createTopic("idle-" + index, 20_000, 3);
    }
    assertThat(cluster.getImage().getPartitionCount()).isBetween(500_001, 750_000);

    cluster.runForSeconds(6 * SyntheticLoad.INTERVAL_SECONDS);

    assertThat(cluster.sampleCount).isEqualTo(2);
  }

  @Test
  void plansNoCopiesBeyondHeaps() {
    cluster
        .getImage()
        .getBrokers()
        .forEach(broker -> cluster.admin.heaps.recordBroker(broker.brokerId(), 1));

    cluster.runForSeconds(120);

    assertThat(cluster.copiedReplicaCount).isZero();
    assertThat(cluster.getStatus().state()).isNotEqualTo(BalancerStatus.State.MOVING);
  }

  @Test
  void copiesNothingToFullDisks() {
    cluster.load.freeDiskBytes = 10 << 20;

    cluster.runForSeconds(60);

    assertThat(cluster.copiedReplicaCount).isZero();
  }

  @Test
  void copiesNothingToACordonedBrokerAndMovesNoPinnedTopic() {
    cluster.admin.applyRecords(
        List.of(
            new MetadataRecord.SetBrokerConfig(
                5,
                Map.of(
                    BrokerConfigs.CORDONED.key(),
                    "*",
                    BrokerConfigs.CELL.key(),
                    "" + cluster.getCell(5)))));
    List<UUID> pinnedIds =
        cluster.getImage().getTopics().stream().map(TopicImage::getId).limit(40).toList();
    cluster.admin.applyRecords(
        pinnedIds.stream().<MetadataRecord>map(MetadataRecord.PinTopic::new).toList());
    ClusterImage before = cluster.getImage();

    cluster.runForSeconds(120);

    assertThat(cluster.copiedReplicaCount).isPositive();
    assertThat(cluster.getImage().listPartitionsOfBroker(5))
        .isSubsetOf(before.listPartitionsOfBroker(5));
    assertThat(pinnedIds)
        .allMatch(topicId -> cluster.getImage().getTopic(topicId).equals(before.getTopic(topicId)));
  }

  @Test
  void ignoresABurstOfOneInterval() {
    cluster.runForSeconds(400);
    long startedCount = cluster.startedCount;
    double[] rates = cluster.load.topics.getFirst().recordRates;

    Arrays.setAll(rates, index -> rates[index] + 100);
    cluster.runForSeconds(SyntheticLoad.INTERVAL_SECONDS);
    Arrays.setAll(rates, index -> rates[index] - 100);
    cluster.runForSeconds(60);

    assertThat(cluster.startedCount).isEqualTo(startedCount);
  }

  @Test
  void shiftsLoadOffAMachineThatNeedsTwiceTheCpuTime() {
    cluster.runForSeconds(400);
    cluster.load.slowBrokerIds.addAll(List.of(0, 1, 2));
    double previousRate = sumBatchRates(cluster.load.slowBrokerIds);

    cluster.runForSeconds(900);

    assertThat(cluster.getStatus().costFactorsByHost()).containsOnlyKeys("host0");
    assertThat(sumBatchRates(cluster.load.slowBrokerIds) / previousRate).isBetween(0.5, 0.85);
    assertThat(
            cluster.getStatus().recentChanges().stream()
                .filter(
                    change ->
                        change.reason() == PlannedChange.Reason.HOT_BROKER
                            && cluster.load.slowBrokerIds.containsAll(change.previousLeaderIds()))
                .collect(
                    Collectors.groupingBy(
                        BalancerStatus.Change::timeMillis,
                        Collectors.mapping(BalancerStatus.Change::topic, Collectors.toSet())))
                .values())
        .as("the topics that left the machine in each plan")
        .hasSizeGreaterThan(1)
        .allMatch(topics -> topics.size() == 1);
    assertThat(cluster.lastMoveSeconds).isLessThan(400 + 300);
  }

  @Test
  void refusesSettingsAtTheWrongScope() {
    assertThat(
            cluster.admin.sendForErrors(
                new AdminRequest.ConfigureResources(
                    List.of(
                        new AdminRequest.BrokerConfiguration(
                            1,
                            false,
                            List.of(new AdminRequest.ConfigChange("balancer.enable", 0, "false"))),
                        new AdminRequest.BrokerConfiguration(
                            -1,
                            false,
                            List.of(new AdminRequest.ConfigChange("broker.cell", 0, "1")))),
                    false)))
        .containsExactly(Errors.INVALID_REQUEST, Errors.INVALID_REQUEST);
  }

  @Test
  void holdsCopiesDuringAFailureAndThenFinishes() {
    cluster.runForSeconds(30);
    cluster.admin.fenceBroker(3);
    long copiedCount = cluster.copiedReplicaCount;

    cluster.runForSeconds(30);

    assertThat(cluster.copiedReplicaCount).isEqualTo(copiedCount);
    assertThat(cluster.getStatus().waitingMoveCount()).isPositive();
    cluster.admin.applyRecords(
        List.of(new MetadataRecord.ChangeBroker(3, BrokerRegistration.State.ACTIVE, 0, false)));
    cluster.runForSeconds(360);
    assertThat(cluster.countLeadersPerApplication().getAverage()).isLessThan(14);
  }

  @Test
  void dropsAMoveWhosePartitionHasChangedSinceThePlan() {
    TopicImage topic = cluster.getImage().getTopic(cluster.load.topics.getFirst().name);
    int[] replicas = topic.getPartition(0).replicas();
    int[] reversed = {replicas[2], replicas[1], replicas[0]};
    ClusterImage before = cluster.getImage();

    cluster.admin.startMoves(
        List.of(
            new QueuedMove(
                new PartitionId(topic.getId(), 0),
                new PartitionMove(
                    0, reversed, new int[] {replicas[1], replicas[0], replicas[2]}, 0))));
    assertThat(cluster.getImage()).isSameAs(before);

    cluster.admin.startMoves(
        List.of(
            new QueuedMove(
                new PartitionId(topic.getId(), 0), new PartitionMove(0, replicas, reversed, 0))));
    assertThat(
            AdminFixture.listPartitions(cluster.getImage().getTopic(topic.getId()))
                .getFirst()
                .replicas())
        .isEqualTo(reversed);
  }

  private double sumBatchRates(Set<Integer> brokerIds) {
    Map<Integer, Double> rates = cluster.load.computeBatchRates(cluster.getImage());
    return brokerIds.stream().mapToDouble(rates::get).sum();
  }

  private void setClusterDefault(Setting<?> setting, String value) {
    cluster.admin.applyRecords(
        List.of(
            new MetadataRecord.SetBrokerConfig(
                BrokerConfigs.CLUSTER_DEFAULT, Map.of(setting.key(), value))));
  }
}
