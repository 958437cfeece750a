package io.quorumlog.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorumlog.common.Endpoint;
import io.quorumlog.metadata.BrokerConfigs;
import io.quorumlog.metadata.BrokerRegistration;
import io.quorumlog.metadata.ClusterImages;
import io.quorumlog.metadata.MetadataRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class MovePlannerTest {
  private static final double TOLERANCE = 0.1;
  private static final int TOPIC_SIZE = 50;

  @Test
  void fillsOneNewBrokerOfManyFromFewPeers() {
    List<BrokerLocation> brokers = createBrokers(396, 3);
    List<int[]> before = placePartitions(brokers, 198_000);
    brokers = addBrokers(brokers, 397, 3);

    List<int[]> after = rebalance(brokers, before);

    assertBalanced(brokers, after);
    assertRacksDiffer(after, 3);
    assertThat(countCopies(before, after))
        .isEqualTo(PlacementLoad.countPartitions(after).getReplicaCount(396));
    assertThat(countMostPeers(after)).isLessThanOrEqualTo(24);
    assertThat(rebalance(brokers, after)).containsExactlyElementsOf(after);
  }

  @Test
  void copiesLittleMoreThanTheNewBrokersHoldWhenTheClusterDoubles() {
    List<BrokerLocation> brokers = createBrokers(200, 3);
    List<int[]> before = placePartitions(brokers, 200_000);
    brokers = addBrokers(brokers, 400, 3);

    List<int[]> after = rebalance(brokers, before);

    assertBalanced(brokers, after);
    assertRacksDiffer(after, 3);
    assertThat(countCopies(before, after)).isLessThanOrEqualTo(306_000);
    assertWithinCells(brokers, after);
    assertThat(countMostPeers(after)).isLessThanOrEqualTo(24);
  }

  @Test
  void drainsOnlyTheGivenBroker() {
    List<BrokerLocation> brokers = createBrokers(400, 3);
    List<int[]> before = placePartitions(brokers, 200_000);
    brokers.set(7, new BrokerLocation(7, "rack-1", "host-7", brokers.get(7).cell(), false));
    List<int[]> after = drainBroker(brokers, before, 7);
    assertThat(PlacementLoad.countPartitions(after).getReplicaCount(7)).isZero();
    assertThat(countCopies(before, after))
        .isEqualTo(PlacementLoad.countPartitions(before).getReplicaCount(7));
    assertRacksDiffer(after, 3);
    assertWithinCells(brokers, after);
    PlacementLoad load = PlacementLoad.countPartitions(after);
    List<Integer> successorCounts =
        brokers.stream()
            .filter(
                broker ->
                    broker.active()
                        && broker.cell() == brokers.get(7).cell()
                        && broker.rack().equals("rack-1"))
            .map(broker -> load.getReplicaCount(broker.brokerId()))
            .toList();
    assertThat((double) Collections.max(successorCounts))
        .isLessThan((1 + TOLERANCE) * Collections.min(successorCounts));
    assertThat(countMostPeers(after)).isLessThanOrEqualTo(16);
  }

  @Test
  void keepsReplicasThatHaveNowhereToGo() {
    List<BrokerLocation> brokers = createBrokers(3, 3);
    List<int[]> before = placePartitions(brokers, 10);
    brokers.set(0, new BrokerLocation(0, "rack-0", "host-0", 0, false));
    assertThat(drainBroker(brokers, before, 0)).containsExactlyElementsOf(before);
  }

  @Test
  void separatesReplicasThatShareARack() {
    List<BrokerLocation> brokers = createBrokers(6, 3);

    List<int[]> after = rebalance(brokers, Collections.nCopies(60, new int[] {0, 3, 1}));

    assertRacksDiffer(after, 3);
    assertBalanced(brokers, after);
  }

  @Test
  void balancesLeadersWithoutCopyingWhenAllBrokersHoldAllPartitions() {
    List<BrokerLocation> brokers = createBrokers(3, 3);
    List<int[]> before = Collections.nCopies(30, new int[] {0, 1, 2});

    List<int[]> after = rebalance(brokers, before);

    assertThat(countCopies(before, after)).isZero();
    assertBalanced(brokers, after);
  }

  @Test
  void reachesBalanceAndKeepsRacksInSmallClustersOfAnyShape() {
    for (int rackCount : new int[] {1, 3, 4}) {
      for (int oldCount = 4; oldCount < 12; oldCount++) {
        for (int newCount = oldCount + 1; newCount < oldCount + 6; newCount++) {
          List<BrokerLocation> brokers = createBrokers(newCount, rackCount);
          List<int[]> after =
              rebalance(brokers, placePartitions(createBrokers(oldCount, rackCount), 300));

          assertRacksDiffer(after, rackCount);
          assertBalanced(brokers, after);
        }
      }
    }
  }

  @Test
  void balancesLeadersOfMixedReplicationFactors() {
    for (int oldCount = 3; oldCount < 12; oldCount++) {
      for (int singleCount = 50; singleCount <= 300; singleCount += 50) {
        List<int[]> before = new ArrayList<>(placePartitions(createBrokers(oldCount, 1), 200));
        for (int index = 0; index < singleCount; index++) {
          before.add(new int[] {index % oldCount});
        }
        for (int newCount = oldCount + 1; newCount < oldCount + 4; newCount++) {
          List<BrokerLocation> brokers = createBrokers(newCount, 1);
          List<int[]> after = rebalance(brokers, before);
          assertSharesWithin(brokers, after, TOLERANCE);
          assertThat(rebalance(brokers, after)).containsExactlyElementsOf(after);
        }
      }
    }
  }

  @Test
  void balancesCellsWhoseTopicsAreLargerThanTheExcess() {
    List<BrokerLocation> brokers = createTwoCells();
    List<int[]> before = new ArrayList<>(Collections.nCopies(100, new int[] {0, 1, 2}));
    before.addAll(Collections.nCopies(50, new int[] {3, 4, 5}));
    assertSharesWithin(brokers, rebalance(brokers, before), TOLERANCE);
  }

  @Test
  void doesNotOverfillEmptyCellWithWholeTopics() {
    List<BrokerLocation> brokers = createTwoCells();
    List<TopicModel> topics = new ArrayList<>();
    for (int partitionCount : List.of(3, 50, 50, 50)) {
      topics.add(
          new TopicModel(
              "topic-" + topics.size(),
              Collections.nCopies(partitionCount, new int[] {0, 1, 2}).toArray(int[][]::new),
              PartitionRates.createIdle(partitionCount),
              /* isPinned= */ false));
    }
    var model = new ClusterModel(PlacementConfig.DEFAULT, brokers, topics);

    new MovePlanner(model).rebalanceBrokers(TOLERANCE);

    assertBalanced(brokers, model.listAssignments());
  }

  @Test
  void waitsForSpaceReportOfOnlyReceiverInRack() {
    List<BrokerLocation> brokers = new ArrayList<>();
    for (int id = 0; id < 6; id++) {
      brokers.add(new BrokerLocation(id, "rack-" + id % 3, "host-" + id, 0, id != 0));
    }
    List<int[]> before = List.of(new int[] {0, 1, 2});
    CopySpace space =
        new CopySpace() {
          @Override
          public long getSizeBytes(int partitionIndex) {
            return 1;
          }

          @Override
          public long getAvailableBytes(int brokerId) {
            return brokerId == 3 ? UNKNOWN_BYTES : 100;
          }
        };
    var transfers =
        CopysetTransfers.createForDraining(
            brokers, before, PlacementLoad.countPartitions(before), space, TOLERANCE);

    transfers.drainBroker(0);

    assertThat(transfers.getAssignments().getFirst()).containsExactly(0, 1, 2);
  }

  @Test
  void balancesCellsWithDifferentReplicationFactors() {
    List<BrokerLocation> brokers = createTwoCells();
    List<int[]> before = new ArrayList<>(Collections.nCopies(300, new int[] {0, 1, 2}));
    for (int index = 0; index < 300; index++) {
      before.add(new int[] {3 + index % 3});
    }
    assertSharesWithin(brokers, rebalance(brokers, before), 2 * TOLERANCE);
  }

  @Test
  void separatesBothRacksAndHostsWhereEachHostHasTwoRacks() {
    List<BrokerLocation> brokers = createTwoBrokersPerHost(6, 3);
    assertThat(placePartitions(brokers, 60))
        .allMatch(replicas -> Arrays.stream(replicas).map(id -> id / 2).distinct().count() == 3);
  }

  @Test
  void movesReplicasOffFullBrokersAndNoneOntoThem() {
    List<BrokerLocation> brokers = createBrokers(7, 3);
    ClusterModel model = createModel(brokers, Collections.nCopies(60, new int[] {0, 1, 2}));
    List.of(0, 1, 2, 6).forEach(model::refuseCopies);

    new MovePlanner(model).rebalanceBrokers(TOLERANCE);

    PlacementLoad load = PlacementLoad.countPartitions(model.listAssignments());
    assertThat(load.getReplicaCount(6)).isZero();
    assertNear(load.getReplicaCount(3), 20, brokers.get(3));
    assertNear(load.getReplicaCount(4), 30, brokers.get(4));
    assertNear(load.getReplicaCount(5), 30, brokers.get(5));
  }

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void plansNoMoveOnItsOwnResultForRandomLayouts() {
    for (int seed = 0; seed < 600; seed++) {
      var random = new Random(seed);
      int rackCount = random.nextInt(1, 5);
      int cellSize = random.nextInt(3, 7);
      int cellCount = random.nextInt(1, 5);
      int brokersPerHost = random.nextInt(1, 3);
      List<BrokerLocation> brokers =
          IntStream.range(0, cellSize * cellCount)
              .mapToObj(
                  id ->
                      new BrokerLocation(
                          id,
                          "rack-" + id % rackCount,
                          "host-" + id / brokersPerHost,
                          id / cellSize,
                          true))
              .toList();
      List<int[]> before = new ArrayList<>();
      for (int topicCount = random.nextInt(1, 7); topicCount > 0; topicCount--) {
        int factor = random.nextInt(1, 4);
        int firstId = cellSize * random.nextInt(cellCount);
        for (int index = 0; index < TOPIC_SIZE; index++) {
          before.add(random.ints(firstId, firstId + cellSize).distinct().limit(factor).toArray());
        }
      }

      List<int[]> after = rebalance(brokers, before);

      assertThat(rebalance(brokers, after)).as("seed %d", seed).containsExactlyElementsOf(after);
    }
  }

  @Test
  void fillsEmptyBrokersThatOnlyAWholeCopysetCanMoveTo() {
    List<BrokerLocation> brokers = createTwoBrokersPerHost(6, 3);

    List<int[]> after = rebalance(brokers, Collections.nCopies(TOPIC_SIZE, new int[] {0, 2, 4}));

    assertSeparatedAndWithinTolerance(brokers, after);
  }

  @Test
  void balancesLeadersOfMixedReplicationFactorsWhereEachHostHasTwoRacks() {
    List<BrokerLocation> brokers = createTwoBrokersPerHost(4, 2);
    List<int[]> before = new ArrayList<>(Collections.nCopies(2 * TOPIC_SIZE, new int[] {0}));
    before.addAll(Collections.nCopies(TOPIC_SIZE, new int[] {1, 2}));

    assertSeparatedAndWithinTolerance(brokers, rebalance(brokers, before));
  }

  @Test
  void describesBrokerAndCellThatStayOutsideTolerance() {
    ClusterModel model = createModel(createTwoCells(), Collections.nCopies(60, new int[] {0}));
    List.of(2, 3, 4, 5).forEach(model::refuseCopies);
    var planner = new MovePlanner(model);

    planner.rebalanceBrokers(TOLERANCE);

    assertThat(planner.describeImbalances(TOLERANCE))
        .contains(
            "broker 2 has 0 replicas and 0 leaders, for a share of 20 and 20",
            "the average broker of cell 1 has 0 replicas and 0 leaders, for a share of 10 and 10");
  }

  /** The layouts of the tests with two racks per host need no further move. */
  @Test
  void keepsBalancedLayoutsWhereEachHostHasTwoRacks() {
    List<int[]> uniformLayout = new ArrayList<>();
    List<int[]> mixedLayout = new ArrayList<>();
    for (int index = 0; index < 2 * TOPIC_SIZE; index++) {
      mixedLayout.add(new int[] {index % 4});
    }
    for (int index = 0; index < TOPIC_SIZE; index++) {
      uniformLayout.add(new int[] {index % 6, (index + 2) % 6, (index + 4) % 6});
      mixedLayout.add(new int[] {index % 4, 3 - index % 4});
    }

    assertBalancedLayoutIsKept(createTwoBrokersPerHost(6, 3), uniformLayout);
    assertBalancedLayoutIsKept(createTwoBrokersPerHost(4, 2), mixedLayout);
  }

  private static void assertBalancedLayoutIsKept(
      List<BrokerLocation> brokers, List<int[]> assignments) {
    assertSeparatedAndWithinTolerance(brokers, assignments);
    assertThat(rebalance(brokers, assignments)).containsExactlyElementsOf(assignments);
  }

  private static void assertSeparatedAndWithinTolerance(
      List<BrokerLocation> brokers, List<int[]> assignments) {
    for (int[] replicas : assignments) {
      List<BrokerLocation> locations = Arrays.stream(replicas).mapToObj(brokers::get).toList();
      assertThat(locations).extracting(BrokerLocation::rack).doesNotHaveDuplicates();
      assertThat(locations).extracting(BrokerLocation::host).doesNotHaveDuplicates();
    }
    assertSharesWithin(brokers, assignments, TOLERANCE);
    assertThat(new MovePlanner(createModel(brokers, assignments)).describeImbalances(TOLERANCE))
        .isEmpty();
  }

  private static List<BrokerLocation> createTwoBrokersPerHost(int brokerCount, int rackCount) {
    return IntStream.range(0, brokerCount)
        .mapToObj(id -> new BrokerLocation(id, "rack-" + id % rackCount, "host-" + id / 2, 0, true))
        .toList();
  }

  private static List<BrokerLocation> createTwoCells() {
    List<BrokerLocation> brokers = new ArrayList<>();
    for (int id = 0; id < 6; id++) {
      brokers.add(new BrokerLocation(id, "rack-" + id % 3, "host-" + id, id / 3, true));
    }
    return brokers;
  }

  private static void assertSharesWithin(
      List<BrokerLocation> brokers, List<int[]> assignments, double tolerance) {
    PlacementLoad load = PlacementLoad.countPartitions(assignments);
    double leaderShare = (double) assignments.size() / brokers.size();
    double replicaShare =
        (double) assignments.stream().mapToInt(replicas -> replicas.length).sum() / brokers.size();
    for (BrokerLocation broker : brokers) {
      assertThat(load.getLeaderCount(broker.brokerId()))
          .as("leaders of broker %d of %d", broker.brokerId(), brokers.size())
          .isBetween(
              ReplicaQuotas.computeMinCount(leaderShare, tolerance),
              ReplicaQuotas.computeMaxCount(leaderShare, tolerance));
      assertThat(load.getReplicaCount(broker.brokerId()))
          .as("replicas of broker %d of %d", broker.brokerId(), brokers.size())
          .isBetween(
              ReplicaQuotas.computeMinCount(replicaShare, tolerance),
              ReplicaQuotas.computeMaxCount(replicaShare, tolerance));
    }
  }

  private static List<BrokerLocation> createBrokers(int brokerCount, int rackCount) {
    return addBrokers(List.of(), brokerCount, rackCount);
  }

  private static List<BrokerLocation> addBrokers(
      List<BrokerLocation> existing, int brokerCount, int rackCount) {
    List<BrokerLocation> brokers = new ArrayList<>(existing);
    for (int id = existing.size(); id < brokerCount; id++) {
      brokers.add(
          new BrokerLocation(
              id, "rack-" + id % rackCount, "host-" + id, BrokerConfigs.NO_CELL, true));
    }
    Set<Integer> holderIds =
        existing.stream().map(BrokerLocation::brokerId).collect(Collectors.toSet());
    return new ArrayList<>(Cells.assignCells(brokers, () -> holderIds, 12));
  }

  private static List<int[]> placePartitions(List<BrokerLocation> brokers, int partitionCount) {
    List<MetadataRecord> registrations = new ArrayList<>();
    for (BrokerLocation broker : brokers) {
      var endpoint = new Endpoint(broker.host(), 9092);
      var id = new UUID(0, broker.brokerId());
      registrations.add(
          new MetadataRecord.RegisterBroker(
              new BrokerRegistration(
                  broker.brokerId(),
                  1,
                  id,
                  id,
                  endpoint,
                  endpoint,
                  broker.rack(),
                  BrokerRegistration.State.ACTIVE,
                  0,
                  false)));
    }
    var placer = new ReplicaPlacer(PlacementConfig.DEFAULT);
    var image = ClusterImages.createEmpty().applyRecords(1, registrations).image();
    placer.startRequest(image, partitionCount);
    List<int[]> assignments = new ArrayList<>();
    while (assignments.size() < partitionCount) {
      // A group for each topic spreads them over all cells.
      String name = "topic-" + assignments.size();
      assignments.addAll(
          placer.placePartitions(
              image, new PlacementHints(name, name, ""), Math.min(TOPIC_SIZE, partitionCount), 3));
    }
    return assignments;
  }

  private static ClusterModel createModel(List<BrokerLocation> brokers, List<int[]> assignments) {
    List<TopicModel> topics = new ArrayList<>();
    for (int start = 0; start < assignments.size(); start += TOPIC_SIZE) {
      int[][] replicas =
          assignments
              .subList(start, Math.min(assignments.size(), start + TOPIC_SIZE))
              .toArray(int[][]::new);
      topics.add(
          new TopicModel(
              "topic-" + start,
              replicas,
              PartitionRates.createIdle(replicas.length),
              /* isPinned= */ false));
    }
    return new ClusterModel(PlacementConfig.DEFAULT, brokers, topics);
  }

  private static List<int[]> rebalance(List<BrokerLocation> brokers, List<int[]> assignments) {
    ClusterModel model = createModel(brokers, assignments);
    new MovePlanner(model).rebalanceBrokers(TOLERANCE);
    return model.listAssignments();
  }

  private static List<int[]> drainBroker(
      List<BrokerLocation> brokers, List<int[]> assignments, int brokerId) {
    ClusterModel model = createModel(brokers, assignments);
    new MovePlanner(model).drainBrokers(List.of(brokerId), TOLERANCE);
    return model.listAssignments();
  }

  private static void assertWithinCells(List<BrokerLocation> brokers, List<int[]> assignments) {
    assertThat(assignments)
        .allMatch(
            replicas ->
                Arrays.stream(replicas).map(id -> brokers.get(id).cell()).distinct().count() == 1);
  }

  /** Each cell has its share of the partitions, and each broker its share of its cell's. */
  private static void assertBalanced(List<BrokerLocation> brokers, List<int[]> assignments) {
    brokers.stream()
        .collect(Collectors.groupingBy(BrokerLocation::cell))
        .forEach(
            (cell, members) -> {
              List<int[]> partitions =
                  assignments.stream()
                      .filter(replicas -> brokers.get(replicas[0]).cell() == cell)
                      .toList();
              assertNear(
                  partitions.size(),
                  (double) assignments.size() * members.size() / brokers.size(),
                  members.getFirst());
              assertCellBalanced(members, partitions);
            });
  }

  /** With three racks, each rack holds one replica of every partition. */
  private static void assertCellBalanced(List<BrokerLocation> brokers, List<int[]> assignments) {
    PlacementLoad load = PlacementLoad.countPartitions(assignments);
    Map<String, Long> rackSizes =
        brokers.stream()
            .collect(Collectors.groupingBy(BrokerLocation::rack, Collectors.counting()));
    for (BrokerLocation broker : brokers) {
      double equalShare = 3.0 * assignments.size() / brokers.size();
      if (rackSizes.size() == 3) {
        assertNear(
            load.getReplicaCount(broker.brokerId()),
            (double) assignments.size() / rackSizes.get(broker.rack()),
            broker);
      } else if (Collections.max(rackSizes.values()) * equalShare <= assignments.size()
          || rackSizes.size() == 1) {
        assertNear(load.getReplicaCount(broker.brokerId()), equalShare, broker);
      }
      assertNear(load.getLeaderCount(broker.brokerId()), equalShare / 3, broker);
    }
  }

  private static void assertNear(int count, double share, BrokerLocation broker) {
    assertThat((double) count)
        .as("count of %s", broker)
        .isBetween(Math.floor(share * (1 - TOLERANCE)), Math.ceil(share * (1 + TOLERANCE)));
  }

  private static void assertRacksDiffer(List<int[]> assignments, int rackCount) {
    assertThat(assignments)
        .allMatch(
            replicas ->
                Arrays.stream(replicas).distinct().count() == 3
                    && Arrays.stream(replicas).map(id -> id % rackCount).distinct().count()
                        == Math.min(3, rackCount));
  }

  private static long countCopies(List<int[]> before, List<int[]> after) {
    return IntStream.range(0, before.size())
        .mapToLong(
            index ->
                Arrays.stream(after.get(index))
                    .filter(id -> Arrays.stream(before.get(index)).noneMatch(oldId -> oldId == id))
                    .count())
        .sum();
  }

  private static int countMostPeers(List<int[]> assignments) {
    Map<Integer, Set<Integer>> peers = new HashMap<>();
    for (int[] copyset : PlacementLoad.countPartitions(assignments).listCopysets()) {
      Arrays.stream(copyset)
          .forEach(
              id ->
                  Arrays.stream(copyset)
                      .forEach(peers.computeIfAbsent(id, _ -> new HashSet<>())::add));
    }
    return peers.values().stream().mapToInt(Set::size).max().orElseThrow() - 1;
  }
}
