package io.quorumlog.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A rebalance evens out the active brokers, and leaves a cordoned broker unchanged. */
class CordonedRebalanceTest {
  private static final double TOLERANCE = 0.1;

  @ParameterizedTest
  @CsvSource({
    "7, 1, 1, 5, 3, 145",
    "7, 1, 2, 4, 2, 127",
    "8, 3, 2, 5, 2, 148",
    "8, 2, 3, 6, 3, 152",
    // These start within the tolerance, with replicas that share a rack.
    "7, 3, 1, 7, 2, 149",
    "5, 4, 3, 5, 2, 53"
  })
  void balancesLeadersThatReorderingCannotBalance(
      int brokerCount,
      int rackCount,
      int cordonedId,
      int filledBrokerCount,
      int replicationFactor,
      int partitionCount) {
    ClusterModel model =
        createModel(
            createBrokers(brokerCount, brokerCount, rackCount, cordonedId),
            createAssignments(filledBrokerCount, replicationFactor, partitionCount));
    List<int[]> before = model.listAssignments();
    var planner = new MovePlanner(model);

    planner.rebalanceBrokers(TOLERANCE);

    assertThat(planner.describeImbalances(TOLERANCE)).isEmpty();
    List<int[]> after = model.listAssignments();
    for (int index = 0; index < partitionCount; index++) {
      int[] previous = before.get(index);
      int[] replicas = after.get(index);
      assertThat(replicas).hasSize(replicationFactor).doesNotHaveDuplicates();
      assertThat(countRacks(model, replicas)).isGreaterThanOrEqualTo(countRacks(model, previous));
      // Separating replicas that share a rack may move the cordoned one.
      if (countRacks(model, replicas) == countRacks(model, previous)) {
        assertThat(replicas[0] == cordonedId).isEqualTo(previous[0] == cordonedId);
        assertThat(Arrays.stream(replicas).anyMatch(id -> id == cordonedId))
            .isEqualTo(Arrays.stream(previous).anyMatch(id -> id == cordonedId));
      }
    }
    planner.rebalanceBrokers(TOLERANCE);
    assertThat(model.listAssignments()).as("second plan").containsExactlyElementsOf(after);
  }

  /** A move to the second cell can empty a broker of the first, which cannot be refilled. */
  @Test
  void keepsLayoutWithinToleranceIfBrokersRefuseCopies() {
    for (int cordonedId : new int[] {-1, 2}) {
      for (int partitionCount = 24; partitionCount < 100; partitionCount++) {
        ClusterModel model =
            createModel(
                createBrokers(24, 12, 2, cordonedId), createAssignments(24, 1, partitionCount));
        IntStream.rangeClosed(1, 12).forEach(model::refuseCopies);
        var planner = new MovePlanner(model);
        assertThat(planner.describeImbalances(TOLERANCE)).isEmpty();

        planner.rebalanceBrokers(TOLERANCE);

        assertThat(planner.describeImbalances(TOLERANCE))
            .as("cordonedId %d, partitionCount %d", cordonedId, partitionCount)
            .isEmpty();
      }
    }
  }

  @Test
  void balancesCellWhoseCordonedBrokerMostlyFollows() {
    assertThat(rebalanceTwoCells(TOLERANCE)).isEmpty();
  }

  @Test
  void balancesLeadersIfNoPairOfBrokersCanExchangeReplicas() {
    assertThat(rebalanceTwoRacks(TOLERANCE)).isEmpty();
  }

  @Test
  void balancesTheSameLayoutsWithLowerTolerance() {
    assertThat(rebalanceTwoCells(0.02)).isEmpty();
    assertThat(rebalanceTwoRacks(0.02)).isEmpty();
  }

  /** The cordoned broker holds most partitions. */
  @ParameterizedTest
  @CsvSource({
    // The rack rule leaves few or no replicas to the other brokers of its rack.
    "5, 5, 3, 1, 3, 3, 148",
    "4, 4, 2, 1, 2, 2, 150",
    "6, 6, 3, 2, 2, 2, 101",
    // Moves to the second cell leave it with too many or too few leaders for its replicas.
    "8, 4, 4, 1, 3, 3, 110",
    "11, 6, 1, 3, 3, 3, 122",
    "14, 7, 4, 1, 2, 2, 137",
    // A leadership must pass through a broker that is at its limit.
    "16, 16, 2, 2, 3, 2, 143",
    "9, 9, 2, 3, 4, 2, 38"
  })
  void balancesLeadersBesideLargeCordonedBroker(
      int brokerCount,
      int cellSize,
      int rackCount,
      int cordonedId,
      int filledBrokerCount,
      int replicationFactor,
      int partitionCount) {
    ClusterModel model =
        createModel(
            createBrokers(brokerCount, cellSize, rackCount, cordonedId),
            createAssignments(filledBrokerCount, replicationFactor, partitionCount));
    BrokerModel cordoned = model.getBroker(cordonedId);
    int replicaCount = cordoned.replicaCount;
    int leaderCount = cordoned.leaderCount;

    assertThat(listRemainingImbalances(model, TOLERANCE)).isEmpty();

    assertThat(cordoned.replicaCount).isLessThanOrEqualTo(replicaCount);
    assertThat(cordoned.leaderCount).isLessThanOrEqualTo(leaderCount);
    List<int[]> after = model.listAssignments();
    new MovePlanner(model).rebalanceBrokers(TOLERANCE);
    assertThat(model.listAssignments()).as("second plan").containsExactlyElementsOf(after);
  }

  /** Broker 4 shares the rack of broker 1, which holds every partition and leads 50. */
  @Test
  void spreadsLeadersOverBrokersThatMayHoldReplicas() {
    ClusterModel model = createModel(createBrokers(5, 5, 3, 1), createAssignments(3, 3, 149));

    new MovePlanner(model).rebalanceBrokers(TOLERANCE);

    assertThat(List.of(2, 3, 5))
        .allSatisfy(id -> assertThat(model.getBroker(id).leaderCount).isBetween(29, 37));
  }

  @Test
  @ExpectedToFail(
      value =
          "the planner is a heuristic, and misses the layout in which each broker leads at most 2",
      withExceptions = AssertionError.class)
  void balancesLeadersIfNearlyAllBrokersAreAtTheirLimit() {
    ClusterModel model = createModel(createBrokers(16, 16, 2, 2), createAssignments(3, 2, 40));

    assertThat(listRemainingImbalances(model, TOLERANCE)).isEmpty();
  }

  private static List<String> rebalanceTwoCells(double planTolerance) {
    return listRemainingImbalances(
        createModel(createBrokers(12, 6, 4, 4), createAssignments(6, 3, 124)), planTolerance);
  }

  private static List<String> rebalanceTwoRacks(double planTolerance) {
    return listRemainingImbalances(
        createModel(createBrokers(7, 7, 2, 3), createAssignments(4, 2, 130)), planTolerance);
  }

  private static List<String> listRemainingImbalances(ClusterModel model, double planTolerance) {
    var planner = new MovePlanner(model);
    planner.rebalanceBrokers(planTolerance);
    return planner.describeImbalances(TOLERANCE);
  }

  private static long countRacks(ClusterModel model, int[] replicas) {
    return Arrays.stream(replicas)
        .mapToObj(id -> model.getBroker(id).location.rack())
        .distinct()
        .count();
  }

  private static List<BrokerLocation> createBrokers(
      int brokerCount, int cellSize, int rackCount, int cordonedId) {
    return IntStream.rangeClosed(1, brokerCount)
        .mapToObj(
            id ->
                new BrokerLocation(
                    id,
                    "rack-" + (id - 1) % rackCount,
                    "host",
                    (id - 1) / cellSize,
                    id != cordonedId))
        .toList();
  }

  /** Assigns the replicas round-robin to the brokers 1 to {@code brokerCount}. */
  private static int[][] createAssignments(
      int brokerCount, int replicationFactor, int partitionCount) {
    return IntStream.range(0, partitionCount)
        .mapToObj(
            index ->
                IntStream.range(index, index + replicationFactor)
                    .map(rank -> 1 + rank % brokerCount)
                    .toArray())
        .toArray(int[][]::new);
  }

  private static ClusterModel createModel(List<BrokerLocation> brokers, int[][] assignments) {
    var rates = PartitionRates.createIdle(new long[assignments.length]);
    var topic = new TopicModel("orders", assignments, rates, /* isPinned= */ false);
    return new ClusterModel(PlacementConfig.DEFAULT, brokers, List.of(topic));
  }
}
