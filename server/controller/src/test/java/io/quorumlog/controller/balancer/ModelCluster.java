package io.quorumlog.controller.balancer;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.config.Settings;
import io.quorumlog.controller.admin.AdminFixture;
import io.quorumlog.controller.placement.Cells;
import io.quorumlog.controller.placement.PlacementConfig;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.ClusterImage;
import io.quorumlog.metadata.MetadataRecord;
import io.quorumlog.metadata.MetadataRecord.ChangeReplicas;
import io.quorumlog.metadata.MetadataRecord.PartitionChange;
import io.quorumlog.protocol.admin.AdminRequest;
import io.quorumlog.protocol.load.LoadReport;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.common.protocol.Errors;

/**
 * The production balancer, placement and metadata image, with modeled brokers: they report a {@link
 * SyntheticLoad}, and each move completes two seconds after its start.
 */
final class ModelCluster {
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  final AdminFixture admin = new AdminFixture(Map.of("max.partitions.per.request", "100000"));
  final SyntheticLoad load;
  final Set<Integer> lateBrokerIds = new HashSet<>();
  int elapsedSeconds;
  int lastMoveSeconds;
  long startedCount;
  long copiedReplicaCount;
  int sampleCount;
  long lastPlanAllocatedBytes;

  private final ArrayDeque<List<QueuedMove>> runningMoves =
      new ArrayDeque<>(List.of(List.of(), List.of()));
  private long planCpuNanos;
  private Balancer balancer = createBalancer();

  /** Consecutive brokers share a host, and the racks take the hosts in turn. */
  ModelCluster(long seed, int brokerCount, int hostCount, int rackCount) {
    load = new SyntheticLoad(seed);
    for (int brokerId = 0; brokerId < brokerCount; brokerId++) {
      int hostIndex = brokerId * hostCount / brokerCount;
      admin.addBroker("rack" + hostIndex % rackCount, "host" + hostIndex);
    }
    admin.createInternalTopics();
  }

  /** Creates each topic in a request of its own, in random order, so that no hint applies. */
  void createTopicsOneByOne() {
    load.topics.stream()
        .sorted(Comparator.comparing(topic -> topic.name))
        .forEach(topic -> admin.createTopic(topic.name, topic.recordRates.length, 3));
  }

  /** Creates the topics of each application in one request. */
  void createTopicsByApplication() {
    load.topics.stream()
        .collect(
            Collectors.groupingBy(
                topic -> topic.application,
                TreeMap::new,
                Collectors.mapping(
                    topic -> admin.describeTopic(topic.name, topic.recordRates.length, 3),
                    Collectors.toList())))
        .values()
        .forEach(
            topics ->
                assertThat(admin.sendForErrors(new AdminRequest.CreateTopics(topics, false, "")))
                    .containsOnly(Errors.NONE));
  }

  /** Creates the layout of release 0.1.0: a leader for each partition, and no cells. */
  void createWideTopics() {
    var old =
        new AdminFixture(
            Map.of(
                "replica.placement.cell.size",
                "1000",
                "replica.placement.topic.leader.count",
                "1000",
                "replica.placement.peer.count",
                "8"));
    getImage()
        .getBrokers()
        .forEach(broker -> old.addBroker(broker.rack(), broker.internalEndpoint().host()));
    old.createInternalTopics();
    load.topics.forEach(topic -> old.createTopic(topic.name, topic.recordRates.length, 3));
    admin.image = old.image;
  }

  void failOverController() {
    balancer = createBalancer();
  }

  void runForSeconds(int durationSeconds) {
    for (int endSeconds = elapsedSeconds + durationSeconds;
        elapsedSeconds < endSeconds;
        elapsedSeconds++) {
      long nowNanos = elapsedSeconds * SECOND_NANOS;
      if (elapsedSeconds % SyntheticLoad.INTERVAL_SECONDS == 0) {
        if (balancer.needsCellRecords(getImage())) {
          admin.applyRecords(Cells.planRecords(getImage(), Cells.listLocations(getImage(), 12)));
        }
        List<LoadReport> reports = load.createReports(getImage());
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        planCpuNanos -= threads.getCurrentThreadCpuTime();
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        balancer.planMoves(
            getImage(),
            () -> {
              sampleCount++;
              return reports;
            },
            nowNanos,
            1000L * elapsedSeconds);
        lastPlanAllocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
        planCpuNanos += threads.getCurrentThreadCpuTime();
      }
      List<QueuedMove> moves =
          balancer.pollMoves(getImage(), lateBrokerIds, nowNanos, SECOND_NANOS);
      admin.startMoves(moves);
      for (QueuedMove queued : moves) {
        startedCount++;
        copiedReplicaCount += queued.move().listReceiverIds().length;
        lastMoveSeconds = elapsedSeconds;
      }
      runningMoves.add(moves);
      completeMoves(runningMoves.remove());
    }
  }

  ClusterImage getImage() {
    return admin.image;
  }

  BalancerStatus getStatus() {
    return balancer.getStatus();
  }

  int getCell(int brokerId) {
    return getImage().getBrokerConfigs().getValue(brokerId, BrokerConfigs.CELL);
  }

  Set<Integer> listLeaders(SyntheticLoad.Topic topic) {
    return SyntheticLoad.groupByLeader(getImage().getTopic(topic.name)).keySet();
  }

  /** Returns the number of brokers that lead a topic of each application. */
  IntSummaryStatistics countLeadersPerApplication() {
    return load.topics.stream()
        .collect(
            Collectors.groupingBy(
                topic -> topic.application,
                Collectors.flatMapping(topic -> listLeaders(topic).stream(), Collectors.toSet())))
        .values()
        .stream()
        .mapToInt(Set::size)
        .summaryStatistics();
  }

  /** Returns the batch rate of the busiest broker, as a multiple of the mean of all brokers. */
  double computeImbalance() {
    DoubleSummaryStatistics rates =
        load.computeBatchRates(getImage()).values().stream()
            .mapToDouble(Double::doubleValue)
            .summaryStatistics();
    return rates.getMax() * getImage().getBrokers().size() / rates.getSum();
  }

  /** Returns the figures that journal/cells-and-balancer.md quotes. */
  String describeLayout() {
    return "at %d s: last move at %d s, %d moves, %d copies, %.0f requests/s, %.1f leaders per topic, %.1f (at most %d) per application, imbalance %.2f, %s %s, %d ms per plan"
        .formatted(
            elapsedSeconds,
            lastMoveSeconds,
            startedCount,
            copiedReplicaCount,
            load.computeRequestRate(getImage()),
            load.topics.stream()
                .mapToInt(topic -> listLeaders(topic).size())
                .average()
                .orElseThrow(),
            countLeadersPerApplication().getAverage(),
            countLeadersPerApplication().getMax(),
            computeImbalance(),
            getStatus().state(),
            getStatus().movedPartitionCounts(),
            planCpuNanos
                * SyntheticLoad.INTERVAL_SECONDS
                / Math.max(1, elapsedSeconds)
                / 1_000_000);
  }

  private void completeMoves(List<QueuedMove> moves) {
    List<MetadataRecord> records = new ArrayList<>();
    for (QueuedMove queued : moves) {
      int[] target = getImage().getPartition(queued.partitionId()).getTargetReplicas();
      if (Arrays.equals(target, queued.move().replicas())) {
        records.add(
            new ChangeReplicas(
                queued.partitionId().topicId(),
                target,
                null,
                new PartitionChange(
                    queued.move().partitionIndex(),
                    target[0],
                    true,
                    (1 << target.length) - 1,
                    0,
                    0)));
      }
    }
    admin.applyRecords(records);
  }

  private Balancer createBalancer() {
    return new Balancer(new Settings(Map.of()), PlacementConfig.DEFAULT, admin.heaps);
  }
}
