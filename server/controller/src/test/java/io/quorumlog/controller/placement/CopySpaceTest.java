package io.quorumlog.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A plan copies no more to a broker than its available bytes. */
class CopySpaceTest {
  private static final int BROKER_COUNT = 12;
  private static final int CELL_SIZE = 6;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void copiesOnlyWhatFitsForRandomLayouts(boolean isDrain) {
    long totalCopiedBytes = 0;
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed);
      ClusterModel model = createModel(random, isDrain);
      long[] availableBytes = random.longs(BROKER_COUNT, 0, 10_000).toArray();
      for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
        model.setAvailableBytes(brokerId, availableBytes[brokerId]);
      }

      if (isDrain) {
        new MovePlanner(model).drainBrokers(List.of(0), 0.1);
      } else {
        new MovePlanner(model).rebalanceBrokers(0.1);
      }

      for (int brokerId = 0; brokerId < BROKER_COUNT; brokerId++) {
        long copiedBytes = sumCopiedBytes(model, brokerId);
        assertThat(copiedBytes)
            .as("seed %d, broker %d", seed, brokerId)
            .isLessThanOrEqualTo(availableBytes[brokerId]);
        totalCopiedBytes += copiedBytes;
      }
    }
    assertThat(totalCopiedBytes).isPositive();
  }

  @Test
  void fillsEmptyBrokerWhileCordonedBrokerKeepsItsReplicas() {
    int[][] replicas = new int[60][];
    Arrays.setAll(replicas, index -> new int[] {index % 4, (index + 1) % 4, (index + 2) % 4});
    List<BrokerLocation> brokers =
        IntStream.range(0, 5)
            .mapToObj(id -> new BrokerLocation(id, "", "host", 0, id != 0))
            .toList();
    var topic =
        new TopicModel(
            "orders", replicas, PartitionRates.createIdle(replicas.length), /* isPinned= */ false);
    var planner =
        new MovePlanner(new ClusterModel(PlacementConfig.DEFAULT, brokers, List.of(topic)));

    planner.rebalanceBrokers(0.1);

    assertThat(planner.describeImbalances(0.1)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, 3", "2, 1", "2, 3", "4, 1", "4, 3"})
  void balancesCellsAndRacksAroundCordonedBroker(int cellCount, int rackCount) {
    List<BrokerLocation> brokers = createBrokers(cellCount, rackCount, /* cordonedId= */ 0);
    int[][] replicas = new int[120 * cellCount][];
    for (int index = 0; index < replicas.length; index++) {
      int firstId = index / 120 * CELL_SIZE;
      // Broker 5 is empty, and broker 2 has its replicas.
      replicas[index] =
          IntStream.range(index, index + 3)
              .map(rank -> firstId + rank % CELL_SIZE)
              .map(id -> id == 5 ? 2 : id)
              .toArray();
    }
    ClusterModel model = createSingleTopicModel(brokers, replicas, new long[replicas.length]);

    new MovePlanner(model).rebalanceBrokers(0.1);

    assertThat(new MovePlanner(model).describeImbalances(0.1)).isEmpty();
    assertThat(model.getBroker(0).replicaCount).isEqualTo(60);
    assertThat(model.activeBrokers)
        .allSatisfy(broker -> assertThat(broker.replicaCount).isBetween(54, 66));
  }

  /** A large partition either exceeds the space of an empty broker, or takes nearly all of it. */
  @ParameterizedTest
  @CsvSource({"1, 5, 2000", "1, 5, 990", "2, 6, 2000", "2, 6, 990"})
  void fillsSmallDisksWithSmallPartitions(int cellCount, int sourceCount, long largeBytes) {
    for (int seed = 0; seed < 50; seed++) {
      List<BrokerLocation> brokers = createBrokers(cellCount, 1, /* cordonedId= */ -1);
      int[][] replicas = new int[120][];
      Arrays.setAll(replicas, index -> new int[] {index % sourceCount});
      long[] sizeBytes =
          new Random(seed)
              .ints(replicas.length, 0, 4)
              .mapToLong(value -> value == 0 ? largeBytes : 10)
              .toArray();
      ClusterModel model = createSingleTopicModel(brokers, replicas, sizeBytes);
      IntStream.range(sourceCount, brokers.size()).forEach(id -> model.setAvailableBytes(id, 1000));

      new MovePlanner(model).rebalanceBrokers(0.1);

      assertThat(new MovePlanner(model).describeImbalances(0.1)).as("seed %d", seed).isEmpty();
      assertThat(IntStream.range(sourceCount, brokers.size()))
          .allMatch(id -> sumCopiedBytes(model, id) <= 1000);
    }
  }

  private static List<BrokerLocation> createBrokers(int cellCount, int rackCount, int cordonedId) {
    return IntStream.range(0, cellCount * CELL_SIZE)
        .mapToObj(
            id ->
                new BrokerLocation(
                    id, "rack-" + id % rackCount, "host-" + id, id / CELL_SIZE, id != cordonedId))
        .toList();
  }

  private static ClusterModel createSingleTopicModel(
      List<BrokerLocation> brokers, int[][] replicas, long[] sizeBytes) {
    var topic =
        new TopicModel(
            "orders", replicas, PartitionRates.createIdle(sizeBytes), /* isPinned= */ false);
    return new ClusterModel(PlacementConfig.DEFAULT, brokers, List.of(topic));
  }

  /** The first three brokers of each cell have all replicas. */
  private static ClusterModel createModel(Random random, boolean isDrain) {
    int brokersPerHost = 1 + random.nextInt(3);
    List<BrokerLocation> brokers =
        IntStream.range(0, BROKER_COUNT)
            .mapToObj(
                id ->
                    new BrokerLocation(
                        id,
                        "rack-" + id % 3,
                        "host-" + id / brokersPerHost,
                        id / CELL_SIZE,
                        !isDrain || id != 0))
            .toList();
    List<TopicModel> topics = new ArrayList<>();
    while (topics.size() < 8) {
      int firstId = random.nextInt(3) == 0 ? CELL_SIZE : 0;
      int[][] replicas = new int[1 + random.nextInt(20)][];
      Arrays.fill(replicas, new int[] {firstId, firstId + 1, firstId + 2});
      topics.add(
          new TopicModel(
              "topic-" + topics.size(),
              replicas,
              PartitionRates.createIdle(random.longs(replicas.length, 0, 1000).toArray()),
              /* isPinned= */ false));
    }
    return new ClusterModel(PlacementConfig.DEFAULT, brokers, topics);
  }

  private static long sumCopiedBytes(ClusterModel model, int brokerId) {
    long copiedBytes = 0;
    for (TopicModel topic : model.topics) {
      for (int index = 0; index < topic.getPartitionCount(); index++) {
        if (Arrays.stream(topic.replicas[index]).anyMatch(id -> id == brokerId)
            && Arrays.stream(topic.initialReplicas[index]).noneMatch(id -> id == brokerId)) {
          copiedBytes += topic.traffic.sizeBytes()[index];
        }
      }
    }
    return copiedBytes;
  }
}
